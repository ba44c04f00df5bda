# F2060: A revert took a file's edit that had agreed with the slip

**Found by** an independent test.

**How it showed.** Two crews made one lot a meadow, one of them by a slip. The other's check-in saved nothing, so reverting the slip lost its edit. An edit that put back a value which only another depot had replaced was lost in the same way (F2321).

**Cause.** A commit holds only what differs from the branch.

**Fix.** Such edits get a commit of their own, whose old values are the file's. See [One meeting for a file's edits](../edits-in-files.md).

**Test.** `an_edit_that_agreed_with_a_slip_outlasts_its_revert`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.

**Cost.** That save first commits the earlier ones, and makes one more commit.
