# F732: A split that was sent again conflicted with itself

**Found by.** A review of the latest fixes, with a script on real processes.

**How it showed.** The answer to a check-in over HTTP was lost, and the office edited a piece. Sending the same file again made a conflict, which showed the older value.

**Cause.** A receipt does not say which value a new feature had, so a repeat looks like a change.

**Tried.** A receipt got a digest of the row, and an upload's row that came again unchanged saved nothing. That lost data in two ways,
[F770](F770-a-split-that-was-sent-again-came-back-by-halves.md) and [F771](F771-an-edit-that-was-made-again-was-dropped.md), so it was undone.

**Still open.** The conflict keeps both values. Passing over an upload only if all of it equals that file's latest one might be safe. That was not tried.

**Test.** `test_an_upload_that_comes_again_leaves_later_work_alone`, in `checks/tests/test_working_copies.py`, is expected to fail.
