# F2322: A device's export deleted keys that it never held

**Found by** an independent test.

**How it showed.** With `--replace --keep-mine`, a depot deleted every key outside the device's ranges.

**Cause.** The export passed for one of its whole range.

**Fix.** It is marked as an export of a box is.

**Test.** `a_devices_export_deletes_no_key_that_it_never_held`, in `crates/larchdb/tests/files/a_working_copy_keeps_the_last_copy_of_work.rs`.

**Cost.** Such a file deletes only on the device. An export of a range that the device holds is as before.
