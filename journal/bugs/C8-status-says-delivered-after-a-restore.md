# C8. `sync` exited with 0 while the day waited at a restored depot

**Found by** an earlier review.

**How it showed.** Within a minute of getting its mainline, a van synced with a restored depot. Its day waited there, while `sync`
exited with 0 and `status` said `in_mainline`.

**Cause.** A one-off sync counted only the inbox as stuck, and reported a stranded mainline only once it was a minute old.

**Fix.** If the depot's mainline lacks some of the van's, the van fetches that ledger. If it lacks a commit of the van's own, the van
reports its mainline at once. That commit waits, so `sync`, `status` and the depot's search all follow from rules that were there.

**Test.** `a_sync_says_at_once_that_a_restored_depot_cannot_merge_the_day`, in
`crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** A comparison of ledgers, and an empty commit, when a van meets a depot that cannot yet merge its delivered work.
