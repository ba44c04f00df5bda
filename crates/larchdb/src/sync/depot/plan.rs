//! Noticing that a depot's mainline differs from ours, and finding the commits that make the difference.

use std::time::Duration;

use tokio::time::sleep;

use crate::history::{Ledger, MainlineId, tables};
use crate::replica::commits::Gate;
use crate::replica::{current, retained};
use crate::sync::Node;
use crate::sync::link::message::{PlanStep, Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::view::View;
use crate::tables::NEXT;
use crate::{Error, Result};

const MOST_PLANNED_COMMITS: usize = 20_000;
/// A depot that replays another is often a moment behind its own vans.
const LAG_GRACE: Duration = Duration::from_secs(3);

impl Node {
    pub(in crate::sync) async fn compare_mainlines(&self, peer: &Peer) -> Result<()> {
        match (self.replica.is_depot(), peer.is_depot()) {
            // A clone takes mainline first. Its bulk commits then share those trees, and cost nothing.
            (true, true) if self.view().branch.is_none() => std::future::pending().await,
            // A sync that waits for the plan must fail with it, or it would wait for ever.
            (true, true) => self.learn_plan(peer).await.inspect_err(|error| {
                self.update_peer(peer, |state| state.failure = Some(Error::Peer(error.to_string()).into()));
            }),
            (false, true) if !self.is_brief => self.make_up_for(peer).await,
            _ => std::future::pending().await,
        }
    }

    /// A depot that lacks part of a van's mainline may have lost it with its disk or with its leader.
    async fn make_up_for(&self, depot: &Peer) -> Result<()> {
        let lacks_some = |view: &View| depot.lacks_some_of(view);
        let before = self
            .until(Some(depot), |view| lacks_some(view).then(|| (depot.state().mainline(), view.has_fork)))
            .await;
        sleep(if before.1 { Duration::ZERO } else { LAG_GRACE }).await;
        let view = self.view();
        if lacks_some(&view) && (view.has_fork || depot.state().mainline() == before.0) {
            self.offer_everything(depot).await?;
            self.until(Some(depot), |view| (!lacks_some(view)).then_some(())).await;
        }
        Ok(())
    }

    async fn learn_plan(&self, depot: &Peer) -> Result<()> {
        let standing = |view: &View| {
            let news_heard = depot.state().news_heard;
            Some((view.mainline, self.unplanned(depot, view)?, news_heard))
        };
        let (ours, theirs, news_heard) = self.until(Some(depot), standing).await;
        let has_been_there =
            self.work(move |node| retained(&node.replica.session()?, theirs)).await?.is_some();
        let (plan, merged_apart) = if has_been_there {
            (Vec::new(), Vec::new())
        } else {
            // A plan stops at a mainline that the depot has dropped, or when it grows long. A link that stays goes on
            // from there, but one exchange must bring all that the depot has.
            let is_enough = |plan: &Vec<PlanStep>| {
                !self.is_brief && !depot.is_brief || plan.iter().any(|it| it.to == theirs)
            };
            match ask::<Option<_>>(&depot.caller, &Request::Plan { from: ours }).await?.filter(is_enough) {
                Some(plan) => (plan, Vec::new()),
                None => self.plan_by_ledger(depot).await?,
            }
        };
        let merged = Vec::from_iter(plan.iter().flat_map(|step| &step.commits).chain(&merged_apart).copied());
        let key = depot.certificate.key();
        self.write(move |node| Gate::accept_on_word_of(&node.replica, key, &merged)).await?;
        self.update_peer(depot, |state| {
            state.wanted.extend(plan.iter().flat_map(|step| &step.commits).chain(&merged_apart));
            (state.plan, state.merged_apart, state.planned) = (plan, merged_apart, Some((ours, theirs)));
            state.planned_after_news = Some(news_heard);
        });
        Ok(())
    }

    /// The depot's mainline, if nothing that is known says how to get there from ours.
    pub(in crate::sync) fn unplanned(&self, depot: &Peer, view: &View) -> Option<MainlineId> {
        let state = depot.state();
        let theirs = state.mainline();
        let is_planned = state.plan.iter().any(|step| step.from == view.mainline)
            && state.planned.is_some_and(|(_, target)| target == theirs);
        (theirs != view.mainline && !is_planned && state.planned != Some((view.mainline, theirs)))
            .then_some(theirs)
    }

    /// With no mainline in common, the two ledgers tell which commits are missing.
    async fn plan_by_ledger(&self, depot: &Peer) -> Result<(Vec<PlanStep>, Vec<crate::CommitId>)> {
        tracing::debug!(peer = depot.name(), "depots share no mainline, so ledgers are compared");
        let (head, roots) = self.borrow_head(depot, true).await?;
        let mut sessions = vec![self.replica.session()?];
        let ours = current(&sessions[0])?.mainline;
        let theirs = Ledger(self.fetch_tree(depot, roots[0], ours.ledger.0, &mut sessions).await?);
        let difference = self.work(move |_| ours.ledger.difference(&sessions[1], theirs)).await?;
        // Merging never takes a commit out, so no step leads to a mainline that wrote off one of ours.
        let is_ahead =
            difference.lost.is_empty() && difference.written_off.is_empty() && !difference.gained.is_empty();
        let step = is_ahead.then(|| PlanStep {
            from: ours.id(),
            to: head.claim.to,
            commits: difference.gained.clone(),
        });
        Ok((Vec::from_iter(step), difference.gained))
    }

    /// The steps that this depot took after `from`, if it was ever there and still knows.
    pub(in crate::sync) fn plan_from(&self, mut from: MainlineId) -> Result<Option<Vec<PlanStep>>> {
        let session = self.replica.session()?;
        let Some(mut mainline) = retained(&session, from)? else { return Ok(None) };
        let (mut plan, mut planned) = (Vec::new(), 0);
        while planned < MOST_PLANNED_COMMITS
            && let Some(to) = NEXT.get(&session, &from)?
            && let Some(next) = tables::RETAINED.get(&session, &to)?
        {
            let commits = mainline.ledger.difference(&session, next.mainline.ledger)?.gained;
            planned += commits.len();
            plan.push(PlanStep { from, to, commits });
            (from, mainline) = (to, next.mainline);
        }
        Ok((!plan.is_empty()).then_some(plan))
    }
}
