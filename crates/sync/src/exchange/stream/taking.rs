//! Applying a stream's parts to unnamed trees, which the finished step then goes on from.

use larch_core::replica::retained;
pub use larch_core::replica::steps::partial::Streamed;
use larch_store::Batch;
use larch_transfer::Parcel;

use super::Stream;
use crate::exchange::Exchange;
use crate::exchange::apply::LONGEST_RUN;
use crate::exchange::sections::Reader;
use crate::tables::STREAMED;
use crate::{Error, Result};

impl Exchange {
    /// Applies a run of blocks from the first `whole` of `parts`. False if they hold no further block.
    pub fn advance_stream(&self, stream: Stream, parts: Vec<Parcel>, whole: usize) -> Result<bool> {
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let base = retained(&session, stream.from)?;
        let base = base.ok_or_else(|| Error::NotRetained(format!("mainline {}", stream.from)))?;
        let is_same = |saved: &Streamed| {
            saved.stream == stream && std::iter::zip(&saved.parts, &parts).all(|(old, new)| old == new)
        };
        let saved = STREAMED.get(&session, &())?.filter(is_same);
        let (start, so_far) = saved.map_or((0, base), |saved| (saved.position, saved.so_far));
        let (blocks, position) = self.shelf.blocks_in_parts(&parts[..whole], start, LONGEST_RUN)?;
        if blocks.is_empty() {
            return Ok(false);
        }
        let strays = self.replica.indexes().strays_from(&session, [base, so_far]);
        let so_far = self.code(|| {
            Reader::new(blocks.into_iter().map(Ok)).apply_part(&session, base, so_far, &|it| strays.see(it))
        })?;
        strays.reach(so_far);
        tracing::debug!(stream.commits, position, "part of a stream is applied");
        Streamed { stream, parts, position, so_far }.store(&mut batch);
        session.commit(batch)?;
        Ok(true)
    }
}
