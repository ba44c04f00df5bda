# S40. Merging a crew's branch left out commits in silence

**Found by** the crew model, at seeds 28000369 and 28000559, minutes after the change that caused it.

**How it showed.** A van held another crew's commit, but not the one before it. `merge crew/NAME` succeeded and brought nothing.

**Cause.** To let a watch of that branch go on through such a gap, the branch was made to end before it. Merges used the same list.

**Fix.** Only reads pass over those commits. A merge is refused, as it was before.

**Test.** `merging_a_crew_never_leaves_out_a_commit_in_silence`, in the model's `known_histories_end_right.rs`.

**Cost.** None.
