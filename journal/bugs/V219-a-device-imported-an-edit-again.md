# V219. A device imported an edit again, over its correction

**Found by** the review of known faults, on the real programs.

**How it showed.** A file was imported at the depot and corrected there. Importing it on a device brought the typo back, where a van refuses.

**Cause.** Word of an import is in the ledger, and a device's ledger has only its own commits.

**Fix.** A slice brings the notices of the commits that write in the device's ranges, or that changed some key back. Sending every notice would cost a device more than its edits do. A new range has the server search 200,000 commits, and a slice tells of at most 1,000. A limited member is not told which keys a file had.

**Test.** `an_import_that_was_made_elsewhere_undoes_no_correction`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.
