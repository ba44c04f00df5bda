//! Whether fetching from other vans adds speed.
//!
//! Over one shared radio, what a van relays only displaces what the depot would have sent, and costs that van an
//! upload. Nothing tells a replica how its links are built. So it lets the depot's link reach its rate alone, then
//! lets the vans join in, and keeps them for as long as their bytes come on top of that rate.

use std::time::Duration;

use tokio::time::Instant;

use super::PIECE;

/// A rate is taken over a round trip, and at least this time and these bytes.
const LEAST_SPAN: (Duration, u64) = (Duration::from_millis(400), 3 * PIECE as u64 - 1000);
/// A link is still speeding up while each span is this much quicker than the one before.
const STILL_GROWING: f64 = 1.25;
/// A span of this many round trips is mostly past slow start, and is the whole measure.
const SLOW_START: f64 = 6.0;
/// The depot's rate alone is that of about so many spans.
const MEMORY: f64 = 6.0;
/// What a relayed byte earns. Each byte of the depot's that it displaces costs one.
const WORTH: f64 = 0.35;
const MAX_DEBT: f64 = (3 * PIECE) as f64;
const MAX_CREDIT: f64 = (64 * PIECE) as f64;
/// A shared radio stays full. If all links together carry less than this share of it, the depot itself has slowed.
const FULL: f64 = 0.75;
/// The first measure is hasty. If vans have sent this much and are still slower than the depot, it is doubted.
const HEARING: f64 = (96 * PIECE) as f64;
/// The depot's link may take this many bytes to grow into the room that vans have left.
const REGROWTH: f64 = (16 * PIECE) as f64;
/// After a failed trial the depot sends so many times its bytes before the next, and more after each further one.
const RESPITE: f64 = 100.0;
/// Links that add speed are tested again this seldom, since they stand idle meanwhile.
const TERM: Duration = Duration::from_secs(600);

/// What the links have brought so far.
#[derive(Clone, Copy)]
pub struct Reading {
    pub at: Instant,
    pub from_depot: u64,
    pub from_vans: u64,
}

#[derive(Clone, Copy, Default)]
struct Span {
    seconds: f64,
    from_depot: f64,
    from_vans: f64,
}

impl Span {
    fn depots_rate(self) -> f64 {
        self.from_depot / self.seconds
    }

    fn worth(self) -> f64 {
        (self.from_depot + WORTH * self.from_vans) / self.seconds
    }

    /// Adds `next`, and forgets what is more than [`MEMORY`] such spans old.
    fn and(self, next: Span) -> Span {
        let kept = (MEMORY * next.seconds / self.seconds).min(1.0);
        Span {
            seconds: self.seconds * kept + next.seconds,
            from_depot: self.from_depot * kept + next.from_depot,
            from_vans: self.from_vans * kept + next.from_vans,
        }
    }
}

#[derive(Default)]
pub struct Relaying {
    phase: Phase,
    /// Where the span under way began.
    since: Option<Reading>,
    alone: Span,
    /// The end of the latest trial, and all that vans sent in it.
    together: Span,
    relayed: f64,
    /// Whether they clearly added speed at some time in it.
    had_gained: bool,
    failures: i32,
}

#[derive(Clone, Copy)]
enum Phase {
    /// The depot sends alone, until its link stops speeding up.
    Measuring {
        peak: f64,
    },
    On {
        credit: f64,
        until: Instant,
    },
    Off {
        /// The bytes that the depot has sent since.
        sent: f64,
    },
}

impl Default for Phase {
    fn default() -> Phase {
        Phase::Measuring { peak: 0.0 }
    }
}

impl Relaying {
    /// Whether to ask vans for pieces that a depot has.
    pub fn is_on(&self) -> bool {
        matches!(self.phase, Phase::On { .. })
    }

    /// Whether to prepare for trading with vans.
    pub fn is_likely(&self) -> bool {
        !matches!(self.phase, Phase::Off { .. })
    }

    /// What the depot's link carries alone, as far as that is known.
    pub fn depots_rate(&self) -> u64 {
        self.alone.depots_rate() as u64
    }

