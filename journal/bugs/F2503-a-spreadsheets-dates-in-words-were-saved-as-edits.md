# F2503: A spreadsheet's dates in words were saved as edits

**Found by** an independent test.

**How it showed.** A German spreadsheet made `01.03.24` of `März 2024`, and the import saved that.

**Cause.** The fix for F2413 took any exact date in the place of words and a year for a person's work.

**Fix.** Only a day other than the first counts as that.

**Test.** `what_may_be_a_programs_damage_is_refused`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
