# F2328: Rows that were sorted above the header were deleted

**Found by** an independent test.

**How it showed.** They were skipped as titles, and `--replace` deleted their lots.

**Cause.** Nothing looked at the skipped lines.

**Fix.** A line there is refused if it has a stamp, or fills three columns or more to the header's width.

**Test.** `rows_that_were_sorted_above_the_header_are_no_titles`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
