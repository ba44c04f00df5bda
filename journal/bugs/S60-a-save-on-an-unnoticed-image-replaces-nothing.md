# S60. A save on a disk image that has not been noticed replaces nothing

**Open, with no safe fix known.** Nothing is lost, and the key is marked as a conflict. `e7d3cb9` shows it too.

**Found by** a tester of the outside check. It explains the breaches of `no_stale_reads` at seeds 72002, 72006, 72010 and 72011.

**How it shows.** An image is restored, and its crew saves `new` before the first sync. The key ends as a conflict of `new` and `old`.

**Cause.** An image that learns what it is seals all its saves as joins. Only a clock could tell which of them are older than the restore, and treating an old one as new would overwrite later work.

**Test.** `checks/open_bugs/save-on-an-unnoticed-image-replaces-nothing.sh` is expected to fail.
