# F596: A repeated split after an undone join loses the parcel

**Found by.** A search of about 850 random histories of splits, joins and undos, in the review of the latest fixes.

**How it shows.** A crew undoes a committed join of 7. It then splits 7, joins the pieces and splits it again. Another crew makes the same split. Once the conflict is resolved, neither 7 nor its pieces are left, and `verify` names no hole.

**Cause.** The loser's join fitted the winner's equal pieces, so it stood and they were deleted. Two changes then claimed 7, which passed for an open dispute, so 7 was not written.

**Fix.** What stands must be [a history that one crew could have made](../splits-and-joins.md#one-history-stands). A key is left unsettled only while its own lineage is in conflict.

**Test.** `checks/tests/a-repeated-split-after-an-undo-loses-the-parcel.sh`, and `larchdb/tests/land/any_history_of_splits_keeps_the_land.rs`.
