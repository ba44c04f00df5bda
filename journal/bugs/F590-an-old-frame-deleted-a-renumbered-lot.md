# F590: An old frame deleted a renumbered lot

**Found by.** The review of the latest fixes. It came with the fix of F363.

**How it showed.** One frame renumbered 7 to 70 and gave it a new owner. A frame that was read with it then edited another lot. 70 was deleted, and its owner was in no value or side.

**Cause.** The old row 7 had the outline of 70, so it passed for a renumbering of 70 by somebody who had seen it.

**Fix.** A doubted row is no heir of a deleted one. See also [F591](F591-a-second-frame-overwrote-a-renumbered-lot.md).

**Test.** `checks/tests/test_frames_keep_a_renumbered_lot.py`, and `a_second_frame_loses_no_edit_of_a_renumbered_lot` in Rust.
