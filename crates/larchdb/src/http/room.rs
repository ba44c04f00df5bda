//! Bounds the memory of replies, however many clients leave theirs unread.
//!
//! The size of a row is known only once it is made. So a few replies make rows at a time, and one that
//! turns out large must find room before it may wait for its client.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::problem::{Outcome, Problem};
use super::reply::{self, Reply};
use super::spools::{Claim, Spools};
use super::turns::{Turn, Turns};

/// Replies go to the socket in pieces of this size.
pub const PIECE_BYTES: usize = 128 << 10;
/// Every connection may hold this much without asking.
const FREE_BYTES: usize = 4 * PIECE_BYTES;
const MOST_HELD_BYTES: usize = 384 << 20;
const MOST_MAKERS: usize = 8;
const MOST_COPIERS: usize = 2;

pub struct Room {
    makers: Arc<Turns>,
    copiers: Arc<Turns>,
    spools: Arc<Mutex<Spools>>,
    held_bytes: Arc<Semaphore>,
}

/// One connection's use of the room.
#[derive(Clone)]
pub struct Share {
    held_bytes: Arc<Semaphore>,
    /// Each of its reservations has a weak reference to this.
    holder: Arc<()>,
    spools: Arc<Mutex<Spools>>,
    /// And each of its files to this.
    file_holder: Arc<()>,
}

/// Room that is free again when this is dropped.
pub struct Reservation {
    _bytes: OwnedSemaphorePermit,
    _holder: Weak<()>,
}

impl Default for Room {
    fn default() -> Room {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Room {
            makers: Turns::new(cores.clamp(2, MOST_MAKERS)),
            copiers: Turns::new(MOST_COPIERS),
            spools: Arc::default(),
            held_bytes: Semaphore::new(MOST_HELD_BYTES).into(),
        }
    }
}

impl Room {
    /// A turn at making rows. It is never held while waiting for a client.
    pub async fn turn(&self) -> Turn {
        self.makers.take(1).await
    }

    /// The same for reading or writing the features of a working copy.
    pub async fn turn_at_a_copy(&self) -> Turn {
        self.copiers.take(1).await
    }

    pub fn share(&self) -> Share {
        Share {
            held_bytes: self.held_bytes.clone(),
            holder: Arc::default(),
            spools: self.spools.clone(),
            file_holder: Arc::default(),
        }
    }
}

impl Share {
    /// Whether it holds room, while too little is left for the largest reply.
    pub fn is_in_the_way(&self) -> bool {
        (Arc::weak_count(&self.holder) > 0 && self.held_bytes.available_permits() < MOST_HELD_BYTES / 2)
            || (Arc::weak_count(&self.file_holder) > 0 && self.spools.lock().are_short_of_room())
    }

    /// Room on the disk for a temporary file.
    pub fn claim(&self) -> Claim {
        Claim::new(self.spools.clone(), Arc::downgrade(&self.file_holder))
    }

    /// Room for `bytes` of text, and for the values that it was made from. Any two replies fit together.
    pub fn reserve(&self, bytes: usize) -> Outcome<Option<Reservation>> {
        let needed = (bytes > FREE_BYTES).then(|| (3 * bytes).min(MOST_HELD_BYTES / 2) as u32);
        let reserved = needed.map(|needed| self.held_bytes.clone().try_acquire_many_owned(needed));
        let reserved =
            reserved.transpose().map_err(|_| Problem::busy("large replies are waiting for their clients"))?;
        Ok(reserved.map(|bytes| Reservation { _bytes: bytes, _holder: Arc::downgrade(&self.holder) }))
    }

    /// Finds room for a reply that was made whole, and keeps it until the last piece has gone.
    pub async fn hold(&self, reply: Reply) -> Outcome {
        let length = reply.body().size_hint().lower() as usize;
        let Some(permit) = self.reserve(length)? else { return Ok(reply) };
        let (head, body) = reply.into_parts();
        let pieces = in_pieces(body.collect().await?.to_bytes()).map(Ok);
        Ok(reply::keeping(
            permit,
            reply::sized(Reply::from_parts(head, reply::Body::default()), length as u64, pieces),
        ))
    }
}

/// Copies, since a slice that waits in a queue would keep all of `whole`.
pub fn in_pieces(whole: Bytes) -> impl Iterator<Item = Bytes> {
    let starts = (0..whole.len()).step_by(PIECE_BYTES);
    starts.map(move |start| Bytes::copy_from_slice(&whole[start..whole.len().min(start + PIECE_BYTES)]))
}
