//! Keeping a second copy that comes over a link within the room that a van has for copies.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use larch_core::replica::room::Reservation;
use larch_history::CommitId;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::sleep;

use crate::sync::Node;
use crate::sync::link::message::Cargo;
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

/// Larger copies come one at a time, or each would count on the same room.
const SMALL: u64 = 512 << 10;
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// What one copy may take of the disk.
pub struct Allowance<'a> {
    /// Shared by the copies that are fetched side by side.
    turns: &'a Mutex<()>,
    /// The room for copies when this one was measured against it.
    room: AtomicU64,
    has_begun: AtomicBool,
}

/// Leave to fetch a commit's cargo.
pub struct Leave<'a> {
    /// The most that its trees may take.
    pub bytes: u64,
    _turn: Option<MutexGuard<'a, ()>>,
    _room: Option<Reservation>,
}

impl<'a> Allowance<'a> {
    pub fn new(turns: &'a Mutex<()>) -> Allowance<'a> {
        Allowance { turns, room: AtomicU64::new(0), has_begun: AtomicBool::new(false) }
    }
}

impl Leave<'_> {
    /// Nobody knows the size of trees beforehand, so they are counted as they come.
    pub async fn watch<T>(&self, peer: &Peer, fetching: impl Future<Output = Result<T>>) -> Result<T> {
        if self.bytes == u64::MAX {
            return fetching.await;
        }
        let most = peer.caller.traffic().received.saturating_add(self.bytes);
        let watching = async {
            while peer.caller.traffic().received <= most {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! { biased; fetched = fetching => fetched, () = watching => Err(too_large(self.bytes)) }
    }
}

impl Node {
    /// Refuses a cargo that is sure to take more than its `allowance`. Only second copies have one.
    pub(in crate::sync) async fn leave_for<'a>(
        &self,
        cargo: &Cargo,
        allowance: Option<&Allowance<'a>>,
    ) -> Result<Leave<'a>> {
        let Some(allowance) = allowance else {
            return Ok(Leave { bytes: u64::MAX, _turn: None, _room: None });
        };
        let delta = match cargo {
            Cargo::Trees { .. } => None,
            Cargo::Blocks { blocks, .. } => Some(blocks.iter().map(|block| block.len() as u64).sum()),
            Cargo::Parcel { parcel, .. } => Some(parcel.bytes),
        };
        let is_small = delta.is_some_and(|bytes| bytes <= SMALL);
        let _turn = if is_small { None } else { Some(allowance.turns.lock().await) };
        let room = self.work(|node| node.replica.room().for_copies()).await?;
        allowance.room.store(room, Relaxed);
        // A delta lies beside its trees, which are seldom smaller.
        let delta = delta.unwrap_or(0);
        if delta > room / 2 {
            return Err(too_large(room));
        }
        allowance.has_begun.store(true, Relaxed);
        Ok(Leave { bytes: room - delta, _turn, _room: Some(self.replica.room().set_aside(2 * delta)) })
    }

    /// Leaves the copies that were too large until there is more room, and frees what they have taken.
    pub(in crate::sync) async fn pass_over(&self, copies: Vec<(CommitId, Allowance<'_>)>) -> Result<()> {
        if copies.is_empty() {
            return Ok(());
        }
        let rooms = Vec::from_iter(copies.iter().map(|(id, it)| (*id, it.room.load(Relaxed))));
        self.write(move |node| node.replica.holdings().note_too_large(&rooms)).await?;
        if copies.iter().any(|(_, it)| it.has_begun.load(Relaxed)) {
            self.free_downloads().await?;
        }
        Ok(())
    }
}

fn too_large(limit: u64) -> Error {
    larch_store::Error::TooLarge { what: "a second copy", limit: limit as usize }.into()
}
