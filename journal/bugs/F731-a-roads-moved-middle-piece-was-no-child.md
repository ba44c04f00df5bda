# F731: A road's moved middle piece was no child

**Found by.** A review of the latest fixes, with a script on real processes. It came with the fix of F641.

**How it showed.** A road was cut in three, and both cuts were moved a little. Choosing a rival split left the middle piece standing.

**Cause.** A piece of a line had to have a corner on it.

**Fix.** A copy that runs close along the line also counts, if it meets another piece.

**Test.** `a_moved_middle_piece_is_a_child_and_a_parallel_road_is_none`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
