# F2501: A forced check-in dropped a lost van's sides (F2502)

**Found by** an independent test.

**How it showed.** Of a lost van's two sides on one key, only the last was saved. None was if the crew had edited that row.

**Cause.** A check-in had one write for each key.

**Fix.** One write joins all the values that only the file has.

**Test.** `every_side_that_a_lost_van_had_is_kept`, in `crates/larchdb/tests/files/a_working_copy_keeps_the_last_copy_of_work.rs`.
