# F59. An import on a side branch left the stale note

**Found by** an audit of the fix of F58. It is the third case of F57, and the fix of F53 caused all three.

**How it showed.** A filled-in empty export was imported with `--replace`. It was edited, imported on a side branch, and merged. The office changed the edit back.
The same file with `--replace` then undid that correction, and exited with 0. An import on another replica did the same.

**Cause.** The note of a program's last run compared values, so a key that went away and came back looked untouched. Dropping the note at each way of going away had failed twice.

**Fix.** The note records which commits the branch held, as an export's does. A key that any later commit gave another state is other work, however that commit came.
If one of those commits is not on this replica, the note counts for nothing. The commit that holds the run itself need not be known, since it writes just what the note has.
The two earlier rules stay for what leaves no commit: saves that cancel out, and an undo.

**Tests.** In `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `also_after_an_import_on_another_branch` and
`or_on_another_replica_whose_commits_are_not_here`. Both fail without the fix.

**Cost.** Such an import reads the range's part of each commit since the last run. A van holds few of other crews' commits, so after a dump with none of its keys a program there
needs `--overwrite` once their work has arrived. That is a part of [F53](F53-one-dump-stops-a-programs-replace.md) again. Taking the note out would have brought back all of it, on depots too.

**What failed.** At first a changed key only lost the note's protection, and was then compared with the export. A key that was added and deleted again is as the export had it, so it came back.

**What stays.** Plain rows add a key that is absent both now and in the export, unless a note or a receipt here shows that it came and went ([F58](F58-an-import-with-no-replace-keeps-a-stale-note.md)).
An edit that another replica imports and puts back between two commits leaves no trace ([F45](F45-second-import-misses-a-put-back.md)).
