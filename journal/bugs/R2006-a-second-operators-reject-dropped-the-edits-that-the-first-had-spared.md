# R2006. A second operator's `reject` dropped the edits that the first had spared

**Found by** an independent check of clients' records under load.

**How it showed.** The same command, run twice, took the deletions and then the good edits.

**Cause.** Once its proposal was spent, `reject` took whatever the commit was still held for.

**Fix.** The proposal does not depend on earlier rejections, so repeating it changes nothing.

**Test.** `a_plain_rejection_drops_no_value_whatever_the_hold_is_for_and_however_often_it_is_run` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
