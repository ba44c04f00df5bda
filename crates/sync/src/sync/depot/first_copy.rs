//! Cloning a depot. It takes mainline as a van does, and then its commits, or leaves most of a long history for later.

use std::collections::BTreeSet;

use futures::TryFutureExt;
use larch_core::replica::members::doubted::DoubtsPage;

use crate::exchange::joining::{forget_mainline, lacking_changes};
use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::van::follow::{Follower, Following};
use crate::{Error, Result};

impl Depot {
    pub(in crate::sync) async fn take_first_copy(&self, source: &Peer) -> Result<()> {
        let follower = self.with(Following::read(&self.replica)?);
        self.begin_sync(source).await?;
        self.copy_from(source, &follower).await?;
        if !self.view().inbox.is_empty() || !source.state().sought.is_empty() {
            self.offer_everything(source).await?;
            self.copy_from(source, &follower).await?;
        }
        Box::pin(self.inherit_doubts(source).and_then(|()| self.inherit_dates(source))).await?;
        follower.take_word_of(source).await
    }

    async fn inherit_doubts(&self, source: &Peer) -> Result<()> {
        let mut next = Some(String::new());
        while let Some(after) = next {
            let page: DoubtsPage = ask(&source.caller, &Request::Doubts { after }).await?;
            next = self.write(move |depot| page.store(&depot.replica.session()?)).await?;
        }
        Ok(())
    }

    /// Mainline is not followed while history comes, or a busy source would bring more commits in each round trip.
    async fn copy_from(&self, source: &Peer, follower: &Follower) -> Result<()> {
        follower
            .during(async {
                self.ask_to_settle(source).await?;
                follower.caught_up_with(source).await
            })
            .await?;
        if self.fetch_history(source).await? {
            return Ok(());
        }
        // The clone's seed, or an earlier try, has given it a mainline that is ahead of its source.
        self.write(|node| forget_mainline(&node.replica)).await?;
        source.state().source.try_again();
        follower.during(follower.caught_up_with(source)).await?;
        let lacks = || {
            Error::Peer(format!("{} lacks commits of its own mainline; clone another depot", source.name()))
        };
        self.fetch_history(source).await?.then_some(()).ok_or_else(lacks)
    }

    /// A depot holds the change of every commit in its mainline. False if the peer does not have them all.
    async fn fetch_history(&self, depot: &Peer) -> Result<bool> {
        if self.view().lacks_history || depot.state().lacks_history {
            return Box::pin(self.take_indexes_and_recent_commits(depot)).await;
        }
        let lacking = self.work(|node| lacking_changes(&node.replica.session()?)).await?;
        self.take_old_commits(depot, &lacking).await?;
        let mut asked = BTreeSet::new();
        // A step that was being stored may still move mainline.
        loop {
            let lacking = self.work(|node| lacking_changes(&node.replica.session()?)).await?;
            if lacking.is_empty() || lacking.iter().any(|id| asked.contains(id)) {
                return Ok(lacking.is_empty());
            }
            asked = BTreeSet::from_iter(lacking);
            self.update_peer(depot, |state| state.wanted.add(&asked));
            self.until_pulled(depot).await?;
        }
    }
}
