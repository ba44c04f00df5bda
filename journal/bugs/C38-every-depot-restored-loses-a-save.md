# C38. A save leaves mainline when every depot is restored

**Found by** the outside check: it probably explains the four saves that seed 1520404 lost. e7d3cb9 has it too.

**How it showed.** A van with a store of over 64 MiB and `--version-days 0` collects once two depots have its commit. Every depot is then lost, or restored from an earlier backup.
No replica holds the commit, so it has to be written off. The value stays under the van's `before-write-off` tag.

**Cause.** Such a van keeps only one edit for 64 keys of the commits that two depots have. The retention table says so, but promise 20 makes no such exception.

**Fix.** The budget is gone for commits of mainline, and so is the rule that a carrier drops another van's commit at once. They give way only to a disk that is
short of room ([C41](C41-third-copies-stop-a-vans-saves.md)), or to `--change-days 0`.

**Test.** `work_comes_back_from_its_author_or_its_carrier_when_every_depot_is_restored`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`. The script that showed the bug
read `k=old` before the fix and `k=good` after it. The simulator's `ChangesAreKept` no longer takes two depots as an excuse.

**Cost.** A van in any fleet now keeps what it kept with a lone depot: see [the disk that a van needs](../../docs/evidence/night.md#the-disk-that-a-van-needs).

**The second part.** A van still took no copy of a depot's commit that a second depot already had, so restoring every depot lost it. [Vans now copy all of them](../vans-copy-every-depots-commits.md).
The tests are `checks/tests/a-save-that-two-depots-had-is-on-a-van.sh` and `crates/larchdb/tests/backups/vans_copy_every_depots_commits.rs`.
