//! Moving commits between replicas.

pub(super) mod backpressure;
pub(super) mod bases;
pub(super) mod claims;
pub(super) mod coders;
pub(super) mod custody;
pub(super) mod decoded;
pub(super) mod head_start;
pub(super) mod intake;
pub(super) mod lanes;
pub(super) mod ledgers;
pub(super) mod missing;
pub(super) mod packing;
pub(super) mod pull;
pub(super) mod receive;
pub(super) mod recipes;
mod review;
pub(crate) mod runs;
pub(super) mod safekeeping;
pub(super) mod wanted;
