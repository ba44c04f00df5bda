//! Whether fetching from other vans adds speed.
//!
//! Over one shared radio, what a van relays only displaces what the depot would have sent, and costs that van
//! an upload. Nothing tells a replica how its links are built, so it measures the depot alone, lets the vans
//! join in, and keeps them for as long as most of their bytes come on top of the depot's.

use std::time::Duration;

use tokio::time::Instant;

use super::PIECE;
use super::pace::Rate;

/// What a relayed byte earns. Each byte that the depot falls short costs one.
const WORTH: f64 = 0.35;
const MAX_DEBT: f64 = (3 * PIECE) as f64;
const MAX_CREDIT: f64 = (64 * PIECE) as f64;
const LEAST_MEASURE: Duration = Duration::from_millis(400);
/// The rates here rest on this many pieces at most.
const MEMORY: usize = 64;
/// Either verdict is tested again after this long, and then after four times as long.
const FIRST_TERM: Duration = Duration::from_secs(60);
const LONGEST_TERM: Duration = Duration::from_secs(16 * 60);

#[derive(Default)]
pub struct Relaying {
    phase: Phase,
    /// The depot's rate with no van sending.
    alone: Rate<MEMORY>,
    /// The depot's rate with vans sending, plus what their bytes are worth.
    together: Rate<MEMORY>,

    /// Bytes from vans since the depot's last piece.
    relayed: usize,
    term: Duration,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Measuring,
    On {
        credit: f64,
        until: Instant,
    },
    Off {
        until: Instant,
    },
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

    /// A piece came from a van while the depot was sending.
    pub fn van_sent(&mut self, bytes: usize) {
        self.relayed += bytes;
    }

    /// A piece came from the depot, whose link worked on it for `took`.
    pub fn depot_sent(&mut self, bytes: usize, took: Duration, vans_sending: bool) {
        let relayed = std::mem::take(&mut self.relayed);
        if vans_sending || relayed > 0 {
            self.judge_vans(bytes as f64 + WORTH * relayed as f64, took);
        } else {
            self.measure_depot(bytes as f64, took);
        }
    }

    fn measure_depot(&mut self, bytes: f64, took: Duration) {
        self.alone.add(bytes, took);

        let now = Instant::now();
        match self.phase {
            Phase::Measuring if self.alone.rests_on(4, LEAST_MEASURE.max(self.alone.jitter() * 3)) => {
                self.term = (self.term * 4).clamp(FIRST_TERM, LONGEST_TERM);
                self.try_vans(now);
            }
            // A longer look shows that the vans were blamed for the depot's own slowness.
            Phase::Off { .. }
                if self.alone.rests_on(8, self.alone.jitter() * 6)
                    && self.alone.per_second() < self.together.per_second() =>
            {
                self.try_vans(now);
            }
            Phase::Off { until } if now >= until => self.phase = Phase::Measuring,
            _ => {}
        }
    }

    fn judge_vans(&mut self, earned: f64, took: Duration) {
        let Phase::On { credit, until } = self.phase else { return };
        self.together.add(earned, took);
        let alone = self.alone.per_second();
        let credit = (credit + earned - alone * took.as_secs_f64()).min(MAX_CREDIT);
        let now = Instant::now();
        if credit < -MAX_DEBT - alone * 2.0 * self.alone.jitter().as_secs_f64() {
            tracing::debug!("other vans add no speed; fetching from the depot alone");
            (self.phase, self.alone) = (Phase::Off { until: now + self.term }, Rate::default());
        } else if now >= until {
            (self.phase, self.alone) = (Phase::Measuring, Rate::default());
        } else {
            self.phase = Phase::On { credit, until };
        }
    }

    fn try_vans(&mut self, now: Instant) {
        tracing::debug!(
            "the depot alone gives {:.0} bytes a second; trying other vans",
            self.alone.per_second()
        );
        self.together = Rate::default();
        self.phase = Phase::On { credit: 0.0, until: now + self.term };
    }
}
