# D225: A cache kept a commit from a depot

- **Found by:** the review of attachments and room.
- **Showed:** a depot refused a commit for room that its cache held.
- **Cause:** its share was reckoned from the free room alone.
- **Fix:** the cache gives way first.
- **Test:** `a_depots_cache_gives_way_to_a_commit`.
- **Cost:** None.
