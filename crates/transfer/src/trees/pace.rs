//! How much to ask for at once, and how often to save.
//!
//! A cut loses the reply that was arriving, and a kill loses what was not saved. Both are kept to a small share
//! of what the link has carried so far, so a bad link gets small steps and a good one soon gets large ones.

use std::time::Duration;

use tokio::time::Instant;

use super::effort::{DecodingBudget, Wish};
use super::exchange::Outcome;
use super::wire::MAX_BUDGET;

/// The first reply's weight in a new transfer, and in one that has been interrupted before.
const FIRST_PIECE: u64 = 96 << 10;
const CAUTIOUS_PIECE: u64 = 16 << 10;
/// Room for any one entry.
pub const LEAST_PIECE: u64 = 4 << 10;
/// The most requests that are unanswered or whose entries are not yet written.
const MAX_REQUESTS: usize = 128;
/// The most weight that those may add up to. A store with a small cache is on a small machine, and allows less.
const MAX_WEIGHT: u64 = 48 << 20;
/// The least traffic that is worth an fsync.
const LEAST_SAVED: u64 = 16 << 10;
const DISTANT: Duration = Duration::from_millis(20);
const THIN_SPEED: u64 = 1 << 20;
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

/// What the link has done for this transfer.
pub struct Pace {
    is_cautious: bool,
    most_weight: u64,
    started: Instant,
    wire_bytes: u64,
    saved: (u64, Instant),
    decoding: DecodingBudget,
}

/// What some requests are expected to cost.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub reply_weight: u64,
    pub request_bytes: u64,
}

impl Pace {
    pub fn new(is_resumed: bool, cache_bytes: u64) -> Pace {
        let now = Instant::now();
        let most_weight = (cache_bytes / 4).clamp(2 * MAX_BUDGET, MAX_WEIGHT);
        let decoding = DecodingBudget::new(larch_net::cores(), now);
        Pace { is_cautious: is_resumed, most_weight, started: now, wire_bytes: 0, saved: (0, now), decoding }
    }

    pub fn count(&mut self, reply: &Outcome) {
        self.wire_bytes += reply.wire_bytes;
        if let Some((time, each)) = reply.decoding.zip(reply.entry_weight) {
            self.decoding.note(each * reply.entries.len() as u64, time);
        }
    }

    pub fn wire_bytes(&self) -> u64 {
        self.wire_bytes
    }

    /// The weight to aim for in one reply. A full window of them lasts a few seconds.
    pub fn piece(&self) -> u64 {
        let least = if self.is_cautious { CAUTIOUS_PIECE } else { FIRST_PIECE };
        (self.speed() / 8).clamp(least, MAX_BUDGET / 2)
    }

    /// A distant link is thin until it proves otherwise. A near one never is, because there a low speed may be the
    /// codec's own doing.
    pub fn is_thin(&self, round_trip: Duration) -> bool {
        round_trip >= DISTANT && self.speed() < THIN_SPEED
    }

    /// The codec for the next request.
    pub fn wish(&mut self, round_trip: Duration, load: Load) -> Wish {
        if self.is_thin(round_trip) {
            return Wish::Strong;
        }
        self.decoding.wish(load.reply_weight, Instant::now())
    }

    /// Bytes a second, or all the bytes during the first second.
    fn speed(&self) -> u64 {
        self.wire_bytes / self.started.elapsed().as_secs().max(1)
    }

    /// Whether another request may join those `flying`.
    pub fn has_room(&self, flying: impl ExactSizeIterator<Item = Load>) -> bool {
        let requests = flying.len();
        let (weight, bytes) =
            flying.fold((0, 0), |(w, b), load| (w + load.reply_weight, b + load.request_bytes));
        // Requests that a cut leaves unanswered are wasted too.
        let may_send = !self.is_cautious || bytes < (8 << 10) + self.wire_bytes / 16;
        // A request for a parent's entries is several pieces, and counts as several.
        let most_weight = self.most_weight.min(MAX_REQUESTS as u64 * self.piece());
        requests < MAX_REQUESTS && weight < most_weight && may_send
    }

    /// Whether enough has arrived to save a plan of this many gaps.
    pub fn should_save(&self, gaps: usize) -> bool {
        let unsaved = self.wire_bytes - self.saved.0;
        let is_due = unsaved >= self.wire_bytes / 8 || self.saved.1.elapsed() >= SAVE_INTERVAL;
        is_due && unsaved >= LEAST_SAVED.max(4 * gaps as u64)
    }

    pub fn mark_saved(&mut self) {
        self.saved = (self.wire_bytes, Instant::now());
    }
}
