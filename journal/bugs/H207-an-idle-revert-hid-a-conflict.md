# H207: An idle revert hid a conflict

- **Found by:** the review of storage and long histories.
- **Showed:** `history` showed a contested write as if it had stood.
- **Cause:** only a step's last writer told what the step left, even if it had no line.
- **Fix:** the last one with a line does.
- **Test:** `history_hides_no_conflict::behind_a_revert_that_changed_nothing`.
- **Cost:** None.
