//! When a depot [leaps](crate::exchange::leap) to another's mainline, and how it gets the trees for that.

use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use larch_store::Session;
use larch_transfer::copy_tree;
use tokio::time::{Instant, sleep, timeout};

use crate::exchange::leap::{Copied, Indexes};
use crate::history::index::Tiers;
use crate::history::{CommitId, Ledger, LedgerName, Mainline, Stored};
use crate::limits::limits;
use crate::replica::commits::Gate;
use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::view::View;
use crate::tables::COMMITS;
use crate::{Error, Result};

/// The other depot must first merge what only this one has, and its tiers may change while they are copied.
const TRIES: usize = 3;
const MERGES_OURS_WITHIN: Duration = Duration::from_secs(10);
/// After those tries, commits come one by one for so long.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(60);
/// An old commit that a step needs usually comes sooner.
const STUCK_AFTER: Duration = Duration::from_secs(2);

impl Depot {
    /// False if the way to the depot's mainline must be planned commit by commit. A visitor would be gone before it
    /// had given the commits.
    pub(super) async fn leap_if_far_behind(&self, depot: &Peer) -> Result<bool> {
        let is_far =
            || depot.state().commits().saturating_sub(self.view().commits) >= limits().commits_left_for_later;
        let has_failed = depot.state().steps.failed_leap.is_some_and(|at| at.elapsed() < TRY_AGAIN_AFTER);
        if depot.is_brief || has_failed || !is_far() {
            return Ok(false);
        }
        let _alone = self.state.leaping.lock().await;
        for _ in 0..TRIES {
            let theirs = depot.state().mainline();
            if !is_far() {
                return Ok(true);
            }
            match self.leap_to(depot).await {
                Ok(true) => return Ok(true),
                Ok(false) => {}
                Err(error) if error.is_own_fault() => return Err(error),
                Err(error) => {
                    tracing::debug!(%error, "a leap has failed");
                    break;
                }
            }
            let moved = depot.until(|| (depot.state().mainline() != theirs).then_some(()));
            timeout(MERGES_OURS_WITHIN, moved).await.ok();
        }
        depot.state().steps.failed_leap = Some(Instant::now());
        Ok(false)
    }

    /// Leaves a step to another depot, if this one cannot make it for want of history at either.
    pub(super) async fn leap_when_stuck(&self) -> Result<()> {
        let way_out = |view: &View| {
            self.depots().into_iter().find(|depot| {
                let state = depot.state();
                (state.steps.cannot_supply || !view.awaited_history.is_empty())
                    && state.commits() >= view.commits
                    && state.mainline() != view.mainline
            })
        };
        let depot = self.until(None, way_out).await;
        let (commits, ours) = (depot.state().commits(), self.view().mainline);
        sleep(STUCK_AFTER).await;
        let _alone = self.state.leaping.lock().await;
        let view = self.view();
        depot.state().steps.cannot_supply = false;
        if view.commits < commits || view.mainline == ours {
            self.leap_to(&depot).await?;
        }
        Ok(())
    }

    /// False unless the depot's mainline is beyond this one's, and this release could have merged it.
    async fn leap_to(&self, depot: &Peer) -> Result<bool> {
        if depot.knows_later_rules() {
            return Ok(false);
        }
        let (head, [ledger, version @ ..]) = self.borrow_head(depot, false).await?;
        let (session, ours) = self.open_mainline().await?;
        let mut sessions = vec![session];
        let ledger = Ledger(self.fetch_tree(depot, ledger, ours.ledger.0, &mut sessions).await?);
        let reader = sessions.clone();
        if !self.work(move |node| node.may_leap(&reader[0], ours.ledger, ledger)).await? {
            return Ok(false);
        }
        let Some(mut copied) = self.copy_indexes(depot, ledger, sessions).await? else { return Ok(false) };
        let version = self.fetch_version(depot, version, ours.version, &mut copied.sessions).await?;
        self.write(move |node| {
            let has_leapt = node.leap(Mainline { ledger, version }, &head, copied)?;
            Gate::review(&node.replica).map(|_| has_leapt)
        })
        .await
    }

