//! The store's promises, a module for each scenario.
#![allow(clippy::unwrap_used)]

mod adopted_stores_share_segments;
mod collection_frees_only_garbage;
mod records_match_a_model;
mod small_commits_are_cheap;
mod support;
