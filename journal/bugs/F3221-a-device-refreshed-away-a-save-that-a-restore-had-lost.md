# F3221. A device refreshed away a save that a restore had lost

**Found by** a review of the fix for [F2415](F2415-a-current-device-refused-a-vans-working-copy.md).

**How it showed.** A working copy showed the office's save. The depot was restored from before it, and merged as many commits again. A check-in on a device then replaced that row, which was the save's last copy.

**Cause.** A device lists no other member's commits. It took any mainline with no more commits than its own for an earlier one.

**Fix.** A depot's slice says when that depot was last restored, and a file says when its mainline's last commit was sealed. A device leaves the rows of another replica's file that is older than the restore, unless it has followed that very mainline. A van then judges them by the commit that the file names.

| Option | Result |
|---|---|
| Doubt every other replica's file | Not built. A device would hardly ever update one |
| Ask the depot for the file's commit at the next sync | Not built. It is exact, but each moved file would need two check-ins, and a new question on links and in bundles |
| **Tell of the restore** | Chosen. A wrong clock can hide it, or make it count for too long |
| Also doubt the device's own file, once the device has left a lost mainline | Built, and dropped. The device kept the rows, but that file names no commit that a van could look for, so the van replaced them. Refusing there would turn each stale row into a conflict after the usual restore, in which every commit comes back |

**Cost.** A restored or moved depot's slices are a few bytes longer. Its devices leave the stale rows of other replicas' earlier files for a van, and refuse edits of those rows.

**Test.** `nor_a_plain_save_that_a_restored_depot_has_lost`, in `crates/larchdb/tests/files/a_working_copy_keeps_the_last_copy_of_work.rs`.

**What stays.** A file that a device last wrote can still lose such a row, as [a script](../../checks/open_bugs/a-device-refreshes-away-a-save-that-a-restore-lost.py) shows. Each slice would have to name one of the fleet's commits, which adds 36 bytes to every push. A device that syncs only with vans or another depot is not told of the restore.
