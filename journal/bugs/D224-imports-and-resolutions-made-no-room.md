# D224: Imports and resolutions made no room

- **Found by:** the review of attachments and room.
- **Showed:** both failed at every try beside a large cache.
- **Cause:** an import sorts its rows before it asks for room, and `resolve` never asked.
- **Fix:** `Replica::with_room` repeats the command `import`, and every resolution, commit, revert and cherry-pick.
- **Test:** `the_cache_gives_way_to_a_resolution`.
- **Cost:** None.
