# D217: An import that fitted cost second copies

- **Found by:** the review of attachments and room.
- **Showed:** an import of 600 kB dropped commits with 160 MB free, and a restored depot never got them.
- **Cause:** second copies gave way to the most that a job might use.
- **Fix:** they go only for the least that it needs, or after it has failed.
- **Test:** `copies_stop_no_save_and_none_is_dropped_without_need`, whose rule is now that.
- **Cost:** on a tight disk, an import more often has to be run twice.
