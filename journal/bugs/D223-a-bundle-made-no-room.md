# D223: A bundle made no room

- **Found by:** the reviews of nights and of room.
- **Showed:** `bundle apply` failed until somebody ran `gc` or emptied the cache.
- **Cause:** only links made room.
- **Fix:** a bundle that fills the disk makes room, and the command reads its file again.
- **Test:** `the_cache_gives_way_to_a_bundle`.
- **Cost:** a bundle from a pipe must be given again.
