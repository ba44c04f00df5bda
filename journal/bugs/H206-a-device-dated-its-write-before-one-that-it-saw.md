# H206: A device dated its write before one that it saw

- **Found by:** the review of storage and long histories.
- **Showed:** a new depot's `history` named a replaced write as the newest.
- **Cause:** a device's ledger lacks others' commits, so only its own clock dated its seals.
- **Fix:** each slice comes with the fleet's latest seal.
- **Test:** `a_device_with_a_slow_clock_dates_its_commit_after_those_that_it_saw`.
- **Cost:** field 140 of an offer. Commits that devices have already made keep their dates, and so their place in a step.
