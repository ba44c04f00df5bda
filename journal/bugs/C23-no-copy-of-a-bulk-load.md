# C23. A van kept no copy of a bulk load once either end had dropped the mainline before it

**Found by** work on the fix of C6, which had written it down as a limit. A test then showed it.

**How it showed.** After a lone depot's import, either the depot or the van collected the mainline from before it. `sync` exited with 0, and the van gave up the
copy for good, with room to spare. A large replica drops that mainline at its next collection, so this was the usual case for a van that missed the night.

**Cause.** The depot declined to send what it could not send as references, because a delta would bring the van all the load's values a second time.

**Fix.** The depot lends the commit's trees. The van compares the version after the load with its own mainline, and the version before it with
the mainline from before, if it still has that, or else with its own too. So only what it really lacks travels.

**Test.** `a_van_keeps_a_bulk_load_whichever_end_has_dropped_the_mainline_before_it`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`. It failed before the fix.

**Cost.** A van that has dropped the earlier mainline downloads the values that the load replaced, since the commit's id covers them. For a load that
rewrites every key, that is the data once more, and `sync` lasts until it has come. It happens only while no second depot has the load.

**What the fix broke.** A van compared the load's result with its newest mainline, and so fetched every later day's edits in reverse. In
`a_wipe_and_its_revert_cost_only_the_work_around_them` that took 166 KB where one delta is 62. It now compares with its first mainline that has the load, and takes 67.
