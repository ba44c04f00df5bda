# D2505. A restored depot first went by its backup's decisions

**Found by** an independent test. No release has the record that it failed to read.

**How it showed.** A depot was restored in its old place. Until it served or merged, `policy` and `settings` printed the backup's choices, and a save merged by field although the fleet had opted out.

**Cause.** Only merging, deciding and linking read the record beside the depot.

**Fix.** So do a save and a read of those choices, if the directory has a record of its own beside it. A backup has none, so reading one still changes nothing.

**Test.** `its_first_read_or_save_goes_by_the_decisions_since_its_backup`.
