# L2036: A revert of a join lost an earlier sale

**Found by.** Random stories of survey crews, in an independent test.

**How it showed.** The sale was in conflict with a rival split. Reverting a later join ended the conflict without it.

**Cause.** The revert took the sold record for the join's own, and replaced it.

**Fix.** A revert now only withdraws writes, and merging sets later work against the result ([one lot at a time](../one-lot-at-a-time.md)).

**Test.** `a_revert_gives_back_the_conflict_that_was_there`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
