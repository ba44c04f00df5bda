# F644: An edit that was taken back beside another was dropped

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** A check-in over HTTP saved a typo, and its answer was lost. The crew put that right and edited another cell of the row. The typo stayed. So did a new feature that it deleted or renumbered.

**Cause.** [F365's fix](F365-an-edit-taken-back-after-a-lost-answer-was-dropped.md) looked for signs of taking back in the rows.

**Fix.** A branch notes which files were uploaded. If one comes again, every edit that it had and now lacks is a conflict.

**Test.** `test_what_is_taken_back_after_a_lost_answer_is_a_conflict`, in `checks/tests/test_working_copies.py`.

**Cost.** A second copy of an uploaded file conflicts with all of the first's edits.

**At another replica.** It had no receipts, took the file for a copy that never had those edits, and kept the typo. There are two fixes.

- An upload is refused unless it goes to the branch that last wrote the file, or is forced. That needs no knowledge, so it works before the first check-in's commit has arrived.
- By its path a copy may be checked in anywhere. A row that was edited, and whose key a copy's notice covers, is one side of a conflict if it differs from what is stored. A notice names no cells, so the side is the whole row. Notices used to be read only if the file had some edit, and a row that was put back is none.

The tests are `test_only_the_replica_that_issued_a_file_takes_its_upload`, `test_a_typo_does_not_stand_alone_at_another_replica` and `an_edit_that_is_taken_back_after_a_lost_answer_is_a_side_elsewhere_too`.
