# S356. A doubted put-back ignored a revert of what it went back to

**Found by** the crew model's dense histories. [S161](S161-the-releases-four-histories.md) had put it down to the check.

**How it showed.** A crew deletes `A`, writes `C`, puts the deletion back and reverts it. Its van shows `A`, and a save of `A` changes nothing. Its disk image keeps `C`. Mainline had the conflict of the deletion and `C`, without `A`.

**Cause.** The image's commit doubts the put-back, which then counts as a write of the deletion and hides the revert. The last save only exposed that: the revert was lost without it too.

**Fix.** Under rule 14, a withdrawal that was made over a put-back joins the value that it showed, once the put-back is doubted (`history/settle/hidden.rs`).

| Other options, dropped on paper | Why |
|---|---|
| Commit every save that changes nothing | Every rewritten row would conflict with other crews' edits |
| Do so only over a pending put-back | The same loss follows once the van has synced, or if a depot reverts |
| Settle the key with and without the doubt, and keep both results | It adds sides to histories that were right |

The model's oracle had both required `A` and called it a false side. It now allows the value that a reverted write had found, in just this case.

**Test.** `a_save_that_changed_nothing_is_a_side_once_the_put_back_under_it_is_doubted` and the one after it, in `testing/model/tests/doubts_end_right.rs`.
