# F227: Parents were recorded twice, or not at all (F233, F234)

**Found by.** The reviews of working copies and of the manual's recipes.

**How it showed.** A frame's old `larch_parents` made its later edits a second split. `[8,9]`, a typo or an empty cell recorded nothing.

**Cause.** Any name that matched no edit was taken for an old cell, and any that matched for a new one.

**Fix.** A name is old if the lineage has it. Any other must match, or is refused. Copies of a row whose outlines lie within its old bounds are its children.

**Test.** `parents_are_recorded_once_or_refused` and `pieces_that_name_no_parent_are_still_a_split`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
