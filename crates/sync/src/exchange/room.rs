//! What steps and parcels take of a disk.

use larch_core::replica::BYTES_PER_EDIT;
use larch_records::limits::limits;
use larch_transfer::Parcel;
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::step::Claim;
use crate::{Replica, Result};

type Block = larch_transfer::Result<bytes::Bytes>;

/// A van's disk, in bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Room {
    pub free: u64,
    /// What the store takes. No step rewrites more than that.
    pub stored: u64,
}

impl Room {
    pub fn of(replica: &Replica) -> Result<Room> {
        let space = replica.room().space()?;
        Ok(Room { free: space.free, stored: space.stored })
    }

    /// A step's delta, and the new data that it stands for, which is no smaller.
    pub fn least_for(step: &Claim) -> u64 {
        step.parcel.map_or(0, |parcel| parcel.bytes).saturating_mul(2)
    }

    /// With the leaves that it rewrites, if its edits are scattered. Edits that lie together take far less.
    pub fn most_for(self, step: &Claim) -> u64 {
        Room::least_for(step).saturating_add(step.edits.saturating_mul(BYTES_PER_EDIT).min(self.stored))
    }

    /// Whether one step would fit in place of `steps`, and write far less. Each of them writes again most of the inner
    /// nodes that the others do, and after some weeks most of the leaves too.
    pub fn is_spared_by_joining<'a>(self, steps: impl Iterator<Item = &'a Claim> + Clone) -> bool {
        let stored = self.stored.max(1) as f64;
        let written = |edits: f64| stored * -(-edits * BYTES_PER_EDIT as f64 / stored).exp_m1();
        let edits = steps.clone().map(|step| step.edits as f64);
        let (apart, joined) = (edits.clone().map(written).sum::<f64>(), written(edits.sum()));
        let room = steps.map(Room::least_for).fold(self.stored, u64::saturating_add);
        apart >= 2.0 * joined && apart - joined >= limits().least_writes_saved as f64 && room <= self.free
    }

    /// By how much the step might not fit.
    pub fn lack_for(self, step: &Claim) -> u64 {
        self.most_for(step).saturating_sub(self.free)
    }
}

impl Exchange {
    /// Puts blocks on the shelf, but gives up before they fill the disk for everything else.
    pub fn put_within_room(&self, blocks: impl Iterator<Item = Block>) -> Result<Parcel> {
        let mut room = Some(self.replica.room().for_a_parcel()?);
        Ok(self.shelf.put(blocks.map(|block| {
            room = room.and_then(|room| room.checked_sub(block.as_ref().map_or(0, |it| it.len() as u64)));
            room.map_or(Err(larch_store::Error::Full.into()), |_| block)
        }))?)
    }
}
