//! One link: opening it, and what is said on it.

pub(super) mod addresses;
pub(super) mod announce;
pub(super) mod answer;
mod breaks;
mod choosing;
pub(super) mod conversation;
pub(super) mod depot_runs;
pub(super) mod dialling;
pub(crate) mod directions;
pub(super) mod errands;
pub(super) mod greeting;
pub(super) mod lend;
pub(crate) mod message;
mod newcomers;
pub(super) mod offering;
pub(super) mod orders;
pub(super) mod peer;
pub(super) mod pulse;
mod rests;
pub(super) mod roster_news;
pub(super) mod sockets;
pub(super) mod trees;
