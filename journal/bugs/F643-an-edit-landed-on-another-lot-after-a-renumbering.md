# F643: An edit landed on another lot after a renumbering

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** A crew renumbered 7 to 70, and 6 to 7. Another crew's new owner of 7 then had the land that had been 6.

**Cause.** The row in 7's place counted as an edit of 7, and was merged by field.

**Fix.** A row that has taken another feature's key clashes with any change to that feature. A depot that merges by field cannot be told so, and such a fleet refuses the check-in without `--force`.

**Test.** `an_edit_does_not_pass_to_the_lot_that_takes_its_key`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**What stays.** By field, a key is its record. Two check-ins, or a `delete` and a `put`, still give a key to another feature unasked.
