# L2035: A revert of a swap lost the lot that nobody deleted

**Found by.** Random stories of survey crews, in an independent test.

**How it showed.** One of two swapped lots was deleted. The revert brought it back, and the other went.

**Cause.** The deletion stayed with the key, and did not count as an edit.

**Fix.** A revert now only withdraws writes, and merging sets later work against the result ([one lot at a time](../one-lot-at-a-time.md)).

**Test.** `a_deleted_child_conflicts_with_the_revert_of_its_change`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
