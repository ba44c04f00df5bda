# L2039: A reverted renumbering dropped an earlier edit

**Found by.** An independent test of taking work back.

**How it showed.** The edit should have conflicted with a rival's renumbering, and was gone.

**Cause.** As [L2036](L2036-a-revert-of-a-join-lost-an-earlier-sale.md).

**Fix.** A revert now only withdraws writes, and merging sets later work against the result ([one lot at a time](../one-lot-at-a-time.md)).

**Test.** `a_revert_gives_back_the_conflict_that_was_there`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
