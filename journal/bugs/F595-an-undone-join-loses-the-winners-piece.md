# F595: An undone join loses the winner's piece

**Found by.** A search of about 850 random histories of splits, joins and undos, in the review of the latest fixes.

**How it shows.** Two crews split 7 in rival ways, and both cut a piece 7y. One joins 7y with 8, commits, and undoes its last two changes. The other crew's side is chosen for 8 and then for 7, and its 7y is gone with no conflict. `revert` reaches it too. Resolving 7 first is right.

**Open.** It is not traced. 7y is already gone once 8 is resolved. The suspects are `Family::value` and `Ruling::settle_record`, where a reverted change may explain a piece that a rival also made.

**Test.** [an-undone-join-loses-the-winners-piece.sh](../../checks/open_bugs/an-undone-join-loses-the-winners-piece.sh), which is expected to fail.
