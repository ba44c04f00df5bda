//! How processes share a directory with no daemon: file locks, and a few words of shared memory.

mod lock;
mod lock_file;
mod pins;
mod shared;

pub use lock::Guard;
pub(crate) use lock::{FairLock, NamedLocks, PlainLock};
pub(crate) use lock_file::{LOCK_FILE, LOCKABLE, LockFile};
pub(crate) use pins::{Pin, Pinned, Pins};
pub(crate) use shared::{Shared, Word};

/// The lock that is held to join the processes that have the store open, or to count them.
pub(crate) const DOOR: &str = "door";
