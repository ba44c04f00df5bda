# F391: A key that was used again stayed deleted

**Found by.** The random histories of splits, joins, undos, reverts and resolutions.

**How it showed.** Two crews joined 7 and 8. One split the result twice, which made 8 again as it had been. Its side was chosen, and 8 was gone.

**Cause.** Its commit had no write of 8, so the other crew's deletion stood. The ruling looked only at the changes that were in conflict.

**Fix.** Once a family has no dispute left, [each of its keys is checked](../splits-and-joins.md#one-history-stands).

**Test.** `histories_that_once_lost_or_doubled_land`, in `larchdb/tests/land/any_history_of_splits_keeps_the_land.rs`.
