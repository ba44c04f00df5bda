# A33. Every read of another crew's branch failed while its commits had a gap

**Found by** an audit.

**How it showed.** A depot's `watch crew/v` exited with 3 during an ordinary sync. After a cut upload, every read of that branch failed
until the van was back. `e7d3cb9` has it too.

**Cause.** Commits arrive in any order, and the branch was built from all of the crew's, with or without their parents. A commit that
was made on a mainline which this replica lacks failed every read in the same way.

**Fix.** A read leaves out a commit until its ancestors and its mainline are here. A merge is still refused, since it would otherwise
miss work that has arrived.

**Tests.** `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`: those that start with `another_crews`.

**Cost.** One more walk over the crew's unmerged commits for each read. A read no longer says that some commits wait; a depot's
`status` does.

**What failed.** The first fix let a merge pass over a gap too, in silence. That is S40.
