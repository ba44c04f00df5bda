# C41. Copies that two depots had stopped a van's saves for an hour

**Found by** an audit of the fix for [C38](C38-every-depot-restored-loses-a-save.md), which caused it.

**How it showed.** A van with a disk of 120 MB replaced one photo of 5 MB again and again. From the twelfth save on, each failed with 9, also after `sync` and `gc`.

**Cause.** The van now kept every commit, and gave none up until a shortage had lasted an hour.

**Fix.** Copies that two depots have give way as soon as a collection leaves the disk short. Second copies still wait for the hour.

**Test.** `a_copy_that_two_depots_have_gives_way_as_soon_as_the_disk_is_short`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** A disk that another program fills for a moment can cost such copies. They matter only if every depot is then restored.
