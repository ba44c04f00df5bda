//! One whole exchange with one peer: what both ends of `sync` do in either role.

use larch_history::MainlineId;
use larch_net::{Link, Traffic};
use larch_trust::Refusal;

use crate::Result;
use crate::sync::Node;
use crate::sync::link::message::{Request, Settled, ask};
use crate::sync::link::peer::Peer;
use crate::sync::role::Acting;
use crate::sync::view::View;

/// What one exchange did.
#[derive(Clone, Debug)]
pub struct Synced {
    /// The peer's name.
    pub peer: String,
    /// This replica's mainline afterwards.
    pub mainline: MainlineId,
    /// How many commits that gained.
    pub commits_gained: u64,
    /// Commits here that are not in it yet.
    pub commits_waiting: usize,
    /// How many of those the peer, a depot, was given and could not merge. They were built on commits that it
    /// lacks, and wait there until some replica brings those. The sync has not finished its job while there are any.
    pub commits_stuck: usize,
    /// The holds that this van's work waits for. Its commits from there on count as stuck.
    pub held: Vec<crate::Hold>,
    /// Tags that keep a mainline from before a write-off, which took values from it that are nowhere else.
    pub write_off_tags: Vec<String>,
    /// Whether the peer ended on the same mainline. If not, depots have yet to merge the two.
    pub is_same_mainline: bool,
    /// If the peer is a depot: what this replica holds and that one lacks. Do not retire a depot while there is any.
    pub unconfirmed: crate::Unconfirmed,
    /// Bytes on the link.
    pub traffic: Traffic,
}

impl Node {
    /// Syncs both ways with the peer on `link`, and merges mainline into the default branch.
    /// The node must be [`brief`](Node::brief).
    pub async fn exchange(&self, link: Link) -> Result<Synced> {
        let is_cloned = self.view().branch.is_some();
        self.visit(link, async |peer| {
            tokio::select! { biased;
                synced = self.drive(peer, is_cloned) => synced,
                // A clone has no crew to make room for.
                never = self.mind_downloads(), if is_cloned => match never {},
            }
        })
        .await
    }

    async fn drive(&self, peer: &std::sync::Arc<Peer>, is_cloned: bool) -> Result<Synced> {
        let commits_before = self.view().commits;
        if peer.is_device() {
            return Err(crate::Error::Invalid(format!(
                "{} is a device, so run the sync from there",
                peer.name()
            )));
        }
        let mut handed_over = None;
        let commits_stuck = match self.acting() {
            Acting::Van(van) => match self.as_device() {
                Some(device) => device.sync_with(peer).await?,
                None => van.follower().during(van.sync_with(peer)).await?,
            },
            Acting::Depot(depot) if !is_cloned => depot.take_first_copy(peer).await.map(|()| 0)?,
            Acting::Depot(depot) if peer.is_depot() => handed_over.insert(depot.hand_over(peer).await?).0,
            Acting::Depot(depot) => depot.sync_with(peer).await?,
        };
        self.store_underway().await;
        let unconfirmed = match handed_over {
            Some((_, left)) => left,
            None if is_cloned => Box::pin(self.porter().sync_with(peer)).await?,
            // Last, so that a clone has every purge that its source has when it ends.
            None => Box::pin(self.porter().level_purges_if_any(peer)).await.map(|_| Default::default())?,
        };
        let write_off_tags = self.work(|node| node.replica.write_off_tags()).await?;
        let is_held = self.view().is_work_held;
        let held = if is_held { self.work(|node| node.replica.review().holds()).await? } else { Vec::new() };
        let view = self.view();
        // The peer notes how this replica stood at parting.
        peer.told.lock().is_parting = true;
        self.announce(peer, &view);
        Ok(Synced {
            peer: peer.name().into(),
            mainline: view.mainline,
            commits_gained: view.commits.saturating_sub(commits_before),
            commits_waiting: view.inbox.len(),
            commits_stuck,
            held,
            write_off_tags,
            is_same_mainline: peer.state().mainline() == view.mainline,
            unconfirmed,
            traffic: peer.caller.traffic(),
        })
    }

    /// Takes what the peer offers at first, and then seals this replica's saves.
    pub(super) async fn begin_sync(&self, peer: &Peer) -> Result<()> {
        self.until(Some(peer), |_| (peer.state().news_heard > 0).then_some(())).await;
        self.until_pulled(peer).await?;
        if self.view().branch.is_some() {
            self.update_branch(true).await?;
        }
        Ok(())
    }

    /// Has the peer take all that it was offered, and waits for its news of that.
    pub(super) async fn ask_to_settle(&self, peer: &Peer) -> Result<()> {
        self.announce(peer, &self.view());
        let Settled { news_sent, .. } = ask::<Result<_, Refusal>>(&peer.caller, &Request::Settle).await??;
        self.until(Some(peer), |_| (peer.state().news_heard >= news_sent).then_some(())).await;
        Ok(())
    }

    /// The serving end first seals its own saves. False if it cannot, because a user holds their branch.
    pub(super) async fn begin_settling(&self) -> Result<bool> {
        self.refresh().await?;
        Ok(!self.view().has_saves() || self.update_branch_unless_held(true).await?)
    }

    pub(super) async fn finish_settling(&self, peer: &Peer, commits_stuck: u64) -> Settled {
        if peer.is_brief {
            self.note_custody(peer).await.ok();
        }
        Settled { news_sent: self.announce(peer, &self.view()), commits_stuck }
    }

    pub(super) async fn until_pulled(&self, peer: &Peer) -> Result<()> {
        let mut offers = peer.state().offers_in_hand();
        self.until_done(peer, |_| offers.have_ended(&peer.state())).await
    }

    /// Waits for `is_done`, or fails with whatever has gone wrong with the peer's work or the node's.
    pub(super) async fn until_done(&self, peer: &Peer, mut is_done: impl FnMut(&View) -> bool) -> Result<()> {
        let failures_before = self.failure.lock().0;
        self.until(Some(peer), |view| {
            let is_done = is_done(view);
            let own =
                Some(self.failure.lock().clone()).filter(|(count, _)| *count > failures_before && !is_done);
            let failure = peer.state().failure.take().or(own.and_then(|(_, failure)| failure));
            failure.map(|failure| failure.raise()).or(is_done.then_some(Ok(())))
        })
        .await
    }
}
