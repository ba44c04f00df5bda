# D18. A confirmed file was not durable on FAT, or in a folder that cannot be read

**Found by** an earlier review.

**How it showed.** After a cut, a bundle on a stick was empty, and one in a drop folder had yesterday's contents.

**Cause.** FAT keeps a file's length with its name. A folder that could not be opened was passed over.

**Fix.** Every renamed file is synced again. The folders above are synced, or else the whole file system. A block device is synced
too.

**Tests.** `python -m checks.sync_order`, which always applies the rule for FAT. No kernel with vfat was at hand, so that is by
trace only.

**Cost.** One more sync for each rename, and one for each folder above a new file.
