//! Ending a device's waits while it is linked only to a van, which passes its question on to a depot.

use std::convert::Infallible;
use std::time::Duration;

use larch_core::replica::current;
use larch_history::{MainlineId, Slice};
use larch_store::Batch;
use tokio::time::{Instant, sleep, timeout};

use super::Device;
use crate::exchange::receipt::{Finding, Question, Receipt};
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::{Peer, UNREACHED};
use crate::sync::view::View;
use crate::sync::waiting::patience::Awaited;
use crate::tables::FUTILE_WAIT;
use crate::{Access, Goal, Result, Role};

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

    /// The finding, and the name of the depot. `None` unless one in good standing has answered.
    async fn inquire(&self, van: &Peer, question: &Question) -> Result<Option<(Finding, String)>> {
        let request = Request::Receipt { question: question.clone(), hops: UNREACHED };
        let receipt = ask::<Option<Receipt>>(&van.caller, &request).await?;
        Ok(receipt
            .and_then(|it| it.check(question, &self.view().roster).ok())
            .map(|(finding, depot)| (finding, depot.name)))
    }

    fn nonce(&self) -> [u8; 16] {
        (self.replica.environment().random)().first_chunk().copied().unwrap_or_default()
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
                let (nonce, mainline) = (self.nonce(), Some(own.id));
                let question = Question { nonce, mainline, commits: [].into(), wants_newest: false };
                let answer = self.inquire(van, &question).await?;
                return Ok(
                    mainline.filter(|_| matches!(answer, Some((Finding::HasAll { .. } | Finding::HasAllListed { .. }, it)) if it == depot))
                );
            } else if !is_level || Instant::now() >= deadline {
                return Ok(None);
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn confirm(&self, van: &Peer, goal: Goal, ticket: u64) -> Result<()> {
        let standing = self.standing().await?;
        let mut question = Question {
            nonce: self.nonce(),
            mainline: standing.slice.as_ref().map(|slice| slice.of.id),
            commits: standing.outgoing.clone(),
            wants_newest: goal == Goal::Current,
        };
        drop(standing);
        let mut finding = self.inquire(van, &question).await?;
        if matches!(finding, Some((Finding::UnknownMainline | Finding::HasAllListed { .. }, _))) {
            // Of that mainline a device has only its own commits, so only those can depend on it.
            let standing = self.standing().await?;
            (question.mainline, question.commits) = (None, self.work(move |_| standing.all_sent()).await?);
            finding = self.inquire(van, &question).await?;
        }
        let Some((Finding::HasAll { mainline, commits }, depot)) = finding else { return Ok(()) };
        let reached = match goal {
            Goal::Current => self.reach(van, &depot, (mainline, commits)).await?,
            Goal::Delivered => None,
        };
        self.write(move |device| {
            let (replica, session) = (&device.replica, device.replica.session()?);
            let own = current(&session)?.mainline;
            if goal == Goal::Delivered || Some(Slice::fleets_name_for(&session, own)?.0) == reached {
                replica.despite_full_disk(|| {
                    replica.close_wait(goal, ticket, &question.commits, Some(&question.commits), own.id())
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
