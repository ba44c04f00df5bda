//! Whether a peer can be relied on just now: what it says of itself, and what this end has concluded.

use std::time::Duration;

use tokio::time::Instant;

use crate::sync::link::message::News;
use crate::sync::waiting::fitness::Fitness;

/// Word that an end is busy comes every few seconds, and may be delayed on a full link.
const BUSY_FOR: Duration = Duration::from_secs(10);
/// After this a peer is given another chance, in case no other is any better.
const PASSED_OVER_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Conduct {
    /// Whether it is a depot that lacks what another had some seconds ago.
    pub is_behind: bool,
    pub fitness: Fitness,
    pub ticked_to: u64,
    /// Whether it is a depot that has stopped answering pings.
    pub is_silent: bool,
    /// Whether it is a van that lets small steps go by.
    pub is_resting: bool,
    /// Whether it has failed to store one of our commits, and has taken none since. What it is sent is then wasted.
    pub cannot_store: bool,
    /// Whether it has said so since that was last stored.
    pub has_unnoted_refusal: bool,
    /// When either end was last working on what the other waits for.
    busy_at: Option<Instant>,
    pub passed_over_at: Option<Instant>,
    /// What it has yet to be told of this end.
    untold_work: bool,
    untold_failure: bool,
}

impl Conduct {
    pub fn hear(&mut self, news: &News, now: Instant) {
        self.is_behind = news.is_behind.unwrap_or(self.is_behind);
        self.fitness = news.fitness.unwrap_or(self.fitness);
        self.ticked_to = news.ticked_to.unwrap_or(self.ticked_to);
        self.is_resting = news.is_resting.unwrap_or(self.is_resting);
        self.cannot_store = news.cannot_store || self.cannot_store && news.taken.is_empty();
        self.has_unnoted_refusal |= news.cannot_store;
        self.busy_at = news.is_busy.then_some(now).or(self.busy_at);
    }

    pub fn tell(&mut self, news: &mut News) {
        news.is_busy = std::mem::take(&mut self.untold_work);
        news.cannot_store = std::mem::take(&mut self.untold_failure);
    }

    pub fn note_own_work(&mut self, now: Instant) {
        (self.busy_at, self.untold_work) = (Some(now), true);
    }

    pub fn note_own_failure_to_store(&mut self) {
        self.untold_failure = true;
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        self.busy_at.is_some_and(|at| now - at < BUSY_FOR)
    }

    pub fn pass_over(&mut self, now: Instant) {
        self.passed_over_at = Some(now);
    }

    pub fn forgive(&mut self) {
        self.passed_over_at = None;
    }

    pub fn was_lately_passed_over(&self, now: Instant) -> bool {
        self.passed_over_at.is_some_and(|at| now - at < PASSED_OVER_FOR)
    }

    pub fn is_passed_over(&self, now: Instant) -> bool {
        self.is_silent || self.fitness >= Fitness::Slow || self.was_lately_passed_over(now)
    }
}
