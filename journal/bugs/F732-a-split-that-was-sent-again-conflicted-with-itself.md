# F732: A split that was sent again conflicted with itself

**Found by.** A review of the latest fixes, with a script on real processes.

**How it showed.** The answer to a check-in over HTTP was lost, and the office edited a piece. Sending the same file again made a conflict, which showed the older value.

**Cause.** A receipt did not say which value a new feature had, so a repeat looked like a change.

**Fix.** A receipt has a digest of the row. An upload's row that comes again unchanged saves nothing.

**Test.** `test_an_upload_that_comes_again_leaves_later_work_alone`, in `checks/tests/test_working_copies.py`.

**Cost.** 17 more bytes of receipt for each feature that is checked in.
