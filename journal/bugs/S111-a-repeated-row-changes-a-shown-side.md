# S111. A row that repeated a side changed how a van showed another

**Found by** the crew model, at seeds 92013640 and 143003978.

**How it showed.** A van has a pending write of a whole record, made before merging by field was turned on, and it conflicts with mainline. The crew imports a row that repeats one side.
A side then showed with one of the pending write's fields, as a record that nobody had written. Mainline was right, and so was the branch after a sync.

**Cause.** The row is committed as a join, and that commit merges by field. So the branch now applied the older write field by field, and by values alone it cannot tell
the field that the write replaced from the same value in a side that it never saw.

**Fix.** On a branch, the writes from before the first that merges by field replace one of mainline's sides only if they were shown all of it, as they did until that one came. What depots merge has not changed.

**Test.** `a_row_that_repeats_a_side_leaves_the_other_sides_as_they_showed`. All 5,000 seeds from 144000000 passed `--with switches --without fields,keys,recovery`.
