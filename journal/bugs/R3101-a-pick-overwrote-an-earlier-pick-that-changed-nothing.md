# R3101. A pick overwrote an earlier pick that changed nothing

**Found by** random stories of taking back, in one of 20,000.

**How it showed.** A crew changed a lot and changed it back. The office reverted both commits, picked the second, and then picked the first. The first commit's value stood with no conflict.

**Cause.** The key already had the second commit's value, so that pick made no write, like any save of an unchanged value. The other pick then found no later write.

**Fix.** A pick of a withdrawn write commits its value even if the key has it, as a file's agreeing edit does. It does so only once, and not for the keys of a split or join, whose lineage is written anyway.

**Test.** `a_pick_that_changes_nothing_is_still_a_write_that_an_older_pick_disputes` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
