# F367: A revert left pieces that another commit held

**Found by.** The random histories of splits, joins, undos, reverts and resolutions.

**How it showed.** A commit had two splits, and the second was undone. After a revert of that commit, the parcel stood on top of one piece. Reverting one of two crews' equal splits left pieces that the lineage called reverted, and a later resolution lost their land.

**Cause.** A revert withdrew only its commit's writes, and did not look at what the keys then held.

**Fix.** Its second commit removes unedited pieces, and gives the parents back. Anything else that is wrong in the family becomes a conflict, also after the revert of a resolution.

**Test.** `histories_that_once_lost_or_doubled_land`, in `larchdb/tests/land/any_history_of_splits_keeps_the_land.rs`.
