# L2033: A revert of a split deleted the parent

**Found by.** An independent test of a survey firm's two weeks.

**How it showed.** A reverted split had used the same child numbers. Taking back a later split of one of them left neither the lot nor its pieces.

**Cause.** The revert worked out each key's land from values, and took the lot for a piece of the old split.

**Fix.** A revert now only withdraws writes, and merging sets later work against the result ([one lot at a time](../one-lot-at-a-time.md)).

**Test.** `a_parent_comes_back_though_a_reverted_split_had_its_number`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
