# N38. Sealing on a briefly full disk restarted a download

**Found by** an audit of the core. The fix of [N30](N30-a-briefly-full-disk-restarts-a-download.md) had missed this way to the same loss.

**How it showed.** A serving van was fetching 16 MB when its crew saved 30 MB, and another program filled the disk for 4 seconds. The download began again.
The saves were then sealed as two whole versions all the same, which depots keep for good.

**Cause.** When a copy of the saves did not fit in the reserve, sealing dropped every download at its first look at the disk.

**Fix.** While a server or a sync is minding downloads on a full disk, such sealing fails as any other write does, and is tried again. Within ten seconds
the room is back or the downloads have given way.

**Test.** `saves_that_cannot_be_sealed_cost_a_download_only_if_the_disk_stays_full`, in the simulator's `episodes.rs`. It failed without the fix.

**Cost.** On a disk that stays full, large saves leave up to ten seconds and one retry later. For those ten seconds, `bundle create`, `merge` and `tag` beside
the server say that the disk is full.

**What failed.** The first test did not collect before it filled the disk. Sealing then found garbage to free, and never came to the downloads.
