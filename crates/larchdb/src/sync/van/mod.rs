//! Following mainline.

pub(super) mod apply;
pub(super) mod ask_the_way;
pub(super) mod failover;
pub(super) mod follow;
pub(super) mod lend;
pub(super) mod pass_on;
pub(super) mod receipts;
pub(super) mod trees;
