//! Noticing that one depot holds the others up: a leader that is silent or slow, or this depot itself.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use larch_core::replica::inbox;
use larch_history::HeldCommit;
use tokio::time::{Instant, sleep};

use crate::Result;
use crate::sync::depot::Depot;
use crate::sync::link::peer::Peer;
use crate::sync::link::pulse::{BEAT, Pulse, WATCH_CLOSELY_FOR};
use crate::sync::view::View;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};

/// A depot that replays another is always a little behind.
const USUAL_LAG_BEATS: usize = 3;

impl Depot {
    /// Every other depot is watched while work is about, so that a lost region is passed over all at once.
    pub(in crate::sync) async fn watch_depot(&self, other: &Peer) -> Infallible {
        let mut last = (self.view().commits, None);
        let is_work_about = || {
            let view = self.view();
            if view.commits != last.0 || view.unheld().next().is_some() || !self.claims.lock().is_empty() {
                last = (view.commits, Some(Instant::now()));
            }
            !self.is_brief && !other.is_brief && last.1.is_some_and(|at| at.elapsed() < WATCH_CLOSELY_FOR)
        };
        self.mind_silence(other, is_work_about).await
    }

    /// Passes over a leader that keeps this depot's commits waiting. Its link stays, and so do its steps.
    pub(in crate::sync) async fn watch_leader(&self) -> Result<()> {
        let awaited =
            |view: &View| self.source(view).map(|it| it.depot).filter(|_| view.unheld().next().is_some());
        let leader = self.until(None, awaited).await;
        let (mut pulse, mut patience) =
            (Pulse::of(&leader.caller), Patience::new(Awaited::Leader, Instant::now()));
        while awaited(&self.view()).is_some_and(|now| Arc::ptr_eq(&now, &leader)) {
            if patience.has_run_out() {
                // Reading the inbox is dear, so it is left until it would decide something.
                if self.work(Depot::has_work_for_a_leader).await? {
                    tracing::info!(leader = leader.name(), "a slow leader is passed over");
                    self.update_peer(&leader, |state| state.conduct.pass_over(Instant::now()));
                }
                break;
            }
            let (before, is_carrying) = (self.view().mainline, pulse.beat().await);
            let view = self.view();
            // Between ticks some commit is nearly always waiting for the next.
            let has_ticked = view.mainline != before && view.ticking_since.is_some();
            let is_idle = !is_carrying && !has_ticked && self.waits_only_for(&leader, &view);
            // So a leader must be twice as slow as this depot to lose by it.
            patience.note(Instant::now(), if is_idle { Sign::Idle } else { Sign::Traffic });
        }
        Ok(())
    }

    /// Whether this depot has time on its hands, and has made all of the leader's merges or is kept from the next by the leader.
    fn waits_only_for(&self, leader: &Peer, view: &View) -> bool {
        let is_merging = self.state.course.lock().intended > view.commits;
        let is_level = leader.state().commits_soon() <= view.commits;
        !is_merging
            && !self.coders.are_all_busy()
            && (is_level || leader.caller.longest_wait() >= BEAT)
            && !self.state.pacing.lock().may_hold_back(view.backlog)
    }

    fn has_work_for_a_leader(&self) -> Result<bool> {
        let ready = inbox(&self.replica.session()?)?.ready;
        Ok(!ready.is_empty() && !self.state.pacing.lock().may_hold_back(HeldCommit::edits_in(&ready)))
    }

    /// Lets the vans know while this depot lacks what another had a few beats ago.
    pub(in crate::sync) async fn admit_lag(&self) -> Result<()> {
        let furthest = || self.depots().iter().map(|depot| depot.state().commits()).max().unwrap_or(0);
        let published = |view: &View| view.head.map_or(0, |head| head.claim.commits);
        self.until(None, |view| (furthest() > published(view)).then_some(())).await;
        let mut earlier = VecDeque::from([0; USUAL_LAG_BEATS]);
        loop {
            let (theirs, ours) = (furthest(), published(&self.view()));
            earlier.push_back(theirs);
            let is_behind = earlier.pop_front().is_some_and(|then| ours < then.min(theirs));
            if self.state.is_behind.swap(is_behind, Relaxed) != is_behind {
                self.wake();
            }
            if theirs <= ours {
                return Ok(());
            }
            sleep(BEAT).await;
        }
    }
}
