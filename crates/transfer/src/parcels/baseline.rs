//! The rate of a link that has only just started, in spite of slow start and of stalls after lost packets.

use std::collections::VecDeque;
use std::time::Duration;

use super::PIECE;

/// Slow start doubles each round trip, so all that it has sent is at most twice its last round trip's bytes.
const PAST_SLOW_START: f64 = 3.0;
/// With this many round trips' bytes, a run of lost packets no longer hides the rate.
const SURE: f64 = 5.0;
const LEAST: (f64, Duration) = ((4 * PIECE) as f64, Duration::from_millis(400));
/// Arrivals that are closer together than this count as one.
const GRAIN: Duration = Duration::from_millis(20);
const MAX_POINTS: usize = 128;

#[derive(Default)]
pub struct Baseline {
    /// The bytes so far, by the time for which the link had been working.
    points: VecDeque<(Duration, f64)>,
    latest: (Duration, f64),
    fullest_round_trip: f64,
    /// A rate that the fullest round trip proves, even if it ended a stall.
    floor: f64,
}

impl Baseline {
    pub fn add(&mut self, bytes: f64, took: Duration, round_trip: Duration) {
        let before = self.latest;
        let (time, all) = (before.0 + took, before.1 + bytes);
        self.latest = (time, all);
        if self.points.back().is_none_or(|last| time - last.0 >= GRAIN) {
            self.points.push_back(before);
            self.points.drain(..self.points.len().saturating_sub(MAX_POINTS));
        }
        let earlier = self.points.iter().rev().find(|point| time - point.0 >= round_trip);
        self.fullest_round_trip = self.fullest_round_trip.max(all - earlier.map_or(0.0, |point| point.1));
        self.floor = self.fullest_round_trip / (round_trip * 9 / 4).max(LEAST.1).as_secs_f64();
    }

    pub fn bytes(&self) -> f64 {
        self.latest.1
    }

    /// The most bytes that have come within one round trip.
    pub fn fullest_round_trip(&self) -> f64 {
        self.fullest_round_trip
    }

    pub fn is_sure(&self) -> bool {
        self.bytes() >= SURE * self.fullest_round_trip
    }

    /// In bytes a second, once it is known.
    pub fn rate(&self) -> Option<f64> {
        let (time, all) = self.latest;
        if all < LEAST.0.max(PAST_SLOW_START * self.fullest_round_trip) || time < LEAST.1 {
            return None;
        }
        // A stall makes a piece late and never early, so the least rate from any start leaves stalls out.
        let first = self.points.front()?.1;
        let third = (all - first) / 3.0;
        let starts = self.points.iter().filter(|(at, _)| *at < time);
        let starts = starts.filter(|(_, bytes)| (first + third..=all - third).contains(bytes));
        starts
            .map(|(at, bytes)| (all - bytes) / (time - *at).as_secs_f64())
            .reduce(f64::min)
            .map(|rate| rate.max(self.floor))
    }
}
