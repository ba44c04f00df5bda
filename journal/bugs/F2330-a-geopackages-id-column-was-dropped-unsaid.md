# F2330: A GeoPackage's `id` column was dropped unsaid

**Found by** an independent test.

**How it showed.** GDAL had made the property `id` the primary key.

**Cause.** Any integer primary key was taken for the rows' numbers.

**Fix.** In an export it is the field `id`, if the table has one. In other files a note names it.

**Test.** `a_primary_key_that_may_be_data_is_read_or_named`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.

**Later (F2418).** That fix saved the numbers that GDAL makes up for records with no `id`. Such records now stay without one, though a new row still gets its number. Test: `a_record_with_no_id_is_not_given_its_rows_number`.

**Later still.** An independent test found that GDAL takes an `id` of -1 for none, so an unedited file saved a made-up number over it. That `id` now stays, with a note. The cost is that such a file cannot change an `id` of -1. The same test covers it.
