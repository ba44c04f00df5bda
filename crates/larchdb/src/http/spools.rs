//! Bounds the memory and the disk that working copies take, however many clients ask for one or leave it unread.

use std::sync::{Arc, Weak};

use hyper::StatusCode;
use larch_core::replica::Replica;
use parking_lot::Mutex;

use super::problem::{Outcome, Problem};

/// The temporary files of all requests.
#[derive(Default)]
pub struct Spools {
    bytes: u64,
    /// What they could take at the last look.
    most: u64,
}

impl Spools {
    pub fn are_short_of_room(&self) -> bool {
        self.bytes > self.most / 2
    }
}

/// One file's part of the room, until this is dropped.
pub struct Claim {
    all: Arc<Mutex<Spools>>,
    bytes: Mutex<u64>,
    _holder: Weak<()>,
}

impl Claim {
    pub fn new(all: Arc<Mutex<Spools>>, holder: Weak<()>) -> Claim {
        Claim { all, bytes: Mutex::default(), _holder: holder }
    }

    /// Notes the file's size.
    pub fn count(&self, bytes: u64) {
        let mut all = self.all.lock();
        all.bytes = all.bytes + bytes - std::mem::replace(&mut *self.bytes.lock(), bytes);
    }

    /// The same, but fails once the files have over half of the room that the disk would have without them.
    pub fn grow_to(&self, bytes: u64, replica: &Replica) -> Outcome<()> {
        self.count(bytes);
        let (free, mut all) = (replica.room().space()?.free, self.all.lock());
        all.most = free.saturating_add(all.bytes) / 2;
        if bytes > all.most {
            let message =
                "the server's disk has no room for this working copy; take a smaller area, or free some room";
            Err(Problem::new(StatusCode::INSUFFICIENT_STORAGE, "disk", message))
        } else if all.bytes > all.most {
            Err(Problem::busy("working copies are waiting for their clients"))
        } else {
            Ok(())
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.count(0);
    }
}
