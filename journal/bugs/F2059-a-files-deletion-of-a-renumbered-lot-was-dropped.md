# F2059: A file's deletion of a renumbered lot was dropped

**Found by** an independent test.

**How it showed.** The check-in or import saved nothing, and the lot lived on under its new number.

**Cause.** The key was absent on both sides, so the deletions seemed to agree.

**Fix.** If the key's lineage is not the one that the file showed, the old lot becomes a side against its deletion. Rule 20 credits the deletion to the crew that made it.

**Test.** `a_deletion_conflicts_with_a_renumbering`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.

**Cost.** A new rule of merging.
