# F57. A correction passed for a program's earlier run

**Found by** an audit of the fixes. The fix of F53 caused it.

**How it showed.** A filled-in empty export was imported, edited, and imported with `--keep-newer`. The office changed those edits back. The same file then saved them again, with no note.

**Cause.** An import that left a doubt did not renew the note of what plain rows had left, so the first run's note stayed. The corrected keys matched it.

**Fix.** Plain rows with `--replace` drop every such note that overlaps their range, whether or not they make a new one. So does `undo`, for a note of the very
contents that it leaves: the crew model met an undone run in seed 51000057. If other work has arrived since the run, its note stays, and can vouch only for a value that the run itself wrote.

**Tests.** In `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `a_correction_back_to_an_earlier_run_is_other_work` and `a_run_that_was_undone_vouches_for_no_key`, which fail without the fix.
`two_programs_replace_a_range_each` guards against dropping too many.

**Cost.** After a dump with none of their keys, programs whose ranges overlap need `--overwrite`. So does a program once, after a run that left a key to `--keep-newer`.
