# L2533: A late split overrules a deletion unasked

**Found by** random stories of survey crews, seed 301255.

**How it showed.** A file split a lot that another crew had deleted. Choosing the split brought the land back, though no side showed the deletion.

**Cause.** The file's deletion of the parent agrees with the absent key, and so is no write.

**Fix.** The check-in notes the deletion in the lineage. The split's side then says "although somebody has deleted 14", and choosing it names the deletion that goes.

The first try put the record in conflict, as `supersede` does. That asked two questions where one is enough, since either answer to the first only opens the lineage.

**Test.** `a_split_of_a_deleted_lot_shows_that_deletion`, in `crates/larchdb/tests/land/a_files_split_drops_no_edit.rs`, and the seed in `checks/tests/test_land_stories.py`.
