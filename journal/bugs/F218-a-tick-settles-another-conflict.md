# F218: A tick in QGIS settled another conflict

**Found by.** The review of working copies.

**How it showed.** A side that nobody had seen was dropped.

**Cause.** Each refresh numbered the sides from 1.

**Fix.** A side keeps its number, and no other ever gets it.

**Test.** `a_sides_number_is_never_given_to_another`, in `larchdb/tests/files/a_working_copy_may_be_open_elsewhere.rs`.
