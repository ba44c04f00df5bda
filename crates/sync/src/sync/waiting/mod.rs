//! Deadlines on every wait for a peer.
//!
//! [`patience`] decides when a wait has lasted too long. The rest of this folder gathers what it goes by.

pub(super) mod answers;
pub(super) mod conduct;
pub(crate) mod fitness;
pub(super) mod owed;
pub(super) mod patience;
pub(super) mod vitals;
