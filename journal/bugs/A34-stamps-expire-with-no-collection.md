# A34. Stamps and cursors still expired with no collection

**Found by** an audit, for stamps after a `revert` or a `merge`. The rest is what A31 left open, and what reading found.

**How it showed.** `watch --since STAMP` exited with 12 after a revert and a sync. A cursor in the middle of a commit did so after a
restore or a rescue. So did the stamp of a deleted branch or tag, and any stamp of another crew's branch. Nothing was lost.

**Cause.** A17, A23 and A31 each kept the versions for one way of leaving them. A version that no save had touched was kept by none,
and a bare stamp has no hints from which to rebuild it.

**Fix.** One rule, where a head is stored: the version that it leaves is kept until a collection, unless the log of moves or a retained
mainline has it. Whatever the log lets go of is kept too, in the one function that clears it. A rescue or a repair keeps those that it
can read. Another crew's branch is never stored, so its past is rebuilt, from each retained mainline and the order in which commits came.

**Tests.** In `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`: `whatever_moves_a_branch_every_version_resumes_until_a_collection`
plays seeded histories, and the tests beside it cover tags, restores, damage and other crews.

**Cost.** One small record for each move of a branch that is no save, until the next collection. A backup holds those versions.
A rescue reads what differs between the versions that it keeps. A bare stamp of another crew's branch that is not its present one reads
every commit's record, and may rebuild each version that the crew has had here.

**What failed.** Keeping a mended branch's versions unread was ruled out by reasoning: the new record would reach the damage again.
