//! What a van does about a depot that keeps it waiting: it says why, and turns to its neighbours.
//!
//! Meanwhile it may be [trying another depot](crate::sync::link::choosing).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::Error;
use crate::sync::link::peer::Peer;
use crate::sync::link::pulse::Pulse;
use crate::sync::van::Van;
use crate::sync::van::progress::Milestones;
use crate::sync::view::View;
use crate::sync::waiting::owed::Owed;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};

/// After so long with no link to a depot, the van may be somewhere else.
const WAIT_LAPSES_AFTER: Duration = Duration::from_secs(60);

/// A van's wait for what a depot owes it. It passes from a link that has failed to the next, whichever depot that is to.
#[derive(Clone)]
pub struct Wait {
    patience: Patience,
    /// At the last look.
    milestones: Milestones,
    looked: Instant,
    reported: Option<Owed>,
}

impl Van {
    /// Says why `depot` keeps this van waiting, and passes it over if that lasts.
    pub(in crate::sync) async fn mind_depot(&self, depot: &Peer) -> Infallible {
        let mut pulse = Pulse::of(&depot.caller);
        loop {
            if depot.state().source.wait.is_none() {
                self.until(Some(depot), |view| self.owed_by(depot, view)).await;
                let (looked, milestones) = (Instant::now(), self.milestones(depot));
                let patience = Patience::new(Awaited::Depot, looked);
                depot.state().source.wait = Some(Wait { patience, milestones, looked, reported: None });
            }
            let is_carrying = pulse.beat().await;
            self.look_at(depot, is_carrying);
        }
    }

    /// A new greeting is no progress, so a link to a depot takes over the wait of the last one, if that has failed.
    pub(in crate::sync) fn take_over_wait(&self, depot: &Arc<Peer>) {
        if !depot.is_depot() || depot.is_brief || self.is_brief {
            return;
        }
        let earlier = self.state.last_depot.lock().replace(depot.clone());
        let is_recent = |wait: &Wait| wait.looked.elapsed() < WAIT_LAPSES_AFTER;
        let Some(earlier) = earlier.filter(|it| {
            let state = it.state();
            (it.caller.is_closed() || state.conduct.is_silent)
                && state.source.wait.as_ref().is_some_and(is_recent)
        }) else {
            return;
        };
        self.look_at(&earlier, false);
        let (wait, passed_over_at) = {
            let state = earlier.state();
            (state.source.wait.clone(), state.conduct.passed_over_at)
        };
        let milestones = self.milestones(depot);
        let state = &mut *depot.state();
        state.conduct.passed_over_at = passed_over_at.filter(|_| wait.is_some());
        state.source.wait = wait.map(|wait| Wait { milestones, ..wait });
    }

    /// Counts the time since the last look. The wait ends if the depot owes nothing.
    fn look_at(&self, depot: &Peer, is_carrying: bool) {
        let Some(mut wait) = depot.state().source.wait.take() else { return };
        let (owed, now, milestones) =
            (self.owed_by(depot, &self.view()), Instant::now(), self.milestones(depot));
        let before = std::mem::replace(&mut wait.milestones, milestones);
        if wait.reported.is_some() && (owed.is_none() || milestones.has_carried(before)) {
            wait.reported = None;
            self.update_peer(depot, |state| state.conduct.forgive());
        }
        let Some(owed) = owed else {
            *self.state.uploaded.lock() = Default::default();
            return depot.state().source.overdue = None;
        };
        let cannot_store = depot.state().conduct.cannot_store;
        let sign = match owed {
            Owed::Fitness(_) => Sign::Stopped,
            _ if milestones.has_advanced(before, owed) => Sign::Progress,
            Owed::Taking if cannot_store => Sign::Behind,
            _ if is_carrying => Sign::Traffic,
            // A depot that only waits for the leader has nothing to be busy with.
            Owed::Merge => Sign::Busy,
            _ => depot.excusing(Sign::Idle),
        };
        wait.patience.note(now, sign);
        let overdue = (wait.patience.is_wearing_thin() || wait.reported == Some(owed)).then_some(owed);
        if wait.patience.has_run_out() {
            if wait.reported.replace(owed) != Some(owed) {
                self.report_failure("waiting for a depot", &Error::Peer(owed.explain(depot)));
            }
            self.update_peer(depot, |state| state.conduct.pass_over(now));
        }
        let state = &mut *depot.state();
        // Its next chance begins when it is no longer passed over.
        if !matches!(owed, Owed::Fitness(_)) && state.conduct.was_lately_passed_over(now) {
            wait.patience.note(now, Sign::Progress);
        }
        (state.source.wait, state.source.overdue) = (Some(Wait { looked: now, ..wait }), overdue);
    }

    /// For how long the van has had neighbours and no depot, whatever has become of their links.
    pub(super) fn stranded_for(&self) -> Duration {
        self.state.carriers.lock().stranded_for(Instant::now())
    }

    /// Why depots are keeping this van waiting, in sentences for its crew.
    pub(in crate::sync) fn delays(&self) -> Vec<String> {
        let explain = |depot: &Peer| {
            let owed = depot.state().source.overdue?;
            Some(owed.explain(depot))
        };
        self.peers().iter().filter_map(|depot| explain(depot)).collect()
    }

    /// The part of [`owed_by`](Van::owed_by) that only a full van has.
    pub(in crate::sync) fn owed_to_a_van(
        &self,
        depot: &Peer,
        view: &View,
        is_unmerged: bool,
    ) -> Option<Owed> {
        let (is_applying, is_short_of_room) =
            (self.follower().has_steps(), self.follower().is_short_of_room());
        let is_content = self.follower().is_content();
        let is_apart = depot.lacks_some_of(view) && !is_short_of_room;
        let state = depot.state();
        let is_ahead = state.mainline() != view.mainline && !is_apart && !is_short_of_room;
        let first_that_holds = [
            (is_applying, None),
            (is_ahead && !is_content, Some(Owed::Route)),
            (state.taker.untaken.iter().any(|id| view.inbox.contains_key(id)), Some(Owed::Taking)),
            (is_apart || state.conduct.is_behind, Some(Owed::CatchingUp)),
            (is_content, None),
            (is_unmerged, Some(Owed::Merge)),
        ];
        first_that_holds.into_iter().find(|(holds, _)| *holds)?.1
    }
}
