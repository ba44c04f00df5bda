//! Whether fetching from other vans adds speed.
//!
//! Over one shared radio, what a van relays only displaces what the depot would have sent, and costs that van
//! an upload. Nothing tells a replica how its links are built, so it measures the depot alone, lets the vans
//! join in, and keeps them for as long as most of their bytes come on top of the depot's. During the first
//! measure they send only enough to get through TCP's slow start, which on a long link takes seconds.

use std::time::Duration;

use tokio::time::Instant;

use super::PIECE;
use super::pace::Rate;

/// What a relayed byte earns. Each byte that the depot falls short costs one.
const WORTH: f64 = 0.35;
const MAX_DEBT: f64 = (3 * PIECE) as f64;
const MAX_CREDIT: f64 = (64 * PIECE) as f64;
/// If a trial after a hasty measure has not earned this much in this time, the measure is doubted.
const CLEAR_CREDIT: f64 = (16 * PIECE) as f64;
const DOUBT_AFTER: Span = Span(Duration::from_secs(10), 32);
/// Vans are not dropped before they have sent what the depot sends in this many stalls.
const HEARING: u32 = 4;
/// What is asked of a van when its trial fails was uploaded for nothing.
const LEAST_TRIAL_WINDOW: usize = 4 * PIECE;
const LEAST_MEASURE: Duration = Duration::from_millis(400);
/// A shared radio stays full. If the links together carry less than this share of it, the depot itself slowed.
const FULL: f64 = 0.75;
/// The rates here rest on this many pieces at most.
const MEMORY: usize = 64;
/// Either verdict is tested again after a term, and each term is four times the one before.
const FIRST_TERM: Span = Span(Duration::from_secs(60), 160);
const MAX_TERMS: u32 = 2;
/// Links that carry this many times the most that the depot ever did skip their first test, which idles them for seconds.
const CLEAR_GAIN: f64 = 1.5;

/// A time, or what the depot needs for so many pieces if that is longer, since evidence comes in pieces.
struct Span(Duration, usize);

