//! The swarm's decisions: what is wanted, who has it, and whom to ask. It never waits and touches no disk;
//! whatever takes time leaves as a [`Job`] and comes back as a method call.

mod arrivals;
mod choice;
mod gossip;
mod peer;
mod review;
mod want;

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use itertools::Itertools;
use larch_net::Caller;
pub use peer::ServeQueue;
use tokio::sync::oneshot;
use tokio::time::Instant;
pub use want::Arrival;

use self::peer::Peer;
use self::want::Want;
use super::Parcel;
use super::layout::Layout;
use super::push::Pushed;
use super::relaying::{Memory, Neighbours, Relaying, Verdict};
use crate::{Error, Result};

/// Numbers a link.
pub type PeerId = u64;
/// Numbers a wanted parcel. Lower goes first.
pub type Turn = u64;
/// Numbers one caller's wait for a parcel.
pub type Ticket = u64;

pub enum Job {
    /// Call a peer, and report to [`Plan::answered`] unless `cancelled` fires first.
    Ask {
        caller: Caller,
        peer: PeerId,
        turn: Turn,
        parcel: Parcel,
        piece: u32,
        /// How many of its first bytes are here.
        skip: usize,
        /// The peer is sending it unasked.
        pushed: Option<oneshot::Receiver<Bytes>>,
        cancelled: oneshot::Receiver<()>,
    },
    /// Check and write a piece, and report to [`Plan::stored`].
    Store(Parcel, Arrival),
    /// Write the start of a piece whose link was cut, and report to [`Plan::kept_begun`].
    KeepBegun {
        turn: Turn,
        parcel: Parcel,
        piece: u32,
        bytes: Bytes,
    },
    /// See what is on the shelf, and report to [`Plan::settled`].
    Settle(Turn, Parcel),
    Flush {
        parcel: Parcel,
        is_first: bool,
    },
    /// Replace what the shelf remembers about relaying.
    Remember(Option<Memory>),
    /// Call [`Plan::review`] at intervals until it returns false.
    StartReviews,
}

#[derive(Default)]
pub struct Plan {
    pub jobs: Vec<Job>,
    wants: BTreeMap<Turn, Want>,
    turns: BTreeMap<Parcel, Turn>,
    peers: BTreeMap<PeerId, Peer>,
    /// Peers that altered a piece, and until when they are a last resort. It outlasts their links.
    shunned: BTreeMap<String, Instant>,
    relaying: Relaying,
    /// The bytes of all pieces from vans, and from depots.
    relayed: u64,
    from_depots: u64,
    vans_met: Neighbours,
    /// What the shelf has been told.
    remembered: Option<Verdict>,
    salt: u64,
    last_number: u64,
    reviewing: bool,
    /// The bytes of parcels finished since nothing was wanted.
    finished_bytes: u64,
}

impl Plan {
    pub fn new(salt: u64, memory: Option<Memory>) -> Plan {
        let (remembered, vans_met) = memory.map(|Memory(verdict, vans)| (verdict, vans)).unzip();
        let relaying = remembered.map(Relaying::after).unwrap_or_default();
        Plan { salt, relaying, remembered, vans_met: vans_met.unwrap_or_default(), ..Plan::default() }
    }

    /// The peer on this link. `serve` is called for one not seen before.
    pub fn peer_on(&mut self, caller: &Caller, serve: impl FnOnce() -> ServeQueue) -> (PeerId, &ServeQueue) {
        let known = self.peers.iter().find(|(_, peer)| peer.caller == *caller).map(|(&id, _)| id);
        let id = known.unwrap_or_else(|| self.next_number());
        (id, &self.peers.entry(id).or_insert_with(|| Peer::new(caller.clone(), serve())).requests)
    }

