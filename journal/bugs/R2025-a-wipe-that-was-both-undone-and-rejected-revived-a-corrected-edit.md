# R2025. A wipe that was both undone and rejected revived a corrected edit

**Found by** an independent check of clients' records under load.

**How it showed.** The crew's earlier edit conflicted with the office's correction of it.

**Cause.** The undo writes the earlier save's value again, as a new write.

**Fix.** Under rule 17, a write that only takes a key back over its author's withdrawn saves counts as no write.

**Test.** `an_undo_of_a_rejected_wipe_does_not_write_the_earlier_save_again` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
