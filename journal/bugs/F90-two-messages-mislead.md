# F90. Two messages misled their readers

**Found by** following the manual against the program.

**How it showed.** A clerk who corrected a cell and imported the file again was told that it "may take one back, repeat one, or be another copy". And `recover` listed a van as "still out" when only its earlier key was, and its replacement was syncing.

**Fix.** The first says that Larch cannot tell a correction from another copy. The second says that it is a key which stays out. `--reinstate` already refused a name that has had several keys, so no wrong key could get in.

**Tests.** The refusal is in `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`. No test pins the new wording.
