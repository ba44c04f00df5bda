# F336: An equal split hides a further one

**Found by.** The random test of land in `larchdb/tests/wrong_land_is_always_a_conflict.rs`, at seeds 20669, 30833 and 40167.

**How it showed.** Two crews made the very same split, and one split a piece again. That piece stayed under its own pieces, with no conflict.

**Cause.** One commit both added and deleted the piece, so it had no write of it.

**Fix.** None yet. Committing the earlier saves before the second split gives the conflict. But the crew's own commit then holds only that split, so its `revert` takes back less than was asked.

**Test.** `checks/open_bugs/equal-splits-hide-a-further-split.sh`, which is expected to fail.