    /// Makes a peer a source of pieces.
    pub fn introduce(&mut self, id: PeerId, name: &str, is_depot: bool) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        (peer.name, peer.is_depot) = (Some(name.into()), is_depot);
        peer.benched_until = self.shunned.get(name).copied();
        for (&turn, want) in self.wants.iter_mut().filter(|(_, want)| want.holders.contains(name)) {
            want.offer(id, want.layout.pieces());
            peer.offering.insert(turn);
        }
        if is_depot {
            self.relaying.interrupt();
        } else if self.vans_met.insert((name.into(), peer.caller.peer_ip())) {
            self.relaying.stranger_came();
        }
        self.announce_share();
        self.ask_more(id);
    }

    /// Lets go of closed links and of fetches that nobody waits for, once what they brought has been stored.
    pub fn tidy(&mut self) {
        let gone = self.peers.iter().filter(|(_, peer)| peer.caller.is_closed() && peer.asks.is_empty());
        gone.map(|(&id, _)| id).collect_vec().into_iter().for_each(|id| self.forget(id));
        let is_asked = |turn| self.peers.values().any(|peer| peer.asks_of(turn).next().is_some());
        let ended = (self.wants.iter())
            .filter(|&(&turn, want)| want.is_abandoned() && !want.is_storing() && !is_asked(turn));
        ended.map(|(&turn, _)| turn).collect_vec().into_iter().for_each(|turn| self.end(turn, || Ok(())));
    }

    /// Whether pieces of a fetch that has been dropped are still on their way to the shelf.
    pub fn is_putting_away(&mut self) -> bool {
        self.tidy();
        self.wants.values().any(Want::is_abandoned)
    }

    fn forget(&mut self, id: PeerId) {
        let Some(peer) = self.peers.remove(&id) else { return };
        if peer.is_depot {
            self.relaying.interrupt();
        }
        for want in self.wants.values_mut() {
            want.offers.remove(&id);
            want.watched.remove(&id);
        }
        for &(turn, piece) in peer.asks.keys() {
            self.reopen(turn, piece);
        }
        self.announce_share();
    }

    /// Starts to fetch a parcel, or joins a fetch that is under way.
    pub fn want(
        &mut self,
        parcel: Parcel,
        layout: Layout,
        holder: &str,
        done: oneshot::Sender<Result<()>>,
    ) -> Ticket {
        let ticket = self.next_number();
        let turn = *self.turns.entry(parcel).or_insert(ticket);
        let want = self.wants.entry(turn).or_insert_with(|| {
            self.jobs.push(Job::Settle(turn, parcel));
            Want::new(parcel, layout)
        });
        want.waiting.insert(ticket, done);
        want.holders.insert(holder.into());
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.name.as_deref() == Some(holder)) {
            want.offer(id, want.layout.pieces());
            peer.offering.insert(turn);
        }
        if !std::mem::replace(&mut self.reviewing, true) {
            self.jobs.push(Job::StartReviews);
        }
        ticket
    }

    /// Ends one wait, and the fetch if it was the last.
    pub fn give_up(&mut self, parcel: Parcel, ticket: Ticket) {
        let Some(&turn) = self.turns.get(&parcel) else { return };
        let Some(want) = self.wants.get_mut(&turn) else { return };
        want.waiting.remove(&ticket);
        if want.is_abandoned() {
            // A closed link's answers have either arrived or failed, and will be reported in a moment.
            let open = self.peers.values_mut().filter(|peer| !peer.caller.is_closed());
            let asks = open.flat_map(|peer| peer.asks.extract_if((turn, 0)..=(turn, u32::MAX), |_, _| true));
            asks.collect_vec().into_iter().for_each(|((_, piece), _)| self.reopen(turn, piece));
            self.tidy();
        }
    }

    pub fn pushed_by(&mut self, id: PeerId) -> Option<&mut Pushed> {
        self.peers.get_mut(&id).map(|peer| &mut peer.pushed)
    }

    pub fn trades(&self) -> bool {
        self.relaying.is_likely()
    }

    /// Bytes held and bytes wanted.
    pub fn progress(&self) -> (u64, u64) {
        let done = (self.finished_bytes, self.finished_bytes);
        self.wants
            .values()
            .fold(done, |(held, all), want| (held + want.held_bytes(), all + want.parcel.bytes))
    }

    /// How many of a wanted parcel's first bytes are held.
    pub fn arrived(&self, parcel: Parcel) -> u64 {
        self.turns.get(&parcel).and_then(|turn| self.wants.get(turn)).map_or(0, Want::held_prefix)
    }

    fn end(&mut self, turn: Turn, outcome: impl Fn() -> Result<()>) {
        self.cancel_asks(turn);
        let Some(want) = self.wants.remove(&turn) else { return };
        self.turns.remove(&want.parcel);
        self.peers.values_mut().for_each(|peer| _ = peer.offering.remove(&turn));
        want.waiting.into_values().for_each(|done| _ = done.send(outcome()));
        if self.wants.is_empty() {
            self.finished_bytes = 0;
        }
    }

    fn fail(&mut self, turn: Turn, error: &io::Error) {
        self.end(turn, || Err(Error::Shelf(io::Error::new(error.kind(), error.to_string()))));
    }

    fn cancel_asks(&mut self, turn: Turn) {
        self.peers.values_mut().for_each(|peer| peer.asks.retain(|&(asked, _), _| asked != turn));
    }

    /// Lets a piece be asked for again, unless it has arrived or is due in good time from somebody.
    fn reopen(&mut self, turn: Turn, piece: u32) {
        let due =
            self.peers.values().any(|peer| peer.asks.get(&(turn, piece)).is_some_and(|ask| !ask.overdue));
        if let Some(want) = self.wants.get_mut(&turn)
            && !(due || want.held.contains(piece) || want.checking.contains(piece))
        {
            want.open.insert(piece);
        }
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}
