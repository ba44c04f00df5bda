//! Whether fetching from other vans adds speed.
//!
//! Over one shared radio, what a van relays only displaces what the depot would have sent, and costs that van an
//! upload. Nothing tells a replica how its links are built. So it lets the depot's link reach its rate alone, then
//! lets the vans join in, and keeps them for as long as their bytes come on top of that rate.

mod memory;
mod span;

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub use self::memory::{Memory, Neighbours};
use self::span::{FULL, MEMORY, Span};
use super::PIECE;

/// A rate is taken over a round trip, and at least this time and these bytes.
const LEAST_SPAN: (Duration, u64) = (Duration::from_millis(400), 3 * PIECE as u64 - 1000);
/// A link is still speeding up while each span is this much quicker than the one before.
const STILL_GROWING: f64 = 1.25;
/// A span of this many round trips is mostly past slow start, and is the whole measure.
const SLOW_START: f64 = 6.0;
const MAX_DEBT: f64 = (3 * PIECE) as f64;
const MAX_CREDIT: f64 = (64 * PIECE) as f64;
/// The first measure is hasty. If vans have sent this much and their gain is still unclear, it is doubted.
const HEARING: f64 = (96 * PIECE) as f64;
/// In a long download they are heard for this share of it, up to so many bytes. Its first seconds are unsteady, and a
/// wrong doubt idles a far van's neighbours for half a minute.
const LONG_HEARING: (f64, f64) = (0.125, 5.0 * HEARING);
/// No measure is so low that one radio carries this many times as much.
const BEYOND_DOUBT: f64 = 2.25;
/// The depot's link may take this many bytes to grow into the room that vans have left.
const REGROWTH: f64 = (16 * PIECE) as f64;
/// It is still growing into that room while each respite finds it this much quicker.
const REGROWING: f64 = 1.05;
/// After a failed trial the depot sends so many times its bytes before the next, and more after each further one.
const RESPITE: f64 = 100.0;
/// It sends only this much if the trial left room for doubt.
const PAUSE: f64 = HEARING / 2.0;
/// On a long, lossy link a trial or two can fail by chance. So a download of a hundred times their cost gets this many.
const LONG_DOWNLOAD: (u64, i32) = (2000 * PIECE as u64, 3);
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
    /// Where the span under way began.
    since: Option<Reading>,
    /// The latest unbroken run of spans, newest first.
    recent: VecDeque<Span>,
    alone: Span,
    /// Whether that was measured in a moment, and has yet to be doubted or believed.
    is_hasty: bool,
    /// A measure that may have been low. The next is no lower, though a link that shared a radio is slow to grow back.
    doubted: Option<Span>,
    /// The depot's rate when that doubt was last looked at.
    regrown_to: f64,
    /// The end of the latest trial, and all that vans sent in it.
    together: Span,
    relayed: f64,
    /// Whether they clearly added speed at some time in it.
    had_gained: bool,
    /// The most that all links carried together in it. One radio never passes its own rate.
    fullest: f64,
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
    /// Vans have run up a debt, which what had been asked of them may yet repay.
    Draining {
        credit: f64,
    },
    Off {
        /// The bytes that the depot has sent since.
        sent: f64,
    },
    /// The depot alone has since kept up what all links carried, so a dip in its rate reopens nothing.
    Settled {
        /// The bytes that it is to send before the next trial.
        respite: f64,
    },
}

impl Default for Phase {
    fn default() -> Phase {
        Phase::Measuring { peak: 0.0 }
    }
}

impl Relaying {
    /// Carries on from a [`Verdict`] of an earlier run.
    pub fn after(Verdict { respite, failures }: Verdict) -> Relaying {
        let phase = Phase::Settled { respite: f64::from(respite) * HEARING };
        Relaying { phase, failures: failures.into(), ..Relaying::default() }
    }

