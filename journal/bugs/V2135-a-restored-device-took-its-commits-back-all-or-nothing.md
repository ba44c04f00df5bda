# V2135. A restored device took its commits back all or nothing

**Found by** an independent test.

**How it showed.** It was restored from before 1,500 commits, and its links dropped after 300 kB. After 12 tries it had no news.

**Cause.** It fetched the commits one at a time, kept them in memory, and stored them only with the slice.

**Fix.** The slice is installed first, and notes the commits that are to come, as it already did for those that a van could not give. They are then fetched in batches, and each batch is stored. The slice's own list of them [resumes too](N2924-a-devices-backlog-never-crossed-a-link-that-drops.md).

**Test.** `after_a_restore_it_takes_its_commits_back_over_several_links`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
