# C221. Files that no revision names went to the depots

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** One that was replaced before a commit, undone, or attached on a discarded branch could be neither read nor purged there.

**Cause.** A file was owed from the moment of `attach`.

**Fix.** A van marks each new file. The mark goes in the batch that shares a commit which names it, under any key and anywhere in a value. A marked file is sent only while its key on the crew's branch refers to it. In any doubt it is sent. A served van can still send one that is replaced in the seconds before it seals. A depot [lists and purges](C529-a-purge-on-a-depot-destroys-an-uncommitted-replacement.md) that by its reference.

**Tests.** `nothing_on_one_disk_is_called_safe.rs`.

**Cost.** While a file is marked, sealing reads the new values once more. One new table.

**Once commits carried their saves.** A photo that was replaced within a commit is now history, and goes to the depot on purpose. But a refused purge listed it under that commit's id, and that commit shows the photo that replaced it.
An operator who followed the advice would have destroyed the good photo, and kept the bad one. This bug's old script showed it just before 0.4.0, when all the old scripts were run again.
The list now gives a commit only if that commit shows the photo, and otherwise the photo's reference. The test is `a_photo_that_was_replaced_within_a_commit_is_purged_by_the_name_that_is_listed`.
