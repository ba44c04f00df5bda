//! A van's side of a one-off `sync`, as the caller and as the server.

use larch_core::replica::{OwnWork, commit_if_any, current};
use larch_store::Batch;

use crate::sync::link::message::Settled;
use crate::sync::link::peer::Peer;
use crate::sync::van::Van;
use crate::sync::van::follow::Follower;
use crate::sync::view::View;
use crate::{Error, Result};

impl Van {
    /// Says how many of the crew's commits, and of those that it has merged, a depot was offered and could not merge.
    pub(in crate::sync) async fn sync_with(&self, peer: &Peer) -> Result<usize> {
        let (is_cloned, is_at_depot) = (self.view().branch.is_some(), peer.is_depot());
        self.begin_sync(peer).await?;
        let mut offered = self.view();
        if let Err(error) = self.round(peer).await {
            // A depot that cannot take this van's work still has a mainline for it.
            if matches!(error, Error::Net(larch_net::Error::Refused(_))) && is_cloned && is_at_depot {
                peer.state().has_refused_this_sync = self.is_brief;
                self.work(|node| larch_core::replica::undo::Tip::note_refused(&node.replica)).await;
                self.follower().caught_up_with(peer).await?;
                self.update_branch(true).await?;
            }
            return Err(error);
        }
        let is_level = peer.state().mainline() == self.view().mainline;
        let (has_unmerged, is_seeking) = (!self.view().inbox.is_empty(), !self.sought_upstream().is_empty());
        if is_at_depot && (!is_level || has_unmerged || is_seeking) {
            // A depot with this van's mainline has its merged commits, or names those that it has lost.
            if is_seeking || !is_level && (has_unmerged || peer.lacks_some_of(&self.view())) {
                self.offer_everything(peer).await?;
            }
            self.round(peer).await?;
        }
        if is_cloned {
            self.update_branch(true).await?;
            if self.speak_up_now(peer).await? {
                offered = self.view();
                self.round(peer).await?;
                self.update_branch(true).await?;
            }
        }
        self.follower().take_word_of(peer).await?;
        Box::pin(self.learn_deletions(is_at_depot.then_some(peer))).await;
        if !is_at_depot {
            return Ok(0);
        }
        let stuck = if is_cloned {
            self.count_stuck_at(peer, &offered).await?
        } else {
            let listing = self.write(|node| {
                let (session, mut batch) = (node.replica.session()?, Batch::default());
                let ledger = current(&session)?.mainline.ledger;
                node.replica.holdings().await_first_copies(&session, &mut batch, ledger)?;
                commit_if_any(&session, batch)
            });
            listing.await.map(|()| 0)?
        };
        // Last, since a step may have arrived during any of the questions above.
        self.take_for_safekeeping(peer, &mut Default::default()).await?;
        Ok(stuck)
    }

    async fn count_stuck_at(&self, peer: &Peer, offered: &View) -> Result<usize> {
        let own = self.work(|node| OwnWork::read(&node.replica, &node.replica.session()?)).await?;
        let waiting = own.commits.into_keys().filter(|id| offered.inbox.contains_key(id));
        match self.count_unmerged_at(peer, waiting.collect()).await? {
            0 => self.count_own_merged_lacking_at(peer).await,
            stuck => Ok(stuck),
        }
    }

    async fn round(&self, peer: &Peer) -> Result<()> {
        self.look_for_sought().await?;
        self.ask_to_settle(peer).await?;
        self.follower().caught_up_with(peer).await
    }

    /// Takes all that the peer has.
    pub(in crate::sync) async fn settle(&self, peer: &Peer) -> Result<Settled> {
        self.begin_settling().await?;
        self.follower().caught_up_with(peer).await?;
        // The peer hangs up on the answer, so nothing can be left to the tasks that would do it later.
        self.look_for_sought().await?;
        if peer.is_depot() && peer.lacks_some_of(&self.view()) {
            self.offer_everything(peer).await?;
        }
        Ok(self.finish_settling(peer, 0).await)
    }
}

impl Follower {
    /// Follows mainline for as long as `errand` runs.
    pub(in crate::sync) async fn during<T>(&self, errand: impl Future<Output = Result<T>>) -> Result<T> {
        let following = async {
            loop {
                self.follow().await?;
            }
        };
        tokio::select! { biased; done = errand => done, failed = following => failed }
    }

    /// Waits until this replica has all that it will take of what the peer has now. The peer may go on for ever.
    pub(in crate::sync) async fn caught_up_with(&self, peer: &Peer) -> Result<()> {
        let (target, commits) = {
            let state = peer.state();
            (state.mainline(), state.commits())
        };
        self.until_done(peer, |view| {
            let state = peer.state();
            let has_tried =
                |id| id == view.mainline || view.reached.contains(&id) || state.source.is_out_of_reach(id);
            has_tried(target) || has_tried(state.mainline()) || view.commits > commits
        })
        .await?;
        self.until_pulled(peer).await
    }

    /// A seeded clone may be done before it has stored the depot's word for its mainline.
    pub(in crate::sync) async fn take_word_of(&self, peer: &Peer) -> Result<()> {
        let unvouched = peer.state().head.filter(|_| !self.view().is_published());
        if let Some(head) = unvouched {
            self.write(move |node| node.adopt_head(&head)).await?;
        }
        Ok(())
    }
}
