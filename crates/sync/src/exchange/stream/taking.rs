//! Applying a stream's parts to unnamed trees, which the finished step then goes on from.

use larch_store::{Batch, Session};
use larch_transfer::parcels::PART;
use larch_transfer::{Parcel, Shelf};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use super::Stream;
use crate::exchange::Exchange;
use crate::exchange::apply::LONGEST_RUN;
use crate::exchange::sections::Reader;
use crate::exchange::step::Claim;
use crate::history::{Mainline, Stored};
use crate::replica::retained;
use crate::tables::STREAMED;
use crate::{Error, Result};

#[derive(Clone, Serialize, Deserialize)]
pub struct Streamed {
    stream: Stream,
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

impl Streamed {
    /// Applies a run of blocks from the first `whole` of `parts`. False if they hold no further block.
    pub fn advance(van: &Exchange, stream: Stream, parts: Vec<Parcel>, whole: usize) -> Result<bool> {
        let (session, mut batch) = (van.replica.session()?, Batch::default());
        let base = retained(&session, stream.from)?;
        let base = base.ok_or_else(|| Error::NotRetained(format!("mainline {}", stream.from)))?;
        let is_same = |saved: &Streamed| {
            saved.stream == stream && std::iter::zip(&saved.parts, &parts).all(|(old, new)| old == new)
        };
        let saved = STREAMED.get(&session, &())?.filter(is_same);
        let (start, so_far) = saved.map_or((0, base), |saved| (saved.position, saved.so_far));
        let (blocks, position) = van.shelf.blocks_in_parts(&parts[..whole], start, LONGEST_RUN)?;
        if blocks.is_empty() {
            return Ok(false);
        }
        let strays = van.replica.indexes().strays_from(&session, [base, so_far]);
        let so_far = van.code(|| {
            Reader::new(blocks.into_iter().map(Ok)).apply_part(&session, base, so_far, &|it| strays.see(it))
        })?;
        strays.reach(so_far);
        tracing::debug!(stream.commits, position, "part of a stream is applied");
        STREAMED.set(&mut batch, &(), &Streamed { stream, parts, position, so_far });
        session.commit(batch)?;
        Ok(true)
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
