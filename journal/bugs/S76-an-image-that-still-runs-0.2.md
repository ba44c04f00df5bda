# S76. A disk image that still runs 0.2 can bring back undone work

**A limit for an undone merge that a depot hears of first, or through a carrier.** [S209](S209-an-image-on-0.2-brings-back-a-save.md) mends it for saves. Upgrade a restored image before it commits or syncs.

**Found by** playing the known histories of `checks/forks` with an upgraded depot and a van on 0.2.

**How it shows.** As [S41](S41-image-sends-old-saves-by-bundle.md) did. A 0.2 depot caught the case in which the original was heard first, and an upgraded depot does not.
The image still corrects a stale save if it syncs over a link after its original. If the van is upgraded before the image commits, none of those histories ends wrongly.

**Cause.** [Rule 4](../disk-images.md) never doubts an earlier release's commit as a twin. Such commits must merge as they did, or depots would disagree about existing history.

**Fix.** A bundle of 0.2 says which of its own commits its maker has. A depot that has a later one doubts the bundle's merges again, as 0.2 did.

**Why the rest cannot be fixed.** A van commits `T` on a local branch, commits `L` on its own, and merges `T`. Or it merges `T`, is imaged, undoes that and commits `L`, and the image sends `T`.
Under 0.2 both give the very same two commits: played on the program of 0.2, they had the same ids. Doubting them would put every ordinary merge of that kind in conflict.

**Tests.** `an_undone_merge_is_doubted_though_its_van_is_never_upgraded`, in `format_2_still_opens/copies.rs`. The one after it shows the limit, and that `revert` mends it.
