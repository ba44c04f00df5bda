# F2077: A report garbled keys that are not text

**Found by** an independent test.

**How it showed.** `doubted_keys` had replacement characters. So did `joined_keys`, `respelt_cells` and `absent_attachments`.

**Cause.** The keys were converted with loss.

**Fix.** They go in base64, under the list's name with `_base64`.

**Test.** `a_report_gives_keys_that_are_not_text_in_base64`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
