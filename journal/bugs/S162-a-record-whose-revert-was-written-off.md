# S162. A record whose revert was written off comes back as a side

Nothing is lost, and the key is marked as a conflict. Release 0.3 does the same.

**Found by** the crew model's dense histories.

**How it shows.** By field, a record's creation is reverted, and a crew makes the record again. The revert is written off. A second crew edits and deletes the new record, while the first takes its own creation back.
When the revert turns up, the first record is a side against the deletion.

**Cause.** As in [S61](S61-two-needless-sides-by-field.md), the second crew had not seen the revert, and was shown a field that both records have. So its edit counts as resting on the first record, which stays.

**Fix.** Under rule 11, which every commit by field names, a field of a withdrawn creation that no standing write was shown does not dispute a deletion.
A first version let it dispute nothing at all. Seed 611000908 then had a written-off field stand with no conflict.

**Test.** `a_record_whose_revert_was_written_off_is_no_side`, in `testing/model/tests/dense_histories_end_right.rs`.