#[derive(Default)]
pub struct Relaying {
    phase: Phase,
    /// The depot's rate with no van sending.
    alone: Rate<MEMORY>,
    /// The depot's rate with vans sending, plus what their bytes are worth.
    together: Rate<MEMORY>,
    /// The rate of all links lately, with vans sending.
    all_links: Rate<8>,
    all_links_lasting: Rate<MEMORY>,
    /// Unlike a hasty `alone`, this is seldom far below what the link can carry.
    depots_peak: f64,
    /// Bytes from vans since the depot's last piece.
    relayed: usize,
    relayed_in_trial: usize,
    /// The most by which a piece from the depot has been late in this trial.
    worst_delay: Duration,
    last_relayed: Option<Instant>,
    terms_served: u32,
    /// Only one trial is repeated at once for a depot that slowed, since each costs a shared radio its uploads.
    was_excused: bool,
    /// Whether vans have added speed for a whole term since they last failed a trial.
    has_gained: bool,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    /// The first glance, beside which vans get through slow start.
    #[default]
    Warming,
    /// Measuring the depot alone, briefly, because the other links stand idle meanwhile.
    Glancing,
    Measuring,
    On {
        credit: f64,
        until: Instant,
        doubt_at: Option<Instant>,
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

    /// Whether vans may send a little, so that their links are ready for the trial.
    pub fn is_warming(&self) -> bool {
        matches!(self.phase, Phase::Warming)
    }

    /// How much a van on trial may be asked for: enough to show its rate in spite of a stall.
    pub fn trial_window(&self, round_trip: Duration) -> usize {
        LEAST_TRIAL_WINDOW.max((self.alone.per_second() * (round_trip * 2).as_secs_f64()) as usize)
    }

    /// Whether vans have yet to show that they add speed.
    pub fn is_on_trial(&self) -> bool {
        matches!(self.phase, Phase::On { credit, .. } if credit < MAX_DEBT)
    }

    /// Whether to prepare for trading with vans.
    pub fn is_likely(&self) -> bool {
        !matches!(self.phase, Phase::Off { .. })
    }

    /// A second depot came or went. It may share the first one's link, whose old rate then says nothing.
    pub fn depots_changed(&mut self) {
        self.stop_vans(Phase::Glancing);
    }

    /// A van that was not there before may have a link of its own, as in a yard.
    pub fn stranger_came(&mut self) {
        if !self.is_likely() {
            self.phase = Phase::Measuring;
        }
    }

    /// A piece came from a van while the depot was sending.
    pub fn van_sent(&mut self, bytes: usize) {
        self.relayed += bytes;
        self.relayed_in_trial += bytes;
        self.last_relayed = Some(Instant::now());
    }

    pub fn depot_peaked_at(&mut self, rate: f64) {
        self.depots_peak = rate;
    }

    /// A piece came from the depot in slow start, so what vans sent beside it says nothing.
    pub fn depot_sent_cold(&mut self) {
        self.relayed = 0;
    }

    /// A piece came from the depot, whose link worked on it for `took`.
    pub fn depot_sent(&mut self, bytes: usize, took: Duration, round_trip: Duration, vans_sending: bool) {
        let relayed = std::mem::take(&mut self.relayed);
        // A stall and the burst after it must be booked together, or the depot would look faster alone.
        let lately =
            self.is_on() && self.last_relayed.is_some_and(|at| at.elapsed() < round_trip * 2 + LEAST_MEASURE);
        let earned = bytes as f64 + WORTH * relayed as f64;
        if self.is_warming() {
            self.measure_depot(earned, took, round_trip);
        } else if vans_sending || relayed > 0 || lately {
            self.all_links.add((bytes + relayed) as f64, took);
            self.all_links_lasting.add((bytes + relayed) as f64, took);
            self.judge_vans(earned, took, round_trip);
        } else if !self.is_on() {
            self.measure_depot(bytes as f64, took, round_trip);
        }
    }

    fn measure_depot(&mut self, bytes: f64, took: Duration, round_trip: Duration) {
        self.alone.add(bytes, took);
        let least = LEAST_MEASURE.max(round_trip * 2);
        let rests_on = |pieces, stalls| self.alone.rests_on(pieces, least.max(self.alone.jitter() * stalls));
        let (glanced, measured, now) = (rests_on(4, 3), rests_on(32, 6), Instant::now());
        match self.phase {
            Phase::Warming | Phase::Glancing if glanced => {
                self.try_vans(Some(now + self.length_of(DOUBT_AFTER)))
            }
            Phase::Measuring if measured => self.try_vans(None),
            // A longer look shows that the vans may have been blamed for the depot's own slowness.
            Phase::Off { .. } if measured && self.together.could_match(&self.alone) => self.try_vans(None),
            Phase::Off { until } if now >= until => {
                self.terms_served += 1;
                self.phase = Phase::Measuring;
            }
            _ => {}
        }
    }

    fn judge_vans(&mut self, earned: f64, took: Duration, round_trip: Duration) {
        self.together.add(earned, took);
        let Phase::On { credit, until, doubt_at } = self.phase else { return };
        let (alone, now) = (self.alone.per_second(), Instant::now());
        let credit = (credit + earned - alone * took.as_secs_f64()).min(MAX_CREDIT);
        let doubt_at = doubt_at.filter(|_| credit < CLEAR_CREDIT);
        // One lost packet holds the depot's pieces back for a round trip or two, and a glance may have met none.
        self.worst_delay = self.worst_delay.max(took.saturating_sub(self.alone.time_for(PIECE as f64)));
        let stall = doubt_at
            .map_or(Duration::ZERO, |_| self.worst_delay.clamp(round_trip / 2, round_trip))
            .max(self.alone.jitter());
        let heard_out = self.relayed_in_trial as f64 >= alone * (stall * HEARING).as_secs_f64();
        let has_failed = heard_out && credit < -MAX_DEBT - alone * self.alone.jitter().as_secs_f64();
        if has_failed
            && self.all_links.per_second() < FULL * alone
            && !std::mem::replace(&mut self.was_excused, true)
        {
            self.stop_vans(Phase::Measuring);
        } else if has_failed {
            tracing::debug!("other vans add no speed; fetching from the depot alone");
            self.drop_vans();
        } else if doubt_at.is_some_and(|at| now >= at) {
            // The longer measure calls them back if they did as well as it.
            self.drop_vans();
        } else if now >= until {
            self.has_gained = true;
            self.terms_served += 1;
            if self.terms_served == 1 && self.all_links_lasting.per_second() >= CLEAR_GAIN * self.depots_peak
            {
                self.phase = Phase::On { credit, until: self.end_of_term(), doubt_at };
            } else {
                self.stop_vans(Phase::Glancing);
            }
        } else {
            self.phase = Phase::On { credit, until, doubt_at };
        }
    }

    fn try_vans(&mut self, doubt_at: Option<Instant>) {
        tracing::debug!(
            "the depot alone gives {:.0} bytes a second; trying other vans",
            self.alone.per_second()
        );
        (self.together, self.relayed_in_trial, self.worst_delay) = Default::default();
        self.phase = Phase::On { credit: 0.0, until: self.end_of_term(), doubt_at };
    }

    /// On a lossy link one trial is often wrong, so vans that have served a term get a careful second one.
    fn drop_vans(&mut self) {
        if std::mem::take(&mut self.has_gained) {
            self.terms_served = 0;
            self.stop_vans(Phase::Measuring);
        } else {
            self.stop_vans(Phase::Off { until: self.end_of_term() });
        }
    }

    fn stop_vans(&mut self, phase: Phase) {
        self.alone = Rate::default();
        self.phase = phase;
    }

    fn length_of(&self, Span(time, pieces): Span) -> Duration {
        time.max(self.alone.time_for((pieces * PIECE) as f64))
    }

    fn end_of_term(&self) -> Instant {
        Instant::now() + self.length_of(FIRST_TERM) * 4u32.pow(self.terms_served.min(MAX_TERMS))
    }
}
