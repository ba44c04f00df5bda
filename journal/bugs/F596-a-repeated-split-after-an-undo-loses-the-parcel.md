# F596: A repeated split after an undone join loses the parcel

**Found by.** A search of about 850 random histories of splits, joins and undos, in the review of the latest fixes.

**How it shows.** A crew undoes a committed join of 7. It then splits 7, joins the pieces and splits it again. Another crew makes the same split. Once the conflict is resolved, neither 7 nor its pieces are left, and `verify` names no hole.

**Open.** It is not traced. The suspect is `Family::value`, with a reverted change in the lineage.

**Test.** [a-repeated-split-after-an-undo-loses-the-parcel.sh](../../checks/open_bugs/a-repeated-split-after-an-undo-loses-the-parcel.sh), which is expected to fail.
