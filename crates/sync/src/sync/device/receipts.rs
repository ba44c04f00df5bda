//! Getting a depot's receipt for a device's waits, directly or through a van.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use larch_core::replica::{Receipted, current};
use larch_history::{CommitId, MainlineId, Slice};
use larch_store::Batch;
use tokio::time::{Instant, sleep, timeout};

use super::Device;
use crate::exchange::receipt::{Answer, Finding, Question, Receipt};
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::{Peer, UNREACHED};
use crate::sync::view::View;
use crate::sync::waiting::patience::Awaited;
use crate::tables::FUTILE_WAIT;
use crate::{Access, Error, Goal, Result, Role};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

impl Device {
    /// A ticket stays open after its waiter has given up. So until the device changes, questions grow ever rarer.
    pub(super) async fn confirm_through(&self, van: &Peer) -> Result<Infallible> {
        let open = |view: &View| {
            let is_due = !van.is_depot() && self.linked(Role::Depot).is_empty() && !view.has_saves();
            let goals = [Goal::Delivered, Goal::Current].into_iter().filter(|_| is_due);
            Vec::from_iter(goals.filter_map(|goal| Some((goal, view.tickets.open(goal)?))))
        };
        let mut pause = ASK_AGAIN_AFTER;
        loop {
            let waits = self.until(None, |view| Some(open(view)).filter(|it| !it.is_empty())).await;
            let before = self.view();
            for (goal, ticket) in waits {
                self.confirm(van, goal, ticket).await?;
            }
            sleep(ASK_AGAIN_AFTER).await;
            let has_changed = |view: &View| (view.tickets, view.branch) != (before.tickets, before.branch);
            pause = match timeout(pause, self.until(None, |view| has_changed(view).then_some(()))).await {
                Ok(()) => ASK_AGAIN_AFTER,
                Err(_) => LONGEST_PAUSE.min(pause * 2),
            };
        }
    }

    /// `None` unless a depot in good standing has answered.
    async fn inquire(&self, server: &Peer, question: &Question) -> Result<Option<Answer>> {
        let request = Request::Receipt { question: question.clone(), hops: UNREACHED };
        let receipt = ask::<Option<Receipt>>(&server.caller, &request).await?;
        Ok(receipt.and_then(|it| it.check(question, &self.view().roster).ok()))
    }

    /// A receipt from a `depot` that has `taken` those commits, and has the rest in its mainline. If it lacks some of
    /// its history, it is first given what this device has of that.
    pub(super) async fn receipt_from(&self, depot: &Peer, taken: BTreeSet<CommitId>) -> Result<Receipted> {
        let mut question = Question::about(&self.replica, None, BTreeSet::new());
        let unsigned = || Error::Peer(format!("{} gave no receipt", depot.name()));
        let mut answer = self.inquire(depot, &question).await?.ok_or_else(unsigned)?;
        if let Finding::HasAllListed { .. } = answer.finding {
            let standing = self.standing().await?;
            let from = standing.clone();
            question.carried = self.work(move |_| from.merged_among(from.all_sent()?)).await?;
            // The receipt says what became of them.
            if let Err(error) = self.deliver(depot, &standing, &question.carried, true).await {
                tracing::debug!(%error, "a depot has not taken the history that it lacks");
            }
            answer = self.inquire(depot, &question).await?.ok_or_else(unsigned)?;
        }
        let lacked = (&question.carried - &answer.covered.commits).len() as u64;
        Ok(Receipted { commits: taken, merged_commits_lacked: lacked, ..answer.covered })
    }

    /// Follows the van until the device has all of a `depot`'s mainline, of so many commits. Gives the one that it then has.
    async fn reach(&self, van: &Peer, depot: &str, wanted: (MainlineId, u64)) -> Result<Option<MainlineId>> {
        let deadline = Instant::now() + Awaited::Van.limit();
        loop {
            let is_level = Box::pin(self.catch_up(van, false)).await?.is_level;
            let Some(own) = self.standing().await?.slice.as_ref().map(|it| it.of) else { return Ok(None) };
            if own.id == wanted.0 {
                return Ok(Some(own.id));
            } else if own.commits > wanted.1 {
                // A device has no ledger to compare. But each of one depot's mainlines has all of its shorter ones.
                let question = Question::about(&self.replica, Some(own.id), BTreeSet::new());
                let answer = self.inquire(van, &question).await?;
                let has_it = |it: &Answer| it.finding.mainline().is_some() && it.depot.name == depot;
                return Ok(answer.filter(has_it).map(|_| own.id));
            } else if !is_level || Instant::now() >= deadline {
                return Ok(None);
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn confirm(&self, van: &Peer, goal: Goal, ticket: u64) -> Result<()> {
        let standing = self.standing().await?;
        let mainline = standing.slice.as_ref().map(|slice| slice.of.id);
        let mut question = Question::about(&self.replica, mainline, standing.outgoing.clone());
        question.wants_newest = goal == Goal::Current;
        drop(standing);
        let Some(mut answer) = self.inquire(van, &question).await? else { return Ok(()) };
        if matches!(answer.finding, Finding::UnknownMainline | Finding::HasAllListed { .. }) {
            // Of that mainline a device has only its own commits, so only those can depend on it.
            let standing = self.standing().await?;
            (question.mainline, question.commits) = (None, self.work(move |_| standing.all_sent()).await?);
            let Some(fuller) = self.inquire(van, &question).await? else { return Ok(()) };
            answer = fuller;
        }
        let Some(depots) = answer.finding.mainline() else { return Ok(()) };
        let reached = match goal {
            Goal::Current => self.reach(van, &answer.depot.name, depots).await?,
            Goal::Delivered => None,
        };
        self.write(move |device| {
            let (replica, session) = (&device.replica, device.replica.session()?);
            let own = current(&session)?.mainline;
            if goal == Goal::Delivered || Some(Slice::fleets_name_for(&session, own)?.0) == reached {
                replica.despite_full_disk(|| {
                    replica.close_wait(goal, ticket, &answer.covered, Some(&question.commits), own.id())
                })?;
            } else if Access::of(&replica.identity(&session)?.certificate).only.is_some()
                && FUTILE_WAIT.get(&session, &())? != Some(ticket)
                && device.linked(Role::Depot).is_empty()
            {
                let mut batch = Batch::default();
                FUTILE_WAIT.set(&mut batch, &(), &ticket);
                session.commit(batch)?;
            }
            Ok(())
        })
        .await
    }
}
