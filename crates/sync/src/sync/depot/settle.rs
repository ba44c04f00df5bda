//! A depot's side of a one-off `sync`, as the caller and as the server.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larch_core::replica::commits::Gate;
use larch_core::replica::succession::Stride;
use larch_core::replica::{inbox, next_step};
use larch_history::CommitId;
use tokio::time::timeout;

use crate::sync::depot::Depot;
use crate::sync::link::message::Settled;
use crate::sync::link::peer::Peer;
use crate::sync::view::View;
use crate::tables::ACCEPTED;
use crate::{Error, Result};

const STILL_READY_EVERY: Duration = Duration::from_secs(20);

impl Depot {
    /// Says how many commits cannot merge, although another depot has given all that it has.
    pub(in crate::sync) async fn sync_with(&self, peer: &Peer) -> Result<usize> {
        let brought = self.is_passing_copy.load(Relaxed).then(|| self.view());
        self.begin_sync(peer).await?;
        self.seek_ledgers(peer).await;
        self.round(peer).await?;
        if peer.is_depot() && self.view().lacks_history {
            Box::pin(self.take_arrears(peer)).await?;
            self.update_peer(peer, |state| state.steps.plan_again());
            self.round(peer).await?;
        }
        Box::pin(self.hand_over_ledgers(peer)).await?;
        self.update_branch(true).await?;
        let stuck = if peer.is_depot() { self.count_stuck(peer, brought.as_deref()).await? } else { 0 };
        self.forget_senders_that_lack().await;
        // A server merges in step with the other depots, which this process cannot see.
        if !self.work(|node| node.replica.attachments().is_served()).await?
            && Box::pin(self.merge_all()).await?
        {
            self.write(|node| node.publish_all()).await?;
            // Another depot has merged the same commits itself.
            if !peer.is_depot() {
                self.ask_to_settle(peer).await?;
            }
            self.update_branch(true).await?;
        }
        Ok(stuck)
    }

    /// A passing copy answers only for the commits that it has `brought`.
    async fn count_stuck(&self, depot: &Peer, brought: Option<&View>) -> Result<usize> {
        let waiting = || {
            self.work(|node| {
                let waiting = inbox(&Gate::review(&node.replica)?.0)?.waiting;
                Ok::<_, Error>(BTreeSet::from_iter(waiting.iter().map(|(held, _)| held.id)))
            })
        };
        let mut earlier = waiting().await?;
        earlier.retain(|id| brought.is_none_or(|view| view.inbox.contains_key(id)));
        if earlier.is_empty() {
            return Ok(0);
        }
        // A busy peer's commit may only have overtaken one that it needs. Another round brings all that it had by now.
        self.round(depot).await?;
        self.update_branch(true).await?;
        Ok(waiting().await?.intersection(&earlier).count())
    }

    pub(super) async fn round(&self, peer: &Peer) -> Result<()> {
        self.write(|node| node.publish_all()).await?;
        self.ask_to_settle(peer).await?;
        self.caught_up_with(peer).await
    }

    /// Waits until this depot has all the commits that the peer has now. The peer may go on for ever.
    async fn caught_up_with(&self, peer: &Peer) -> Result<()> {
        let news_heard = peer.state().news_heard;
        self.until_done(peer, |view| {
            let is_planned = peer.state().steps.planned_after_news >= Some(news_heard);
            !peer.is_depot() || is_planned || self.unplanned(peer, view).is_none()
        })
        .await?;
        self.until_pulled(peer).await
    }

    pub(in crate::sync) async fn settle_a_sync(&self, peer: &Peer) -> Result<(Settled, bool)> {
        self.settle(peer).await
    }

    /// Takes all that the peer offered, and merges and publishes it. Also says whether this depot's own saves went
    /// with that.
    pub(super) async fn settle(&self, peer: &Peer) -> Result<(Settled, bool)> {
        let _hurry = self.state.hurry.clone();
        let (is_sealed, mut commits_stuck) = (self.begin_settling().await?, 0);
        self.caught_up_with(peer).await?;
        self.forget_senders_that_lack().await;
        if !self.is_brief {
            self.wake();
            self.until_ready_work_has_merged(peer).await?;
            let View { mainline, commits, .. } = *self.view();
            self.until_done(peer, |view| {
                view.is_published()
                    || view.head.is_some_and(|head| head.claim.to == mainline || head.claim.commits > commits)
            })
            .await?;
            self.update_branch_unless_held(true).await?;
            let view = self.view();
            commits_stuck = view.inbox_of(peer.name()).count() as u64;
            let may_wait = commits_stuck > 0 || !view.accepted.is_empty();
            if may_wait && self.claims.lock().is_empty() {
                self.seek(self.missing().await?);
            }
        }
        Ok((self.finish_settling(peer, commits_stuck).await, is_sealed))
    }

    /// A commit may be barred or held meanwhile, and then stays in the inbox of a depot that only follows.
    async fn until_ready_work_has_merged(&self, peer: &Peer) -> Result<()> {
        let ready_now = || {
            self.state.ready.fresh(self.work(|node| {
                let (session, _) = Gate::review(&node.replica)?;
                let ready = inbox(&session)?.ready;
                let ready = Gate::open(&node.replica, &session)?.without_barred(ready)?;
                Ok::<_, Error>(BTreeSet::from_iter(ready.iter().map(|held| held.id)))
            }))
        };
        let mut ready = BTreeSet::clone(&*ready_now().await?);
        self.refresh().await?;
        loop {
            let has_merged = |view: &View| ready.iter().all(|id| !view.inbox.contains_key(id));
            let ended =
                self.until_done(peer, |view| has_merged(view) || !view.unmergeable.is_disjoint(&ready));
            timeout(STILL_READY_EVERY, ended).await.unwrap_or(Ok(()))?;
            if has_merged(&self.view()) {
                return Ok(());
            }
            ready = &ready & &*ready_now().await?;
            self.merge_if_unknown_to_leader(ready.clone()).await?;
        }
    }

    /// A depot that is out of reach may have merged commits which the leader bars or holds. The leader hears of that
    /// only from a mainline, so this depot takes one step itself.
    async fn merge_if_unknown_to_leader(&self, overdue: BTreeSet<CommitId>) -> Result<()> {
        let linked = Vec::from_iter(self.depots().iter().map(|depot| depot.certificate.key()));
        let wanted = self.size_of_next_step(&self.view());
        self.write(move |node| {
            for id in overdue {
                if ACCEPTED.get(&node.replica.session()?, &id)?.is_some_and(|depot| !linked.contains(&depot))
                {
                    return node
                        .merge(Stride::Step, |session, old| next_step(session, old, wanted))
                        .map(drop);
                }
            }
            Ok(())
        })
        .await
    }
}
