# F88. A copy of a working copy, checked in elsewhere, undoes a correction

**Open.** `checks/open_bugs/copy-checked-in-elsewhere-undoes-a-correction.sh` shows it.

**How it shows.** A crew edits a working copy, copies the file, and checks the original in. Another crew corrects the edit. The copy is then checked in on another replica or branch, and saves the edit again with no conflict.

**Cause.** Only the branch that checked a file in remembers that it did. Elsewhere, a corrected record that equals the file's base looks untouched. Exported files solve this with a notice in the commit, which check-ins lack.
