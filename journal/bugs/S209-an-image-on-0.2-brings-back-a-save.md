# S209. An image on 0.2 brought back a save

**Found by** the review of known issues, on the real programs. It is [S76](S76-an-image-that-still-runs-0.2.md).

**How it showed.** A van on 0.2 saved a typo, was imaged, and took the typo back. The image sent it to an upgraded depot, where it stood with no conflict.

**Cause.** Rule 4 spares a commit that names no stint, so that old history merges as it did. The upgrade had also dropped 0.2's own check.

**Fix.** The first depot to merge two such commits of the same saves joins the values that the later one replaced, in an ordinary commit. That is the one which came later or was sealed later.
No rule of merging changes. Mainline has the typo alone for one step, and the writes that only the later commit has become needless conflicts, as they did under 0.2.

**What is left.** [S76](S76-an-image-that-still-runs-0.2.md) has the case of an undone merge.

**Test.** `a_save_that_was_taken_back_is_a_conflict_though_its_van_is_never_upgraded`, in `crates/larchdb/tests/format_2_still_opens/copies.rs`.
