//! One link, as a source of pieces and as a listener for news.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use larch_net::{Caller, MAX_CALLS, Reply};
use roaring::RoaringBitmap;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::Turn;
use crate::parcels::message::{Notice, Request, encode};
use crate::parcels::pace::{SLACK, window};
use crate::parcels::push::Pushed;
use crate::parcels::{PIECES, Parcel};

/// Fewer bytes of a piece than this are no progress.
const LEAST_PART: u64 = 1000;
/// Asking pauses while this many of a peer's pieces wait for our disk.
const MAX_BACKLOG: usize = 64;
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(300);

/// The peer's requests, in order. The link's bound on open calls bounds it.
pub type ServeQueue = mpsc::UnboundedSender<(Request, usize, Reply)>;

pub struct Peer {
    pub caller: Caller,
    pub requests: ServeQueue,
    /// None for a peer that may fetch from us and has not been added as a source.
    pub name: Option<String>,
    pub is_depot: bool,
    /// The wants of which it has offered something.
    pub offering: BTreeSet<Turn>,
    pub asks: BTreeMap<(Turn, u32), Ask>,
    pub pushed: Pushed,
    last_answer: Option<Instant>,
    usual_wait: Option<Duration>,
    /// Cloned into each of its pieces until that is stored.
    pub backlog: Arc<()>,
    /// Since when it has been asked and has delivered nothing.
    pub fruitless_since: Option<Instant>,
    /// How many bytes of pieces it had sent when that was last reviewed.
    answered_bytes: u64,
    /// Until then it is asked only for what nobody else has.
    pub benched_until: Option<Instant>,
    pub rest: Duration,
    /// The parcels that it watches, with its labels for them.
    pub watching: BTreeMap<Parcel, u64>,
    /// What it has yet to be told, by label.
    pub news: BTreeMap<u64, RoaringBitmap>,
    /// The salt that it announced, and the one that we did.
    pub share: Option<u64>,
    pub our_share: Option<u64>,
}

pub struct Ask {
    pub at: Instant,
    pub bytes: usize,
    /// The first of those bytes, which came before a cut and were not asked for.
    pub begun: bytes::Bytes,
    /// Whether others may be asked for the piece too.
    pub overdue: bool,
    /// It comes as a notice, so a cut can lose it although later answers have arrived.
    pub is_pushed: bool,
    pub _cancel: oneshot::Sender<()>,
}

impl Peer {
    pub fn new(caller: Caller, requests: ServeQueue) -> Peer {
        Peer {
            caller,
            requests,
            name: None,
            is_depot: false,
            offering: BTreeSet::new(),
            asks: BTreeMap::new(),
            pushed: Pushed::default(),
            last_answer: None,
            usual_wait: None,
            backlog: Arc::default(),
            fruitless_since: None,
            answered_bytes: 0,
            benched_until: None,
            rest: Duration::ZERO,
            watching: BTreeMap::new(),
            news: BTreeMap::new(),
            share: None,
            our_share: None,
        }
    }

    pub fn is_van(&self) -> bool {
        self.name.is_some() && !self.is_depot
    }

    pub fn has_room(&self, likely_rate: u64, share: usize) -> bool {
        let window = window(&self.caller, likely_rate, share);
        !self.caller.is_closed() && self.asks.len() < MAX_CALLS && self.asked_bytes() < window
    }

    pub fn note_answer(&mut self, ask: &Ask) {
        let wait = ask.at.elapsed();
        self.usual_wait = Some(self.usual_wait.map_or(wait, |usual| (usual * 3 + wait) / 4));
        (self.last_answer, self.fruitless_since) = (Some(Instant::now()), None);
    }

    /// On the thinnest links one piece takes minutes, so a part of one counts as fruit.
    pub fn note_parts(&mut self) {
        let answered_bytes = self.caller.answered_bytes(crate::PIECES);
        if answered_bytes - self.answered_bytes >= LEAST_PART {
            self.answered_bytes = answered_bytes;
            self.fruitless_since = self.fruitless_since.map(|_| Instant::now());
        }
    }

    /// How long an answer usually takes.
    pub fn latency(&self) -> Duration {
        let round_trip = self.caller.round_trip();
        self.usual_wait.unwrap_or(round_trip * 2).max(round_trip + SLACK)
    }

    pub fn has_been_silent_for(&self, time: Duration) -> bool {
        self.last_answer.is_none_or(|at| at.elapsed() >= time)
    }

    /// The pieces of one parcel that it owes.
    pub fn asks_of(&self, turn: Turn) -> impl Iterator<Item = u32> {
        self.asks.range((turn, 0)..=(turn, u32::MAX)).map(|(&(_, piece), _)| piece)
    }

    pub fn asked_bytes(&self) -> usize {
        self.asks.values().map(|ask| ask.bytes).sum()
    }

    pub fn is_backlogged(&self) -> bool {
        Arc::strong_count(&self.backlog) > MAX_BACKLOG
    }

    /// Whether a piece should be on its way from it by now.
    pub fn is_sending(&self) -> bool {
        self.asks.values().any(|ask| ask.at.elapsed() >= self.caller.round_trip())
    }

    pub fn is_benched(&self) -> bool {
        self.benched_until.is_some_and(|until| Instant::now() < until)
    }

    pub fn bench(&mut self) {
        if !self.is_benched() {
            self.rest = (self.rest * 2).clamp(FIRST_REST, LONGEST_REST);
            self.benched_until = Some(Instant::now() + self.rest);
        }
    }

    pub fn tell(&self, notice: &Notice) {
        self.caller.notify(PIECES, encode(notice));
    }
}
