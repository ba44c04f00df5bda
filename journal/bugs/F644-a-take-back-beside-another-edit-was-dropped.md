# F644: An edit that was taken back beside another was dropped

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** A check-in over HTTP saved a typo, and its answer was lost. The crew put that right and edited another cell of the row. The typo stayed. So did a new feature that it deleted or renumbered.

**Cause.** [F365's fix](F365-an-edit-taken-back-after-a-lost-answer-was-dropped.md) looked for signs of taking back in the rows.

**Fix.** A branch notes which files were uploaded. If one comes again, every edit that it had and now lacks is a conflict.

**Test.** `test_what_is_taken_back_after_a_lost_answer_is_a_conflict`, in `checks/tests/test_working_copies.py`.

**Cost.** A second copy of an uploaded file conflicts with all of the first's edits.

**What stays.** Another replica has no receipts, and takes the file for a copy that never had those edits. `an_edit_that_is_taken_back_after_a_lost_answer_is_a_side_elsewhere_too` is expected to fail. No fix was tried: commits do not say which check-ins were uploads.
