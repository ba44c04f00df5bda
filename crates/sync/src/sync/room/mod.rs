//! Keeping transfers within the disk.

pub(super) mod allowance;
pub(super) mod fitting;
pub(super) mod intake;

crate::tables::own_tables!();
