# F250: A working copy stayed out of date in silence, or for good (F251)

**Found by.** The reviews of working copies and devices.

**How it showed.** A checkout of an empty range never showed projected features. Once a device had dropped a range, no check-in refreshed its file.

**Cause.** An empty layer was in WGS 84. The refresh stopped at the first key that was not held.

**Fix.** An empty layer takes its neighbours' system. A refresh returns each key that it left out, with the cause, and the check-in names them.

**Test.** `an_empty_checkout_has_its_neighbours_system_and_names_what_it_cannot_show` and `a_file_is_refreshed_after_its_device_drops_a_range`.
