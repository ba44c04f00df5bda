# F3220. A file's edit that equalled a side of a conflict was no write

**Found by** random stories of survey crews, seed 713871.

**How it showed.** One crew deleted a lot while another sold it. A third crew deleted it in a file, and the check-in saved nothing. When the first deletion was reverted, the third crew's was gone too. An import did the same.

**Cause.** [F2060](F2060-a-revert-took-a-files-edit-that-had-agreed-with-the-slip.md) commits an agreeing edit only if its key is settled.

**Fix.** The edit is committed as a join of that side, unless a copy of the file may have brought it. An import no longer refuses such a row as a possible repeat, if it has heard of no import of that key.

**Test.** `so_does_one_that_equals_a_side_of_a_conflict`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.
