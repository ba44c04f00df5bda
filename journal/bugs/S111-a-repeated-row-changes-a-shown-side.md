# S111. A row that repeats a side changes how a van shows another (open)

**Found by** the crew model, at seed 92013640.

**How it shows.** A van has a pending write of a whole record, made before merging by field was turned on, and mainline has a conflict on that key. The crew imports a row that repeats one side.
Another side then shows with one of the pending write's fields. Mainline is right, and so is the branch after a sync.

**Cause.** The row is committed as a join, and that commit merges by field. So the branch now applies the older write field by field, and by values alone it cannot tell
the field that the write replaced from the same value in the other side.

**Test.** `a_row_that_repeats_a_side_leaves_the_other_sides_as_they_showed`, in the crew model, is expected to fail.
