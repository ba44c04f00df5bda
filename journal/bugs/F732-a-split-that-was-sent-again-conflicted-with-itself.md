# F732: A split that was sent again conflicted with itself

**Found by.** A review of the latest fixes, with a script on real processes.

**How it showed.** The answer to a check-in over HTTP was lost, and the office edited a piece. Sending the same file again made a conflict, which showed the older value.

**Cause.** A receipt does not say which value a new feature had, so a repeat looks like a change.

**Tried.** A receipt got a digest of the row, and an upload's row that came again unchanged saved nothing. That lost data in two ways,
[F770](F770-a-split-that-was-sent-again-came-back-by-halves.md) and [F771](F771-an-edit-that-was-made-again-was-dropped.md), so it was undone.

**Fix.** An upload is a retry, and saves nothing, only if all its edits equal those of that file's latest upload. If a check-in of the file was undone since, or any of its keys is back as the file began, every row is merged as before.

**What stays.** A file that was edited further is merged row by row, so a piece that others have edited conflicts, with both values kept.

**Test.** `test_an_upload_that_comes_again_leaves_later_work_alone`, in `checks/tests/test_working_copies.py`.
