# F2076: Refusing an oversize record took gigabytes

**Found by** an independent test.

**How it showed.** A cell of 400 MB, a feature of ten million fields and a join of large parents each passed 1.25 GiB.

**Cause.** Each was converted or loaded whole before its size was looked at.

**Fix.** A lower bound of the size is checked first.

**Test.** `a_record_that_cannot_fit_is_refused_before_it_is_converted`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
