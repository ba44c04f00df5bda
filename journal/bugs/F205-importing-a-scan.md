# F205: Importing the output of a scan undid later work

**Found by.** The review of the manual's recipes.

**How it showed.** One row was edited, and the others reverted a correction and revived a deleted key.

**Cause.** The rows were the very bytes of a program's list of writes. The line that names their version goes to standard error.

**Fix.** Each row of `scan` and `find` has a blank `larch_base`, on the command line and over HTTP. Such a file follows the rule for files with no stamps. Real stamps would cost two hashes for each row of every scan.

**Test.** `the_rows_of_a_scan_undo_no_later_work`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**Cost.** 16 bytes a row. A script that edits a scan and imports it needs `export`, or `--overwrite`.
