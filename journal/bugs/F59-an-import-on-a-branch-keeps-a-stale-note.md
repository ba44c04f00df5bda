# F59. An import on a side branch leaves the stale note

**Open.** Found by a tester of the fix of F58. It is the third case of F57, and the fix of F53 caused all three.

**How it shows.** A filled-in empty export is imported with `--replace`. It is edited, imported on a side branch, and merged. The office changes the edit back.
The same file with `--replace` then undoes that correction, and exits with 0.

**Cause.** The note of a program's last run compares values, so a key that went away and came back looks untouched. Dropping the note at each way of going away has failed twice.

**The fix left to try.** Ask history who last wrote the key. If that is not simple, take the note out: F53 was only a refusal.

**Test.** `checks/open_bugs/import-on-a-branch-keeps-a-stale-note.sh` is expected to fail.
