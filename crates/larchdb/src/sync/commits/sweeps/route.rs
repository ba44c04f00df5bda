//! Where a sweep goes next, and which commits ride. Nothing here reads a clock.
//!
//! It goes round the keys in [legs](LEGS). A commit boards wherever it is, and is whole one lap later.

use std::ops::Range;
use std::time::Duration;

use larch_store::LEGS;
use tokio::time::Instant;

/// The sweep stops for newcomers after about so many ranks. So the first few commits of a night go round by themselves.
const RANKS_BETWEEN_STOPS: usize = 32_000;
/// No rider is whole until its lap ends, and the links may be idle meanwhile. Everyone rides if that takes no longer.
const SHORT_WAIT: Duration = Duration::from_secs(10);
/// Otherwise each lap doubles the night's work so far, which keeps the links busy during the next.
const LONGEST_LAP: Duration = Duration::from_secs(30);
const NEW_NIGHT_AFTER: Duration = Duration::from_secs(10);

/// How many ranks a commit wants in all, and how many of them are still to come in each leg.
#[derive(Clone, Copy)]
pub struct Ticket {
    ranks: usize,
    to_come: [usize; LEGS],
}

impl Ticket {
    pub fn new(to_come: [usize; LEGS]) -> Ticket {
        Ticket { ranks: to_come.iter().sum(), to_come }
    }

    pub fn is_used_up(&self) -> bool {
        self.to_come == [0; LEGS]
    }
}

/// The way to the next stop.
#[derive(Debug)]
pub struct Stage {
    /// So many of those that have waited longest.
    pub riders: usize,
    pub legs: Range<usize>,
    pub ranks: usize,
    /// What everyone still wants in all legs, if everyone rides.
    all_ranks: Option<usize>,
}

#[derive(Default)]
pub struct Route {
    next_leg: usize,
    /// Those of the commits that have got off tonight.
    ranks_delivered: usize,
    ranks_a_second: f64,
    /// The seconds for a rank in the last two stages that everyone rode, if that meant a long wait. One may be chance.
    slow_rides: [f64; 2],
    last_stop: Option<Instant>,
}

impl Route {
    /// `waiting` is in order of arrival.
    pub fn next_stage(&mut self, waiting: &[Ticket], now: Instant) -> Stage {
        if self.last_stop.is_some_and(|stopped| now - stopped > NEW_NIGHT_AFTER) {
            *self = Route::default();
        }
        let all: usize = waiting.iter().flat_map(|ticket| ticket.to_come).sum();
        let is_short = all as f64 * self.slow_rides[0].min(self.slow_rides[1]) <= SHORT_WAIT.as_secs_f64();
        let in_time = (self.ranks_a_second * LONGEST_LAP.as_secs_f64()) as usize;
        let seats = if is_short { usize::MAX } else { self.ranks_delivered.min(in_time) };
        let mut free = seats.max(RANKS_BETWEEN_STOPS);
        let boards = |ticket: &&Ticket| {
            let rest = free.saturating_sub(ticket.ranks);
            std::mem::replace(&mut free, rest) > 0
        };
        let riders = &waiting[..waiting.iter().take_while(boards).count()];

        let ranks_in = |leg: usize| riders.iter().map(|ticket| ticket.to_come[leg]).sum::<usize>();
        let first = (self.next_leg..LEGS).chain(0..LEGS).find(|&leg| ranks_in(leg) > 0).unwrap_or(0);
        let (mut legs, mut ranks) = (first..first, 0);
        while legs.end < LEGS && ranks < RANKS_BETWEEN_STOPS {
            (ranks, legs.end) = (ranks + ranks_in(legs.end), legs.end + 1);
        }
        self.next_leg = if ranks == all { 0 } else { legs.end };
        Stage { riders: riders.len(), legs, ranks, all_ranks: (riders.len() == waiting.len()).then_some(all) }
    }

    pub fn stopped(&mut self, stage: &Stage, riders: &mut [Ticket], took: Duration, now: Instant) {
        let each = took.as_secs_f64() / stage.ranks.max(1) as f64;
        if let Some(all) = stage.all_ranks {
            let is_slow = each * all as f64 > SHORT_WAIT.as_secs_f64();
            self.slow_rides = [self.slow_rides[1], if is_slow { each } else { 0.0 }];
        }
        for ticket in riders {
            ticket.to_come[stage.legs.clone()].fill(0);
            self.ranks_delivered += if ticket.is_used_up() { ticket.ranks } else { 0 };
        }
        (self.ranks_a_second, self.last_stop) = (1.0 / each, Some(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which each of some days of 12,800 ranks is whole, when they arrive so many seconds `apart`.
    /// A rank takes 20 µs, until it is quicker to read all the keys in a `full_lap`.
    fn night(days: usize, apart: f64, full_lap: f64) -> Vec<f64> {
        let (mut route, start, mut now) = (Route::default(), Instant::now(), 0.0);
        let (mut waiting, mut whole) = (Vec::new(), Vec::new());
        while whole.len() < days {
            now = f64::max(now, whole.len() as f64 * apart);
            let arrived = (0..days).filter(|&day| day as f64 * apart <= now).count();
            waiting.resize(arrived - whole.len(), Ticket::new([400; LEGS]));
            let stage = route.next_stage(&waiting, start + Duration::from_secs_f64(now));
            let took = f64::min(stage.ranks as f64 * 20e-6, full_lap * stage.legs.len() as f64 / LEGS as f64);
            now += took;
            let (took, at) = (Duration::from_secs_f64(took), start + Duration::from_secs_f64(now));
            route.stopped(&stage, &mut waiting[..stage.riders], took, at);
            whole.extend(waiting.extract_if(.., |it| it.is_used_up()).map(|_| now));
        }
        whole
    }

    #[test]
    fn commits_that_come_one_by_one_wait_for_nothing() {
        assert!(night(5, 1.0, 7.0).iter().zip(0..).all(|(whole, came)| whole - f64::from(came) < 0.26));
    }

    #[test]
    fn a_crowd_that_comes_during_a_short_lap_is_whole_one_lap_after_its_last() {
        let whole = night(120, 0.02, 7.0);
        assert!(whole[0] < 0.26 && whole[119] < 2.4 + 7.0 + 0.7, "{whole:?}");
    }

    #[test]
    fn long_laps_feed_the_links_from_the_start_and_are_few() {
        let whole = night(800, 0.0001, 25.0);
        // A link of 2 Mbit/s takes 0.64 s for a day.
        assert!(
            whole.iter().zip(0..).all(|(whole, before)| *whole < 4.0 + 0.64 * f64::from(before)),
            "{whole:?}"
        );
        assert!(whole[799] < 800.0 * 0.256 * 0.6, "{whole:?}");
    }
}
