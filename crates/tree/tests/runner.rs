//! Every test of this crate, as one program.

mod any_history_gives_one_root;
mod common;
mod cuts_follow_the_rule;
mod diffs_miss_nothing;
mod edges_match_a_fresh_build;
mod failures_are_reported;
mod hashes_are_the_same_everywhere;
mod hostile_nodes_do_no_harm;
mod long_scans;
mod long_streams;
mod proofs_cannot_lie;
mod ranges_match_a_fresh_build;
mod reads_match_a_map;
mod slices_match_a_fresh_build;
mod work_follows_the_change;
