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
const WORTH: f64 = 0.5;
const MAX_DEBT: f64 = (3 * PIECE) as f64;
const MAX_CREDIT: f64 = (32 * PIECE) as f64;
/// Either verdict is tested again after this long, and then after four times as long.
const FIRST_TERM: Duration = Duration::from_secs(60);
const LONGEST_TERM: Duration = Duration::from_secs(16 * 60);

#[derive(Default)]
pub struct Relaying {
    phase: Phase,
    /// The depot's rate with no van sending.
    alone: Rate,
    /// All peers' rate with vans sending.
    together: Rate,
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

    /// A piece came from the depot, with no van sending.
    pub fn depot_alone(&mut self, bytes: usize, took: Duration) {
        self.alone.add(bytes, took);
        let now = Instant::now();
        match self.phase {
            Phase::Measuring if self.alone.rests_on(4, Duration::from_millis(400)) => {
                self.term = (self.term * 4).clamp(FIRST_TERM, LONGEST_TERM);
                self.try_vans(now);
            }
            // The vans were blamed for a depot that had slowed down by itself.
            Phase::Off { .. }
                if self.alone.rests_on(8, Duration::from_secs(1))
                    && self.alone.per_second() < 0.6 * self.together.per_second() =>
            {
                self.try_vans(now);
            }
            Phase::Off { until } if now >= until => self.enter(Phase::Measuring),
            _ => {}
        }
    }

    /// A piece came from the depot while vans were sending.
    pub fn depot_with_vans(&mut self, bytes: usize, took: Duration) {
        self.account(bytes, took, bytes as f64 - self.alone.per_second() * took.as_secs_f64());
    }

    /// A piece came from a van while the depot was sending.
    pub fn van_with_depot(&mut self, bytes: usize) {
        self.account(bytes, Duration::ZERO, WORTH * bytes as f64);
    }

    fn account(&mut self, bytes: usize, took: Duration, gain: f64) {
        let Phase::On { credit, until } = self.phase else { return };
        self.together.add(bytes, took);
        let credit = (credit + gain).min(MAX_CREDIT);
        if credit < -MAX_DEBT {
            tracing::debug!("other vans add no speed; fetching from the depot alone");
            self.enter(Phase::Off { until: Instant::now() + self.term });
        } else if Instant::now() >= until {
            self.enter(Phase::Measuring);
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

    fn enter(&mut self, phase: Phase) {
        self.alone = Rate::default();
        self.phase = phase;
    }
}
