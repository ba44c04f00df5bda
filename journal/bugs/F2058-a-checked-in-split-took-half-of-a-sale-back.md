# F2058: A checked-in split took half of a sale back

**Found by** an independent test.

**How it showed.** The office sold a lot that a crew had split in its file. The piece that kept the number was merged by field, and the other went back to the seller.

**Cause.** Only a row that took over a key was merged whole.

**Fix.** Every member of a split or join is whole, and so is a lot that was drawn again under its number. See [One meeting for a file's edits](../edits-in-files.md).

**Test.** `other_land_under_the_old_number_conflicts_with_a_sale`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.
