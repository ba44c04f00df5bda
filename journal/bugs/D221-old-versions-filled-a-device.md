# D221: Old versions filled a device

- **Found by:** the review of attachments and room.
- **Showed:** every sync failed for the room that the device's old versions held.
- **Cause:** a device's round made no room, and old versions went only on the way to dropping copies.
- **Fix:** a round that fills the disk makes room and is repeated. Garbage and old versions give way whether or not there are copies.
- **Test:** `a_devices_cache_and_old_versions_give_way_to_mainline`.
- **Cost:** None.
