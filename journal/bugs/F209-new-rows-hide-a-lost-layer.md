# F209: New rows hid the loss of a whole layer

**Found by.** The review of working copies.

**How it showed.** Writing 12 new parcels over a layer of 9 deleted all 9 with no `--force`.

**Cause.** Any new row excused a deletion.

**Fix.** Only a rename, a split or a join does.

**Test.** `new_rows_excuse_only_the_deletions_that_they_succeed`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
