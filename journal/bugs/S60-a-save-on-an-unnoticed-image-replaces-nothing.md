# S60. A save on a disk image that has not been noticed replaces nothing

**Found by** an audit of the outside check. It explains the breaches of `no_stale_reads` at seeds 72002, 72006, 72010 and 72011.

**How it showed.** An image is restored, and its crew saves `new` before the first sync. The key ends as a conflict of `new` and `old`.

**Cause.** An image that learned what it was sealed all its saves as joins. Only a clock could tell which of them are older than the restore, and treating an old one as new would overwrite later work.

**Fix.** Under [rule 4](../disk-images.md) an image seals ordinary writes, and only those that its original took back are doubted.

**Test.** The history named S60 in `checks/forks`.
