# F2056: A check-in wiped a lost van's work from the file

**Found by** an independent test.

**How it showed.** A van died after a check-in and before a sync. A check-in on its replacement exited with 0, and took that work out of the file. It did so with no new edits too (F2057).

**Cause.** The check-in looked for missing work only under edits that would leave no write.

**Fix.** A check-in is refused if the replica may lack work that the file shows, and some row differs. With `--force`, those rows become sides. The file notes which keys were unmerged, and the replica's life, so that a van which was cloned again is not taken for the lost one.

**Test.** `a_lost_vans_work_is_refused_and_then_saved_as_sides`, in `crates/larchdb/tests/files/a_working_copy_keeps_the_last_copy_of_work.rs`.

**Cost.** A replica that is behind the file must sync before it checks in. Each check-in lists up to 4,096 unmerged keys.

**What the first fix missed,** as a review of it found. A lost van's work could be a side of a conflict alone (F2414). A device that did not hold it made the file forget it (F2416), and now refuses. A forced correction of that work made no write (F2417). See `the_other_work_of_a_lost_van_is_kept_too`.
