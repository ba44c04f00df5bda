# F88. A copy of a working copy, checked in elsewhere, undoes a correction

**How it shows.** A crew edits a working copy, copies the file, and checks the original in. Another crew corrects the edit. The copy is then checked in on another replica or branch, and saves the edit again with no conflict.

**Cause.** Only the branch that checked a file in remembers that it did. Elsewhere, a corrected record that equals the file's base looks untouched. Exported files solve this with a notice in the commit, which check-ins lack.

**Fix.** A check-in is recorded as an import of that file, in place of its own digests of cells. So it has receipts on its branch, a notice in its commit, and a correction
of it is never a put-back. The test is `a_copy_that_is_checked_in_elsewhere_undoes_no_correction`.
