# F2415: A current device refused a van's working copy

**Found by** a review of the fix for [F2056](F2056-a-check-in-wiped-a-lost-vans-work-from-the-file.md).

**How it showed.** A file showed a van's commit, which had merged and been corrected. A device refused the file however often it synced. After a depot's restore, a device instead removed a lost check-in from a file.

**Cause.** A device lists no other member's commits. It took every commit of the van for missing, and a mainline with as many commits for the same one.

**Fix.** The device saves the edits, and leaves the rows that it cannot judge. The file remembers which version those show, so that a van can. It also names its last check-in, which a device hears of.

**Test.** `a_device_that_cannot_tell_whether_a_row_has_merged_leaves_it_to_a_van` and `nor_does_it_remove_a_check_in_that_a_restored_depot_has_lost`, in `crates/larchdb/tests/files/a_working_copy_keeps_the_last_copy_of_work.rs`.

**What the first fix missed.** A device that had heard of the check-in before the restore still took it for merged. So did any replica, once that device had refreshed the file, since a device's file named none of the fleet's commits.
A device that leaves a mainline now marks the imports that it heard of in the lost part, until a slice tells of them again. Its files name the last that it had heard of, and their own check-in. The test is `nor_one_that_it_had_heard_of_before_the_restore`.

A device hears of no other commits, so a plain save that a restore had lost was still taken for an old row. That is [F3221](F3221-a-device-refreshed-away-a-save-that-a-restore-had-lost.md).
