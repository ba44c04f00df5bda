# S404. A merge brought an undone import back

**Found by** a test of undo after a depot's refusal.

**How it showed.** A crew undid an import that a depot had no room for, and then merged a branch that had it.

**Cause.** `undo` made the commit again without the import, though another head still had the first one.

**Fix.** It then puts the keys back as usual, so the work waits for room.

**Test.** Those in `crates/larchdb/src/replica/undo/refused.rs`.
