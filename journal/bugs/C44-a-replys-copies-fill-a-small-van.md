# C44. The copies in a reply bundle filled a small van's disk

**Cause.** Copies had to leave only a quarter of the store free, which on a small store is nearly nothing. Each reply took most of what was left.

**Fix.** Copies have a [quota](../one-budget-for-room.md): together they take no more than stays free. A first version forgot that the store's reserve and log grow with them, and left only 15 MiB of 60.

**Test.** `the_copies_in_replies_stay_within_their_quota` in `tests/one_budget_for_room.rs`.
