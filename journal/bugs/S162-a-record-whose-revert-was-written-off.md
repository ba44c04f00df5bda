# S162. A record whose revert was written off comes back as a side

**Open.** Nothing is lost, and the key is marked as a conflict. Release 0.3 does the same.

**Found by** the crew model's dense histories.

**How it shows.** By field, a record's creation is reverted, and a crew makes the record again. The revert is written off. A second crew edits and deletes the new record, while the first takes its own creation back.
When the revert turns up, the first record is a side against the deletion.

**Cause.** As in [S61](S61-two-needless-sides-by-field.md), the second crew had not seen the revert, and was shown a field that both records have. So its edit counts as resting on the first record, which stays.

**No fix was built.** [Rule 10](../rule-10.md) covers only a resolution. Here the edit is an ordinary one, so every commit by field would have to name the rule, and a depot of 0.3 would merge none of them.

**Test.** `a_record_whose_revert_was_written_off_is_no_side`, in `crates/model/tests/dense_histories_end_right.rs`, is expected to fail.
