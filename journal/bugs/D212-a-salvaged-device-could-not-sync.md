# D212: A salvaged device could not sync

- **Found by:** the review of the operator's tools.
- **Showed:** syncs exited with 13, and a wait succeeded with saves unsent.
- **Cause:** salvage's list of tables lacked the scope, and it took back no slice.
- **Fix:** [each table has a nature](../each-table-has-a-nature.md). A readable slice comes back, and edits outside the held ranges wait aside, which keeps a wait open.
- **Test:** `a_device_delivers_its_saves_in_a_range_that_it_added`.
- **Cost:** None.
