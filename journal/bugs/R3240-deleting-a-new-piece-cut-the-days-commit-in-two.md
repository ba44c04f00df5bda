# R3240. Deleting a new piece cut the day's commit in two

**Found by** an independent judge of taking back, in 12 of 1,000 stories. No release has it.

**How it showed.** A crew split a lot, deleted a piece, and committed. The id that `commit` printed held only the saves from that deletion on. So `revert` of it left the split and the morning's work, and `--saves` numbered the saves anew.
Reverting the other commit alone made a conflict.

**Cause.** The fix of [L2220](L2220-an-equal-split-hid-the-deletion-of-a-piece.md) sealed a commit before such a deletion, so that the piece's key would have a write.
The project's copy of the judge was first taught to expect that. That was the wrong end to change.

**What was considered.**

| Option | Result |
|---|---|
| The deletion changes the piece's lineage | Not built. A wipe with one new piece in it would then count as a split, which a plain `reject` spares |
| Divide the saves only when the crew commits | Not built. There would still be two commits |
| **The one commit marks the piece as a join** | Chosen. Under rule 18 that adds the piece's absence as a side, so an equal split that kept the piece conflicts |

The first try took every child that the change left out for a deleted one. A child that keeps its parent's key and value is left out too, and four tests of random splits failed.

**Test.** `a_split_and_the_deletion_of_its_piece_are_one_commit_and_are_reverted_together` in `crates/larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`, and `rejecting_the_deletion_of_a_new_piece_brings_the_piece_back` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
`checks.taking_back` again fails any save that makes a commit.

**Cost.** A commit that writes lineage reads its change once more. A deletion no longer costs a lookup.
