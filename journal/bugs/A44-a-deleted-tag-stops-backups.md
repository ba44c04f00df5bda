# A44. A damaged tag that was deleted still fails `verify` and `backup`

**Open.** Found by a tester of the fixes. The fix of A34 caused it, and e7d3cb9 fails too.

**How it shows.** Only a tag reaches a damaged node. After `tag -d`, both commands exit with 8 until a collection. Nothing is lost.

**Cause.** The version is kept for watches in `passed/`, which both take for needed data.

**Considered, and not built.** Reading the version as it is deleted would take minutes for an old tag. Moving the table under `aside/` would leave it out of
backups, and so expire cursors at a restore. A backup could drop just the damaged records of that table.

**Test.** `checks/open_bugs/deleted-tag-stops-backups.sh` is expected to fail.
