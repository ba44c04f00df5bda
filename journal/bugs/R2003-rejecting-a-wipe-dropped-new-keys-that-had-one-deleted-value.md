# R2003. Rejecting a wipe dropped new keys that had one deleted value

**Found by** an independent test, with a script on real processes.

**How it showed.** 1,200 new marks of `yes` went with a wipe in which one record was `yes`.

**Cause.** Larch took new keys for copies by their values.

**Fix.** It drops no new key unasked. Possible copies stay held.

**Test.** `a_plain_rejection_drops_no_value_whatever_the_hold_is_for_and_however_often_it_is_run` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
