# F591: A second frame overwrote a renumbered lot

**Found by.** The review of the latest fixes.

**How it showed.** Two frames renumbered 7 to 70, and the first also set its owner. That owner was lost with no conflict.

**Cause.** Having a new key's outline counted as proof of having seen its record. But all who read 7 have that outline.

**Fix.** For a row with another key's label, the new key's creation counts as an edit of that key's record. Changing a cell of that edit keeps both sides.

**Test.** `checks/tests/test_frames_keep_a_renumbered_lot.py`, and `a_second_frame_loses_no_edit_of_a_renumbered_lot` in Rust.

**Cost.** One frame that renumbers or copies a lot, and changes one of the same cells after its check-in, makes a conflict too, unless the layer is read again first.
