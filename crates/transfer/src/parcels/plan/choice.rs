//! Which pieces to ask a peer for.
//!
//! Neighbours can trade only if they take different pieces from their depots. Each announces a salt, and a
//! piece is the share of the neighbour whose salt scores highest with it. So they agree without a round trip.

use std::cmp::Reverse;

use roaring::{MultiOps, RoaringBitmap};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::peer::{Ask, Peer};
use super::want::Want;
use super::{Job, PeerId, Plan, Turn};
use crate::parcels::PIECE;
use crate::parcels::pace::crawls_beside;

/// The least and the greatest horizon, in pieces.
const HORIZON: (usize, usize) = (320, 640);
/// It shrinks towards the end, so that little is left to apply after the last piece.
const HORIZONS_IN_THE_REST: usize = 3;
/// A van's two neighbours have many of the same pieces in their shares. While all go in order, they have barely enough for
/// it, and every stall leaves a link idle. So for so many bytes of a download each takes its share in an order of its
/// own, which gives them a stock that lasts.
const STOCKING: u64 = 320 * PIECE as u64;

/// Lower is asked for sooner. Ties go to the earlier piece.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Preference {
    /// The manifest, and what is on its way already.
    First,
    /// Ours to take from this peer, by our score while the van is [stocking](STOCKING).
    Own(Reverse<u64>),
    /// This many pairs of neighbours have a better claim. The earliest has the furthest to come by way of vans, since
    /// none has it yet, and so does the most good here.
    Neighbours(usize),
    /// A van has it, and is asked from the front.
    Relayed(Reverse<(Turn, u32)>),
}

/// How neighbours divide the pieces.
struct Shares {
    salts: Vec<u64>,
    is_stocking: bool,
}

/// The pieces of data that a depot is not asked for.
enum Leave {
    WhatAnyVanHas,
    WhatAllVansHave,
    Nothing,
}

impl Plan {
    /// How many pieces past the first open one a choice may reach. It must cover the time that a piece takes
    /// to travel a few hops, and no more, because a parcel can be held up by that many pieces of later ones.
    /// In a yard it grows with the number of vans, so that each has as many pieces of its own within it.
    pub(super) fn horizon(&self) -> u32 {
        let reach = (self.missing() / HORIZONS_IN_THE_REST).clamp(HORIZON.0, HORIZON.1);
        let sharers = 1 + self.peers.values().filter(|peer| peer.share.is_some()).count();
        (reach * sharers.max(3) / 3) as u32
    }

    /// Fills a peer's window.
    pub(super) fn ask_more(&mut self, id: PeerId) {
        if self.peers.get(&id).is_none_or(|peer| peer.offering.is_empty()) {
            return;
        }
        let (rate, share) = (self.likely_rate(), self.share_of_the_rest());
        let has_room = |plan: &Plan| plan.peers.get(&id).is_some_and(|peer| peer.has_room(rate, share));
        let mut asked = true;
        while std::mem::take(&mut asked) && has_room(self) {
            for (_, turn, piece) in self.candidates(id) {
                asked |= self.ask(id, turn, piece);
                if !has_room(self) {
                    break;
                }
            }
        }
    }

    /// What a young link is expected to carry.
    fn likely_rate(&self) -> u64 {
        let depots = self.peers.values().filter(|peer| peer.is_depot);
        depots.filter_map(|depot| depot.caller.flow().best_received_rate).max().unwrap_or(0)
    }

    pub(super) fn missing(&self) -> usize {
        self.wants.values().map(Want::missing).sum::<u64>() as usize
    }

    /// A little under one link's part of the missing bytes, so that all links finish together.
    fn share_of_the_rest(&self) -> usize {
        let sources = || self.peers.values().filter(|peer| !peer.offering.is_empty()).count();
        if !self.relaying.is_on() || sources() < 2 {
            return usize::MAX;
        }
        (self.missing() / sources()).saturating_mul(PIECE * 3 / 4)
    }

    fn candidates(&self, id: PeerId) -> Vec<(Preference, Turn, u32)> {
        let Some(peer) = self.peers.get(&id) else { return Vec::new() };
        let salts =
            Vec::from_iter(self.peers.values().filter(|peer| peer.is_van()).filter_map(|van| van.share));
        let (held, wanted) = self.progress();
        let shares = Shares { is_stocking: !salts.is_empty() && held < STOCKING.min(wanted / 2), salts };
        let wants = || peer.offering.iter().filter_map(|&turn| Some((turn, self.wants.get(&turn)?)));
        let within_horizon = |leave: Leave| {
            let (mut candidates, mut reach) = (Vec::new(), self.horizon());
            for (turn, want) in wants() {
                let mut pieces = self.askable(id, peer, turn, want);
                let offers = self.prompt_offers(peer, want);
                let relayed = offers.iter().copied().union();
                let mut left = match leave {
                    Leave::WhatAnyVanHas => relayed.clone(),
                    Leave::WhatAllVansHave => offers.into_iter().intersection(),
                    Leave::Nothing => RoaringBitmap::new(),
                };
                left.remove_range(..want.layout.data().start);
                pieces -= left;
                // A large manifest is fetched whole before the data, so the horizon starts at its first open piece.
                let Some(first) = pieces.min() else { continue };
                let near = pieces.iter().take_while(|piece| piece - first < reach);
                let preference = |piece| self.preference(peer, &shares, &relayed, turn, want, piece);
                candidates.extend(near.map(|piece| (preference(piece), turn, piece)));
                reach = reach.saturating_sub(want.layout.pieces().end - first);
                if reach == 0 {
                    break;
                }
            }
            candidates.sort();
            candidates
        };
        // What neighbours lack comes first, however far ahead. So a van that is behind still has something to give.
        let trades = peer.is_depot && self.relaying.is_likely();
        let choices = [Leave::WhatAnyVanHas, Leave::WhatAllVansHave].into_iter().filter(|_| trades);
        choices.chain([Leave::Nothing]).map(within_horizon).find(|it| !it.is_empty()).unwrap_or_default()
    }

