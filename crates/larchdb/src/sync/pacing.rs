//! How large a depot makes the next step.
//!
//! Large steps take fewer bytes, and rewrite each inner node once for many edits. But links idle if a step is not
//! ready when the last has been downloaded. So a step is as large as the depot can make in the time that is left.

use std::time::Duration;

use tokio::time::Instant;

use super::budget::Budget;

/// A smaller step spends too many of its bytes on teaching the codec.
pub const SMALLEST_STEP: u64 = 3_000;
/// A depot that cannot get ahead of the links still grows its steps to this size, for its own efficiency.
const STEADY_STEP: u64 = 250_000;
/// Bytes a second into the quickest van that is planned for: one with three links of 2 Mbit/s.
const VAN_RATE: f64 = 720e3;
/// After links have been idle this long, steps start small again.
const IDLE: Duration = Duration::from_secs(10);
/// Small steps beyond a night's worth come no closer than this, so that a trickle of commits all
/// day does not make a mainline a second.
const SMALL_STEP_EVERY: Duration = Duration::from_secs(10);
const SMALL_STEP_BURST: u32 = 40;
/// A forecast that proves later than the truth by more than this is cut back.
pub const MOST_ERROR: Duration = Duration::from_secs(60);

pub struct Pacing {
    pub small_steps: Budget,
    last_step: u64,
    /// What an edit has lately cost.
    merging_seconds: f64,
    encoding_seconds: f64,
    bytes: f64,
    /// When the steps merged so far should all be encoded, and all be downloaded.
    encoded_at: Instant,
    downloaded_at: Instant,
    /// When the published steps should be downloaded, by their true sizes.
    published_downloaded_at: Instant,
}

impl Pacing {
    pub fn new() -> Pacing {
        let now = Instant::now();
        let (merging_seconds, encoding_seconds, bytes) = Default::default();
        Pacing {
            small_steps: Budget::new(SMALL_STEP_BURST, SMALL_STEP_EVERY),
            last_step: 0,
            merging_seconds,
            encoding_seconds,
            bytes,
            encoded_at: now,
            downloaded_at: now,
            published_downloaded_at: now,
        }
    }

    /// How many edits the next step should have, when `backlog` are waiting.
    pub fn next_step(&self, backlog: u64) -> u64 {
        // Half, so that the last steps are small, and quick to apply after their last byte.
        (backlog / 2).min(self.steady_step()).max(self.affordable())
    }

    /// Whether `backlog` is enough for the next step and a larger one after it.
    pub fn can_grow_from(&self, backlog: u64) -> bool {
        backlog / 3 >= self.steady_step()
    }

    fn steady_step(&self) -> u64 {
        let last = if self.downloaded_at.elapsed() > IDLE { 0 } else { self.last_step };
        last.saturating_add(last / 2).min(STEADY_STEP)
    }

    /// The most edits that can be merged and encoded before links run dry, or else the smallest step.
    pub fn affordable(&self) -> u64 {
        let fitting = |from: Instant, cost: f64| (self.downloaded_at - from).as_secs_f64() / cost;
        let whole = fitting(Instant::now(), self.merging_seconds + self.encoding_seconds) as u64;
        whole.min(fitting(self.encoded_at, self.encoding_seconds) as u64).max(SMALLEST_STEP)
    }

    /// Whether a leader may have a reason to leave `backlog` edits waiting for seconds.
    pub fn may_hold_back(&self, backlog: u64) -> bool {
        if backlog < SMALLEST_STEP {
            self.small_steps.ready_at() > Instant::now()
        } else {
            backlog < self.affordable()
        }
    }

    pub fn downloaded_at(&self) -> Instant {
        self.downloaded_at
    }

    pub fn merged(&mut self, edits: u64, took: Duration) {
        self.last_step = edits;
        self.merging_seconds = took.as_secs_f64() / edits.max(1) as f64;
        // A bulk load is not encoded until a van asks, and its stated size could be anything.
        let edits = if edits > crate::replica::LARGEST_STEP { 0.0 } else { edits as f64 };
        let seconds = |each: f64| Duration::from_secs_f64(each * edits);
        self.encoded_at = self.encoded_at.max(Instant::now()) + seconds(self.encoding_seconds);
        self.downloaded_at = self.downloaded_at.max(self.encoded_at) + seconds(self.bytes / VAN_RATE);
    }

    pub fn published(&mut self, edits: u64, bytes: u64, took: Duration) {
        self.published_downloaded_at = self.published_downloaded_at.max(Instant::now())
            + Duration::from_secs_f64(bytes as f64 / VAN_RATE);
        // A tiny step is nearly all overhead, and says nothing of what an edit costs.
        if edits >= SMALLEST_STEP {
            self.encoding_seconds = took.as_secs_f64() / edits as f64;
            self.bytes = bytes as f64 / edits as f64;
        }
    }

    /// Every step is published. Small edits that were priced like the large ones before them can be days out.
    pub fn caught_up(&mut self) {
        self.encoded_at = self.encoded_at.min(Instant::now() + MOST_ERROR);
        self.downloaded_at = self.downloaded_at.min(self.published_downloaded_at + MOST_ERROR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The steps in which a depot takes `backlog` edits of 17 bytes, if each costs it `each` to merge and as much to
    /// encode, and for how long a van's links then stand idle after the first.
    async fn night(mut backlog: u64, each: Duration) -> (Vec<u64>, Duration) {
        let (mut pacing, mut steps, mut idle) = (Pacing::new(), Vec::new(), Duration::ZERO);
        let (mut encoded_at, mut downloaded_at) = (Instant::now(), None::<Instant>);
        while backlog > 0 {
            let edits = pacing.next_step(backlog).min(backlog);
            let took = each * edits as u32;
            tokio::time::advance(took).await;
            pacing.merged(edits, took);
            pacing.published(edits, 17 * edits, took);
            encoded_at = encoded_at.max(Instant::now()) + took;
            let free_at = downloaded_at.unwrap_or(encoded_at);
            idle += encoded_at - free_at;
            downloaded_at =
                Some(free_at.max(encoded_at) + Duration::from_secs_f64(17.0 * edits as f64 / VAN_RATE));
            steps.push(edits);
            backlog -= edits;
        }
        (steps, idle)
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_depot_makes_few_steps_and_keeps_links_full() {
        let (steps, idle) = night(8_000_000, Duration::from_micros(3)).await;
        assert!(steps.len() <= 10 && idle < Duration::from_millis(100), "{steps:?} {idle:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn small_edits_after_large_ones_do_not_spoil_the_next_night() {
        let mut pacing = Pacing::new();
        for (edits, bytes) in [(3_000, 100_000), (1_000_000, 17)] {
            pacing.merged(edits, Duration::from_secs(3));
            pacing.published(edits, edits * bytes, Duration::from_secs(3));
            pacing.caught_up();
        }
        tokio::time::advance(Duration::from_secs(3600)).await;
        assert_eq!(pacing.next_step(8_000_000), SMALLEST_STEP);
        assert!(!pacing.may_hold_back(1_000_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_depot_keeps_its_steps_short() {
        let (steps, _) = night(8_000_000, Duration::from_micros(40)).await;
        assert_eq!(steps.iter().max(), Some(&STEADY_STEP));
    }
}
