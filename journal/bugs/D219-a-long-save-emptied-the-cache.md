# D219: A long save emptied the cache

- **Found by:** the review of attachments and room.
- **Showed:** a stream of over 8 MB dropped every fetched photo, with room to spare.
- **Cause:** its unknown size counted as unlimited.
- **Fix:** the cache gives way for each part as it comes.
- **Test:** `a_long_stream_that_fits_costs_no_fetched_attachment`.
- **Cost:** None.
