//! Noticing that a depot's mainline differs from ours, and finding the commits that make the difference.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;

use larch_core::replica::commits::Gate;
use larch_core::replica::succession::{Stride, Succession};
use larch_core::replica::{current, retained};
use larch_history::{CommitId, Ledger, MainlineId};
use larch_store::Session;

use crate::sync::depot::Depot;
use crate::sync::depot::leader::Lead;
use crate::sync::link::message::{Intent, PlanStep, Request, ask};
use crate::sync::link::peer::{Peer, PeerState};
use crate::sync::view::View;
use crate::{Error, Result, tables};

const MOST_PLANNED_COMMITS: usize = 20_000;

/// What is known of the steps that another depot has taken, or has begun.
#[derive(Default)]
pub struct TheirSteps {
    /// How it went on from our mainline, and the two mainlines that the plan was made for.
    pub(super) plan: Vec<PlanStep>,
    planned: Option<(MainlineId, MainlineId)>,
    /// How much news had been heard when that plan was asked for.
    pub(super) planned_after_news: Option<u64>,
    /// If no chain of steps leads from our mainline to its own: the commits that only it has merged.
    pub(super) merged_apart: Vec<CommitId>,
    /// Steps that it has begun and we have not, and how many commits it will have after its last.
    pub(super) intents: VecDeque<Intent>,
    pub(super) intended: u64,
    pub(super) lead: Option<Lead>,
    /// The counts of commits at which its steps end, from those that we have yet to publish.
    pub(super) ends: BTreeSet<u64>,
    pub(super) wanted_end: u64,
}

impl TheirSteps {
    /// Has the way to its mainline worked out afresh.
    pub(super) fn plan_again(&mut self) {
        self.planned = None;
    }

    /// Whether its chain is known to have gone by our mainline, and not through it.
    pub(super) fn have_passed(&self, view: &View) -> bool {
        if self.plan.iter().any(|step| step.from == view.mainline) {
            return false;
        }
        let is_across = |next: &Intent| {
            next.from != view.mainline
                && next.commits_after.saturating_sub(next.commits.len() as u64) <= view.commits
        };
        self.intents.iter().find(|it| it.commits_after > view.commits).is_some_and(is_across)
            || !self.merged_apart.is_empty() && self.planned.is_some_and(|(from, _)| from == view.mainline)
    }

    /// What it has merged apart, the steps that it has taken, and those that it has begun. Some may be the same.
    pub(super) fn commits_by_step(&self) -> impl Iterator<Item = &[CommitId]> {
        let taken = self.plan.iter().map(|step| &step.commits[..]);
        let begun = self.intents.iter().map(|intent| &intent.commits[..]);
        std::iter::once(&self.merged_apart[..]).chain(taken).chain(begun)
    }
}

impl PeerState {
    /// In any other order, a depot that is behind could replay no step until it had the commits of nearly all.
    pub(super) fn pull_in_order_of_steps(&mut self) {
        self.wanted.put_first(self.steps.commits_by_step().flatten());
    }

    /// How many commits its mainline will hold once the steps that it has begun are done.
    pub(super) fn commits_soon(&self) -> u64 {
        self.commits().max(self.steps.intended)
    }

    /// Whether the peer has said that it merged the commit, and so must have it.
    pub fn has_planned(&self, id: CommitId) -> bool {
        self.steps.merged_apart.contains(&id) || self.steps.plan.iter().any(|step| step.commits.contains(&id))
    }
}

impl Depot {
    pub(in crate::sync) async fn keep_comparing_with(&self, depot: &Peer) -> Infallible {
        // A clone takes mainline first. Its bulk commits then share those trees, and cost nothing.
        self.until(None, |view| view.branch).await;
        // A sync that waits for the plan must fail with it, or it would wait for ever.
        let fail = |error: &Error| {
            self.update_peer(depot, |state| state.failure = Some(Error::Peer(error.to_string()).into()))
        };
        self.retrying("comparing mainlines", || async { self.learn_plan(depot).await.inspect_err(fail) })
            .await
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
        let view = self.view();
        self.update_peer(depot, |state| {
            let merged = plan.iter().flat_map(|step| &step.commits).chain(&merged_apart);
            state.wanted.add(merged.filter(|id| !view.inbox.contains_key(id)));
            (state.steps.plan, state.steps.merged_apart, state.steps.planned) =
                (plan, merged_apart, Some((ours, theirs)));
            state.steps.planned_after_news = Some(news_heard);
            state.pull_in_order_of_steps();
        });
        self.coders.reconsider();
        Ok(())
    }

