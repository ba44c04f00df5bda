# F53. One old dump stopped a program's plain rows with `--replace`

**Found by** a tester of the fixes. The fix of F32 caused it.

**How it showed.** After one export of everything as JSON Lines, a program that replaced a newer range with its own rows was refused from its second run on.
Nothing was lost.

**Cause.** Such a file has none of the export's keys, and nor has a clerk's copy of a district that was empty in the export. So whatever had changed since the export
was refused, and that included the program's own last run.

**Fix.** The replica notes what plain rows left in the range that they replaced, as it notes an export. A key that is still so is not later work for the next such file of that range,
if the two have a key in common.

**Tests.** In `crates/larchdb/tests/cli_files_with_no_stamp_undo_no_work.rs`: `a_programs_own_earlier_rows_never_stop_it`, and
`but_other_work_between_two_imports_of_a_filled_in_export_stays`.
Both fail without the fix.

**Cost.** One record for each range that is replaced, on a replica that remembers an export. Two clerks who each fill in a copy of an empty export, and both add some one key,
are taken for two runs of one program. The second is then stopped only by the need for `--force` to delete most of a range.

**What remains, and why.** The program is still refused where it would undo *somebody else's* write since such a dump, or where it has no key of its last run. So there an export that the file did not come from does have an effect.
Take a dump, a crew's new key, and then plain rows with `--replace` that lack the key. A program and a clerk who fills in an empty district give the same bytes to the same replica.
One of three things has to give:

| Give up | Result |
|---|---|
| Protecting the clerk | The crew's key is deleted with no conflict, which is F32 |
| Deleting by plain `--replace` without `--overwrite` | No export matters, and every program of 0.1 that deletes so is refused |
| Ignoring other exports, in this case alone | A refusal that names the key. This was chosen |

Since the fix of [F59](F59-an-import-on-a-branch-keeps-a-stale-note.md) it is also refused on a replica that lacks a commit made since its last run.
`checks/open_bugs/one-dump-stops-a-programs-replace.sh` shows the first case, and is expected to fail.

**What failed.** 86d7d1a counted an export only if all of its range was replaced. A tester then showed that one district of a wider export deleted newer keys
in silence, so that was undone.

At first this fix did not ask for a common key, and a second clerk's copy could delete the first's only row. I found that by reading:
`a_second_clerks_copy_of_an_empty_export_deletes_none_of_the_firsts_rows` fails without the condition.
