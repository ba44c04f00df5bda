# S89. A reverted split keeps its grandchildren

**How it shows.** A parcel is split, and one child is split again. Reverting the first split brings the parent back beside the grandchildren, and `verify` names nothing.

**Cause.** A revert withdraws one commit's writes, and does not follow lineage to later splits.

**Fix.** Such a revert is refused, unless it takes the later change back too. The test is `a_split_is_reverted_only_after_those_of_its_children`.

That test found a second fault. If a parent had been made by a commit that was still pending, its deletion counted as a put-back, which no revert withdraws.
So reverting the split lost the parcel. A key that has a lineage is now never put back.

Where the reverting branch had not heard of the later split, nothing could refuse. S88's fix makes that a conflict on the child's lineage.
`undo` withdraws too, and cannot add such a commit without spoiling the undos before it, so it now refuses a change of lineage that is in a commit.