    /// The depot's mainline, if nothing that is known says how to get there from ours.
    pub(in crate::sync) fn unplanned(&self, depot: &Peer, view: &View) -> Option<MainlineId> {
        let is_lasting = !self.is_brief && !depot.is_brief;
        let source = self.source(view).filter(|it| is_lasting && !std::ptr::eq(&*it.depot, depot));
        let (is_off_course, state) = (source.is_some(), depot.state());
        // The leader sees to any fork of that one's.
        if source.is_some_and(|it| it.shares_leader_with(state.steps.lead.as_ref())) {
            return None;
        }
        let (theirs, steps) = (state.mainline(), &state.steps);
        let is_planned = steps.planned.is_some_and(|(from, target)| {
            // On a link that stays, a plan is used up before the next is asked for.
            let has_next = steps.plan.iter().any(|step| step.from == view.mainline);
            // What it merged apart does not change with our mainline, and a follower takes the steps of one depot only.
            let is_enough =
                is_off_course || is_lasting && steps.plan.is_empty() && !steps.merged_apart.is_empty();
            has_next && is_lasting || target == theirs && (has_next || is_enough || from == view.mainline)
        });
        (theirs != view.mainline && !is_planned).then_some(theirs)
    }

    /// With no mainline in common, the two ledgers tell which commits are missing.
    async fn plan_by_ledger(&self, depot: &Peer) -> Result<(Vec<PlanStep>, Vec<CommitId>)> {
        tracing::debug!(peer = depot.name(), "depots share no mainline, so ledgers are compared");
        let (head, roots) = self.borrow_head(depot, true).await?;
        let mut sessions = vec![self.replica.session()?];
        let ours = current(&sessions[0])?.mainline;
        // Its step may have begun where our own ticks did.
        let stride = if Succession::is_tick(&sessions[0], ours.id())? { Stride::Tick } else { Stride::Step };
        let theirs = Ledger(self.fetch_tree(depot, roots[0], ours.ledger.0, &mut sessions).await?);
        let difference = self.work(move |_| ours.ledger.difference(&sessions[1], theirs)).await?;
        // Merging never takes a commit out, so no step leads to a mainline that wrote off one of ours.
        let is_ahead =
            difference.lost.is_empty() && difference.written_off.is_empty() && !difference.gained.is_empty();
        let step = is_ahead.then(|| PlanStep {
            from: ours.id(),
            to: head.claim.to,
            commits: difference.gained.clone(),
            stride,
        });
        Ok((Vec::from_iter(step), difference.gained))
    }
}

/// The steps that this depot took after `from`, if it was ever there and still knows.
pub fn plan_from(session: &Session, mut from: MainlineId) -> Result<Option<Vec<PlanStep>>> {
    let Some(mut mainline) = retained(session, from)? else { return Ok(None) };
    let (mut plan, mut planned) = (Vec::new(), 0);
    while planned < MOST_PLANNED_COMMITS
        && let Some(to) = Succession::next(session, from)?
        && let Some(next) = tables::RETAINED.get(session, &to)?
    {
        let commits = mainline.ledger.difference(session, next.mainline.ledger)?.gained;
        planned += commits.len();
        let is_whole_step = !Succession::is_tick(session, from)? && !Succession::is_tick(session, to)?;
        plan.push(PlanStep {
            from,
            to,
            commits,
            stride: if is_whole_step { Stride::Step } else { Stride::Tick },
        });
        (from, mainline) = (to, next.mainline);
    }
    Ok((!plan.is_empty()).then_some(plan))
}
