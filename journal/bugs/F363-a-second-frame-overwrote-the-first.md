# F363: A second frame overwrote the first

**Found by.** The review of the rule on proof in working copies.

**How it showed.** Two frames were read before a check-in. The second changed or deleted all that the first had changed, and the first's edits were gone with no conflict.

**Cause.** That gives the same bytes as one frame that is edited twice, and Larch guessed that it was one.

**Fix.** Rows that were read before a checked-in edit never replace it. Both sides are kept.

**Test.** `a_second_frame_that_changes_all_that_the_first_changed_keeps_both_sides` and `several_frames_of_any_age_lose_nothing`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**Cost.** One frame that changes a cell again after its check-in makes a conflict too, unless the layer is read again first.
