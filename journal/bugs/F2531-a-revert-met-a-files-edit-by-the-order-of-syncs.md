# F2531: A revert met a file's edit by the order of syncs

**Found by** random stories of survey crews, seeds 156 and 505.

**How it showed.** A file showed a sale that was then reverted, and changed another field. The sale stayed if the file was saved before the revert reached the van.

**Cause.** Only an edit that met other work was committed by field.

**Fix.** [Every edit of a file's fields is](../edits-in-files.md#every-edit-is-by-field).

**Test.** `an_edit_keeps_no_reverted_work_that_its_file_showed`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.
