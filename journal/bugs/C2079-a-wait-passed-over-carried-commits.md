# C2079, C2080. A wait passed over carried commits

**Found by** an independent test.

**How it showed.** `wait --delivered` exited with 0 while a lost neighbour's day was still crossing a slow link. The wipe took the last copy.

**Cause.** The question named only the crew's own commits and their ancestors.

**Fix.** It also names every other unmerged commit of the [inventory](../one-inventory-of-the-disk.md), and the receipt says which the depot lacks. The wait asks again until there are none.

**Test.** `a_wait_covers_a_carried_commit_whether_or_not_it_is_barred`.
