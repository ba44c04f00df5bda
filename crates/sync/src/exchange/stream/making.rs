//! Cutting a step into parts, and vouching for each, as its blocks leave the merge.

use std::sync::Arc;

use itertools::Itertools;
use larch_delta::Effort;
use larch_history::{HeldCommit, Mainline};
use larch_records::limits::limits;
use larch_store::Session;
use larch_transfer::parcels::PartCutter;
use larch_trust::Identity;
use tokio::sync::Notify;
use tracing_mutex::parkinglot::Mutex;

use super::{Stream, Voucher};
use crate::Result;
use crate::exchange::Exchange;
use crate::exchange::sections::{CONTENTS, step_blocks_around};

/// Where one author has more than this share of a step, a cheaper step may be found once it is merged: one that draws
/// on that van's own work, or on what a revert puts back.
const LARGEST_SHARE: u64 = 6;

/// The vouchers of a depot's unpublished steps.
#[derive(Default)]
pub struct Streams {
    vouchers: Mutex<Vec<Voucher>>,
    pub grown: Notify,
}

impl Streams {
    /// In order, for the steps after the mainline that holds so many commits. The rest are forgotten.
    pub fn beyond(&self, published: u64) -> Vec<Voucher> {
        let mut vouchers = self.vouchers.lock();
        vouchers.retain(|it| it.stream.commits > published);
        vouchers.clone()
    }
}

/// Takes the blocks of one step's contents. It does nothing if the step is not streamed, or once it has failed.
pub struct Streamer(Option<Cutting>);

struct Cutting {
    stream: Stream,
    cutter: PartCutter,
    parts: u32,
    room: u64,
    depot: Identity,
    streams: Arc<Streams>,
}

impl Streamer {
    pub fn begin(exchange: &Exchange, session: &Session, from: Mainline, commits: &[HeldCommit]) -> Streamer {
        let begun = is_worth_streaming(commits).then(|| Cutting::begin(exchange, session, from, commits));
        Streamer(
            begun.and_then(|it| {
                it.inspect_err(|error| tracing::debug!(%error, "a step is not streamed")).ok()
            }),
        )
    }

    pub fn add(&mut self, block: &[u8]) {
        if let Some(Err(error)) = self.0.as_mut().map(|it| it.push(&[&[CONTENTS], block].concat())) {
            tracing::debug!(%error, "the rest of a step is not streamed");
            self.0 = None;
        }
    }
}

impl Cutting {
    fn begin(
        exchange: &Exchange,
        session: &Session,
        from: Mainline,
        commits: &[HeldCommit],
    ) -> Result<Cutting> {
        let (ledger, edits) = (from.ledger.with(session, commits)?, HeldCommit::edits_in(commits));
        // An earlier try at a step from here has failed.
        exchange.streams.vouchers.lock().retain(|it| it.stream.from != from.id());
        let mut cutting = Cutting {
            stream: Stream { from: from.id(), ledger: ledger.hash(), commits: ledger.len(), edits },
            cutter: PartCutter::new(exchange.shelf.clone()),
            parts: 0,
            // The step itself needs the room more.
            room: exchange.replica.room().for_a_parcel()? / 8,
            depot: exchange.replica.identity(session)?,
            streams: exchange.streams.clone(),
        };
        // A step begins with its ledger, which is all that differs so far.
        let only_listed = Mainline { ledger, ..from };
        for block in step_blocks_around(session, from, only_listed, Effort::Strong, std::iter::empty()) {
            let block = block?;
            if block[0] >= CONTENTS {
                break;
            }
            cutting.push(&block)?;
        }
        Ok(cutting)
    }

    fn push(&mut self, block: &[u8]) -> Result<()> {
        self.room = self.room.checked_sub(block.len() as u64).ok_or(larch_store::Error::Full)?;
        for part in self.cutter.push(block)? {
            let voucher = Voucher::sign(self.stream, self.parts, part, &self.depot);
            self.parts += 1;
            self.streams.vouchers.lock().push(voucher);
            self.streams.grown.notify_one();
        }
        Ok(())
    }
}

fn is_worth_streaming(commits: &[HeldCommit]) -> bool {
    if limits().small_streams.is_some() {
        return true;
    }
    let edits = HeldCommit::edits_in(commits);
    let by_author = commits.iter().map(|held| (held.author(), held.commit.summary.edits)).into_grouping_map();
    edits >= limits().fewest_streamed_edits
        && by_author
            .fold(0u64, |sum, _, more| sum.saturating_add(more))
            .values()
            .all(|&own| own <= edits / LARGEST_SHARE)
}

#[cfg(test)]
mod tests {
    use larch_tree::Edit;

    use super::*;
    use crate::tests::support::{in_memory, key, noise};

    #[test]
    fn a_merge_that_fails_leaves_no_encoder_running() -> Result<()> {
        let depot = in_memory(&larch_store::MemoryDisk::new());
        let (exchange, session) = (Exchange::open_briefly(&depot)?, depot.session()?);
        let (from, users) = (Mainline::default(), Arc::strong_count(&exchange.streams));
        let streamer = Streamer(Some(Cutting::begin(&exchange, &session, from, &[])?));
        let edits = (0..9000).map(|number| Ok(Edit::put(key(number), noise(number, 100))));
        let mut edits = edits.chain([Err(larch_tree::Error::Unsorted)]);
        assert!(exchange.apply_and_encode(&session, from.version.contents, &mut edits, streamer).is_err());
        assert_eq!(Arc::strong_count(&exchange.streams), users);
        Ok(())
    }
}
