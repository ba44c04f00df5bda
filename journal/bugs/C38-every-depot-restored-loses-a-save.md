# C38. A save leaves mainline when every depot is restored

**Open.** Found by the outside check: it probably explains the four saves that seed 1520404 lost. e7d3cb9 has it too.

**How it shows.** A van with a store of over 64 MiB and `--version-days 0` collects once two depots have its commit. Every depot is then lost, or restored from an earlier backup.
No replica holds the commit, so it has to be written off. The value stays under the van's `before-write-off` tag.

**Cause.** Such a van keeps only one edit for 64 keys of the commits that two depots have. The retention table says so, but promise 20 makes no such exception.

**The fix left to try.** Let those copies give way only to a disk that is short of room, as second copies do.

**Test.** `checks/open_bugs/every-depot-restored-loses-a-save.sh` is expected to fail.
