# D220: A fetch dropped part of its range

- **Found by:** the review of attachments and room.
- **Showed:** `--fetch` exited with 0, and some of its photos could not be read.
- **Cause:** later photos pushed out those that had been counted as here.
- **Fix:** the whole range is checked at the end.
- **Test:** `a_fetch_that_does_not_fit_says_so`.
- **Cost:** None.
