# H201: One wrong date spoilt others

- **Found by:** the review of storage and long histories.
- **Showed:** `main@` the present gave a stale mainline, and `log --since` omitted rightly dated commits.
- **Cause:** dates were looked up as if they ascended.
- **Fix:** [the timeline](../a-replica-knows-which-dates-it-can-vouch-for.md) has each run of ascending dates.
- **Test:** `a_clock_that_was_ahead_hides_no_later_step`, `a_log_goes_by_each_steps_own_date`.
- **Cost:** a time that the clock passed twice may be refused.
