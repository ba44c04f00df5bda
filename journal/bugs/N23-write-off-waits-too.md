# N23. A write-off waited behind the work that it was to free

**Found by** an earlier review.

**How it showed.** The depot's own work waited for a barred commit. The advised write-off exited with 0, and neither it nor any later
save of that depot reached mainline.

**Cause.** The write-off was committed on top of the depot's branch, so it descended from the commit that it wrote off.

**Fix.** It is made on mainline alone, with no parents, and merged into the branch in the same batch.

**Test.** `a_write_off_frees_the_depots_own_work`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** None.
