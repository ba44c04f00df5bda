//! A van's part in [finding lost commits](crate::sync::commits::missing).

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use larch_core::replica::current;
use larch_history::{CommitId, Ledger};
use larch_records::limits::limits;
use larch_store::Session;
use tokio::time::{sleep, timeout};

use crate::sync::commits::missing::Search;
use crate::sync::link::peer::Peer;
use crate::sync::van::Van;
use crate::sync::view::View;
use crate::{Result, tables};

/// A depot that replays another is often a moment behind its own vans.
const LAG_GRACE: Duration = Duration::from_secs(3);
/// Depots that are only slow, or parted for a moment, catch up within this.
const STRANDED_AFTER: Duration = Duration::from_secs(60);

impl Van {
    /// Whether the crew's work waits for commits that the depots are known to lack.
    pub(in crate::sync) fn has_stuck_work(&self) -> Result<bool> {
        let (view, session) = (self.view(), self.replica.session()?);
        let ledger = current(&session)?.mainline.ledger;
        if view.own.is_empty() || !self.is_stranded(&view) {
            return Ok(false);
        }
        let was_seen = |id| ledger.lists(&session, id);
        self.sought_upstream().into_iter().map(was_seen).process_results(|mut seen| seen.contains(&true))
    }

    /// A depot that lacks part of a van's mainline may have lost it with its disk or with its leader.
    pub(super) async fn make_up_for(&self, depot: &Peer) -> Result<()> {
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

    pub(in crate::sync) async fn help_search(&self) -> Result<()> {
        let mut looked = None;
        loop {
            let question = |view: &View| {
                let asked = self.sought_by_anyone(view);
                Some((view.sequence, self.sought_upstream(), asked)).filter(|(.., asked)| !asked.is_empty())
            };
            looked = self.until(None, |view| Some(question(view)).filter(|now| *now != looked)).await;
            self.look_for_sought().await?;
        }
    }

    /// A van gives what it holds to any peer that seeks it. It seeks only what it has heard of from the depots' side,
    /// by link or bundle, so that no list goes round for ever.
    pub(in crate::sync) async fn look_for_sought(&self) -> Result<()> {
        let (mut search, view) = (Search::default(), self.view());
        let (asked, upstream) = (self.sought_by_anyone(&view), self.sought_upstream());
        if !asked.is_empty() {
            let sorting = self.work(move |node| -> Result<Search> {
                let session = node.replica.session()?;
                for id in asked {
                    if tables::COMMITS.has(&session, &id)? {
                        search.found.insert(id);
                    } else if search.sought.len() < limits().sought
                        && (upstream.contains(&id) || view.sought.contains_key(&id))
                    {
                        search.sought.insert(id);
                    }
                }
                Ok(search)
            });
            search = sorting.await?;
        }
        self.set_search(search);
        Ok(())
    }

    fn sought_by_anyone(&self, view: &View) -> BTreeSet<CommitId> {
        let peers = self.peers().into_iter().flat_map(|peer| peer.state().sought.clone());
        peers.chain(view.sought.keys().copied()).collect()
    }

    pub(in crate::sync) fn sought_upstream(&self) -> BTreeSet<CommitId> {
        self.upstream().iter().flat_map(|peer| peer.state().sought.clone()).take(limits().sought).collect()
    }

    pub(in crate::sync) async fn speak_up_if_stranded(&self) -> Result<()> {
        let stranded_on = |view: &View| self.is_stranded(view).then_some(view.mainline);
        let mainline = self.until(None, stranded_on).await;
        // Links come and go while the van tries other depots, and a new one has yet to show what its peer lacks.
        let is_freed = |view: &View| {
            view.mainline != mainline
                || self.upstream().iter().any(|peer| peer.state().mainline() == mainline)
        };
        let freed =
            || self.until(None, |view| (is_freed(view) && stranded_on(view) != Some(mainline)).then_some(()));
        let mut tried_at = None;
        loop {
            // No depot catches up with one that is revoked, so there is then nothing to wait for.
            let is_disowned = self
                .until(None, |view| (!view.is_published() && tried_at != Some(view.sequence)).then_some(()));
            let is_due = async {
                if timeout(STRANDED_AFTER, is_disowned).await.is_err() {
                    // The steps in hand may yet lead to a mainline with these commits. A download that stalls ends.
                    self.until(None, |_| (!self.follower().has_steps()).then_some(())).await;
                }
                self.until(None, stranded_on).await;
                self.is_mainline_upstream().await
            };
            let is_upstream = tokio::select! { biased;
                () = freed() => return Ok(()),
                is_upstream = is_due => is_upstream,
            };
            tried_at = Some(self.view().sequence);
            if !is_upstream && self.write_branch(|node, turn| node.commit_on_mainline(turn)).await? {
                freed().await;
                return Ok(());
            }
        }
    }

    /// Whether a peer on the way to the depots shows, when asked, that it has every commit of this van's mainline.
    async fn is_mainline_upstream(&self) -> bool {
        let has_all = async |peer: &Peer| {
            let (sessions, theirs) = self.published_ledger(peer).await?;
            self.work(move |_| {
                theirs.covers(&sessions[sessions.len() - 1], current(&sessions[0])?.mainline.ledger)
            })
            .await
        };
        for peer in self.upstream().into_iter().filter(|peer| peer.state().commits() >= self.view().commits) {
            if matches!(timeout(STRANDED_AFTER, has_all(&peer)).await, Ok(Ok(true))) {
                return true;
            }
        }
        false
    }

    /// The same in a one-off sync, which goes by the age of the mainline only if the peer may just be behind.
    /// True if there is a commit to send.
    pub(in crate::sync) async fn speak_up_now(&self, peer: &Peer) -> Result<bool> {
        if !self.is_stranded(&self.view()) {
            return Ok(false);
        }
        let arrived = self.work(|node| current(&node.replica.session()?)).await?.arrived;
        let is_due = arrived.abs_diff(self.replica.now()) >= STRANDED_AFTER.as_secs()
            || !self.view().is_published()
            || peer.is_depot() && self.is_more_than_behind(peer).await?;
        Ok(is_due && self.write_branch(|node, turn| node.commit_on_mainline(turn)).await?)
    }

    /// Whether the depot lacks some of the crew's own work, or has work that this van cannot take for what it lacks.
    async fn is_more_than_behind(&self, depot: &Peer) -> Result<bool> {
        let (sessions, theirs) = self.published_ledger(depot).await?;
        self.work(move |node| {
            let ours = current(&sessions[0])?.mainline.ledger;
            let session = &sessions[sessions.len() - 1];
            let has_more = !ours.covers(session, theirs)?;
            let lacked = ours.gained_since(session, theirs);
            lacked.process_results(|mut lacked| {
                lacked.any(|(_, it)| has_more || it.author == node.replica.name())
            })
        })
        .await
    }

    /// How many of `commits` the depot has not merged. After a split, its mainline is not one that this van can move to.
    pub(in crate::sync) async fn count_unmerged_at(
        &self,
        depot: &Peer,
        commits: Vec<CommitId>,
    ) -> Result<usize> {
        if commits.is_empty() || depot.state().mainline() == self.view().mainline {
            return Ok(commits.len());
        }
        let (sessions, theirs) = self.published_ledger(depot).await?;
        self.work(move |_| {
            let merged = commits.iter().map(|id| theirs.has_merged(&sessions[sessions.len() - 1], *id));
            merged.process_results(|merged| merged.filter(|is_merged| !is_merged).count())
        })
        .await
    }

    /// How many of the crew's commits this van's mainline has, and the depot's lacks, as after a restore.
    pub(in crate::sync) async fn count_own_merged_lacking_at(&self, depot: &Peer) -> Result<usize> {
        if !self.is_stranded(&self.view()) {
            return Ok(0);
        }
        let (sessions, theirs) = self.published_ledger(depot).await?;
        self.work(move |node| {
            let (ours, session) = (current(&sessions[0])?.mainline.ledger, &sessions[sessions.len() - 1]);
            let lacked = ours.gained_since(session, theirs);
            lacked.process_results(|lacked| lacked.filter(|(_, it)| it.author == node.replica.name()).count())
        })
        .await
    }

    /// The ledger that the depot has published, and the sessions that keep it.
    pub(in crate::sync) async fn published_ledger(&self, depot: &Peer) -> Result<(Vec<Session>, Ledger)> {
        let mut sessions = vec![self.replica.session()?];
        let (ours, mut theirs) = (current(&sessions[0])?.mainline.ledger, Ledger::default());
        if depot.state().head.is_some() {
            let (_, [root, ..]) = self.borrow_head(depot, true).await?;
            theirs = Ledger(self.fetch_tree(depot, root, ours.0, &mut sessions).await?);
        }
        Ok((sessions, theirs))
    }

    fn is_stranded(&self, view: &View) -> bool {
        let mut upstream = self.upstream();
        upstream.retain(|peer| peer.state().news_heard > 0);
        // A neighbour that stands in for a depot which is passed over may be stranded behind that very depot.
        if upstream.iter().any(|peer| peer.is_depot()) {
            upstream.retain(|peer| peer.is_depot());
        }
        !upstream.is_empty() && upstream.iter().all(|peer| peer.lacks_some_of(view))
    }
}

impl Peer {
    /// Whether its mainline seems to lack commits of ours. One that is ahead shows it when it is fetched.
    pub fn lacks_some_of(&self, view: &View) -> bool {
        let state = self.state();
        let is_passed_over =
            view.has_fork || view.reached.contains(&state.mainline()) || state.source.out_of_reach.is_some();
        let is_apart = state.commits() <= view.commits || is_passed_over;
        state.news_heard > 0 && state.mainline() != view.mainline && is_apart
    }
}
