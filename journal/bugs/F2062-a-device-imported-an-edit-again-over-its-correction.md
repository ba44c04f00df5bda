# F2062: A device imported an edit again over its correction

**Found by** the review of known issues.

**How it showed.** After 1,000 later imports in its ranges, a device took an imported file for new.

**Cause.** A slice told of the newest 1,000 imports, and did not say that there were more.

**Fix.** Of earlier ones it names up to 10,000 files, without their keys. Past that, the device doubts every file that it has not exported since. A new range is told only the names, since that doubt would never end.

**Test.** `nor_does_one_that_a_thousand_later_imports_have_buried`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.

**Cost.** One short notice for each further file.

**Still open.** A new range is not told of files beyond those limits, or beyond mainline's last 200,000 commits. `checks/open_bugs/a-new-device-imports-a-buried-file-again.py` shows the first. A stamp has no date, so the device cannot tell such a file from one that was exported today. These ways out were weighed, and not built:

- Doubting every other replica's file would never end, and would refuse ordinary imports on every new device of an old fleet.
- Naming every file, or every key that those files edited, makes a first slice grow with the fleet's age.
- A stamp that gave its export's height would let the device doubt only files from before the untold commits. That changes the format of exports, and does nothing for those that exist.
