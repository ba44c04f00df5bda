//! A piece's way from a peer's answer to a whole parcel.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use larch_net::Answer;
use roaring::RoaringBitmap;
use tokio::time::Instant;

use super::{Arrival, Job, PeerId, Plan, Turn};
use crate::parcels::relaying::Reading;
use crate::parcels::shelf::{Holding, Stored};
use crate::parcels::{PIECE, PIECES};

const SHUN: Duration = Duration::from_secs(3600);
/// A disk that keeps losing what it was given must not keep the link busy for ever.
const MAX_ROUNDS: u32 = 8;

impl Plan {
    pub fn answered(&mut self, id: PeerId, turn: Turn, piece: u32, answer: larch_net::Result<Answer>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (Some(ask), Some(want)) = (peer.asks.remove(&(turn, piece)), self.wants.get_mut(&turn)) else {
            return;
        };
        if let Ok(Answer::Begun(more)) = &answer
            && ask.begun.len() + more.len() < ask.bytes
        {
            let bytes = Bytes::from([&ask.begun[..], more].concat());
            want.begun.insert(piece, bytes.clone());
            want.keeping += 1;
            self.jobs.push(Job::KeepBegun { turn, parcel: want.parcel, piece, bytes });
        }
        let Ok(Answer::Whole(rest)) = answer else {
            // It has less than we thought. The next review asks it what it does have.
            want.offers.remove(&id);
            want.watched.remove(&id);
            self.reopen(turn, piece);
            return self.tidy();
        };
        // A piece that was pushed comes whole.
        let is_joined = rest.len() != ask.bytes && !ask.begun.is_empty();
        let bytes = if is_joined { [&ask.begun[..], &rest].concat().into() } else { rest };
        want.begun.remove(&piece);
        if bytes.len() != ask.bytes {
            self.expel(id, turn, piece);
            return self.reopen(turn, piece);
        }
        peer.note_answer(&ask);
        if !ask.overdue && !peer.is_benched() {
            peer.rest = Duration::ZERO;
        }
        want.open.remove(piece);
        want.checking.insert(piece);
        want.early.push(Arrival {
            piece,
            bytes,
            turn,
            round: want.round,
            from: id,
            is_joined,
            _backlog: peer.backlog.clone(),
        });
        self.peers.values_mut().for_each(|peer| _ = peer.asks.remove(&(turn, piece)));
        self.store_checkable(turn);
        self.weigh_relaying(id, ask.bytes);
        self.ask_more(id);
    }

    pub fn kept_begun(&mut self, turn: Turn) {
        if let Some(want) = self.wants.get_mut(&turn) {
            want.keeping -= 1;
        }
    }

    pub fn stored(&mut self, arrival: Arrival, outcome: io::Result<Stored>) {
        let Arrival { turn, piece, from, round, is_joined, _backlog: backlog, .. } = arrival;
        drop(backlog);
        let Some(want) = self.wants.get_mut(&turn).filter(|want| want.round == round) else { return };
        want.checking.remove(piece);
        match outcome {
            Ok(Stored::Kept(pieces)) => {
                want.unflushed_since.get_or_insert_with(Instant::now);
                self.hold(turn, pieces);
            }
            Ok(Stored::Altered) if is_joined => self.reopen(turn, piece),
            Ok(Stored::Altered) => {
                self.expel(from, turn, piece);
                self.reopen(turn, piece);
            }
            Ok(Stored::FileChanged) => self.settle(turn),
            Err(error) => self.fail(turn, &error),
        }
        self.ask_more(from);
    }

