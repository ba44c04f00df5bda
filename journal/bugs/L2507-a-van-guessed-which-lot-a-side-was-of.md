# L2507: A van guessed which lot a side was of (L2508, L2509, L2511)

**Found by** an independent test, and by random stories in which vans resolve.

**How it showed.** A van's choice lost a piece, or left a deleted lot standing, where a depot's opened another conflict. That was 5 of 600 stories.

**Cause.** A van took an unknown record for the only lot that the lineage knew, and a deletion for the change that freed the key.

**Fix.** A van [answers only where the values prove it](../one-lot-at-a-time.md#what-a-van-is-sure-of). Otherwise it refuses, or keeps the value as a side.

That first left one guess: a record with no outline, against an absence, counted as an edit against the change that freed its key. It may be a new lot against a deletion, and keeping that deletion then left the deleted lot under its new number. A van now reads its own commit if that wrote the side, and otherwise refuses.

**Test.** `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`, and `python -m checks.land --vans-resolve`.
