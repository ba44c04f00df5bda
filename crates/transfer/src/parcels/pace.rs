//! How many bytes to keep asked of one peer: enough to fill its link, and little more.

use std::time::Duration;

use tokio::time::Instant;

use super::PIECE;

const FIRST_WINDOW: usize = 4 * PIECE;
/// A link whose round trip is short has found its rate this many round trips after its first piece.
const WARM_AFTER: u32 = 3;
const YOUNG: usize = 16 * PIECE;
/// Covers the time that a request waits behind our own uploads, and the peer's disk.
const SLACK: Duration = Duration::from_millis(300);
/// On a fast link that slack would be far more than a disk needs.
const MAX_SLACK_BYTES: f64 = (32 * PIECE) as f64;
/// However fast the link once was, no more is asked than it now carries in this long, or in three round trips.
const MAX_DEPTH: Duration = Duration::from_secs(2);

/// Bytes over time, mostly of the last `PIECES` pieces or the last second, whichever is more.
#[derive(Clone, Copy, Default)]
pub struct Rate<const PIECES: usize> {
    bytes: f64,
    seconds: f64,
    jitter: f64,
}

impl<const PIECES: usize> Rate<PIECES> {
    pub fn add(&mut self, bytes: f64, took: Duration) {
        let excess = (self.bytes / (PIECES * PIECE) as f64).min(self.seconds).max(1.0);
        self.bytes = self.bytes / excess + bytes;
        self.seconds = self.seconds / excess + took.as_secs_f64();
        self.jitter = (self.jitter / excess).max(took.saturating_sub(self.time_for(bytes)).as_secs_f64());
    }

    /// How much longer than its share a recent piece has taken, as when TCP repairs a loss.
    pub fn jitter(&self) -> Duration {
        Duration::from_secs_f64(self.jitter)
    }

    pub fn per_second(&self) -> f64 {
        self.bytes / self.seconds.max(1e-3)
    }

    pub fn time_for(&self, bytes: f64) -> Duration {
        Duration::from_secs_f64(self.seconds * bytes / self.bytes.max(1.0))
    }

    /// Whether this rate would reach `other`, but for one stall such as `other` has met.
    pub fn could_match(&self, other: &Self) -> bool {
        self.bytes >= other.per_second() * (self.seconds - other.jitter)
    }

    pub fn rests_on(&self, pieces: usize, time: Duration) -> bool {
        self.bytes >= (pieces * PIECE) as f64 && self.seconds >= time.as_secs_f64()
    }
}

#[derive(Default)]
pub struct Pace {
    rate: Rate<8>,
    /// Since the link was warm. It remembers stalls from one lost packet to the next.
    lasting: Rate<64>,
    peak: f64,
    first_piece: Option<Instant>,
    last_arrival: Option<Instant>,
    delivered: usize,
    latency: Option<Duration>,
}

impl Pace {
    /// Records an answer, and returns how long the link worked on it. Time in which nothing was due is left
    /// out, so even a window that is too small shows the link's full rate.
    pub fn arrived(&mut self, bytes: usize, asked: Instant, round_trip: Duration) -> Duration {
        let now = Instant::now();
        let took = now - (asked + round_trip).max(self.last_arrival.replace(now).unwrap_or(asked));
        self.rate.add(bytes as f64, took);
        if self.is_warm(round_trip) {
            self.lasting.add(bytes as f64, took);
        }
        self.delivered = self.delivered.saturating_add(bytes);
        if self.delivered >= PIECE {
            self.first_piece.get_or_insert(now);
        }
        if self.rate.rests_on(4, Duration::ZERO) {
            self.peak = self.peak.max(self.rate.per_second());
        }
        self.latency = Some(self.latency.map_or(now - asked, |usual| (usual * 3 + (now - asked)) / 4));
        took
    }

    /// Whether TCP has had time to find the link's rate.
    pub fn is_warm(&self, round_trip: Duration) -> bool {
        self.delivered > FIRST_WINDOW + PIECE / 2
            || self.first_piece.is_some_and(|at| at.elapsed() > round_trip * WARM_AFTER)
    }

    /// The best rate so far, with room for a link that is still in slow start to double it.
    pub fn expected_rate(&self) -> f64 {
        self.peak.max(self.rate.per_second()) * if self.delivered < YOUNG { 2.0 } else { 1.0 }
    }

    /// Whether it has shown itself to be several times slower than `other`.
    pub fn crawls_beside(&self, other: &Pace) -> bool {
        self.delivered >= PIECE && self.rate.per_second() * 4.0 < other.lasting.per_second()
    }

    /// What is still to be asked for to take the link through slow start, if its rate is `rate`.
    pub fn warming_window(&self, rate: f64, round_trip: Duration) -> usize {
        let full = ((rate * round_trip.as_secs_f64()) as usize).min(FIRST_WINDOW + PIECE / 2);
        full.saturating_sub(self.delivered + PIECE)
    }

    pub fn has_been_silent_for(&self, time: Duration) -> bool {
        self.last_arrival.is_none_or(|at| at.elapsed() >= time)
    }

    /// How long an answer usually takes.
    pub fn latency(&self, round_trip: Duration) -> Duration {
        self.latency.unwrap_or(round_trip * 2).max(round_trip + SLACK)
    }

    /// Room for stalls is not added beyond `share`, since other links could be carrying those pieces.
    pub fn window(&self, round_trip: Duration, share: usize) -> usize {
        if self.delivered < PIECE {
            return FIRST_WINDOW;
        }
        // Sized from the peak: a window that is too small lowers the rate, which must not lower the window.
        let rate = self.rate.per_second();
        let (best, round_trips) = (self.expected_rate(), if self.delivered < YOUNG { 6 } else { 3 });
        // A lost packet can hold up the request, and another the answer.
        let stalls = (self.rate.jitter().max(self.lasting.jitter()) * 2).min(round_trip * 3);
        let smooth =
            best * (round_trip * 5 / 4).as_secs_f64() + (best * SLACK.as_secs_f64()).min(MAX_SLACK_BYTES);
        let needed = (smooth + best * stalls.as_secs_f64()).min(smooth.max(share as f64));
        let deepest = rate.max(self.lasting.per_second())
            * MAX_DEPTH.max(round_trip * round_trips + stalls).as_secs_f64();
        // One early arrival can suggest any rate, so the window grows no faster than answers bear it out.
        (needed.min(deepest) as usize).min(self.delivered.saturating_mul(2).saturating_add(FIRST_WINDOW))
            + PIECE
    }
}
