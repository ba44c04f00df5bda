# C30. A van with a fifth of its disk free took no second copy at all

**Found by** rereading the manual's limits against the rules of custody.

**How it showed.** With less free than a quarter of its store, a van asked for none of a lone depot's commits, however small. On a store of 225 GB that
is 56 GB free. A restore of the depot then needed a write-off.

**Cause.** Taking used the threshold at which large copies are given up. Keeping spares the last sixty-fourth of the store, and taking had no such rule.

**Fix.** A van that is short of room still asks for a commit of up to one edit for 64 keys, until less than a sixteenth of its store is free.

**Test.** `a_van_that_is_short_of_room_still_takes_a_copy_of_a_small_commit`, in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`. It failed without the fix.
It uses bundles. Links take their list from the same function, but would need a store of over 512 MiB to show it.

**Cost.** Such a van's copies can reach a sixty-fourth of its store, after which the oldest give way.
