//! How processes share a directory with no daemon: file locks, and a few words of shared memory.

mod lock;
mod pins;
mod shared;

pub use lock::Guard;
pub(crate) use lock::{FairLock, NamedLocks};
pub(crate) use pins::{Pin, Pinned, Pins};
pub(crate) use shared::{Shared, Word};
