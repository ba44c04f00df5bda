//! Fetching and repairing trees, on memory disks and in-memory pipes under paused time.

#![allow(clippy::unwrap_used)] // Helpers fail tests as the tests themselves do.

mod any_pair_converges;
mod collection_never_breaks_a_transfer;
mod copies_are_exact;
mod costs_follow_the_edits;
mod crashes_lose_little;
mod cuts_resume;
mod damage_is_repaired;
mod hostile_requests_are_refused;
mod lies_never_yield_a_wrong_tree;
mod pins_expire;
mod rig;
mod tiny_trees_are_cheap;
