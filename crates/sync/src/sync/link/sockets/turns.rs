//! When more peers call than there are file descriptors for, links make way: idle ones at once, and members' after a turn.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use itertools::Itertools;
use larch_net::{Caller, Traffic};
use tokio::time::{Instant, sleep_until};

/// Long enough that a van which only waits for its depot to merge is seldom taken for idle.
const IDLE_FOR: Duration = Duration::from_secs(5);
/// More than heartbeats and pings come to in that time.
const MOST_IDLE_BYTES: u64 = 512;
/// While mainline keeps moving no link is ever idle. So one that has kept others waiting for this many reviews goes too.
const REVIEWS_IN_A_TURN: u32 = 6;

/// The links that a listener has accepted.
pub struct Turns {
    links: Vec<Turn>,
    next_review: Instant,
}

struct Turn {
    caller: Caller,
    resumes: Resumes,
    /// At the last review, if it was there.
    bytes: Option<u64>,
    /// The reviews in a row at which it has kept others waiting.
    in_the_way: u32,
}

/// Whether a link's peer dials again by itself, and nobody else's work waits on it meanwhile.
#[derive(Clone, Default)]
pub struct Resumes(Arc<AtomicBool>);

impl Resumes {
    pub fn set(&self, resumes: bool) {
        self.0.store(resumes, Relaxed);
    }
}

impl Turn {
    /// The bytes that it has carried since the last review, if it may be closed.
    fn review(&mut self, do_others_wait: bool) -> Option<u64> {
        self.in_the_way = if do_others_wait { self.in_the_way + 1 } else { 0 };
        let Traffic { sent, received } = self.caller.traffic();
        let carried = sent + received - self.bytes.replace(sent + received)?;
        let is_over = self.in_the_way > REVIEWS_IN_A_TURN && self.resumes.0.load(Relaxed);
        (carried <= MOST_IDLE_BYTES || is_over).then_some(carried)
    }
}

impl Turns {
    pub fn new() -> Turns {
        Turns { links: Vec::new(), next_review: Instant::now() + IDLE_FOR }
    }

    pub fn add(&mut self, caller: Caller) -> Resumes {
        let resumes = Resumes::default();
        self.links.push(Turn { caller, resumes: resumes.clone(), bytes: None, in_the_way: 0 });
        resumes
    }

    /// Waits for the next review, and then closes a link for each caller that is kept waiting: idle ones first, and then the
    /// oldest. Their peers dial again, behind those who are waiting. It is safe to cancel.
    pub async fn review(&mut self, kept_waiting: impl Fn() -> usize) {
        sleep_until(self.next_review).await;
        self.next_review = Instant::now() + IDLE_FOR;
        self.links.retain(|it| !it.caller.is_closed());
        let waiting = kept_waiting();
        if waiting > 0 {
            tracing::warn!(links = self.links.len(), "peers must take turns; raise the limit on open files");
        }
        let may_go = self.links.iter_mut().filter_map(|it| Some((it.review(waiting > 0)?, &it.caller)));
        for (_, caller) in may_go.sorted_by_key(|(carried, _)| *carried > MOST_IDLE_BYTES).take(waiting) {
            caller.close_because("other peers are waiting for a turn; try again");
        }
    }
}

#[cfg(test)]
mod tests {
    use larch_net::Link;
    use larch_trust::SecretKey;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_idle_link_makes_way_at_once_and_a_busy_member_after_its_turn() {
        let (mut turns, key, started) =
            (Turns::new(), SecretKey::from_seed([1; 32]).public(), Instant::now());
        // A depot or a one-off sync, two busy members, and an idle one.
        let links = [false, true, true, true].map(|resumes| {
            let ends = <[_; 2]>::from(tokio::io::duplex(1 << 16)).map(|end| Link::over(end, key));
            turns.add(ends[0].caller.clone()).set(resumes);
            ends
        });
        let mut closed = Vec::new();
        for _ in 0..3 * REVIEWS_IN_A_TURN {
            links[..3].iter().for_each(|[ours, _]| ours.caller.notify(0, vec![0; 1000].into()));
            turns.review(|| 1).await;
            let newly = links.iter().positions(|[ours, _]| ours.caller.is_closed());
            let newly = newly.filter(|at| closed.iter().all(|(it, _)| it != at)).collect_vec();
            closed.extend(newly.into_iter().map(|at| (at, started.elapsed().as_secs())));
        }
        assert_eq!(closed, [(3, 10), (1, 35), (2, 40)]);
    }
}