    /// What each van has that could supply it in good time, in place of `depot`.
    fn prompt_offers<'a>(&self, depot: &Peer, want: &'a Want) -> Vec<&'a RoaringBitmap> {
        let keeps_up = |van: &Peer| {
            depot.is_depot && van.is_van() && !van.is_benched() && !crawls_beside(&van.caller, &depot.caller)
        };
        let is_source = |id| self.peers.get(id).is_some_and(keeps_up);
        want.offers.iter().filter(|(id, _)| is_source(*id)).map(|(_, offer)| offer).collect()
    }

    /// The open pieces that a peer has, less those that should come from elsewhere.
    fn askable(&self, id: PeerId, peer: &Peer, turn: Turn, want: &Want) -> RoaringBitmap {
        let mut pieces = want.offers.get(&id).map(|offer| offer & &want.open).unwrap_or_default();
        for (other, offer) in
            want.offers.iter().filter_map(|(other, offer)| Some((self.peers.get(other)?, offer)))
        {
            let adds_nothing = other.is_depot && !peer.is_depot && !self.relaying.is_on();
            if !other.is_benched() && (peer.is_benched() || adds_nothing) {
                pieces -= offer;
            }
        }
        peer.asks_of(turn).for_each(|piece| _ = pieces.remove(piece));
        pieces
    }

    fn preference(
        &self,
        peer: &Peer,
        shares: &Shares,
        relayed: &RoaringBitmap,
        turn: Turn,
        want: &Want,
        piece: u32,
    ) -> Preference {
        if piece < want.layout.data().start || peer.pushed.has(want.parcel, piece) {
            return Preference::First;
        }
        if peer.is_van() || !self.relaying.is_likely() || !want.is_worth_trading() {
            return Preference::Own(Reverse(0));
        }
        if relayed.contains(piece) {
            return Preference::Relayed(Reverse((turn, piece)));
        }
        let own = score(self.salt, want, piece);
        match shares.salts.iter().filter(|&&salt| score(salt, want, piece) > own).count() {
            0 => Preference::Own(Reverse(if shares.is_stocking { own } else { 0 })),
            claims => Preference::Neighbours(claims.div_ceil(2)),
        }
    }

    /// Asks for a piece if it could be checked soon after it came.
    fn ask(&mut self, id: PeerId, turn: Turn, piece: u32) -> bool {
        let (Some(peer), Some(want)) = (self.peers.get_mut(&id), self.wants.get_mut(&turn)) else {
            return false;
        };
        let parent_coming = |(parent, _)| {
            peer.asks.get(&(turn, parent)).is_some_and(|ask| !ask.is_pushed) || want.checking.contains(parent)
        };
        let checkable =
            want.can_check(piece) || !want.is_seeded && want.layout.parent(piece).is_some_and(parent_coming);
        // A backlog may be waiting for exactly this piece of the manifest.
        let unblocks = want.early.iter().any(|early| want.layout.children(piece).contains(&early.piece));
        if want.is_abandoned() || !checkable || peer.is_backlogged() && !unblocks {
            return false;
        }
        let (cancel, cancelled) = oneshot::channel();
        let (at, bytes) = (Instant::now(), want.layout.place(piece).1);
        want.open.remove(piece);
        let begun = want.begun.get(&piece).cloned().unwrap_or_default();
        let (skip, pushed) = (begun.len(), peer.pushed.claim(want.parcel, piece));
        let is_pushed = pushed.is_some();
        peer.asks.insert((turn, piece), Ask { at, bytes, begun, overdue: false, is_pushed, _cancel: cancel });
        peer.fruitless_since.get_or_insert(at);
        self.jobs.push(Job::Ask {
            caller: peer.caller.clone(),
            peer: id,
            turn,
            parcel: want.parcel,
            piece,
            skip,
            pushed,
            cancelled,
        });
        true
    }
}

/// The same on every replica. The mixing is SplitMix64's.
fn score(salt: u64, want: &Want, piece: u32) -> u64 {
    let mix = |x: u64| {
        let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ x >> 31
    };
    let parcel = u64::from_le_bytes(std::array::from_fn(|i| want.parcel.id.0[i]));
    mix(mix(salt) ^ mix(parcel.wrapping_add(piece.into())))
}
