# F2074: One unknown height refused a whole GeoPackage

**Found by** an independent test.

**How it showed.** A field app had written NaN for a height.

**Cause.** Every number of a position had to be finite.

**Fix.** NaN at the end of a position is left out.

**Test.** `a_height_that_is_no_number_is_no_height`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