    pub fn settled(&mut self, turn: Turn, outcome: io::Result<Holding>) {
        let Some(want) = self.wants.get_mut(&turn) else { return };
        match outcome {
            Ok(Holding::Whole) => {
                let (parcel, pieces) = (want.parcel, want.layout.pieces());
                self.finished_bytes += parcel.bytes;
                self.end(turn, || Ok(()));
                self.spread_whole(parcel, pieces);
            }
            Ok(Holding::Partial { .. }) if want.round >= MAX_ROUNDS => {
                self.fail(turn, &io::Error::other("pieces keep vanishing after they are written"));
            }
            Ok(Holding::Partial { held, begun, is_seeded }) => {
                want.is_seeded = is_seeded;
                want.begun = begun.into_iter().collect();
                want.settling = false;
                want.last_offered = Instant::now();
                // A process that was killed may have left them unsynced.
                want.unflushed_since = (!held.is_empty()).then(Instant::now);
                want.held.clear();
                want.open.insert_range(want.layout.pieces());
                let sources: Vec<PeerId> = want.offers.keys().copied().collect();
                self.hold(turn, held);
                sources.into_iter().for_each(|id| self.ask_more(id));
            }
            Err(error) => self.fail(turn, &error),
        }
    }

    fn hold(&mut self, turn: Turn, pieces: RoaringBitmap) {
        let Some(want) = self.wants.get_mut(&turn) else { return };
        want.held |= &pieces;
        want.open -= &pieces;
        let whole = want.missing() == 0;
        self.spread(turn, &pieces);
        if whole { self.settle(turn) } else { self.store_checkable(turn) }
    }

    fn store_checkable(&mut self, turn: Turn) {
        let Some(want) = self.wants.get_mut(&turn) else { return };
        let (ready, early): (Vec<_>, _) =
            std::mem::take(&mut want.early).into_iter().partition(|arrival| want.can_check(arrival.piece));
        want.early = early;
        self.jobs.extend(ready.into_iter().map(|arrival| Job::Store(want.parcel, arrival)));
    }

    /// Stops fetching until the shelf has said what it really holds.
    fn settle(&mut self, turn: Turn) {
        self.cancel_asks(turn);
        let Some(want) = self.wants.get_mut(&turn) else { return };
        (want.settling, want.unflushed_since, want.has_flushed) = (true, None, false);
        want.round += 1;
        want.open.clear();
        want.checking.clear();
        want.early.clear();
        self.jobs.push(Job::Settle(turn, want.parcel));
    }

    /// Drops a peer that sent a wrong piece. It checks what it serves, so its disk is no excuse.
    fn expel(&mut self, id: PeerId, turn: Turn, piece: u32) {
        let (Some(peer), Some(want)) = (self.peers.get(&id), self.wants.get(&turn)) else { return };
        let name = peer.name.clone().unwrap_or_default();
        let reason = format!("{name} altered piece {piece} of parcel {}", want.parcel.id);
        tracing::warn!("{reason}; dropping the link, and fetching the piece elsewhere");
        peer.caller.close_because(&reason);
        self.shunned.insert(name, Instant::now() + SHUN);
        self.forget(id);
    }

    fn weigh_relaying(&mut self, id: PeerId, bytes: usize) {
        let Some(peer) = self.peers.get(&id) else { return };
        if !peer.is_depot {
            self.relayed += bytes as u64;
            return;
        }
        self.from_depots += bytes as u64;
        if !peer.is_sending() {
            return self.relaying.interrupt();
        }
        let (from_depot, from_vans, missing) =
            (self.from_depots, self.relayed, (self.missing() * PIECE) as u64);
        let vans = self.peers.iter().filter(|(_, peer)| peer.is_van());
        let furthest_van = vans.clone().map(|(_, van)| van.caller.round_trip()).max().unwrap_or_default();
        let was_on = self.relaying.is_on();
        self.relaying.observe(
            Reading { at: Instant::now(), from_depot, from_vans, missing, furthest_van },
            peer.caller.round_trip(),
        );
        match (was_on, self.relaying.is_on()) {
            (true, false) => vans.for_each(|(_, van)| van.caller.withdraw_calls(PIECES)),
            (false, true) => {
                Vec::from_iter(vans.map(|(id, _)| *id)).into_iter().for_each(|id| self.ask_more(id))
            }
            _ => {}
        }
    }
}
