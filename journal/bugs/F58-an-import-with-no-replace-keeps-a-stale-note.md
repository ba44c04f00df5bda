# F58. An import with no `--replace` left the stale note

**Found by** an audit of the fixes. It is another case of F57, and the fix of F53 caused it.

**How it showed.** A filled-in empty export was imported with `--replace`, edited, and imported without it. The office changed those edits back. The same file with
`--replace --keep-newer` then undid both corrections, with no note.

**Cause.** Only `--replace` dropped the note of what plain rows had left, so the corrected keys matched the first run's.

**Fix.** Any plain rows drop it. Without `--replace` they have no range, so they drop every note of their branch.

**What stays.** The audit's script also wants a key that the office deleted to stay deleted. The second import was a plain list of writes, which leaves no receipts,
and such rows may add any absent key, as they do with no export in sight. So that key is added again, and the script still exits with 1.

**Test.** `also_after_rows_that_replaced_no_range`, in `cli_files_with_no_stamp_undo_no_work.rs`.

**Cost.** After a dump with none of its keys, a program that mixes both kinds of import on one branch needs `--overwrite` for those with `--replace`.
