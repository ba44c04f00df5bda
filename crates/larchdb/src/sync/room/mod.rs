//! Keeping transfers within the disk.

pub(super) mod allowance;
pub(super) mod fitting;
pub(super) mod intake;
