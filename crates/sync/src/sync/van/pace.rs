//! When a van that stays linked lets small steps go by, to take them later as one that its depot has joined.
//!
//! In a large store, sparse steps cost a van three times the writes of dense ones. A van that has taken the joined
//! steps can also share them with a neighbour that comes later.

use std::time::Duration;

use larch_records::limits::limits;
use tokio::time::{Instant, timeout};

use crate::Goal;
use crate::exchange::step::Step;
use crate::sync::budget::Budget;
use crate::sync::link::announce::DEPOT_GRACE;
use crate::sync::link::peer::Peer;
use crate::sync::van::follow::Follower;
use crate::sync::view::View;

/// A fleet is quiet while it makes no more edits a second than this. Following them all, at five times the writes of a
/// night's, adds about a quarter to a day.
const QUIET_RATE: u64 = 10;
/// A step with more than this share of a dense one is part of a night's rush.
const TRICKLE_SHARE: u64 = 16;
/// So many steps of a trickle are taken at once, and then one in so long. A step with fewer edits than a quiet fleet
/// makes in that time counts as part of one.
const TRICKLE_BURST: u32 = 16;
const TRICKLE_EVERY: Duration = Duration::from_secs(100);
/// A van rests until the fleet has been quiet for this long.
const QUIET: Duration = Duration::from_secs(60);
const LONGEST_REST: Duration = Duration::from_secs(1800);
const ASK_EVERY: Duration = Duration::from_secs(15);

pub struct Pace {
    trickle: Budget,
    rest: Option<Rest>,
    chosen_at: Instant,
}

struct Rest {
    since: Instant,
    /// When the fleet was last seen to be busy, and how many edits were waiting then.
    counted: (Instant, u64),
}

/// What a van could take now.
struct Choice<'a> {
    head: Step,
    route: &'a [Step],
    /// The edits of a step that shares its inner nodes well.
    dense: u64,
    is_idle: bool,
    is_awaited: bool,
}

impl Pace {
    pub fn new() -> Pace {
        Pace { trickle: Budget::new(TRICKLE_BURST, TRICKLE_EVERY), rest: None, chosen_at: Instant::now() }
    }

    /// How many of the route's steps to take.
    fn choose(&mut self, now: Instant, Choice { head, route, dense, is_idle, is_awaited }: Choice) -> usize {
        self.chosen_at = now;
        let edits_of =
            |steps: &[Step]| steps.iter().fold(0, |sum: u64, it| sum.saturating_add(it.claim.edits));
        let waiting = edits_of(route);
        if is_awaited || head.claim.edits >= dense / TRICKLE_SHARE {
            self.rest = None;
        } else if let Some(rest) = &mut self.rest {
            if rest.finds_quiet(now, waiting) {
                self.rest = None;
            }
        } else if is_idle && self.trickle.is_spent() {
            self.rest = Some(Rest { since: now, counted: (now, waiting) });
        } else if is_idle {
            self.trickle
                .spend_part((waiting as f64 / (QUIET_RATE * TRICKLE_EVERY.as_secs()) as f64).min(1.0));
        }
        let Some(rest) = &mut self.rest else { return route.len() };
        let is_overdue = now - rest.since >= LONGEST_REST;
        let Some(last) = route.iter().rposition(|step| is_overdue || step.claim.edits >= dense) else {
            return 0;
        };
        *rest = Rest { since: now, counted: (now, edits_of(&route[last + 1..])) };
        last + 1
    }
}

impl Rest {
    fn finds_quiet(&mut self, now: Instant, waiting: u64) -> bool {
        // Joining steps drops the edits that later ones replace, so a count that has fallen starts afresh too.
        if waiting.checked_sub(self.counted.1).is_none_or(|made| made > QUIET_RATE * QUIET.as_secs()) {
            self.counted = (now, waiting);
        }
        now - self.counted.0 >= QUIET
    }
}

impl Follower {
    pub(in crate::sync) fn is_resting(&self) -> bool {
        self.state.pace.lock().rest.is_some()
    }

    /// Whether it rests, and has lately been told the way. A depot that does not tell it is as late as ever.
    pub(super) fn is_content(&self) -> bool {
        let pace = self.state.pace.lock();
        pace.rest.is_some() && pace.chosen_at.elapsed() < 2 * ASK_EVERY
    }

