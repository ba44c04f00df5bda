//! Taking the commits that are in [arrears](Arrears): any that the inbox waits for, then about a day's, and then the rest.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use larch_core::replica::current;
use larch_history::{Arrears, CommitId};
use larch_records::limits::limits;
use tokio::time::{Instant, sleep, timeout};

use crate::sync::Event;
use crate::sync::depot::Depot;
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

/// New work and returning members are likeliest to need these.
const RECENT_PACKS: u64 = 512;
const PACKS_IN_A_ROUND: usize = 8;
const COMMITS_AT_ONCE: usize = 16;
/// Beside other work, it rests for as long as it has worked, up to this.
const LONGEST_REST: Duration = Duration::from_secs(30);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// About the most that a round writes.
const BYTES_PER_ROUND: u64 = 128 << 20;

impl Depot {
    pub(super) async fn keep_taking_history(&self) -> Result<()> {
        self.until(None, |view| view.lacks_history.then_some(())).await;
        self.write(|node| node.replica.strike_off_arrears(Vec::new())).await?;
        let links = || self.depots().iter().map(|it| (it.since, it.state().lacks_history)).collect_vec();
        let (asked, mut outcome) = (links(), Ok(()));
        for depot in self.depots().into_iter().sorted_by_cached_key(|it| it.state().lacks_history) {
            outcome = outcome.and(self.take_arrears(&depot).await);
        }
        outcome?;
        let changed = self.until(None, |view| (!view.lacks_history || links() != asked).then_some(()));
        _ = timeout(ASK_AGAIN_AFTER, changed).await;
        Ok(())
    }

    /// Those that the inbox waits for go ahead of the rest. A bulk load among them holds up no other.
    pub(super) async fn take_awaited_history(&self) -> Result<()> {
        let (mut sought, mut seeking) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let next = self.until(None, |view| {
                view.awaited_history.difference(&sought).next().copied().filter(|_| !self.depots().is_empty())
            });
            tokio::select! { biased;
                Some(ended) = seeking.next() => { sought.remove(&ended?); }
                id = next => {
                    sought.insert(id);
                    seeking.push(self.ask_every_depot_for(id));
                }
            }
        }
    }

    /// A replay that was put off has used up its plan, and the other depot's mainline may never move again.
    pub(super) async fn plan_again_as_history_comes(&self) -> Result<()> {
        let mut awaited = BTreeSet::new();
        loop {
            let now = self
                .until(None, |view| (view.awaited_history != awaited).then(|| view.awaited_history.clone()))
                .await;
            if !awaited.is_subset(&now) {
                self.depots()
                    .iter()
                    .for_each(|depot| self.update_peer(depot, |state| state.steps.plan_again()));
            }
            awaited = now;
        }
    }

    /// Gives it back when it may be asked for again.
    async fn ask_every_depot_for(&self, id: CommitId) -> Result<CommitId> {
        let mut outcome = Ok(());
        for depot in self.depots() {
            outcome = self.take_commits(&depot, vec![id]).await;
        }
        outcome?;
        sleep(ASK_AGAIN_AFTER).await;
        Ok(id)
    }

    /// Takes all that `source` has of them. The older ones ascend, so that their ledgers can be abridged as they come.
    pub(super) async fn take_arrears(&self, source: &Peer) -> Result<()> {
        let finding = self.work(|node| {
            let (session, recent) =
                (node.replica.session()?, RECENT_PACKS * limits().commits_packed_at_once as u64);
            let ledger = current(&session)?.mainline.ledger;
            ledger.len().checked_sub(recent).map_or(Ok(None), |rank| ledger.at_rank(&session, rank))
        });
        if let Some((last_old, _)) = finding.await? {
            self.take_arrears_above(source, Some(last_old)).await?;
        }
        self.take_arrears_above(source, None).await
    }

    async fn take_arrears_above(&self, source: &Peer, mut above: Option<CommitId>) -> Result<()> {
        loop {
            let listing = self.work(move |node| {
                let left = node.replica.history_to_come()?;
                // Merging needs the last of the disk more.
                if left.is_some() && node.replica.room().is_tight_with(BYTES_PER_ROUND)? {
                    return Err(Error::Store(larch_store::Error::Full));
                }
                let most = PACKS_IN_A_ROUND * limits().commits_packed_at_once;
                Ok((Arrears::listed(&node.replica.session()?, above, most)?, left))
            });
            let (ids, left) = listing.await?;
            let Some((&highest, left)) = ids.last().zip(left) else { return Ok(()) };
            if self.is_brief {
                self.report(Event::Copying { done: left.of.saturating_sub(left.commits), total: left.of });
            }
            let started = Instant::now();
            self.take_commits(source, ids).await?;
            if !self.is_brief && (self.are_vans_busy() || self.view().backlog > 0) {
                sleep(LONGEST_REST.min(started.elapsed())).await;
            }
            above = Some(highest);
        }
    }

    /// Takes those of the `ascending` commits that are in arrears, unless `source` lacks them too.
    pub(super) async fn take_commits(&self, source: &Peer, ascending: Vec<CommitId>) -> Result<()> {
        let left = |ids| self.write(|node| node.replica.still_in_arrears(ids));
        let lacking = left(ascending).await?;
        self.take_old_commits(source, &lacking).await?;
        let large = left(lacking).await?;
        let fetches = stream::iter(large.clone()).map(|id| self.take_singly(source, id));
        fetches.buffer_unordered(COMMITS_AT_ONCE).try_collect::<()>().await?;
        left(large).await.map(drop)
    }

    async fn take_singly(&self, source: &Peer, id: CommitId) -> Result<()> {
        match self.fetch_in_any_form(source, id, None).await {
            Err(Error::MissingChange(_)) => Ok(()),
            Err(Error::Net(larch_net::Error::Refused(_))) if source.state().lacks_history => Ok(()),
            fetched => fetched,
        }
    }
}
