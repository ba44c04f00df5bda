# C43. Second copies filled a van's disk, and its saves failed

**How it showed.** A van on a 120 MB disk replaced one 5 MB photo again and again. Its saves then failed for five minutes, an hour or days.

**Cause.** Copies gave way only in a collection, and only once collections had seen a shortage for an hour. A failed save was neither.

**Fix.** A save asks [the budget](../one-budget-for-room.md) for its room, and copies give way at once. The hour is gone.

**Test.** `copies_stop_no_save` and the two after it, in `tests/one_budget_for_room.rs`.
