# D202: An update followed a rollback

- **Found by:** the review of the operator's tools.
- **Showed:** a rolled-back depot overwrote the only copy of a later import.
- **Cause:** it compared counters, which later work overtakes.
- **Fix:** it compares contents. See [the design](../what-an-update-may-destroy.md).
- **Test:** `a_rollback_costs_the_backup_nothing`, `what_was_deleted_on_purpose_stops_no_update`.
- **Cost:** a run makes two small writes to the replica, if it can.
