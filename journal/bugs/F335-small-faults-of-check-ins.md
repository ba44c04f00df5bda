# F335: A check-in cut a text, hid a conflict, and passed a bad dry run

**Found by.** The review of working copies.

**How it showed.** A text that GDAL had cut at a NUL was saved. A conflict on a feature outside the range had no row. A dry run accepted a key that was too long.

**Cause.** The cut text counted as an edit, conflicts were read for the range alone, and only the save checked keys.

**Fix.** That cut is no edit. Conflicts are read for every key that the file shows. The plan checks keys.

**Test.** The last three tests in `larchdb/tests/files/a_working_copy_saves_just_its_edits.rs`.
