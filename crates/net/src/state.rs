//! What the reader, the writer and the callers of one link share.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::dial::segments::Ending;
use crate::frame::{Kind, RECORD};
use crate::meter::Meter;
use crate::outbox::Outbox;
use crate::{Answer, CHANNELS, Error, MAX_CALLS, MAX_MESSAGE, Result};

/// A link has stalled if it misses a heartbeat by some seconds, or has sent one packet so many times in vain.
const STALLED_SECONDS: u32 = 8;
const STALLED_RESENDS: u8 = 3;

/// A channel and a call's number on it.
pub type CallId = (u8, u8);

/// A call's share of its channel's [`MAX_MESSAGE`] bytes. The floor bounds the number of calls too.
pub fn weight(body: &[u8]) -> usize {
    body.len().max(MAX_MESSAGE / MAX_CALLS)
}

pub struct Shared {
    pub state: Mutex<State>,
    pub meter: Arc<Meter>,
    pub call_budgets: [Arc<Semaphore>; CHANNELS as usize],
    /// How many bytes the peer may send before the reader waits.
    pub ration: watch::Sender<u64>,
    /// Bytes a second in each direction, or 0 for no limit.
    pub rate_limit: AtomicU64,
    /// Whether it neither sends heartbeats nor expects them.
    pub is_hushed: AtomicBool,
    /// By how many seconds this end's heartbeats, and the peer's, are further apart than usual.
    pub own_slack: AtomicU32,
    pub peers_slack: AtomicU32,
    /// For how long nothing has come.
    pub silent_seconds: AtomicU32,
    pub has_output: Notify,
    pub wrote: Notify,
    pub closed: CancellationToken,
    pub finished: CancellationToken,
}

#[derive(Default)]
pub struct State {
    pub outbox: Outbox,
    pub asked: BTreeMap<CallId, Asked>,
    /// The peer's calls whose answers have not left yet.
    pub owed: BTreeMap<CallId, Owed>,
    pub owed_weight: [usize; CHANNELS as usize],
    /// How many bytes of answers have come on each channel, whole or not.
    pub answered: [u64; CHANNELS as usize],
    pub pinged: Option<Instant>,
    /// When the peer was last asked for a sign of life.
    pub prodded: Option<Instant>,
    pub round_trip: Option<Duration>,
    pub peer_ip: Option<IpAddr>,
    pub ending: Ending,
    /// Whether the path failed, and neither end chose to close.
    pub was_cut: bool,
    pub dropped_a_call: bool,
    pub close_reason: Option<String>,
}

pub struct Asked {
    pub answer: oneshot::Sender<Result<Answer>>,
    pub at: Instant,
    pub _budget: OwnedSemaphorePermit,
}

pub struct Owed {
    pub weight: usize,
    pub cancelled: bool,
}

impl State {
    pub fn time_round_trip(&mut self, since: Instant) {
        self.round_trip = Some(since.elapsed().min(self.round_trip.unwrap_or(Duration::MAX)));
    }
}

impl Shared {
    pub fn new(meter: Arc<Meter>) -> Shared {
        Shared {
            state: Mutex::default(),
            meter,
            call_budgets: std::array::from_fn(|_| Arc::new(Semaphore::new(MAX_MESSAGE))),
            ration: watch::Sender::new(u64::MAX),
            rate_limit: AtomicU64::new(0),
            is_hushed: false.into(),
            own_slack: 0.into(),
            peers_slack: 0.into(),
            silent_seconds: 0.into(),
            has_output: Notify::new(),
            wrote: Notify::new(),
            closed: CancellationToken::new(),
            finished: CancellationToken::new(),
        }
    }

    /// Queues a message, unless the link has closed.
    pub fn send(&self, state: &mut State, kind: Kind, channel: u8, body: Bytes) {
        if state.close_reason.is_none() {
            state.outbox.push(kind, channel, body);
            self.has_output.notify_one();
        }
    }

    /// Fails every open call and takes no more messages. The first reason stands.
    pub fn close(&self, reason: &str) {
        let mut state = self.state.lock();
        if state.close_reason.is_none() {
            (state.close_reason, state.ending) = (Some(reason.to_owned()), self.ending());
        }
        state.dropped_a_call |= !state.asked.is_empty();
        state.asked.clear();
        drop(state);
        self.call_budgets.iter().for_each(|budget| budget.close());
        self.closed.cancel();
        self.has_output.notify_one();
        self.wrote.notify_waiters();
    }

    /// Call it just before closing a link whose path has failed.
    pub fn note_cut(&self) {
        let state = &mut *self.state.lock();
        state.was_cut |= state.close_reason.is_none();
    }

    fn ending(&self) -> Ending {
        let Some(info) = self.meter.probe.get().and_then(|probe| probe.info()) else { return Ending::Plain };
        let overdue = self.silent_seconds.load(Relaxed).saturating_sub(self.peers_slack.load(Relaxed));
        if overdue < STALLED_SECONDS && info.tcpi_retransmits < STALLED_RESENDS {
            return Ending::Plain;
        }
        let each_way = info.tcpi_bytes_acked.min(info.tcpi_bytes_received);
        Ending::Stalled { had_carried_bulk_both_ways: each_way > RECORD as u64 }
    }

    pub fn closed_error(&self) -> Error {
        Error::Closed(self.state.lock().close_reason.clone().unwrap_or_default())
    }
}
