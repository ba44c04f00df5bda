# R3241. A rejected value was a side against a deleted piece

**Found by** an independent judge of taking back, in seed 113917.

**How it showed.** A slip overwrote a split's piece, and the crew then deleted the piece. The office rejected the slip, and reverted the split. Reads gave the rejected value, as a side of a conflict.

**Cause.** That conflict's other side was whatever the deletion had found.

**Fix.** The side is the piece without the last edits, if other decisions have withdrawn those.

**Test.** `a_rejected_value_is_no_side_against_the_deletion_of_a_reverted_piece` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
