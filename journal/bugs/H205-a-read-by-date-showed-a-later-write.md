# H205: A read by date showed a later write

- **Found by:** the review of reports and backups.
- **Showed:** a time with a fraction gave a value that was saved later in that second.
- **Cause:** the fraction was dropped.
- **Fix:** each arrival has its microseconds. Where one has none, a fraction of its second is refused. A time with no fraction means the end of its second.
- **Test:** `a_time_with_a_fraction_shows_no_later_write`.
- **Cost:** None.
