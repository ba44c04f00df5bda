# F2324: One fractional lot number respelt the other keys

**Found by** an independent test.

**How it showed.** With a lot 2.5, a GeoPackage showed lot 3 as `3.0`, and that became its key.

**Cause.** The column was one of reals.

**Fix.** A working copy remembers that the column has whole numbers too. In an export, the stamp proves the key. A new row of an export still gets the key that its cell shows.

**Test.** `one_fractional_number_respells_no_other_key`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.

**What the first fix missed,** as a review of it found. Larch 0.4 could not read the new kind of column (F2411), so it is stored as a flag.
