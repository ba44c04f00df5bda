//! Taking a [stream](crate::exchange::stream) while there is no published step left to ask for.
//!
//! Whatever goes wrong here, the van only waits for the step.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use larch_transfer::parcels::PART;
use larch_transfer::{Fetch, Parcel};
use tokio::time::Instant;

use crate::Result;
use crate::exchange::step::Claim;
use crate::exchange::stream::taking::Streamed;
use crate::exchange::stream::{Stream, Voucher};
use crate::sync::link::peer::Peer;
use crate::sync::van::Van;
use crate::sync::van::follow::Follower;
use crate::sync::view::View;

/// About 4 GB of parts.
const MOST_VOUCHERS: usize = 4096;
/// A stream that has not grown for this long may never be finished.
const STALE_AFTER: Duration = Duration::from_secs(60);

/// The stream that a van is taking.
pub struct Taking {
    stream: Stream,
    source: Arc<Peer>,
    vouchers: Vec<Voucher>,
    /// Of the last parts. All before them are whole.
    fetches: VecDeque<Fetch>,
    /// How many whole parts there were when they last held no further block.
    used_up: usize,
    grown_at: Instant,
}

impl Taking {
    fn parts(&self) -> Vec<Parcel> {
        self.vouchers.iter().map(|it| it.part).collect()
    }

    fn count_whole(&mut self) -> Result<usize> {
        while let Some(fetched) = self.fetches.front_mut().and_then(FutureExt::now_or_never) {
            self.fetches.pop_front();
            fetched?;
        }
        Ok(self.vouchers.len() - self.fetches.len())
    }
}

impl Van {
    pub(in crate::sync) fn hear_vouchers(&self, peer: &Peer, mut vouchers: Vec<Voucher>) {
        if vouchers.is_empty() {
            return;
        }
        let view = self.view();
        vouchers.truncate(MOST_VOUCHERS);
        vouchers.retain(|it| it.part.bytes == PART && it.check(&view.roster).is_ok());
        self.update_peer(peer, |state| {
            let known = &mut state.source.vouchers;
            // The peer has given up any other stream from where a new one starts.
            for first in vouchers.iter().filter(|it| it.number == 0) {
                known.retain(|it| it.stream.from != first.stream.from);
            }
            known.retain(|it| it.stream.commits > view.commits);
            known.extend(vouchers);
            known.truncate(MOST_VOUCHERS);
        });
    }
}

impl Follower {
    pub(super) fn vouchers_in_hand(&self) -> Vec<Voucher> {
        self.state.taking.lock().as_ref().map(|it| it.vouchers.clone()).unwrap_or_default()
    }

    pub(in crate::sync) fn is_streaming(&self) -> bool {
        let is_live = |it: &Taking| it.used_up < it.vouchers.len() || it.grown_at.elapsed() < STALE_AFTER;
        self.state.taking.lock().as_ref().is_some_and(is_live)
    }

    /// The next part after the queued steps. With a new source the van starts from the first, and finds those that it
    /// has on its shelf.
    pub(super) fn next_part(&self, view: &View) -> Option<(Arc<Peer>, Voucher)> {
        let from = self.state.unapplied.lock().back().map_or(view.mainline, |step| step.claim.to);
        let serves = |peer: &Arc<Peer>| !peer.caller.is_closed() && peer.state().counts();
        let offer = |peer: Arc<Peer>, is_next: &dyn Fn(&Voucher) -> bool| {
            let voucher = peer.state().source.vouchers.iter().copied().find(is_next)?;
            Some((peer, voucher))
        };
        let taking =
            self.state.taking.lock().as_ref().map(|it| (it.source.clone(), it.stream, it.vouchers.len()));
        match taking.filter(|(source, stream, _)| stream.from == from && serves(source)) {
            Some((source, stream, taken)) => {
                offer(source, &|it| (it.stream, it.number as usize) == (stream, taken))
            }
            None => (self.peers().into_iter().filter(serves))
                .find_map(|peer| offer(peer, &|it| (it.stream.from, it.number) == (from, 0))),
        }
    }

    pub(super) async fn take_part(&self, source: Arc<Peer>, voucher: Voucher) -> Result<()> {
        let Voucher { stream, number, part, .. } = voucher;
        let so_far = Parcel { bytes: PART * (u64::from(number) + 1), ..part };
        let Stream { from, commits, edits, .. } = stream;
        let room = self.room().await?;
        // A van that is short of room waits for the step, which it can weigh and make room for.
        if room.most_for(&Claim { from, to: from, commits, edits, parcel: Some(so_far) }) > room.free / 2 {
            source.state().source.vouchers.clear();
            return Ok(());
        }
        let mut taking = self.state.taking.lock();
        if number == 0 {
            let (vouchers, fetches, used_up) = Default::default();
            *taking = Some(Taking { stream, source, vouchers, fetches, used_up, grown_at: Instant::now() });
        }
        if let Some(taking) = &mut *taking {
            taking.fetches.push_back(self.swarm.fetch(part, taking.source.name()));
            taking.vouchers.push(voucher);
            taking.grown_at = Instant::now();
        }
        self.wake();
        Ok(())
    }

    /// Applies some of the parts that have come, if there are any. No step may be queued.
    pub(super) async fn apply_parts(&self) -> bool {
        self.try_parts().await.unwrap_or_else(|error| {
            tracing::debug!(%error, "a stream is given up");
            let given_up = self.state.taking.lock().take();
            given_up.inspect(|it| it.source.state().source.vouchers.clear());
            self.wake();
            false
        })
    }

    async fn try_parts(&self) -> Result<bool> {
        let (stream, parts, whole, used_up) = match &mut *self.state.taking.lock() {
            Some(taking) => (taking.stream, taking.parts(), taking.count_whole()?, taking.used_up),
            None => return Ok(false),
        };
        if whole > used_up && self.write(move |node| node.advance_stream(stream, parts, whole)).await? {
            return Ok(true);
        }
        if let Some(taking) = self.state.taking.lock().as_mut().filter(|it| it.stream == stream) {
            taking.used_up = whole;
        }
        Ok(false)
    }

    /// Ends the stream, since `step` is about to be fetched, and lets that have what has come. Gives the parts, which
    /// neighbours may still be asking for.
    pub(super) async fn hand_over_to(&self, step: Claim, parcel: Parcel) -> Vec<Parcel> {
        let taken = self.state.taking.lock().take().map(|it| (it.stream, it.parts()));
        if parcel.bytes < PART {
            return taken.map(|(_, parts)| parts).unwrap_or_default();
        }
        let seeding = self.work(move |node| -> Result<_> {
            let (stream, mut parts) =
                taken.map_or((None, Vec::new()), |(stream, parts)| (Some(stream), parts));
            let saved =
                Streamed::towards(&node.replica.session()?, &step)?.map(|it| it.parts).unwrap_or_default();
            let is_of_use = stream.is_some_and(|it| it.may_become(&step)) && parts.len() >= saved.len();
            node.shelf.seed(parcel, if is_of_use { &parts } else { &saved })?;
            parts.extend(saved);
            Ok(parts)
        });
        seeding.await.inspect_err(|error| tracing::debug!(%error, "a stream is not used")).unwrap_or_default()
    }

    /// Any that stay go with other strays.
    pub(super) async fn drop_parts(&self, parts: Vec<Parcel>, step: Parcel) {
        if !parts.is_empty() {
            let others =
                std::collections::BTreeSet::from_iter(parts).into_iter().filter(move |part| *part != step);
            self.work(|node| others.for_each(|part| _ = node.shelf.remove(part.id))).await;
        }
    }
}
