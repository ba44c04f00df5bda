# S23. An edit over a guess conflicted with an edit of another field

**Found by** an audit, in the fix for S3. No release had it.

**How it showed.** A crew sent a wrong `owner`, put it back, took mainline, and set `owner` again. Another crew changed only `use`. Mainline
had a conflict, with a side that still held the old `use`.

**Cause.** The mark `whole` wrote every field of a provisional record, even those that no withdrawn write had touched. The model allowed it.

**Fix.** The mark is now `restate`, and names the fields that the save left alone and that the branch shows otherwise than its mainline.
With no such field there is no mark. The model allows only those fields to be written unchanged.

**Not taken.** A depot could work the fields out from the withdrawals, but the result would depend on which writes it replays.

**Test.** In `no_merge_makes_a_record_that_nobody_meant.rs`: `a_save_over_a_guess_leaves_the_fields_that_were_no_guess_to_merge`.

**Cost.** The mark holds the fields' names. Past 16 KiB of them it names the whole record. A field that the crew's earlier unsent commit
changed is restated too, so it stays if only that earlier commit is reverted.
