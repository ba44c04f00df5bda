# F31. A file's side of a conflict had an old value that the file did not have

**Found by** a tester.

**How it showed.** A cell was edited and imported, the record was deleted, and the file was imported again with another edit. The
file's side of the conflict lacked the first edit. `e7d3cb9` was right.

**Cause.** `Edits::sift` puts a repeated cell back to its exported value. With no stored record to lay the rest over, `merge` took
that row whole.

**Open.** `checks/open_bugs/conflict-side-drops-an-imported-edit.sh` is expected to fail.
