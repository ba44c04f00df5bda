# R2001. A plain `reject` dropped the good rows of a wrong import

**Found by** an independent test, with a script on real processes.

**How it showed.** One import had 25 good rows among 75,980 wrong ones. All 25 went, and no range could spare them.

**Cause.** A lone save that explained the hold counted as named.

**Fix.** A plain `reject` takes only deletions. `--saves` names values, and `--except` spares keys.

**Test.** `the_good_rows_of_a_wrong_import_can_be_spared` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
