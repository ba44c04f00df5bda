# U2142, U2349, U2381. A refused update, or a read, ended the way back to 0.1

**Found by** an independent test.

**How it showed.** Larch 0.1 could no longer open its backup.

**Cause.** Opening a store of format 1 raises its format, and both opened it first.

**Fix.** An update looks at the format before it opens anything. A command that only reads opens any store of an earlier release read-only. That includes the commands that list, and `backup` of a store of 0.1. Copying a later backup writes nothing to it.

**Test.** `neither_a_read_nor_a_refused_update_shuts_the_earlier_release_out`, `nor_does_a_command_that_lists_or_copies` and `copying_an_earlier_releases_backup_leaves_it_as_it_was`.
