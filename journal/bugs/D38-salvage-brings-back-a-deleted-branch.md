# D38. After a salvage, a deleted local branch came back at every command

**Found by** an audit of the fixes. The last fix of D23 brought it in.

**How it showed.** A sector of a van's log was lost, with a mainline in it. After `salvage`, `larch branch -d draft` succeeded, and the next command listed `draft` again.

**Cause.** The later head waited for its mainline, and every opening made its branch again.

**Fix.** That of D37. A deleted branch returns only with edits that whoever deleted it could not see, and only once.

**Test.** `a_branch_that_is_deleted_after_a_salvage_stays_deleted` in `crates/larchdb/tests/damage/no_damage/saved_again.rs`. The audit's script failed before
the fix and passes with it.

**Cost.** None of its own.
