# F336: An equal split hid a further one

**Found by.** The random test of land in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`, at seeds 20669, 30833 and 40167.

**How it showed.** Two crews made the very same split, and one split a piece again. That piece stayed under its own pieces, with no conflict.

**Cause.** One commit both added and deleted the piece, so it had no write of it.

**Fix.** The second split also notes the piece in the first one's lineage. The two crews then conflict there, and either choice removes the piece.
Committing between the two splits was tried first. But then a `revert` of the crew's commit took back less than was asked.

**Test.** `an_equal_split_conflicts_with_one_that_was_taken_further_in_its_commit` in that file, and those three seeds.

**Cost.** A split of an uncommitted record reads the uncommitted changes, to find the split that made it.
