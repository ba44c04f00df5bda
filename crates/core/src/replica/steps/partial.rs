//! The one step that is partly applied.

use larch_history::{Mainline, MainlineId, Retained};
use larch_store::{Batch, Session};
use larch_transfer::parcels::PART;
use larch_transfer::{Parcel, Shelf};
use larch_tree::{Hash, Tree};
use serde::{Deserialize, Serialize};

use super::step::Claim;
use crate::Result;
use crate::tables::{APPLYING, BLEND, STREAMED, Stored};

#[derive(Clone, Serialize, Deserialize)]
pub struct Applying {
    pub claim: Claim,
    /// Where in the parcel the next block starts.
    pub position: u64,
    #[serde(skip)]
    pub so_far: Mainline,
}

impl Applying {
    /// It takes over from any stream. `blend` is what the step has made of its two versions, if it has two.
    pub fn store(&self, batch: &mut Batch, blend: Option<Mainline>) {
        STREAMED.remove(batch, &());
        APPLYING.set(batch, &(), self);
        if let Some(mainline) = blend {
            BLEND.set(batch, &(), &Retained { mainline, ..Retained::default() });
        }
    }
}

impl Stored for Applying {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.so_far.trees_mut().collect()
    }
}

/// What is known of a step before it is merged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub from: MainlineId,
    /// The ledger that it leads to, and the size of that.
    pub ledger: Hash,
    pub commits: u64,
    pub edits: u64,
}

impl Stream {
    pub fn may_become(&self, step: &Claim) -> bool {
        (self.from, self.commits) == (step.from, step.commits)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Streamed {
    pub stream: Stream,
    /// All that had been asked for, so that a van which restarts can still use what came of them.
    pub parts: Vec<Parcel>,
    /// Where the next block starts.
    pub position: u64,
    #[serde(skip)]
    pub so_far: Mainline,
}

impl Stored for Streamed {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.so_far.trees_mut().collect()
    }
}

pub fn forget_partial_step(batch: &mut Batch) {
    APPLYING.remove(batch, &());
    BLEND.remove(batch, &());
    STREAMED.remove(batch, &());
}

impl Streamed {
    pub fn store(&self, batch: &mut Batch) {
        STREAMED.set(batch, &(), self);
    }

    /// What has been applied of a stream that seems to be the start of `step`.
    pub fn towards(session: &Session, step: &Claim) -> Result<Option<Streamed>> {
        Ok(STREAMED.get(session, &())?.filter(|it| it.stream.may_become(step)))
    }

    /// Whether the applied blocks are the first of `parcel`. `None` until enough of that has arrived to tell.
    pub fn is_start_of(&self, shelf: &Shelf, parcel: Parcel, arrived: u64) -> Result<Option<bool>> {
        let used = &self.parts[..self.parts.len().min(self.position.div_ceil(PART) as usize)];
        let can_tell = arrived >= parcel.bytes.min(used.len() as u64 * PART);
        Ok(can_tell.then(|| shelf.begins_with(parcel, used)).transpose()?)
    }
}
