# R2500: A lost split blocked reverting its commit

**Found by** an independent test of the fix for [L2401](L2401-reverting-a-split-that-had-lost-doubled-land.md).

**How it showed.** One of a stolen van's splits had lost to a rival, and `revert --author` was refused whole.

**Cause.** That fix refused any revert that named such a change.

**Fix.** The revert leaves out that change's writes, which are gone already.

**Test.** `nor_does_it_keep_the_rest_of_its_commit_from_being_reverted`, in `crates/larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
