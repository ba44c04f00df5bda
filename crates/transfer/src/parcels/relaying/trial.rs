//! What the depot and the vans carry together, and what that shows.

use std::collections::VecDeque;
use std::fmt;

use super::span::Span;
use crate::parcels::PIECE;

/// Bytes wait behind a lost packet or a busy process, and then come at once, so a short measure can read far too high.
/// A measure therefore lasts this many rounds, and is charged for part of one more.
const MEASURE: (f64, f64) = (3.0, 0.75);
/// A round is a round trip, or these seconds if that is longer.
const SHORTEST_ROUND: f64 = 0.6;
/// The longest measure, in the depot's pieces.
const REMEMBERED: usize = 64;
/// A link that keeps up may seem behind by this many round trips, and at least these seconds.
const STALL: (f64, f64) = (1.25, 0.3);
/// One radio does not carry this many times the best that the depot showed with its head start.
const BEYOND_DOUBT: f64 = 2.1;
/// The vans' links are past slow start once they have sent what all links carry in this many round trips, and in these seconds.
const WARM: (f64, f64) = (5.0, 2.5);
/// Vans with this share of the bytes are soon cleared if they add speed. Ones with less first get a [`HEARING`].
const CLEAR_SHARE: f64 = 0.45;
pub const HEARING: f64 = (96 * PIECE) as f64;
/// With less than this they cost a radio little, and would be slow to clear.
const LEAST_SHARE: f64 = 0.2;
/// The depot keeps up while it carries this share of what all links did. The lesser one will do if it has carried the
/// greater before, since TCP is slow to take back room that it has given up.
const KEEPS_UP: (f64, f64) = (0.8, 0.6);
/// One radio never passes its own rate. A depot that does by this much shows that something else slowed the trial.
const OUTRUNS: f64 = 1.3;
/// The vans may have displaced the depot, if it gains this share of their rate without them.
const DISPLACED: f64 = 0.3;

pub enum Finding {
    TooSoon,
    Gain,
    /// Only leaving the vans out can tell.
    Doubt,
    /// All links have long carried less than the depot did alone, so something else has slowed them.
    Void,
}

#[derive(Default)]
pub struct Trial {
    pub all: Span,
    /// The vans are to send at least this before they are doubted.
    grace: f64,
    /// Newest first.
    recent: VecDeque<Span>,
    /// The shortest measure that ends now.
    latest: Span,
    /// The quickest in which the vans had a part, and its rate after the charge.
    fullest: Option<(Span, f64)>,
    /// The depot's best rate after the charge, and its rate in a head start that was too short for a measure.
    depots_best: f64,
    depots_start: f64,
}

impl Trial {
    /// Another, since this one left a doubt. The vans are heard for longer each time.
    pub fn repeated(&self) -> Option<Trial> {
        let Trial { grace, depots_best, depots_start, .. } = *self;
        let grace = (2.0 * grace).max(HEARING / 2.0);
        (grace <= 4.0 * HEARING).then(|| Trial { grace, depots_best, depots_start, ..Trial::default() })
    }

    pub fn end_head_start(&mut self) {
        self.depots_start = self.all.depots_rate();
    }

    pub fn add(&mut self, span: Span, round_trip: f64) {
        self.all = self.all.plus(span);
        self.recent.truncate(REMEMBERED - 1);
        self.recent.push_front(span);
        let round = round_trip.max(SHORTEST_ROUND);
        let runs = self.recent.iter().scan(Span::default(), |run, &span| {
            *run = run.plus(span);
            Some(*run)
        });
        let is_measure =
            |(earlier, run): &(usize, Span)| run.seconds >= MEASURE.0 * round || earlier + 1 == REMEMBERED;
        let measures = Vec::from_iter(runs.enumerate().filter(is_measure).map(|(_, run)| run));
        self.latest = measures.first().copied().unwrap_or_default();
        for run in measures {
            let seconds = run.seconds + MEASURE.1 * round.min(run.seconds / MEASURE.0);
            self.depots_best = self.depots_best.max(run.from_depot / seconds);
            if run.vans_share() >= LEAST_SHARE && run.bytes() / seconds > self.sure_rate() {
                self.fullest = Some((run, run.bytes() / seconds));
            }
        }
    }

    fn sure_rate(&self) -> f64 {
        self.fullest.map_or(0.0, |(_, rate)| rate)
    }

    pub fn is_outrun_by(&self, depots_rate: f64) -> bool {
        self.fullest.is_some_and(|(it, _)| depots_rate > OUTRUNS * it.whole_rate())
    }

    /// `round_trip` is that of the longest link.
    pub fn finding(&self, round_trip: f64) -> Finding {
        let Some((fullest, sure_rate)) = self.fullest else { return Finding::TooSoon };
        let warm = (WARM.0 * round_trip).max(WARM.1) * fullest.whole_rate();
        let least = if self.latest.vans_share() >= CLEAR_SHARE { 0.0 } else { HEARING };
        if sure_rate >= BEYOND_DOUBT * self.depots_best.max(self.depots_start) {
            Finding::Gain
        } else if self.all.from_vans < warm.max(least).max(self.grace) {
            Finding::TooSoon
        } else if !self.is_outrun_by(self.depots_best) {
            Finding::Doubt
        } else if self.all.from_vans < HEARING {
            Finding::TooSoon
        } else {
            Finding::Void
        }
    }

    /// Whether the depot may yet be carrying about what all links did, if a stall is hiding some of it.
    pub fn is_kept_up_by(&self, alone: Span, round_trip: f64) -> bool {
        let has_before = self.depots_best.max(self.depots_start) >= KEEPS_UP.0 * self.sure_rate();
        let rate = self.sure_rate() * if has_before { KEEPS_UP.1 } else { KEEPS_UP.0 };
        alone.from_depot + PIECE as f64 >= rate * (alone.seconds - (STALL.0 * round_trip).max(STALL.1))
    }

    pub fn has_displaced(&self, alone: Span) -> bool {
        let without = alone.depots_rate().max(self.depots_best);
        self.fullest.is_some_and(|(it, _)| without - it.depots_rate() > DISPLACED * it.from_vans / it.seconds)
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (all, depot) = (self.sure_rate(), self.depots_best.max(self.depots_start));
        write!(f, "all links gave {all:.0} bytes a second, and the depot at best {depot:.0}")
    }
}
