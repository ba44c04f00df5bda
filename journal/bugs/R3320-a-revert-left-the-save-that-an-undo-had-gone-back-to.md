# R3320. A revert left the save that an undo had gone back to

**Found by** an independent test, with a script on real processes.

**How it showed.** A crew saved `meadow`, `ocean` and `desert`, committed, and undid the last. `revert --saves 1-2` succeeded, and the key kept `ocean`. So did a whole revert, if the crew had then saved, committed and undone once more.

**Cause.** The fix of [R2368](R2368-a-revert-left-a-save-that-an-undo-had-uncovered.md) took an undo's write only if all of the key's saves went, and did not follow an undo of a save in an undo's commit.

**Fix.** An undo's write goes if the save that it went back to goes, directly or by way of other undos. The saves that it had undone go with it, or withdrawing the undo would show them again.
The save is found by counting the key's undos, since several saves may have the same value.

**Test.** `reverting_the_save_that_an_undo_went_back_to_takes_the_undo_too` and `a_revert_follows_an_undo_that_uncovers_an_undo` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
