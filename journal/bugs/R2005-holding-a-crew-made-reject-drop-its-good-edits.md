# R2005. Holding a crew made `reject` drop its good edits

**Found by** an independent check of clients' records under load.

**How it showed.** A colleague held the crew between an operator's dry run and its `reject`, which then took every save.

**Cause.** What `reject` took depended on the reason for the hold.

**Fix.** A plain `reject` takes only deletions, whatever the reason.

**Test.** `a_plain_rejection_drops_no_value_whatever_the_hold_is_for_and_however_often_it_is_run` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
