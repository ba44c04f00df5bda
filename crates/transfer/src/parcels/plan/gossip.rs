//! Who has which pieces. A replica hears only of the parcels that it watches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use roaring::RoaringBitmap;
use tokio::time::Instant;

use super::peer::Peer;
use super::want::Want;
use super::{PeerId, Plan, Turn};
use crate::parcels::Parcel;
use crate::parcels::message::{MAX_RUNS, Notice};

/// The most parcels that one peer may watch.
const MAX_WATCHED: usize = 4096;
/// With more vans than this, as at a depot, those that take no share are asked only about a parcel with no source.
const FEW_VANS: usize = 8;

/// A holder that lacks its parcel may be about to write it, which it would tell nobody.
const ASK_HOLDER_AGAIN: Duration = Duration::from_secs(2);
/// A peer that has none of a parcel says nothing. One that has some says so within so many round trips and this time.
const ANSWER_WITHIN: (u32, Duration) = (2, Duration::from_millis(500));

impl Plan {
    /// Registers a peer's interest in a parcel.
    pub fn watch(&mut self, id: PeerId, parcel: Parcel, label: u64) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.watching.len() >= MAX_WATCHED {
            peer.watching.pop_first();
        }
        peer.watching.insert(parcel, label);
        if let Some(want) = self.turns.get(&parcel).and_then(|turn| self.wants.get(turn)) {
            haves(label, &want.held).for_each(|have| peer.tell(&have));
        }
    }

    /// Takes note of the pieces that a peer says it has.
    pub fn have(&mut self, id: PeerId, turn: Turn, runs: Vec<Range<u32>>) {
        let (Some(peer), Some(want)) = (self.peers.get_mut(&id), self.wants.get_mut(&turn)) else { return };
        if want.watched.contains_key(&id) {
            runs.into_iter().for_each(|run| want.offer(id, run));
            peer.offering.insert(turn);
            self.ask_more(id);
        }
    }

    pub fn share(&mut self, id: PeerId, salt: Option<u64>) {
        self.peers.entry(id).and_modify(|peer| peer.share = salt);
    }

    /// Tells those who watch a parcel that it is all here, which ends their watch.
    pub fn spread_whole(&mut self, parcel: Parcel, pieces: Range<u32>) {
        for peer in self.peers.values_mut() {
            if let Some(label) = peer.watching.remove(&parcel) {
                peer.news.remove(&label);
                peer.tell(&Notice::Have { label, runs: vec![pieces.clone()] });
            }
        }
    }

    /// Queues news of pieces for the next review, so that one message carries several.
    pub(super) fn spread(&mut self, turn: Turn, pieces: &RoaringBitmap) {
        let Some(want) = self.wants.get(&turn) else { return };
        for (id, peer) in &mut self.peers {
            if let Some(&label) = peer.watching.get(&want.parcel) {
                let news = want.offers.get(id).map_or_else(|| pieces.clone(), |theirs| pieces - theirs);
                *peer.news.entry(label).or_default() |= news;
            }
        }
    }

    pub(super) fn send_news(&mut self) {
        for peer in self.peers.values_mut() {
            for (label, pieces) in std::mem::take(&mut peer.news) {
                haves(label, &pieces).for_each(|have| peer.tell(&have));
            }
        }
    }

    pub(super) fn announce_share(&mut self) {
        let share = self.peers.values().any(|peer| peer.is_depot).then_some(self.salt);
        for van in self.peers.values_mut().filter(|peer| peer.is_van() && peer.our_share != share) {
            van.our_share = share;
            van.tell(&Notice::Share(share));
        }
    }

    pub fn has_no_source(&self, parcel: Parcel) -> bool {
        let Some(want) = self.turns.get(&parcel).and_then(|turn| self.wants.get(turn)) else { return false };
        let has_had_time = |(id, peer): (&PeerId, &Peer)| {
            let time = peer.caller.round_trip() * ANSWER_WITHIN.0 + ANSWER_WITHIN.1;
            peer.name.is_none()
                || want.offers.contains_key(id)
                || want.watched.get(id).is_some_and(|at| at.elapsed() >= time)
        };
        !want.settling
            && !want.open.is_empty()
            && is_stranded(want, &self.peers)
            && self.peers.iter().all(has_had_time)
    }

    /// Watches the parcels that come next at peers that could speed them up, and stranded ones everywhere.
    pub(super) fn look_for_sources(&mut self) {
        let are_few = self.peers.values().filter(|peer| peer.is_van()).count() <= FEW_VANS;
        let trades = |van: &Peer| self.relaying.is_likely() && (are_few || van.share.is_some());
        let (mut ahead, horizon) = (0, u64::from(self.horizon()));
        for (&turn, want) in self.wants.iter_mut().filter(|(_, want)| !want.settling) {
            let stranded = is_stranded(want, &self.peers);
            let soon = ahead < 2 * horizon && want.is_worth_trading();
            if !stranded {
                ahead += want.missing();
            }
            for (&id, peer) in self.peers.iter().take_while(|_| stranded || soon) {
                let Some(name) = &peer.name else { continue };
                let due = match want.watched.get(&id) {
                    _ if want.offers.contains_key(&id) => false,
                    Some(at) => stranded && want.holders.contains(name) && at.elapsed() >= ASK_HOLDER_AGAIN,
                    None => stranded || peer.is_depot || trades(peer),
                };
                if due {
                    want.watched.insert(id, Instant::now());
                    peer.tell(&Notice::Watch { parcel: want.parcel, label: turn });
                }
            }
        }
    }
}

/// Whether no one peer that delivers has all the open pieces.
fn is_stranded(want: &Want, peers: &BTreeMap<PeerId, Peer>) -> bool {
    let mut sources = want.offers.iter().filter_map(|(id, offer)| Some((peers.get(id)?, offer)));
    !sources.any(|(peer, offer)| !peer.is_benched() && want.open.is_subset(offer))
}

fn haves(label: u64, pieces: &RoaringBitmap) -> impl Iterator<Item = Notice> {
    let mut pieces = pieces.iter();
    let mut runs = std::iter::from_fn(move || pieces.next_range().map(|run| *run.start()..run.end() + 1));
    std::iter::from_fn(move || {
        let runs: Vec<_> = runs.by_ref().take(MAX_RUNS).collect();
        (!runs.is_empty()).then_some(Notice::Have { label, runs })
    })
}
