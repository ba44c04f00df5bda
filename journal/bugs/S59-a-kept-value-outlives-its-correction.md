# S59. A value that a depot keeps beside a disk image's commit outlives its crew's correction

**Found by** an audit of the outside check, at seed 72010. `e7d3cb9` does not show it, so it came with the check of images' bundles ([S41](S41-image-sends-old-saves-by-bundle.md)), whose bug overwrote work with no conflict.

**How it showed.** A crew saves `first`, syncs, and saves `corrected`. Before it syncs again, the depot takes a disk image's commit to that key. The sides are then `corrected`, the image's value and `first`.

**Cause.** The depot joined what mainline showed as a write of its own, which the correction never saw.

**Fix.** Under [rule 4](../disk-images.md) the depot writes nothing. The old value stays its own author's write, so correcting it removes it.

**Test.** The history named S59 in `checks/forks`.
