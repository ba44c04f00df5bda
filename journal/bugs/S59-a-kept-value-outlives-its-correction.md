# S59. A value that a depot keeps beside a disk image's commit outlives its crew's correction

**Open.** Nothing is lost, and the key is marked as a conflict.

**Found by** a tester of the outside check, at seed 72010. `e7d3cb9` does not show it, so it came with the check of images' bundles ([S41](S41-image-sends-old-saves-by-bundle.md)), whose bug overwrote work with no conflict.

**How it shows.** A crew saves `first`, syncs, and saves `corrected`. Before it syncs again, the depot takes a disk image's commit to that key. The sides are then `corrected`, the image's value and `first`.

**Cause.** The depot joins what mainline shows as a write of its own, which the correction never saw.

**Left to try.** Joining only if the doubted commit would replace the value. That would narrow it, and not end it.

**Test.** `checks/open_bugs/kept-value-outlives-its-correction.sh` is expected to fail.
