//! Whether fetching from other vans adds speed.
//!
//! Over one shared radio, what a van relays only displaces what the depot would have sent, and costs that van an
//! upload. Nothing tells a replica how its links are built, so it compares all of them together with the depot's alone.
//! The vans are left out only while the depot keeps up with what all had carried.

mod memory;
mod span;
mod trial;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub use self::memory::{Memory, Neighbours};
use self::span::Span;
use self::trial::{Finding, HEARING, Trial};
use super::PIECE;

/// The depot sends alone for this many round trips and this time, which is about what a neighbour needs to get its
/// first pieces. On one radio the depot then shows most of the radio's rate before the vans are past slow start.
const HEAD_START: (f64, f64) = (3.0, 0.3);
/// A trial has failed once the depot has kept up for so many bytes, and twice as many after each failure.
const PAUSE: f64 = HEARING / 2.0;
/// A trial can fail by chance, as when the van is short of processor. So once a van's downloads come to a hundred times
/// their cost, it makes this many.
const LONG_DOWNLOAD: (u64, u8) = (2000 * PIECE as u64, 3);
/// After the last, the depot sends so many times its bytes before the next, and more after each further one.
const RESPITE: f64 = 100.0;
/// Links that add speed are tested again this seldom, since they stand idle meanwhile.
const TERM: Duration = Duration::from_secs(600);

/// What the links have brought so far.
#[derive(Clone, Copy)]
pub struct Reading {
    pub at: Instant,
    pub from_depot: u64,
    pub from_vans: u64,
    /// The bytes that are known to be still to come.
    pub missing: u64,
    /// The longest round trip to a van.
    pub furthest_van: Duration,
}

/// That vans added no speed, and for how long that stands.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// In units of [`HEARING`], so that it seldom changes.
    respite: u16,
    failures: u8,
}

#[derive(Default)]
pub struct Relaying {
    phase: Phase,
    /// Unless the depot has had nothing to send since.
    last: Option<Reading>,
    trial: Trial,
    /// What the depot has lately sent with no van beside it.
    alone: Span,
    failures: u8,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    HeadStart,
    Together,
    /// The depot is being compared with the trial.
    Alone,
    /// Vans add speed.
    Cleared {
        until: Instant,
    },
    /// They do not, and a dip in the depot's rate reopens nothing.
    Settled {
        /// The bytes that it is to send before the next trial.
        respite: f64,
    },
}

impl Relaying {
    /// Carries on from a [`Verdict`] of an earlier run.
    pub fn after(Verdict { respite, failures }: Verdict) -> Relaying {
        Relaying {
            phase: Phase::Settled { respite: f64::from(respite) * HEARING },
            failures,
            ..Relaying::default()
        }
    }

    pub fn verdict(&self) -> Option<Verdict> {
        let Phase::Settled { respite } = self.phase else { return None };
        Some(Verdict { respite: (respite / HEARING) as u16, failures: self.failures })
    }

    /// Whether to ask vans for pieces that a depot has.
    pub fn is_on(&self) -> bool {
        matches!(self.phase, Phase::Together | Phase::Cleared { .. })
    }

    /// Whether to prepare for trading with vans.
    pub fn is_likely(&self) -> bool {
        self.verdict().is_none()
    }

    /// A van that was not there before may have a link of its own, as in a yard.
    pub fn stranger_came(&mut self) {
        if matches!(self.phase, Phase::Alone | Phase::Settled { .. }) {
            *self = Relaying::default();
        }
    }

    /// The depot has had too little to send, or is another one, so the time since its last piece says nothing.
    pub fn interrupt(&mut self) {
        self.last = None;
    }

    /// A piece has come from a depot that had more to send.
    pub fn observe(&mut self, now: Reading, round_trip: Duration) {
        let Some(span) = self.last.replace(now).map(|last| Span::between(last, now)) else { return };
        let round_trip = round_trip.as_secs_f64();
        self.alone = if span.from_vans > 0.0 { Span::default() } else { self.alone.plus(span) };
        let owes_trials = now.from_depot + now.from_vans + now.missing >= LONG_DOWNLOAD.0
            && self.failures < LONG_DOWNLOAD.1;
        match self.phase {
            Phase::HeadStart => {
                self.trial.add(span, round_trip);
                if self.trial.all.seconds >= (HEAD_START.0 * round_trip).max(HEAD_START.1) {
                    self.trial.end_head_start();
                    self.phase = Phase::Together;
                }
            }
            Phase::Together => {
                self.trial.add(span, round_trip);
                match self.trial.finding(round_trip.max(now.furthest_van.as_secs_f64())) {
                    Finding::TooSoon => {}
                    Finding::Doubt => {
                        tracing::debug!("{}; other vans are left out", self.trial);
                        self.phase = Phase::Alone;
                    }
                    Finding::Void => self.begin_trial(),
                    Finding::Gain => self.clear(now.at),
                }
            }
            // What had been asked of the vans is still arriving.
            Phase::Alone if span.from_vans > 0.0 => self.trial.add(span, round_trip),
            Phase::Alone if !self.trial.is_kept_up_by(self.alone, round_trip) => {
                // A stall may have hidden the depot's rate, and TCP is slow to take up the room that others have left.
                match self.trial.repeated().filter(|_| self.trial.has_displaced(self.alone)) {
                    Some(trial) => (self.phase, self.trial) = (Phase::Together, trial),
                    None => self.clear(now.at),
                }
            }
            Phase::Alone if self.alone.from_depot >= PAUSE * self.backoff() => {
                tracing::debug!("other vans add no speed; fetching from the depot alone");
                let respite = self.trial.all.from_vans.min(HEARING) * RESPITE * self.backoff();
                (self.phase, self.failures) = (Phase::Settled { respite }, self.failures.saturating_add(1));
            }
            Phase::Alone => {}
            Phase::Cleared { until } if now.at < until => {}
            Phase::Cleared { .. } => self.begin_trial(),
            Phase::Settled { respite } if respite < span.from_depot || owes_trials || self.is_outrun() => {
                self.begin_trial()
            }
            Phase::Settled { respite } => {
                self.phase = Phase::Settled { respite: respite - span.from_depot };
                if self.alone.from_depot >= PAUSE {
                    self.alone = Span::default();
                }
            }
        }
    }

    fn is_outrun(&self) -> bool {
        self.alone.from_depot >= PAUSE && self.trial.is_outrun_by(self.alone.depots_rate())
    }

    fn backoff(&self) -> f64 {
        2f64.powi(self.failures.min(3).into())
    }

    fn clear(&mut self, now: Instant) {
        tracing::debug!("{}; other vans add speed", self.trial);
        (self.phase, self.failures) = (Phase::Cleared { until: now + TERM }, 0);
    }

    fn begin_trial(&mut self) {
        (self.phase, self.trial) = (Phase::HeadStart, Trial::default());
    }
}