    /// A van that was not there before may have a link of its own, as in a yard.
    pub fn stranger_came(&mut self) {
        if !self.is_likely() {
            self.relayed = 0.0;
        }
    }

    /// The depot has had too little to send, or is another one, so the span under way says nothing.
    pub fn interrupt(&mut self) {
        self.since = None;
    }

    /// A piece has come from a depot that had more to send.
    pub fn observe(&mut self, now: Reading, round_trip: Duration) {
        let since = *self.since.get_or_insert(now);
        let (took, bytes) = (now.at - since.at, now.from_depot.saturating_sub(since.from_depot));
        if took < round_trip.max(LEAST_SPAN.0) || bytes < LEAST_SPAN.1 {
            return;
        }
        self.since = Some(now);
        let from_vans = now.from_vans.saturating_sub(since.from_vans) as f64;
        let span = Span { seconds: took.as_secs_f64(), from_depot: bytes as f64, from_vans };
        match self.phase {
            Phase::Measuring { .. } if 2.0 * from_vans > span.from_depot => {}
            Phase::Measuring { peak } => self.measure(span, peak, round_trip),
            Phase::On { until, .. } if now.at >= until => *self = Relaying::default(),
            Phase::On { credit, until } => self.judge(span, credit, until),
            Phase::Off { sent } => self.wait(span, sent),
        }
    }

    fn measure(&mut self, span: Span, peak: f64, round_trip: Duration) {
        let is_past_slow_start = span.seconds >= SLOW_START * round_trip.as_secs_f64();
        // A span that rose may also be the burst after a stall, so it is no measure.
        if is_past_slow_start || span.depots_rate() < STILL_GROWING * peak {
            self.alone = span;
            self.try_vans();
        } else {
            self.phase = Phase::Measuring { peak: span.depots_rate() };
        }
    }

    fn judge(&mut self, span: Span, mut credit: f64, until: Instant) {
        let alone = self.alone.depots_rate() * span.seconds;
        if span.from_vans == 0.0 {
            return;
        }
        // One span's debt may be a stall, which the next repays.
        let was_in_debt = credit < 0.0;
        if span.from_depot + span.from_vans >= FULL * alone {
            let displaced = (alone - span.from_depot).min(span.from_vans);
            credit = (credit + WORTH * span.from_vans - displaced).min(MAX_CREDIT);
        }
        (self.together, self.phase) = (self.together.and(span), Phase::On { credit, until });
        self.relayed += span.from_vans;
        self.had_gained |= credit > 2.0 * MAX_DEBT;
        let is_doubtful = self.failures == 0
            && (self.relayed - span.from_vans..self.relayed).contains(&HEARING)
            && self.together.from_vans < FULL * self.together.from_depot;
        if was_in_debt && credit < -MAX_DEBT || is_doubtful {
            tracing::debug!(is_doubtful, "other vans may add no speed; fetching from the depot alone");
            self.failures += 1;
            (self.alone, self.phase) = (Span::default(), Phase::Off { sent: 0.0 });
        }
    }

    fn wait(&mut self, span: Span, sent: f64) {
        let sent = sent + span.from_depot;
        self.phase = Phase::Off { sent };
        if span.from_vans == 0.0 {
            self.alone = self.alone.and(span);
            let were_misjudged = self.alone.depots_rate() * (1.0 + REGROWTH / sent) < self.together.worth();
            // Either the first measure was low, or something slowed every link for a while.
            let respite = if self.had_gained { HEARING / 2.0 } else { self.relayed.min(HEARING) * RESPITE };
            if were_misjudged || sent >= respite * 2f64.powi(self.failures.min(4) - 1) {
                self.try_vans();
            }
        } else if span.worth() > self.together.worth() {
            // What had been asked of the vans is still arriving, and may yet clear them.
            self.together = self.together.and(span);
        }
    }

    fn try_vans(&mut self) {
        let rate = self.alone.depots_rate();
        tracing::debug!("the depot alone gives {rate:.0} bytes a second; trying other vans");
        (self.relayed, self.had_gained) = (0.0, false);
        (self.together, self.phase) =
            (Span::default(), Phase::On { credit: 0.0, until: Instant::now() + TERM });
    }
}
