# N720. A failed merge left its encoder running

**Found by** the review of streamed steps, while it looked for the cause of [V4](V4-a-large-night-did-not-end.md).

**How it showed.** On a full disk each retry began another encoder, and a depot's memory rose to twice that of the merge.

**Cause.** The merge returned its error without ending the thread. That took the edits so far for the whole step, encoded them, and vouched for the parts.

**Fix.** The encoder is told of the failure, and the merge waits for it to end.

**Test.** `a_merge_that_fails_leaves_no_encoder_running`
