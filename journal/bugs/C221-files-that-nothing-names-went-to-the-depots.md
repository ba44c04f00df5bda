# C221. Files that no revision names went to the depots

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** One that was replaced before a commit, undone, or attached on a discarded branch could be neither read nor purged there.

**Cause.** A file was owed from the moment of `attach`.

**Fix.** A van marks each new file. The mark goes in the batch that shares a commit which names it, under any key and anywhere in a value. A marked file is sent only while its key on the crew's branch refers to it. In any doubt it is sent. A served van can still send one that is replaced in the seconds before it seals. A depot [lists and purges](C529-a-purge-on-a-depot-destroys-an-uncommitted-replacement.md) that by its reference.

**Tests.** `nothing_on_one_disk_is_called_safe.rs`.

**Cost.** While a file is marked, sealing reads the new values once more. One new table.
