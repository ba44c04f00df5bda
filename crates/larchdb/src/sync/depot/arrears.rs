//! Taking the commits that are in [arrears](Arrears), newest first, since new work is likeliest to need those.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::time::{Instant, sleep, timeout};

use crate::history::{Arrears, CommitId, MainlineId};
use crate::limits::limits;
use crate::sync::Event;
use crate::sync::Node;
use crate::sync::depot::Depot;
use crate::sync::link::peer::{Peer, PeerState};
use crate::sync::node::TAKING_HISTORY;
use crate::sync::role::Acting;
use crate::{Error, Result};

/// A round has so many packs' worth of commits, or just one while there is other work.
const PACKS_IN_A_ROUND: usize = 64;
const COMMITS_AT_ONCE: usize = 64;
/// Beside other work, it rests for so many times as long as it has worked.
const REST_FACTOR: u32 = 3;
const LONGEST_REST: Duration = Duration::from_secs(30);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// Every van is sent the list.
const MOST_SOUGHT_FROM_VANS: usize = 256;
/// About the most that a round writes.
const BYTES_PER_ROUND: u64 = 128 << 20;

impl Peer {
    /// Whether `error` may be its answer for a commit that it has in arrears.
    pub(in crate::sync) fn may_have_yet_to_take(&self, error: &Error) -> bool {
        matches!(error, Error::Net(larch_net::Error::Refused(_))) && self.state().lacks_history
    }
}

impl PeerState {
    /// Its mainline, if it is a copy of every commit in that.
    pub(in crate::sync) fn whole_mainline(&self) -> Option<MainlineId> {
        (!self.lacks_history).then(|| self.mainline())
    }
}

impl Node {
    /// Whether history should give way. It does not while some new commit waits for it.
    pub(in crate::sync) fn has_other_work(&self) -> bool {
        let are_vans_busy = matches!(self.acting(), Acting::Depot(depot) if depot.are_vans_busy());
        let (view, is_fetching) = (self.view(), !self.claims.lock().is_empty());
        !self.is_brief
            && view.awaited_history.is_empty()
            && (are_vans_busy || is_fetching || view.backlog > 0)
    }
}

impl Depot {
    pub(super) async fn keep_taking_history(&self) -> Result<()> {
        self.until(None, |view| view.lacks_history.then_some(())).await;
        let links =
            || self.depots().iter().map(|it| (it.caller.clone(), it.state().lacks_history)).collect_vec();
        let (asked, mut outcome) = (links(), Ok(()));
        for depot in self.depots().into_iter().sorted_by_cached_key(|it| it.state().lacks_history) {
            outcome = outcome.and(self.take_arrears(&depot).await);
        }
        outcome.unwrap_or_else(|error| self.note_failure(TAKING_HISTORY, error));
        let changed = self.until(None, |view| (!view.lacks_history || links() != asked).then_some(()));
        let mut unsupplied = Vec::new();
        if timeout(ASK_AGAIN_AFTER, changed).await.is_err() {
            // Vans keep their own commits. The list moves on each time, past any that nobody has.
            let below = self.state.unsupplied.lock().first().copied();
            let listing = self.write(move |node| {
                let some = |below| Arrears::highest(&node.replica.session()?, below, MOST_SOUGHT_FROM_VANS);
                let next = node.replica.still_in_arrears(some(below)?)?;
                if next.is_empty() { node.replica.still_in_arrears(some(None)?) } else { Ok(next) }
            });
            unsupplied = listing.await?;
        }
        *self.state.unsupplied.lock() = unsupplied;
        Ok(())
    }

    pub(in crate::sync) fn has_no_source_of_history(&self) -> bool {
        self.view().lacks_history && !self.state.unsupplied.lock().is_empty()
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

    /// Gives it back when it may be asked for again.
    async fn ask_every_depot_for(&self, id: CommitId) -> Result<CommitId> {
        let mut lacking = vec![id];
        for depot in self.depots() {
            self.take_singly(&depot, &lacking).await?;
            lacking = self.write(|node| node.replica.still_in_arrears(lacking)).await?;
            self.update_peer(&depot, PeerState::plan_again);
        }
        sleep(ASK_AGAIN_AFTER).await;
        Ok(id)
    }

    /// Takes all that `source` has of them.
    pub(super) async fn take_arrears(&self, source: &Peer) -> Result<()> {
        let mut below = None;
        while self.view().lacks_history {
            let packs = if self.has_other_work() { 1 } else { PACKS_IN_A_ROUND };
            let listing = self.work(move |node| {
                // Merging needs the last of the disk more.
                if node.replica.room().is_tight_with(BYTES_PER_ROUND)? {
                    return if node.is_brief {
                        Err(Error::Store(larch_store::Error::Full))
                    } else {
                        Ok((Vec::new(), None))
                    };
                }
                let most = packs * limits().commits_packed_at_once;
                Ok((
                    Arrears::highest(&node.replica.session()?, below, most)?,
                    node.replica.history_to_come()?,
                ))
            });
            let (ids, Some(left)) = listing.await? else { break };
            let Some(&lowest) = ids.first() else { break };
            if self.is_brief {
                self.report(Event::Copying { done: left.of.saturating_sub(left.commits), total: left.of });
            }
            self.take_commits(source, ids).await?;
            below = Some(lowest);
        }
        Ok(())
    }

    /// Takes those `ascending` commits of mainline, and gives any that `source` lacks too.
    pub(super) async fn take_commits(
        &self,
        source: &Peer,
        ascending: Vec<CommitId>,
    ) -> Result<Vec<CommitId>> {
        let left = |ids| self.write(|node| node.replica.still_in_arrears(ids));
        let Some((&first, &last)) = ascending.first().zip(ascending.last()) else { return Ok(ascending) };
        self.gently(self.take_packs(source, [first, last])).await?;
        let lacking = left(ascending).await?;
        self.gently(self.take_old_commits(source, &lacking)).await?;
        let large = left(lacking).await?;
        let mut rest = &large[..];
        while !rest.is_empty() {
            let count = if self.has_other_work() { 2 } else { 16 * COMMITS_AT_ONCE };
            let (later, now) = rest.split_at(rest.len().saturating_sub(count));
            self.gently(self.take_singly(source, now)).await?;
            rest = later;
        }
        left(large).await
    }

    async fn take_singly(&self, source: &Peer, ascending: &[CommitId]) -> Result<()> {
        let fetches = stream::iter(ascending.to_vec()).map(|id| async move {
            let turn = self.state.taking.lock().entry(id).or_default().clone();
            let _alone = turn.lock().await;
            match self.fetch_in_any_form(source, id, None).await {
                Err(Error::MissingChange(_)) => Ok(()),
                Err(error) if source.may_have_yet_to_take(&error) => Ok(()),
                fetched => fetched,
            }
        });
        let outcome = fetches.buffer_unordered(COMMITS_AT_ONCE).try_collect().await;
        self.state.taking.lock().retain(|_, turn| Arc::strong_count(turn) > 1);
        outcome
    }

    async fn gently(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let started = Instant::now();
        work.await?;
        if self.has_other_work() {
            sleep(LONGEST_REST.min(started.elapsed() * REST_FACTOR)).await;
        }
        Ok(())
    }
}
