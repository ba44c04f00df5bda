# F53. One old dump stopped a program's plain rows with `--replace`

**Found by** an audit of the fixes. The fix of F32 caused it.

**How it showed.** After one export of everything as JSON Lines, a program that replaced a newer range with its own rows was refused from its second run on.
Nothing was lost.

**Cause.** Such a file has none of the export's keys, and nor has a clerk's copy of a district that was empty in the export. So whatever had changed since the export
was refused, and that included the program's own last run.

**Fix.** [One rule for files with no stamps](../files-with-no-stamps.md). Rows that replace a range need `--overwrite` to change it, whatever has been dumped.

**Test.** In `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `it_needs_overwrite_to_change_delete_or_bring_back_a_record_whatever_has_been_dumped`.

**The first fix** noted what plain rows had left in their range, and took a key that was still so for the program's own. It was mended four times, and a program on a van was
still refused once other crews' work had arrived.

**What failed.** 86d7d1a counted an export only if all of its range was replaced. An audit then showed that one district of a wider export deleted newer keys
in silence, so that was undone.

At first that fix did not ask for a common key, and a second clerk's copy could delete the first's only row.
