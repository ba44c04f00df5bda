//! Judging ages by a clock that may be years out.
//!
//! Certificates bound the date: nothing is older than the fleet, and a member's own is renewed every year. Whatever
//! expires asks a [`Calendar`], and never the clock itself.

use std::ops::Range;

pub(super) const YEAR: u64 = 365 * 24 * 60 * 60;
/// Members in use have four years left, so a clock that is ahead by less than this shuts none of them out.
const DOUBT_AFTER: u64 = 3 * YEAR;

/// The dates, in Unix seconds, of the things that have expired.
pub type Expired = Range<u64>;
pub const ALL_EXPIRED: Expired = 0..u64::MAX;
pub const NONE_EXPIRED: Expired = 0..0;

pub struct Calendar {
    now: u64,
    /// The dates that a right clock can have given.
    likely: Range<u64>,
    is_doubted: bool,
}

impl Calendar {
    /// `founded` and `renewed` are the dates of the fleet's first certificate and of this replica's newest. The newest
    /// is no lower bound, since a clock that was ahead may have dated it.
    pub fn of_depot(now: u64, founded: u64, renewed: u64) -> Calendar {
        let calendar = Calendar::of_van(now, founded, renewed);
        Calendar { is_doubted: !calendar.likely.contains(&now), ..calendar }
    }

    /// Nobody is told to set a van's clock, so it may be wrong for good, and must still measure what it has dated itself.
    pub fn of_van(now: u64, founded: u64, renewed: u64) -> Calendar {
        let likely = founded.saturating_sub(YEAR)..renewed.saturating_add(DOUBT_AFTER + 1);
        Calendar { now, likely, is_doubted: false }
    }

    pub fn is_doubted(&self) -> bool {
        self.is_doubted
    }

    /// For history. No age is measured between a likely date and an unlikely one, since the clock has jumped.
    pub fn older_than(&self, seconds: u64) -> Expired {
        if self.is_doubted {
            return NONE_EXPIRED;
        }
        let since_jump = [self.likely.end, self.likely.start].into_iter().find(|date| *date <= self.now);
        since_jump.unwrap_or(0)..self.now.saturating_sub(seconds)
    }

    /// For a lease, whose end costs only time. One that a wrong clock began must not last for ever.
    pub fn has_run_out(&self, begun: u64, seconds: u64) -> bool {
        !self.is_doubted && begun.abs_diff(self.now) > seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FOUNDED: u64 = 50 * YEAR;
    const RENEWED: u64 = 57 * YEAR;
    const WRONG: [u64; 2] = [1000, 77 * YEAR];

    #[test]
    fn nothing_expires_on_a_depot_that_doubts_its_clock() {
        for (now, date) in itertools::iproduct!(WRONG, [0, 900, FOUNDED, RENEWED, 76 * YEAR]) {
            let calendar = Calendar::of_depot(now, FOUNDED, RENEWED);
            assert!(calendar.is_doubted());
            assert!(!calendar.older_than(60).contains(&date) && !calendar.has_run_out(date, 60));
        }
    }

    #[test]
    fn history_expires_only_by_the_clock_that_dated_it() {
        let clocks = [WRONG[0], RENEWED, WRONG[1]];
        for (now, then) in itertools::iproduct!(clocks, clocks) {
            let expired = Calendar::of_van(now, FOUNDED, RENEWED).older_than(60);
            assert_eq!(expired.contains(&(then - 61)), now == then);
            assert!(!expired.contains(&(then - 60)));
        }
    }
}
