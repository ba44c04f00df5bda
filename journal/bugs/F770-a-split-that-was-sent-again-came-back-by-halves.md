# F770: A split that was sent again came back by halves

**Found by.** A review of the latest fixes, with a script on real processes. It came with a fix of [F732](F732-a-split-that-was-sent-again-conflicted-with-itself.md), and was never released.

**How it showed.** A split was uploaded, the answer was lost, and the office reverted it. The crew edited one piece and sent the file again. Choosing the crew's side lost half of the lot, or doubled that half.

**Cause.** Each row that came again unchanged was passed over, so only the edited piece became a side.

**Fix.** The fix of F732 is undone, so every row is merged. Only a whole upload now counts as a retry.

**Test.** `test_a_reverted_split_that_is_sent_again_comes_back_whole`, in `checks/tests/test_working_copies.py`.
