# S5. A second revert reported success and did nothing

**Found by** an earlier review.

**How it showed.** After revert, cherry-pick and revert of the same id, the van showed the old value until it synced.

**Cause.** `revert` never asked whether its target was withdrawn already.

**Fix.** It leaves out the keys that a later commit on the branch has withdrawn, and refuses if none is left. Where a van lacks a commit's marks, the ledger's message `Revert ID` counts. A message that only looks like that can cause a refusal, never a loss, and a depot goes by the marks.

**Test.** In `a_guess_is_never_taken_for_a_fact.rs`: `a_commit_is_reverted_only_once`.

**Cost.** A revert reads the record of every commit that is higher than its target.