    pub fn verdict(&self) -> Option<Verdict> {
        let Phase::Settled { respite } = self.phase else { return None };
        Some(Verdict { respite: (respite / HEARING) as u16, failures: self.failures.min(4) as u8 })
    }

    /// Whether to ask vans for pieces that a depot has.
    pub fn is_on(&self) -> bool {
        matches!(self.phase, Phase::On { .. })
    }

    /// Whether to prepare for trading with vans.
    pub fn is_likely(&self) -> bool {
        !matches!(self.phase, Phase::Off { .. } | Phase::Settled { .. })
    }

    /// What the depot's link carries alone, as far as that is known.
    pub fn depots_rate(&self) -> u64 {
        self.alone.depots_rate() as u64
    }

    /// A van that was not there before may have a link of its own, as in a yard.
    pub fn stranger_came(&mut self) {
        match self.phase {
            Phase::Off { .. } => self.relayed = 0.0,
            Phase::Settled { .. } => self.phase = Phase::default(),
            _ => {}
        }
    }

    /// The depot has had too little to send, or is another one, so the span under way says nothing.
    pub fn interrupt(&mut self) {
        self.since = None;
        self.recent.clear();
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
        self.recent.push_front(span);
        self.recent.truncate(MEMORY as usize);
        if from_vans > 0.0 {
            self.fullest = self.runs(round_trip).map(Span::whole_rate).fold(self.fullest, f64::max);
        }
        let wants_another = now.missing >= LONG_DOWNLOAD.0 && self.failures < LONG_DOWNLOAD.1;
        match self.phase {
            Phase::Measuring { .. } if 2.0 * from_vans > span.from_depot => {}
            Phase::Measuring { peak } => self.measure(span, peak, round_trip),
            Phase::On { until, .. } if now.at >= until => *self = Relaying::default(),
            Phase::On { credit, until } => {
                self.raise_measure(round_trip);
                self.judge(span, credit, until, now.missing);
            }
            Phase::Draining { credit } => self.drain(span, credit),
            Phase::Off { sent } => self.wait(span, sent, wants_another),
            Phase::Settled { respite } if respite < span.from_depot || wants_another => {
                self.phase = Phase::default();
            }
            Phase::Settled { respite } => self.phase = Phase::Settled { respite: respite - span.from_depot },
        }
    }

    fn measure(&mut self, span: Span, peak: f64, round_trip: Duration) {
        let is_past_slow_start = span.seconds >= SLOW_START * round_trip.as_secs_f64();
        // A span that rose may also be the burst after a stall, so it is no measure.
        if is_past_slow_start || span.depots_rate() < STILL_GROWING * peak {
            (self.alone, self.is_hasty) = (span, true);
            self.try_vans();
        } else {
            self.phase = Phase::Measuring { peak: span.depots_rate() };
        }
    }

    /// A lost packet can end the measure early, and low. What the depot goes on to send beside the vans, it could
    /// also send alone.
    fn raise_measure(&mut self, round_trip: Duration) {
        if self.relayed >= HEARING {
            return;
        }
        let quicker = |best: Span, run: Span| if run.depots_rate() > best.depots_rate() { run } else { best };
        self.alone = self.runs(round_trip).fold(self.alone, quicker);
    }

    /// Each run of spans that ends now. It may begin with a round trip's bytes that a loss had held up.
    fn runs(&self, round_trip: Duration) -> impl Iterator<Item = Span> {
        let start = Span { seconds: round_trip.as_secs_f64(), ..Span::default() };
        self.recent.iter().scan(start, |run, &span| {
            *run = run.plus(span);
            Some(*run)
        })
    }

