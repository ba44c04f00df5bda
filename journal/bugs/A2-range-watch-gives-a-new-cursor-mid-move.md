# A2. A watch of a range gave a new cursor in the middle of a move

**Found by** an earlier review.

**How it showed.** After a move outside its range, the first line of the next move had a cursor that was new on standard output. A
reader acted on half a save.

**Cause.** Unfinished lines carried the cursor of the previous move, which had been named only on standard error.

**Fix.** They carry the cursor that was last printed on standard output.

**Tests.** `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`.

**Cost.** None.
