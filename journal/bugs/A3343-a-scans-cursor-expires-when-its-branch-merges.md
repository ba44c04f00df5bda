# A3343. A scan's cursor expires when its branch merges

**Found by** an independent test of recent fixes.

**How it showed.** A van's local branch rested on a mainline that was no longer kept, and a scan of it had provisional keys. The branch then merged a newer mainline. A watch from the scan's cursor exited with 12, though no garbage had been collected. It misses nothing, since the client scans again.

**Cause.** To tell which keys were provisional, the watch needs the old mainline. `mainline_of_any_age` finds one only while a branch or tag is still on it.

**Open.** No fix has been tried. A branch's record of the versions that it has left would have to keep their mainlines too.

**Test.** [A script](../../checks/open_bugs/a-scans-cursor-expires-when-its-branch-merges.py) that is expected to fail.
