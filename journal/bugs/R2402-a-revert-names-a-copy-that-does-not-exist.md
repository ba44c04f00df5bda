# R2402. A revert names a copy that does not exist

**Found by** an independent test.

**How it showed.** `revert --author` of two commits that create a key and then delete it says that another commit made the same edit. None did.

**Cause.** The note for [an edit that was saved twice](R2028-a-revert-left-the-second-copy-of-an-edit-and-did-not-say-so.md) counted each key that still showed what the last reverted commit had left. An absent key that stays absent is one.

**Fix.** It counts a key only if the reverted writes together had changed it.

**Test.** `it_does_not_say_so_of_writes_that_cancel_out` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
