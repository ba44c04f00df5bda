//! Sharing the process's file descriptors, so that sockets can never take those that the store needs.

use std::sync::{Arc, LazyLock};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Environment;

/// For locks, logs, parcels, runtimes and the standard streams.
const RESERVED: usize = 48;
const FEWEST: usize = 4;

/// One permit for each descriptor that the process's listeners may hold. The store's segments have one half of the
/// limit, so this is the other.
static FOR_SOCKETS: LazyLock<Arc<Semaphore>> =
    LazyLock::new(|| Arc::new(Semaphore::new(2 * half_of_the_sockets())));

fn half_of_the_sockets() -> usize {
    let all = Environment::default().disk.files_to_spare().saturating_sub(RESERVED);
    (all / 2).clamp(FEWEST, u32::MAX as usize / 8)
}

/// The links that peers open may hold all that an HTTP server has not taken.
pub fn for_links() -> Arc<Semaphore> {
    FOR_SOCKETS.clone()
}

/// How many an HTTP server may hold, and what keeps them from links. That is no more than half, nor more than `most`.
pub fn for_http(most: usize) -> (usize, Option<OwnedSemaphorePermit>) {
    let share = half_of_the_sockets().min(most);
    // However many servers the process has, links keep the other half.
    let spare = FOR_SOCKETS.available_permits().saturating_sub(half_of_the_sockets() - 1);
    (share, FOR_SOCKETS.clone().try_acquire_many_owned(share.min(spare) as u32).ok())
}
