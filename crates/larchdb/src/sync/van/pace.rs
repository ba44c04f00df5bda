//! When a van that stays linked lets small steps go by, to take them later as one that its depot has joined.
//!
//! In a large store, sparse steps cost a van three times the writes of dense ones. A van that has taken the joined
//! steps can also share them with a neighbour that comes later.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::Goal;
use crate::exchange::step::Step;
use crate::limits::limits;
use crate::sync::budget::Budget;
use crate::sync::link::announce::DEPOT_GRACE;
use crate::sync::link::peer::Peer;
use crate::sync::van::follow::Follower;
use crate::sync::view::View;

/// Smaller steps come too seldom to wear a disk.
const FEWEST_EDITS: u64 = 1000;
/// A step with more than this share of a dense one is part of a night's rush.
const TRICKLE_SHARE: u64 = 16;
/// So many steps of a trickle are taken at once, and then one in so long.
const TRICKLE_BURST: u32 = 16;
const TRICKLE_EVERY: Duration = Duration::from_secs(300);
const QUIET: Duration = Duration::from_secs(60);
const LONGEST_REST: Duration = Duration::from_secs(1800);
const ASK_EVERY: Duration = Duration::from_secs(15);

pub struct Pace {
    trickle: Budget,
    resting_since: Option<Instant>,
    /// The commits of the furthest mainline that was heard of, and since when.
    head: (u64, Instant),
    chosen_at: Instant,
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
        Pace {
            trickle: Budget::new(TRICKLE_BURST, TRICKLE_EVERY),
            resting_since: None,
            head: (0, Instant::now()),
            chosen_at: Instant::now(),
        }
    }

    /// How many of the route's steps to take.
    fn choose(&mut self, now: Instant, Choice { head, route, dense, is_idle, is_awaited }: Choice) -> usize {
        self.chosen_at = now;
        if self.head.0 != head.claim.commits {
            self.head = (head.claim.commits, now);
        }
        if is_awaited || head.claim.edits >= dense / TRICKLE_SHARE || now - self.head.1 >= QUIET {
            self.resting_since = None;
        } else if self.resting_since.is_none() && is_idle && head.claim.edits >= FEWEST_EDITS {
            self.resting_since = self.trickle.is_spent().then_some(now);
            self.trickle.spend();
        }
        let Some(since) = &mut self.resting_since else { return route.len() };
        let is_overdue = now - *since >= LONGEST_REST;
        let Some(last) = route.iter().rposition(|step| is_overdue || step.claim.edits >= dense) else {
            return 0;
        };
        *since = now;
        last + 1
    }
}

impl Follower {
    pub(in crate::sync) fn is_resting(&self) -> bool {
        self.state.pace.lock().resting_since.is_some()
    }

    /// Whether it rests, and has lately been told the way. A depot that does not tell it is as late as ever.
    pub(super) fn is_content(&self) -> bool {
        let pace = self.state.pace.lock();
        pace.resting_since.is_some() && pace.chosen_at.elapsed() < 2 * ASK_EVERY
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
            || self.peers().iter().any(|peer| peer.is_brief || peer.is_device() || is_stranded(peer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Replica;
    use crate::exchange::step::Claim;
    use crate::history::Mainline;

    #[tokio::test(start_paused = true)]
    async fn a_resting_van_takes_dense_steps_a_rush_and_something_every_half_hour() {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot").unwrap();
        let (depot, id) = (depot.identity(&depot.session().unwrap()).unwrap(), Mainline::default().id());
        let (mut pace, mut now, mut commits) = (Pace::new(), Instant::now(), 0);
        let mut taken_after = |seconds, edits: &[u64]| {
            (now, commits) = (now + Duration::from_secs(seconds), commits + 1);
            let step = |&edits| Step::sign(Claim { from: id, to: id, commits, edits, parcel: None }, &depot);
            let route = Vec::from_iter(edits.iter().map(step));
            let head = route[route.len() - 1];
            pace.choose(
                now,
                Choice { head, route: &route, dense: 1_400_000, is_idle: true, is_awaited: false },
            )
        };
        assert_eq!((0..20).map(|_| taken_after(5, &[10_000])).sum::<usize>(), 16);
        assert_eq!(taken_after(1000, &[640_000, 640_000, 10_000]), 0);
        assert_eq!(taken_after(300, &[40_000, 2_560_000, 10_000]), 2);
        assert_eq!(taken_after(1700, &[640_000, 160_000, 10_000]), 0);
        assert_eq!(taken_after(100, &[640_000, 160_000, 10_000]), 3);
        assert_eq!(taken_after(5, &[10_000]), 0);
        assert_eq!(taken_after(5, &[10_000, 90_000]), 2);
    }
}
