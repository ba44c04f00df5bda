# F771: An edit that was made again was dropped

**Found by.** A review of the latest fixes, with a script on real processes. It came with a fix of [F732](F732-a-split-that-was-sent-again-conflicted-with-itself.md), and was never released.

**How it showed.** While answers were lost, a crew uploaded an edit and then took it back. That conflict was settled for the old value. The crew made the edit again, and its upload succeeded but saved nothing.

**Cause.** The receipt still had the digest of the first edit, so the row was passed over as a repeat.

**Fix.** The fix of F732 is undone, so the edit becomes a side of a conflict. Only a whole upload now counts as a retry.

**Test.** `test_an_edit_that_is_made_again_after_it_was_taken_back_is_kept`, in `checks/tests/test_working_copies.py`.
