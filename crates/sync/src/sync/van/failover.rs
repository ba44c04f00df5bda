//! What a van does about a depot that keeps it waiting: it says why, and turns to its neighbours.
//!
//! Meanwhile it may be [trying another depot](crate::sync::link::choosing).

use std::convert::Infallible;

use larch_history::{CommitId, MainlineId};
use tokio::time::Instant;

use crate::Error;
use crate::sync::link::peer::Peer;
use crate::sync::link::pulse::Pulse;
use crate::sync::van::Van;
use crate::sync::view::View;
use crate::sync::waiting::owed::Owed;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};

/// How far a van has got with a depot.
#[derive(Clone, Copy)]
struct Milestones {
    mainline: MainlineId,
    downloaded: u64,
    oldest_untaken: Option<CommitId>,
    oldest_unmerged: Option<CommitId>,
}

impl Milestones {
    fn has_advanced(self, before: Milestones, owed: Owed) -> bool {
        match owed {
            Owed::SignOfLife | Owed::Fitness(_) | Owed::FirstNews => false,
            Owed::Route | Owed::Download => {
                self.mainline != before.mainline || self.downloaded > before.downloaded
            }
            Owed::Taking => self.oldest_untaken != before.oldest_untaken,
            Owed::CatchingUp | Owed::Answer | Owed::Slice => self.mainline != before.mainline,
            Owed::Merge => self.oldest_unmerged != before.oldest_unmerged,
        }
    }
}

impl Van {
    /// Says why `depot` keeps this van waiting, and passes it over if that lasts.
    pub(in crate::sync) async fn mind_depot(&self, depot: &Peer) -> Infallible {
        let mut pulse = Pulse::of(&depot.caller);
        loop {
            self.until(Some(depot), |view| self.owed_by(depot, view)).await;
            let (mut patience, mut reported) = (Patience::new(Awaited::Depot, Instant::now()), None);
            let mut before = self.milestones(depot);
            while let Some((owed, sign)) = self.look_at(depot, &mut pulse).await {
                // A depot that only waits for the leader has nothing to be busy with.
                let is_usual = sign == Sign::Idle && owed == Owed::Merge;
                let sign = if is_usual { Sign::Busy } else { depot.excusing(sign) };
                let now = self.milestones(depot);
                let has_advanced = now.has_advanced(std::mem::replace(&mut before, now), owed);
                patience.note(Instant::now(), if has_advanced { Sign::Progress } else { sign });
                depot.state().source.overdue =
                    (patience.is_wearing_thin() || reported == Some(owed)).then_some(owed);
                if patience.has_run_out() && reported.replace(owed) != Some(owed) {
                    self.report_failure("waiting for a depot", &Error::Peer(owed.explain(depot)));
                }
                if patience.has_run_out() {
                    self.update_peer(depot, |state| state.conduct.pass_over(Instant::now()));
                }
                // Its next chance begins when it is no longer passed over.
                if !matches!(owed, Owed::Fitness(_)) && depot.state().conduct.is_passed_over(Instant::now()) {
                    patience.note(Instant::now(), Sign::Progress);
                }
            }
            depot.state().source.overdue = None;
            if reported.is_some() {
                self.update_peer(depot, |state| state.conduct.forgive());
            }
        }
    }

    /// Why depots are keeping this van waiting, in sentences for its crew.
    pub(in crate::sync) fn delays(&self) -> Vec<String> {
        let explain = |depot: &Peer| {
            let owed = depot.state().source.overdue?;
            Some(owed.explain(depot))
        };
        self.peers().iter().filter_map(|depot| explain(depot)).collect()
    }

    fn milestones(&self, depot: &Peer) -> Milestones {
        let (view, (downloaded, _)) = (self.view(), self.swarm.progress());
        let state = depot.state();
        Milestones {
            mainline: view.mainline,
            downloaded,
            oldest_untaken: state.taker.untaken.iter().copied().find(|id| view.inbox.contains_key(id)),
            oldest_unmerged: view.due_to_merge(self.replica.name()),
        }
    }

    /// Waits for one beat. `None` if the depot then owes nothing.
    async fn look_at(&self, depot: &Peer, pulse: &mut Pulse) -> Option<(Owed, Sign)> {
        let is_carrying = pulse.beat().await;
        let owed = self.owed_by(depot, &self.view())?;
        let sign = match owed {
            Owed::Fitness(_) => Sign::Stopped,
            Owed::Taking if depot.state().conduct.cannot_store => Sign::Behind,
            _ if is_carrying => Sign::Traffic,
            _ => Sign::Idle,
        };
        Some((owed, sign))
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
