//! When a depot merges small commits, and when it gives those ticks to its vans as a step.
//!
//! A tick costs one sync and no file. A step is encoded, signed and kept for good, and costs every van several syncs.

use std::time::Duration;

use tokio::time::Instant;

use crate::sync::budget::Budget;
use crate::sync::depot::pacing::{IDLE, MOST_GROWTH, SMALLEST_STEP};

pub const TICK_EVERY: Duration = Duration::from_millis(250);
/// A fleet is quiet once nothing has merged for this long.
const QUIET: Duration = Duration::from_secs(1);
/// A step gathers ticks for this share of the time that the fleet has been busy. So links fill in a night's first
/// second, and its steps then grow.
const BUSY_SHARE: u32 = 3;
/// Even a first step waits so long for commits that are on their way.
const SHORTEST_GATHERING: Duration = Duration::from_secs(1);
/// Less than a van waits for its commit to merge before it tries another depot.
const LONGEST_GATHERING: Duration = Duration::from_secs(10);
/// Small steps beyond a night's worth come no closer than this, even if the fleet is quiet between them.
const SMALL_STEP_EVERY: Duration = Duration::from_secs(3);
const SMALL_STEP_BURST: u32 = 40;

/// Whether more commits are on their way into mainline.
#[derive(Clone, Copy, PartialEq)]
pub enum More {
    Coming,
    None,
}

pub struct Cadence {
    small_steps: Budget,
    /// The start of the first merge since the fleet was last quiet.
    busy_since: Instant,
    /// The start and the end of the latest merge.
    last_merge: Option<(Instant, Instant)>,
    /// When the first tick was made that no step has taken.
    gathering_since: Option<Instant>,
    /// The edits merged since the last step began, and those of that step, unless the fleet has long been quiet since.
    gathered: u64,
    last_step: u64,
}

impl Cadence {
    pub fn new() -> Cadence {
        let small_steps = Budget::new(SMALL_STEP_BURST, SMALL_STEP_EVERY);
        Cadence {
            small_steps,
            busy_since: Instant::now(),
            last_merge: None,
            gathering_since: None,
            gathered: 0,
            last_step: 0,
        }
    }

    pub fn next_tick_at(&self) -> Instant {
        self.last_merge.map_or_else(Instant::now, |(begun, _)| begun + TICK_EVERY)
    }

    fn quiet_at(&self) -> Instant {
        self.last_merge.map_or(self.busy_since, |(_, ended)| ended + QUIET)
    }

    /// Whether small commits that are merged now should go to the vans at once.
    pub fn is_idle(&self) -> bool {
        self.quiet_at() <= Instant::now() && !self.small_steps.is_spent()
    }

    /// How many more edits the next step has room for. When a night's commits come all at once, its first steps must be
    /// small, or the links would stand idle while every depot fetched and encoded a large one.
    pub fn room_in_step(&self) -> u64 {
        let last = if self.quiet_at() + IDLE <= Instant::now() { 0 } else { self.last_step };
        last.saturating_mul(MOST_GROWTH).max(SMALLEST_STEP).saturating_sub(self.gathered)
    }

    /// A merge that began then has just ended.
    pub fn merged(&mut self, begun: Instant, edits: u64) {
        if self.quiet_at() <= begun {
            self.busy_since = begun;
        }
        if self.quiet_at() + IDLE <= begun {
            self.last_step = 0;
        }
        self.gathered = self.gathered.saturating_add(edits);
        self.last_merge = Some((begun, Instant::now()));
    }

    /// Call it only while some ticks are waiting.
    pub fn gathering_since(&mut self) -> Instant {
        *self.gathering_since.get_or_insert_with(Instant::now)
    }

    /// When the ticks that are waiting should become a step.
    pub fn step_due(&mut self, more: More) -> Instant {
        let since = self.gathering_since();
        let least = if more == More::Coming { SHORTEST_GATHERING } else { Duration::ZERO };
        let gathering = ((since - self.busy_since) / BUSY_SHARE).clamp(least, LONGEST_GATHERING);
        let gathered = if self.room_in_step() == 0 { since } else { since + gathering };
        gathered.min(self.quiet_at()).max(self.small_steps.ready_at().min(since + SMALL_STEP_EVERY))
    }

    /// A step is about to be made.
    pub fn begin_step(&mut self) {
        (self.gathering_since, self.last_step) = (None, std::mem::take(&mut self.gathered));
    }

    pub fn count_small_step(&mut self) {
        self.small_steps.spend();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a leader makes steps, if it merges in each of so many ticks that `is_busy` picks.
    async fn steps(ticks: u32, is_busy: impl Fn(u32) -> bool) -> Vec<f64> {
        let (mut cadence, start, mut steps, mut is_gathering) =
            (Cadence::new(), Instant::now(), vec![], false);
        for tick in 0..ticks {
            if is_busy(tick) {
                cadence.merged(Instant::now(), 1);
                is_gathering = true;
            }
            if is_gathering && cadence.step_due(More::None) <= Instant::now() {
                cadence.begin_step();
                cadence.count_small_step();
                is_gathering = false;
                steps.push(start.elapsed().as_secs_f64());
            }
            tokio::time::advance(TICK_EVERY).await;
        }
        steps
    }

    #[tokio::test(start_paused = true)]
    async fn steps_start_at_once_grow_apart_and_end_when_the_fleet_falls_quiet() {
        let steps = steps(2500, |tick| tick <= 2400).await;
        assert_eq!(steps[..3], [0.0, 0.5, 1.0]);
        assert!(steps.windows(2).all(|pair| pair[1] - pair[0] <= 10.25));
        assert!(steps.len() <= 70, "{} steps in ten minutes", steps.len());
        assert!((600.0..=601.0).contains(steps.last().unwrap()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_rush_starts_with_a_small_step_at_once_and_each_is_three_times_the_last() {
        let mut cadence = Cadence::new();
        for size in [1, 3, 9].map(|times| times * SMALLEST_STEP) {
            assert_eq!(cadence.room_in_step(), size);
            cadence.merged(Instant::now(), size);
            assert_eq!(cadence.step_due(More::Coming), Instant::now());
            cadence.begin_step();
        }
        tokio::time::advance(QUIET + IDLE).await;
        assert_eq!(cadence.room_in_step(), SMALLEST_STEP);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_commit_is_a_step_at_once_until_those_come_too_often() {
        assert_eq!(
            steps(4000, |tick| tick % 20 == 0).await,
            Vec::from_iter((0..200).map(|it| 5.0 * it as f64))
        );
        assert!((230..=241).contains(&steps(2400, |tick| tick % 6 == 0).await.len()));
    }
}