    /// The start of `route` that is worth taking now. If there is none, it first waits until it is time to ask again.
    pub(super) async fn paced(&self, head: Step, mut route: Vec<Step>) -> Vec<Step> {
        let (view, was_resting) = (self.view(), self.is_resting());
        let (dense, is_idle, is_awaited) =
            (view.keys / limits().keys_per_parent, !self.has_steps(), self.is_awaited(&view));
        let taken = self
            .state
            .pace
            .lock()
            .choose(Instant::now(), Choice { head, route: &route, dense, is_idle, is_awaited });
        if self.is_resting() != was_resting {
            self.wake();
        }
        if taken == 0 {
            timeout(ASK_EVERY, self.until(None, |view| self.is_awaited(view).then_some(()))).await.ok();
        }
        route.truncate(taken);
        route
    }

    /// Whether a person, a device or a van with no depot depends on this van's mainline.
    fn is_awaited(&self, view: &View) -> bool {
        let is_stranded = |van: &Peer| van.state().distance > Some(1) && van.since.elapsed() > DEPOT_GRACE;
        self.is_brief
            || view.tickets.open(Goal::Current).is_some()
            || !self.slicing.linked_devices().is_empty()
            || self.peers().iter().any(|peer| peer.is_brief || is_stranded(peer))
    }
}

#[cfg(test)]
mod tests {
    use larch_history::Mainline;

    use super::*;
    use crate::Replica;
    use crate::exchange::step::Claim;

    /// A van that holds two billion keys.
    struct Linked {
        pace: Pace,
        step: Step,
        /// The edits that it has let go by.
        waiting: u64,
    }

    impl Linked {
        fn new() -> Linked {
            let dir = tempfile::tempdir().unwrap();
            let depot = Replica::init(dir.path().join("depot"), "depot").unwrap();
            let (depot, id) = (depot.identity(&depot.session().unwrap()).unwrap(), Mainline::default().id());
            let step = Step::sign(Claim { from: id, to: id, commits: 0, edits: 0, parcel: None }, &depot);
            Linked { pace: Pace::new(), step, waiting: 0 }
        }

        async fn taken_after(&mut self, seconds: u64, edits: &[u64]) -> usize {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            let mut route = vec![self.step; edits.len()];
            route.iter_mut().zip(edits).for_each(|(step, edits)| step.claim.edits = *edits);
            let head = route[route.len() - 1];
            let choice = Choice { head, route: &route, dense: 1_400_000, is_idle: true, is_awaited: false };
            self.pace.choose(Instant::now(), choice)
        }

        /// How often it moves in so many minutes of a step every three seconds, at `rate` edits a second.
        async fn moves_in(&mut self, minutes: u64, rate: u64) -> u64 {
            let mut moves = 0;
            for _ in 0..minutes * 20 {
                let route = [self.waiting, 3 * rate];
                let taken = self.taken_after(3, &route).await;
                (self.waiting, moves) = (route[taken..].iter().sum(), moves + u64::from(taken > 0));
            }
            moves
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_resting_van_takes_dense_steps_a_rush_and_something_every_half_hour() {
        let mut van = Linked::new();
        assert_eq!(van.moves_in(1, 3000).await, 16);
        assert_eq!(van.taken_after(1000, &[640_000, 640_000, 10_000]).await, 0);
        assert_eq!(van.taken_after(300, &[40_000, 2_560_000, 10_000]).await, 2);
        assert_eq!(van.taken_after(1700, &[640_000, 160_000, 10_000]).await, 0);
        assert_eq!(van.taken_after(100, &[640_000, 160_000, 40_000]).await, 3);
        assert_eq!(van.taken_after(5, &[10_000]).await, 0);
        assert_eq!(van.taken_after(5, &[10_000, 90_000]).await, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_van_takes_every_step_of_a_quiet_fleet_and_two_an_hour_of_a_busy_one() {
        for busy in [30, 250, 700] {
            let mut van = Linked::new();
            assert_eq!(van.moves_in(240, 9).await, 240 * 20);
            van.moves_in(60, busy).await;
            assert_eq!(van.moves_in(240, busy).await, 8, "at {busy} edits a second");
            van.moves_in(10, 1).await;
            assert_eq!(van.moves_in(10, 1).await, 10 * 20, "after {busy} edits a second");
        }
    }
}
