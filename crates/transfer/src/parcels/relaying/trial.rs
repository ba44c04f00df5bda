//! What the depot and the vans carry together, and what that shows.

use std::collections::VecDeque;

use super::span::Span;
use crate::parcels::PIECE;

/// A rate is taken over this many round trips, and at least this time and so many of the depot's pieces.
const MEASURE: (f64, f64, usize) = (3.0, 0.5, 4);
/// Bytes wait behind a lost packet for about this many round trips, and then come at once. So over any stretch of
/// time a link may seem that much ahead or behind. A rate that is to be believed allows for part of that.
const STALL: f64 = 1.25;
const USUAL_STALL: f64 = 0.75;
/// One radio does not carry this many times the best that the depot showed with its head start.
const BEYOND_DOUBT: f64 = 2.1;
/// The vans' links are past slow start once they have sent for this many round trips, and at least these bytes.
const WARM: (f64, f64) = (5.0, (12 * PIECE) as f64);
/// Vans with this share of the bytes are soon cleared if they add speed. Ones with less first get a [`HEARING`].
const CLEAR_SHARE: f64 = 0.45;
pub const HEARING: f64 = (96 * PIECE) as f64;
/// With less than this they cost a radio little, and would be slow to clear.
const LEAST_SHARE: f64 = 0.2;
/// The depot keeps up while it carries this share of what all links did.
const KEEPS_UP: f64 = 0.8;
/// The vans may have displaced the depot, if it gains this share of their rate when they stop.
const DISPLACED: f64 = 0.3;

pub enum Finding {
    TooSoon,
    Gain,
    /// Only leaving the vans out can tell.
    Doubt,
}

#[derive(Default)]
pub struct Trial {
    pub all: Span,
    /// The vans are to send at least this before they are doubted.
    pub grace: f64,
    /// The spans of the latest measure, newest first.
    recent: VecDeque<Span>,
    /// The quickest measure in which the vans had a part.
    fullest: Option<Span>,
    /// Only a depot that had a head start is known to do no better.
    depots_best: f64,
}

impl Trial {
    pub fn with_no_head_start(grace: f64) -> Trial {
        Trial { grace, depots_best: f64::INFINITY, ..Trial::default() }
    }

    pub fn add(&mut self, span: Span, round_trip: f64) {
        self.all = self.all.plus(span);
        self.recent.push_front(span);
        let least = (MEASURE.0 * round_trip).max(MEASURE.1);
        let mut latest = Span::default();
        for (count, span) in (1..).zip(&self.recent) {
            latest = latest.plus(*span);
            let depots = latest.from_depot / (latest.seconds + USUAL_STALL * round_trip);
            if latest.seconds >= least || self.all.from_vans == 0.0 && latest.seconds >= least / 2.0 {
                self.depots_best = self.depots_best.max(depots);
            }
            if latest.seconds >= least && count >= MEASURE.2 {
                self.recent.truncate(count);
                let is_fullest = self.whole_rate().is_none_or(|rate| rate < latest.whole_rate());
                if is_fullest && latest.vans_share() >= LEAST_SHARE {
                    self.fullest = Some(latest);
                }
                return;
            }
        }
    }

    pub fn whole_rate(&self) -> Option<f64> {
        self.fullest.map(Span::whole_rate)
    }

    fn sure_rate(&self, round_trip: f64) -> f64 {
        self.fullest.map_or(0.0, |it| it.bytes() / (it.seconds + USUAL_STALL * round_trip))
    }

    pub fn finding(&self, round_trip: f64) -> Finding {
        let Some(fullest) = self.fullest else { return Finding::TooSoon };
        let latest = self.recent.iter().copied().fold(Span::default(), Span::plus);
        let least = if latest.vans_share() >= CLEAR_SHARE { WARM.1 } else { HEARING };
        if self.sure_rate(round_trip) >= BEYOND_DOUBT * self.depots_best {
            Finding::Gain
        } else if self.all.from_vans < least.max(WARM.0 * round_trip * fullest.whole_rate()).max(self.grace) {
            Finding::TooSoon
        } else {
            Finding::Doubt
        }
    }

    /// Whether the depot may yet be carrying about what all links did, if a stall is hiding some of it.
    pub fn is_kept_up_by(&self, alone: Span, round_trip: f64) -> bool {
        let owed = KEEPS_UP * self.sure_rate(round_trip) * (alone.seconds - STALL * round_trip);
        alone.from_depot + PIECE as f64 >= owed
    }

    pub fn has_displaced(&self, alone: Span) -> bool {
        self.fullest
            .is_some_and(|it| alone.depots_rate() - it.depots_rate() > DISPLACED * it.from_vans / it.seconds)
    }
}
