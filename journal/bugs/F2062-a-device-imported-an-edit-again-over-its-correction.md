# F2062: A device imported an edit again over its correction

**Found by** the review of known issues.

**How it showed.** After 1,000 later imports in its ranges, a device took an imported file for new.

**Cause.** A slice told of the newest 1,000 imports, and did not say that there were more.

**Fix.** Of earlier ones it names up to 10,000 files, without their keys. Past that, the device doubts every file that it has not exported since. A new range is told only the names, since that doubt would never end.

**Test.** `nor_does_one_that_a_thousand_later_imports_have_buried`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.

**Cost.** One short notice for each further file.
