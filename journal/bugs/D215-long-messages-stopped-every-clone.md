# D215: Long messages stopped every clone

- **Found by:** the review of storage and long histories.
- **Showed:** each clone of a depot exited with 8 after a split.
- **Cause:** a batch bounded its ledgers by entries, and its receiver by bytes.
- **Fix:** both go by bytes.
- **Test:** `long_messages_make_no_batch_too_large`.
- **Cost:** None.
