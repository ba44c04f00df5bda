# R2026. `undo` advised a revert of the whole day

**Found by** following the manual.

**How it showed.** The advised command took five good saves out of mainline.

**Cause.** The refusal named the commit, and did not say that it has other saves.

**Fix.** The refusal says so, and names `--saves`, `--key` and the dry run. A whole revert says how many saves it took.

**Test.** `a_commit_that_was_partly_undone_keeps_its_other_saves` in `crates/larchdb/tests/history/undo_stops_at_mainline.rs`.
