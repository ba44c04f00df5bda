# F226: A join with patterned keys was misfiled (F246)

**Found by.** The reviews of working copies and of the manual's recipes.

**How it showed.** Lot 106-05 was saved as `parcel/106-03`, with no lineage. A feature that got another key lost its own `id`.

**Cause.** A checkout found only a field that held the whole key. Every row with a new key counted as a copy.

**Fix.** A checkout also finds a field that follows one prefix, and parents may be named by that field. With no pattern, a check-in refuses to leave a renumbered feature under its old key. A row that is its base's only heir keeps its `id`.

**Test.** `patterned_keys_follow_their_field`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
