# F2241: A renumbering was not recorded if a new lot took the number

**Found by** the judge of land, in a random story.

**How it showed.** In one check-in, lot 14 became 15, and a new row was drawn as 14. Nothing recorded the move, so it passed for an edit of 14 and a new lot.

**Cause.** Only a row that was made from another feature counted as taking over a key.

**Fix.** So does a row with no label, if the key's own row has gone to another key.

**Test.** `a_renumbering_is_recorded_though_a_new_lot_takes_the_old_number`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.
