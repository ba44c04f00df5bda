//! Sharing the process's file descriptors, so that sockets can never take those that the store needs.

use crate::Environment;

/// For locks, logs, parcels, runtimes and the standard streams.
const RESERVED: usize = 48;
const FEWEST: usize = 4;

/// How many the links that peers open may hold. The HTTP server may hold as many again.
pub fn for_one_listener() -> usize {
    // The store's segments have one half of the limit, so this is the other.
    let half = Environment::default().disk.files_to_spare();
    (half.saturating_sub(RESERVED) / 2).max(FEWEST)
}
