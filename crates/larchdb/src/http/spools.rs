//! Bounds the memory and the disk that working copies take, however many clients ask for one or leave it unread.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::problem::{Outcome, Problem};
use crate::Replica;

const MOST_IN_THE_MAKING: usize = 2;

pub struct Spools {
    makers: Semaphore,
    bytes: Mutex<u64>,
}

impl Default for Spools {
    fn default() -> Spools {
        Spools { makers: Semaphore::new(MOST_IN_THE_MAKING), bytes: Mutex::default() }
    }
}

impl Spools {
    /// A turn at reading or writing a file's features. It is never held while waiting for a client.
    pub fn turn(&self) -> Option<SemaphorePermit<'_>> {
        Handle::current().block_on(self.makers.acquire()).ok()
    }

    pub fn claim(self: &Arc<Self>, replica: &Replica) -> Claim {
        Claim { all: self.clone(), replica: replica.clone(), bytes: Mutex::default() }
    }
}

/// One file's part of the room, until this is dropped.
pub struct Claim {
    all: Arc<Spools>,
    replica: Replica,
    bytes: Mutex<u64>,
}

impl Claim {
    /// Notes the file's size, and gives that of all files.
    pub fn count(&self, bytes: u64) -> u64 {
        let mut all = self.all.bytes.lock();
        *all = *all + bytes - std::mem::replace(&mut *self.bytes.lock(), bytes);
        *all
    }

    /// The same, but fails if the files have taken room that the store needs.
    pub fn grow_to(&self, bytes: u64) -> Outcome<()> {
        let (all, room) = (self.count(bytes), self.replica.room());
        if room.spares_for_clients(all, all)? {
            Ok(())
        } else if room.spares_for_clients(bytes, all)? {
            Err(Problem::busy("working copies are waiting for their clients"))
        } else {
            let message = "the server's disk has no room for this working copy; ask for a smaller area, or free some room";
            Err(Problem::new(hyper::StatusCode::INSUFFICIENT_STORAGE, "disk", message))
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.count(0);
    }
}
