# N9. Sorting the inbox took memory as the square of its commits

**Found by** an earlier review.

**How it showed.** A restored depot took 2 GB with 8,000 commits waiting. One that was 6,000 steps behind took 1,100 MiB to sync.

**Cause.** Each waiting commit had its own list of all that it lacked, and a whole difference was kept for each ledger, also when
merging.

**Fix.** Each ledger is compared with the one before, and only the last gap is kept. A commit lists what no earlier one has named, and
at most 16 others. So the lists together still name all that is missing.

**Test.** `what_a_restored_depot_waits_for_is_listed_whole_and_not_over_and_over`, in
`crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`. The scripts now measure 454 MiB for the first case and 189 MiB for the
second, one run each on a loaded machine.

**Cost.** `needs` in `status` is no longer whole for each commit. Take the union of them.