    fn judge(&mut self, span: Span, credit: f64, until: Instant, missing: u64) {
        if span.from_vans == 0.0 {
            return;
        }
        // One span's debt may be a stall, which the next repays.
        let was_in_debt = credit < 0.0;
        let credit = (credit + span.gain_over(self.alone.depots_rate())).min(MAX_CREDIT);
        (self.together, self.phase) = (self.together.and(span), Phase::On { credit, until });
        self.relayed += span.from_vans;
        self.had_gained |= credit > 2.0 * MAX_DEBT;
        let has_been_heard = self.relayed >= (missing as f64 * LONG_HEARING.0).clamp(HEARING, LONG_HEARING.1);
        if has_been_heard && std::mem::take(&mut self.is_hasty) && self.could_be_one_radio() {
            (self.doubted, self.regrown_to) = (Some(self.alone), self.together.depots_rate());
            self.stop();
        } else if was_in_debt && credit < -MAX_DEBT {
            self.phase = Phase::Draining { credit };
        }
    }

    /// Whether a low measure would explain the gain: the vans are slower than the depot, or it has slowed beside them.
    fn could_be_one_radio(&self) -> bool {
        let (together, alone) = (self.together, self.alone.depots_rate());
        together.from_vans < FULL * together.from_depot
            || together.depots_rate() < FULL * alone && together.whole_rate() < BEYOND_DOUBT * alone
    }

    fn drain(&mut self, span: Span, credit: f64) {
        let credit = credit + span.gain_over(self.alone.depots_rate());
        if span.worth() > self.together.worth() && span.from_vans > 0.0 {
            self.together = self.together.and(span);
        }
        if credit > 0.0 {
            self.phase = Phase::On { credit, until: Instant::now() + TERM };
        } else if span.from_vans == 0.0 || credit < -HEARING {
            self.stop();
        } else {
            self.phase = Phase::Draining { credit };
        }
    }

    fn stop(&mut self) {
        tracing::debug!("other vans may add no speed; fetching from the depot alone");
        self.failures += 1;
        (self.alone, self.is_hasty, self.phase) = (Span::default(), false, Phase::Off { sent: 0.0 });
    }

    fn wait(&mut self, span: Span, sent: f64, wants_another: bool) {
        let sent = sent + span.from_depot;
        self.phase = Phase::Off { sent };
        if span.from_vans == 0.0 {
            self.alone = self.alone.and(span);
            let were_misjudged = self.alone.depots_rate() * (1.0 + REGROWTH / sent) < self.together.worth();
            let keeps_up = self.alone.depots_rate() >= FULL * self.together.whole_rate().max(self.fullest);
            // Otherwise the first measure may have been low, or something slowed a link for a while.
            let is_one_radio = keeps_up && !self.had_gained && !wants_another;
            let respite = if is_one_radio { self.relayed.min(HEARING) * RESPITE } else { PAUSE };
            let respite = respite * 2f64.powi(self.failures.min(4) - 1) - sent;
            let is_regrowing =
                self.doubted.is_some() && self.alone.depots_rate() > REGROWING * self.regrown_to;
            if respite <= 0.0 && is_regrowing && !were_misjudged {
                (self.regrown_to, self.phase) = (self.alone.depots_rate(), Phase::Off { sent: 0.0 });
            } else if were_misjudged || respite <= 0.0 {
                self.try_vans();
            } else if sent >= HEARING && is_one_radio {
                (self.doubted, self.phase) = (None, Phase::Settled { respite });
            }
        } else if span.worth() > self.together.worth() {
            // What had been asked of the vans is still arriving, and may yet clear them.
            self.together = self.together.and(span);
        }
    }

    fn try_vans(&mut self) {
        if let Some(doubted) = self.doubted.take().filter(|it| it.depots_rate() > self.alone.depots_rate()) {
            self.alone = doubted;
        }
        let rate = self.alone.depots_rate();
        tracing::debug!("the depot alone gives {rate:.0} bytes a second; trying other vans");
        (self.relayed, self.had_gained, self.fullest) = (0.0, false, 0.0);
        (self.together, self.phase) =
            (Span::default(), Phase::On { credit: 0.0, until: Instant::now() + TERM });
    }
}
