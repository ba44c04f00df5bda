# F2062: A device imported an edit again over its correction

**Found by** the review of known issues.

**How it showed.** After 1,000 later imports in its ranges, a device took an imported file for new.

**Cause.** A slice told of the newest 1,000 imports, and did not say that there were more.

**Fix.** Of earlier ones it names up to 10,000 files, without their keys. Past that, the device doubts every file that it has not exported since.

A new range is searched only in mainline's last 200,000 commits. If either limit cuts the search short, the slice gives the height where it stopped, and the device doubts any file that may be that old.
Its own exports and all new working copies say how old they are. Another replica's export does not, so its edits are refused. A device that comes from 0.3 is told as a new one is.

**Tests.** `nor_does_one_that_a_thousand_later_imports_have_buried`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`, and `a_new_device_undoes_no_correction_with_an_old_file.rs` beside it.

**Cost.** One short notice for each further file. In an old fleet, a new device needs `--keep-mine` for any other replica's export. That is why the first fix left new ranges out, but a refusal is the lesser harm. These would avoid it, and were not built:

- Naming every file, or every key that those files edited, makes a first slice grow with the fleet's age.
- A stamp that gave its export's height would change the format of exports, and equal data would no longer give equal JSON Lines.

**What stays.** A working copy's age is that of its mainline. A copy of it that was checked in on a replica which was behind can have a lower height, and goes unheard if the search stopped between the two.
