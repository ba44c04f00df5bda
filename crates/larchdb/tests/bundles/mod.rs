//! Syncing by file.

mod bundles_carry_work_both_ways;
mod bundles_do_all_that_a_sync_does;
mod bundles_that_do_not_fit_change_nothing;
