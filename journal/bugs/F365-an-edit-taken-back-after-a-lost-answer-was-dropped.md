# F365: An edit that was taken back after a lost answer was dropped

**Found by.** The review of the rule on proof in working copies.

**How it showed.** A check-in over HTTP saved a typo, and its answer was lost. The crew put the cell right and sent the file again, which saved nothing.

**Cause.** The row equalled its base again, so it was no edit.

**Fix.** A row that was edited in place is compared with the branch's receipt for that file. If it has gone back on a saved cell, both sides are kept.

**Test.** `an_edit_that_is_taken_back_after_a_lost_answer_is_a_side`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