    /// `None` unless the source has merged all of `ledger`, which `sessions` keep.
    pub(super) async fn copy_indexes(
        &self,
        source: &Peer,
        ledger: Ledger,
        sessions: Vec<Session>,
    ) -> Result<Option<Copied>> {
        let mut tries = 1..TRIES;
        loop {
            let indexes = ask(&source.caller, &Request::Indexes).await?;
            // A new session sees what an earlier try has copied.
            let sessions = [vec![self.open_session().await?], sessions.clone()].concat();
            match self.copy(source, indexes, ledger, sessions).await {
                Err(Error::Net(larch_net::Error::Refused(_))) if tries.next().is_some() => {}
                copied => return copied,
            }
        }
    }

    async fn copy(
        &self,
        source: &Peer,
        Indexes { ledger: theirs, tiers, forks, rejections }: Indexes,
        ledger: Ledger,
        mut sessions: Vec<Session>,
    ) -> Result<Option<Copied>> {
        let names = [theirs].into_iter().chain(tiers.iter().map(|(_, end, _)| *end));
        let fetched =
            try_join_all(names.map(|name| self.fetch_ledger(source, name, ledger, &sessions))).await?;
        let (more, ledgers): (Vec<_>, Vec<_>) = fetched.into_iter().unzip();
        sessions.extend(more);
        let (mut tiers, roots): (Vec<_>, Vec<_>) =
            tiers.into_iter().map(|(it, end, roots)| (it, (end.0, roots))).unzip();
        tiers.iter_mut().zip(&ledgers[1..]).for_each(|(tier, end)| *tier.trees()[0] = end.0);
        let reader = sessions.clone();
        let splicing = self.work(move |_| {
            let splice = || Tiers::read(&reader[0])?.spliced_with(&reader[0], tiers, ledger);
            ledgers[0].includes(&reader[0], ledger)?.then(splice).transpose()
        });
        let Some(mut tiers) = splicing.await? else { return Ok(None) };
        // The newest are the first to be merged away.
        for tier in tiers.theirs.iter_mut().rev() {
            let mut trees = tier.trees();
            let end = trees.remove(0).hash();
            let own_roots = roots.iter().find(|it| it.0 == end).map(|it| it.1.clone()).unwrap_or_default();
            if own_roots.len() != trees.len() {
                return Err(Error::Malformed("answer: a tier has the wrong number of trees".into()));
            }
            for (tree, root) in trees.into_iter().zip(own_roots) {
                *tree = copy_tree(&sessions[0], &source.caller, root, self.replica.now()).await?;
            }
        }
        self.take_rejections(source, rejections, ledger, sessions.clone()).await?;
        Ok(Some(Copied { ledger, tiers, forks, sessions }))
    }

    /// Review finds these by their authors and not by their ids, so it could not tell that one had yet to come.
    async fn take_rejections(
        &self,
        source: &Peer,
        rejections: Vec<CommitId>,
        ledger: Ledger,
        sessions: Vec<Session>,
    ) -> Result<()> {
        let sorting = self.work(move |_| {
            let is_due = |id| Ok(ledger.has_merged(&sessions[0], id)? && !COMMITS.has(&sessions[0], &id)?);
            let due = rejections.into_iter().map(|id| is_due(id).map(|it| it.then_some(id)));
            due.flatten_ok().collect::<Result<Vec<_>>>()
        });
        let (due, key) = (sorting.await?, source.certificate.key());
        let merged = due.clone();
        self.write(move |node| Gate::accept_on_word_of(&node.replica, key, &merged)).await?;
        for id in due {
            self.fetch_in_any_form(source, id, None).await?;
        }
        Ok(())
    }

    /// Fetches a ledger by comparing it with a `later` one, which `sessions` keep. It comes with one more session.
    pub(super) async fn fetch_ledger(
        &self,
        source: &Peer,
        (root, height): LedgerName,
        later: Ledger,
        sessions: &[Session],
    ) -> Result<(Session, Ledger)> {
        let (reader, mut sessions) = (sessions.to_vec(), sessions.to_vec());
        let below = larch_tree::KeyRange::from(..&height.to_be_bytes()[..]);
        let finding = self.work(move |_| -> Result<_> {
            let known =
                Tiers::read(&reader[0])?.all().map(|mut tier| *tier.trees()[0]).find(|it| it.hash() == root);
            Ok(known.map_or_else(|| later.0.slice(&reader[0], &below.into()), Ok)?)
        });
        let near = finding.await?;
        let ledger = Ledger(self.fetch_tree(source, root, near, &mut sessions).await?);
        Ok((sessions.swap_remove(sessions.len() - 1), ledger))
    }
}
