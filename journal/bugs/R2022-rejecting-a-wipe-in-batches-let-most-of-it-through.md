# R2022. Rejecting a wipe in batches let most of it through

**Found by** a second reading of the changed checks, with a script on real processes.

**How it showed.** `reject` took 20 of 1,010 deletions, and 990 merged.

**Cause.** Each batch of up to 16 keys passed for work by hand.

**Fix.** If no save passes a limit alone, all the deletions go.

**Test.** `a_wipe_in_small_batches_goes_whole_and_the_operator_is_told_of_the_doubt` in `crates/larchdb/tests/review/a_slip_hides_no_earlier_save.rs`.
