//! What a van does about a depot that keeps it waiting: it says why, tries another, and turns to its neighbours.
//!
//! A van cannot tell a slow depot from a busy fleet by waiting, so it asks a second depot for a few seconds.
//! It leaves its own only for one that is clearly better, and each trial that fails doubles the wait for the next.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::history::{CommitId, MainlineId};
use crate::sync::link::peer::Peer;
use crate::sync::link::pulse::{Pulse, total};
use crate::sync::van::Van;
use crate::sync::view::View;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};

/// A van that has lacked nothing for this long starts afresh.
const CONTENT_AFTER: Duration = Duration::from_secs(60);
const TRIAL_ROUNDS: u32 = 3;
const TRIAL_ROUND: Duration = Duration::from_secs(3);
/// More than the news and the offers of a link that does nothing else.
const TELLING_BYTES: u64 = 32_000;

/// What a van is waiting for from a depot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Owed {
    /// Nothing can come until the depot's disk answers.
    Disk,
    FirstNews,
    Route,
    Download,
    /// Word that it holds the commits that it was offered.
    Taking,
    /// A mainline with all of the van's own, or of the other depots'.
    CatchingUp,
    /// A mainline with the crew's work in it.
    Merge,
}

impl Owed {
    pub fn explain(self, depot: &Peer) -> String {
        let trouble = match self {
            Owed::Disk => "says that its disk is not working",
            Owed::FirstNews => "is linked, but has not said what it has",
            Owed::Route | Owed::Download => "has a later mainline, but is not sending it",
            Owed::Taking if depot.state().conduct.cannot_store => "cannot store the work that it is sent",
            Owed::Taking => "has not taken the work that it was offered",
            Owed::CatchingUp => "lacks commits that another depot has merged",
            Owed::Merge => "has the crew's work, but has not merged it",
        };
        format!("{} {trouble}", depot.name())
    }
}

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
            Owed::Disk | Owed::FirstNews => false,
            Owed::Route | Owed::Download => {
                self.mainline != before.mainline || self.downloaded > before.downloaded
            }
            Owed::Taking => self.oldest_untaken != before.oldest_untaken,
            Owed::CatchingUp => self.mainline != before.mainline,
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
                if owed == Owed::Download {
                    // It may need telling how much is left.
                    depot.changed.notify_waiters();
                }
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
                if owed != Owed::Disk && depot.state().conduct.is_passed_over(Instant::now()) {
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

    /// Ends when it is time to try another depot.
    pub(in crate::sync) async fn until_neglected_by(&self, depot: &Peer, patience: &mut Patience) {
        let mut pulse = Pulse::of(&depot.caller);
        loop {
            let waiting = self.until(Some(depot), |view| self.owed_by(depot, view));
            if timeout(CONTENT_AFTER, waiting).await.is_err() {
                *patience = Patience::new(Awaited::Service, Instant::now());
                continue;
            }
            patience.note(Instant::now(), Sign::Progress);
            while let Some((owed, sign)) = self.look_at(depot, &mut pulse).await {
                let sign = match sign {
                    Sign::Idle if depot.state().conduct.is_behind => Sign::Behind,
                    // A trial has found no better depot, so every disk may be down.
                    Sign::Stopped if patience.is_extended() => Sign::Idle,
                    // Another depot would only start the same work again.
                    Sign::Idle if owed == Owed::Route => depot.excusing(sign),
                    Sign::Traffic if !patience.is_extended() && self.may_be_on_a_thin_path(depot) => {
                        Sign::Idle
                    }
                    sign => sign,
                };
                patience.note(Instant::now(), if pulse.is_silent() { Sign::Stopped } else { sign });
                if patience.has_run_out() {
                    tracing::info!("{}, so this van tries another depot", owed.explain(depot));
                    return patience.extend();
                }
            }
        }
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
            Owed::Disk => Sign::Stopped,
            Owed::Taking if depot.state().conduct.cannot_store => Sign::Behind,
            _ if is_carrying => Sign::Traffic,
            _ => Sign::Idle,
        };
        Some((owed, sign))
    }

    /// `None` only if the two have the same mainline and nothing to merge, or if the van waits for itself.
    fn owed_by(&self, depot: &Peer, view: &View) -> Option<Owed> {
        let (done, wanted) = self.swarm.progress();
        let (is_applying, is_short_of_room) =
            (self.follower().has_steps(), self.follower().is_short_of_room());
        let is_content = self.follower().is_content();
        let is_apart = depot.lacks_some_of(view) && !is_short_of_room;
        let state = depot.state();
        let is_ahead = state.mainline() != view.mainline && !is_apart && !is_short_of_room;
        let first_that_holds = [
            (state.conduct.is_disk_down, Some(Owed::Disk)),
            (state.news_heard == 0, Some(Owed::FirstNews)),
            (done < wanted, Some(Owed::Download)),
            (is_applying, None),
            (is_ahead && !is_content, Some(Owed::Route)),
            (state.taker.untaken.iter().any(|id| view.inbox.contains_key(id)), Some(Owed::Taking)),
            (is_apart || state.conduct.is_behind, Some(Owed::CatchingUp)),
            (is_content, None),
            (view.due_to_merge(self.replica.name()).is_some(), Some(Owed::Merge)),
        ];
        first_that_holds.into_iter().find(|(holds, _)| *holds)?.1
    }

    /// A link that is as full as it has ever been may still be thin at the depot's end. That is worth one trial,
    /// unless the van's other links show that such a speed is usual.
    fn may_be_on_a_thin_path(&self, depot: &Peer) -> bool {
        let best = |peer: &Peer| peer.caller.flow().best_received_rate;
        let others =
            self.peers().iter().filter(|it| it.caller != depot.caller).filter_map(|it| best(it)).max();
        let (done, wanted) = self.swarm.progress();
        done < wanted && others.is_none_or(|others| 2 * best(depot).unwrap_or(0) < others)
    }

    /// Whether `rival` is a round ahead of the van's own depot, does far more for it, or does what that cannot.
    pub(in crate::sync) async fn outdoes(&self, rival: &Peer, own: &Peer) -> bool {
        let carried = || [rival, own].map(|peer| total(peer.caller.traffic()));
        let is_stopped =
            |depot| matches!(self.owed_by(depot, &self.view()), Some(Owed::Disk | Owed::FirstNews));
        let first = self.view().mainline;
        let has_led_away = |view: &View| {
            view.mainline != first && rival.state().mainline() == view.mainline && own.lacks_some_of(view)
        };
        for round in 0..2 * TRIAL_ROUNDS {
            let had_led_away = has_led_away(&self.view());
            let (commits, before) = (rival.state().commits(), carried());
            // A rival that has just got ahead is given the time to stay there.
            if round >= TRIAL_ROUNDS && commits <= own.state().commits() && !had_led_away {
                break;
            }
            let own_mainline = own.state().mainline();
            sleep(TRIAL_ROUND).await;
            let after = carried();
            let does_more = after[0] - before[0] > 3 * (after[1] - before[1]) + TELLING_BYTES;
            let stays_apart = had_led_away && own.state().mainline() == own_mainline;
            if does_more || stays_apart || is_stopped(own) || own.state().commits() < commits {
                return rival.is_depot() && !is_stopped(rival);
            }
        }
        false
    }
}
