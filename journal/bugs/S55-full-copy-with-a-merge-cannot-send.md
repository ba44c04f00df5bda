# S55. A copy on a full disk could send nothing if it had saves on top of an unsent merge

**Found by** an audit. It is a gap in the fix of [N32](N32-moved-van-cannot-send-its-work.md).

**How it showed.** A van merged a local branch, saved photos, and was moved to a disk with less free room than those took. Every `sync` and bundle failed with a full disk.

**Cause.** After joining the merge's values, the copy wrote all of its saves again on top of them.

**Fix.** It writes the joined values into the version that has the saves.

**Test.** `a_raw_copy_on_a_full_disk_sends_large_saves_that_follow_a_merge`, in `copies_drop_nothing_on_a_guess.rs`.

**Cost.** None.

[Rule 4](../disk-images.md) has since replaced this fix.
