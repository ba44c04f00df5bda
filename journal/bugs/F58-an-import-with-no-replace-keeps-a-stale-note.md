# F58. An import with no `--replace` left the stale note

**Found by** an audit of the fixes. It is another case of F57, and the fix of F53 caused it.

**How it showed.** A filled-in empty export was imported with `--replace`, edited, and imported without it. The office changed those edits back. The same file with
`--replace --keep-newer` then undid both corrections, with no note.

**Cause.** Only `--replace` dropped the note of what plain rows had left, so the corrected keys matched the first run's.

**Fix.** Any plain rows drop it. Without `--replace` they have no range, so they drop every note of their branch.

**Test.** `also_after_rows_that_replaced_no_range`, in `cli_files_with_no_stamp_undo_no_work.rs`.

**Deleted keys.** Plain rows still brought back a key that the office had deleted. They now need `--overwrite` for that, on [every kind of replica](../knowing-which-keys-were-deleted.md).
The tests are `rows_that_replace_no_range_need_proof_only_to_bring_back_a_key` and `every_replica_refuses_just_the_deleted_keys`.

**Not chosen.** Giving plain rows the whole test of `--replace` would refuse every program that pipes changes to `import`.
