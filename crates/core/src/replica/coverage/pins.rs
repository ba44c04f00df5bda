//! The slices that a full replica keeps for its devices, so that the next one can travel as a delta.

use std::cmp::Reverse;

use itertools::Itertools;
use larch_history::{Mainline, MainlineId};
use larch_records::encoding::encode;
use larch_store::{Batch, Session};
use larch_tree::{Coverage, Tree};
use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::replica::members::calendar::Expired;
use crate::replica::{commit_if_any, current};
use crate::tables::{RETAINED, SLICE_PINS, Stored};

/// They are written again with each slice.
const MOST_BYTES_OF_RANGES: usize = 64 << 10;

/// The slice that a device last said it has, and the one that was sent to it then.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pin {
    sent: u64,
    pub slices: Vec<Pinned>,
    /// Those of the last slice, or none if they are too long to keep.
    pub keys: Coverage,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Pinned {
    pub of: MainlineId,
    /// The slice, with the whole ledger, which commits that are made on the slice will name.
    #[serde(skip)]
    pub trees: Mainline,
}

impl Stored for Pin {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.slices.iter_mut().flat_map(|slice| slice.trees.trees_mut()).collect()
    }
}

impl Pin {
    pub fn read(session: &Session, device: PublicKey) -> Result<Pin> {
        Ok(SLICE_PINS.get(session, &device.to_string())?.unwrap_or_default())
    }

    pub fn new(slices: Vec<Pinned>, keys: &Coverage, now: u64) -> Pin {
        let keys =
            if encode(keys).len() <= MOST_BYTES_OF_RANGES { keys.clone() } else { Coverage::default() };
        Pin { sent: now, slices, keys }
    }

    pub fn store(&self, batch: &mut Batch, device: PublicKey) {
        SLICE_PINS.set(batch, &device.to_string(), self);
    }

    /// Drops the pins that have `expired`, and the oldest of those that may hold over `allowance` of the store's `disk_bytes`.
    pub fn trim(session: &Session, expired: &Expired, disk_bytes: u64, allowance: u64) -> Result<()> {
        let bytes_per_key = disk_bytes / current(session)?.mainline.version.contents.len().max(1);
        let pins: Vec<_> = SLICE_PINS.all(session).try_collect()?;
        let (mut batch, mut used) = (Batch::default(), 0u64);
        for (device, pin) in pins.into_iter().sorted_by_key(|(_, pin)| Reverse(pin.sent)) {
            // A slice of a mainline that is kept shares its nodes. The two of one pin share most.
            let mut keys = 0;
            for slice in &pin.slices {
                if !RETAINED.has(session, &slice.of)? {
                    keys = slice.trees.version.contents.len().max(keys);
                }
            }
            match used.saturating_add(keys.saturating_mul(bytes_per_key)) {
                with_it if with_it <= allowance && !expired.contains(&pin.sent) => used = with_it,
                _ => SLICE_PINS.remove(&mut batch, &device),
            }
            batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
        }
        super::given::forget(session, &mut batch, expired)?;
        super::Sought::forget(session, &mut batch, expired)?;
        commit_if_any(session, batch)
    }
}
