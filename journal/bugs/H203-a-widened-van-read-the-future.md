# H203: A widened van read the future

- **Found by:** the review of storage and long histories.
- **Showed:** an old date gave later values on a van that was cloned with `--first`.
- **Cause:** it numbered its arrivals from 1 again, and kept its index of dates.
- **Fix:** there is no such index. Dates are searched among the arrivals.
- **Test:** `a_van_that_has_become_full_reads_no_later_value_at_an_old_date`.
- **Cost:** None.
