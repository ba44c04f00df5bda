# F2075: A first import took a malformed outline unsaid

**Found by** an independent test.

**How it showed.** A ring of two points was saved with no note, though the reference said that it was refused.

**Cause.** Real data has such rings, so they were refused only in the place of a sound one.

**Fix.** A note names them, and the reference says so. The pass that checks coordinates finds them.

**Test.** `a_new_outline_that_programs_cannot_read_is_named`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
