# D218: The cure for a full disk dropped second copies

- **Found by:** the review of the manual as a user follows it.
- **Showed:** after `--change-days 0`, a restored lone depot never regained a day's work.
- **Cause:** that setting counted a lone depot as two.
- **Fix:** second copies go only for room that a job needs.
- **Test:** `a_van_that_keeps_no_changes_still_gives_a_restored_lone_depot_its_work`.
- **Cost:** the setting frees less in a fleet of one depot.
