# F595: An undone join loses the winner's piece

**Found by.** A search of about 850 random histories of splits, joins and undos, in the review of the latest fixes.

**How it shows.** Two crews split 7 in rival ways, and both cut a piece 7y. One joins 7y with 8, commits, and undoes its last two changes. The other crew's side is chosen for 8 and then for 7, and its 7y is gone with no conflict. `revert` reaches it too. Resolving 7 first is right.

**Cause.** No lineage leads back from a piece to a change that stands. So resolving 8 found only the loser's way to 7y, and deleted it.

**Fix.** A ruling also follows every open conflict of lineage down to its pieces. See [the rule](../splits-and-joins.md#one-history-stands).

**Test.** `checks/tests/an-undone-join-loses-the-winners-piece.sh`, and `larchdb/tests/land/any_history_of_splits_keeps_the_land.rs`.
