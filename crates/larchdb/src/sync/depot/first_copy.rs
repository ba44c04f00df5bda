//! Cloning a depot. It takes mainline as a van does, and then its commits, or leaves most of a long history for later.

use std::collections::BTreeSet;

use futures::future::try_join;
use itertools::Itertools;
use larch_store::Batch;

use crate::exchange::joining::{forget_mainline, lacking_changes};
use crate::history::index::Tiers;
use crate::limits::limits;
use crate::replica::current;
use crate::replica::inherited_dates::InheritedDates;
use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::van::follow::{Follower, Following};
use crate::tables::INHERITED_DATES;
use crate::{Error, Result};

/// Large commits would keep the new depot waiting, and it can fetch any that it turns out to need.
const MOST_RECENT_EDITS: u64 = 100_000;

impl Depot {
    pub(in crate::sync) async fn take_first_copy(&self, source: &Peer) -> Result<()> {
        let follower = self.with(Following::read(&self.replica)?);
        self.begin_sync(source).await?;
        self.copy_from(source, &follower).await?;
        if !self.view().inbox.is_empty() || !source.state().sought.is_empty() {
            self.offer_everything(source).await?;
            self.copy_from(source, &follower).await?;
        }
        follower.take_word_of(source).await
    }

    async fn take_dates(&self, source: &Peer) -> Result<()> {
        let (session, mut dates) = (self.open_session().await?, InheritedDates::default());
        loop {
            let (page, is_last): (Vec<_>, bool) =
                match ask(&source.caller, &Request::Dates { already: dates.count() }).await {
                    // Larch 0.3 does not know the request. Some of the dates would give wrong answers for the rest.
                    Err(Error::Net(larch_net::Error::Refused(_))) => return Ok(()),
                    page => page?,
                };
            let writer = session.clone();
            dates = self.work(move |_| dates.with(&writer, &page)).await?;
            if is_last {
                let mut batch = Batch::default();
                INHERITED_DATES.set(&mut batch, &(), &dates);
                return self.write(move |_| Ok(session.commit(batch)?)).await;
            }
        }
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
        let view = self.view();
        if view.commits >= limits().commits_left_for_later
            || view.lacks_history
            || depot.state().lacks_history
        {
            match try_join(self.take_indexes_and_recent_commits(depot), self.take_dates(depot)).await {
                // Larch 0.3 does not know the request.
                Err(error @ Error::Net(larch_net::Error::Refused(_))) if !depot.state().lacks_history => {
                    tracing::debug!(%error, "history cannot be left for later");
                    self.take_arrears(depot).await?;
                }
                taken => return taken.map(|(has_all, ())| has_all),
            }
        }
        let lacking = self.work(|node| lacking_changes(&node.replica.session()?)).await?;
        if lacking.len() >= limits().commits_packed_at_once {
            self.take_old_commits(depot, &lacking).await?;
        }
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

    /// The recent ones are those that no tier has, and a pack's worth of the newest. False if the source has not merged
    /// all of this mainline.
    async fn take_indexes_and_recent_commits(&self, source: &Peer) -> Result<bool> {
        loop {
            let (session, own) = self.open_mainline().await?;
            let Some(copied) = self.copy_indexes(source, own.ledger, vec![session]).await? else {
                return Ok(false);
            };
            if self.write(|node| node.adopt_indexes(copied)).await? {
                break;
            }
        }
        let listing = self.work(|node| {
            let session = node.replica.session()?;
            let (ledger, indexed) = (current(&session)?.mainline.ledger, Tiers::read(&session)?.end());
            let mut edits = 0u64;
            let newest =
                ledger.commits(&session, &[]).rev().take(limits().commits_packed_at_once).take_while(|it| {
                    edits = edits.saturating_add(it.as_ref().map_or(0, |(_, summary)| summary.edits));
                    edits <= MOST_RECENT_EDITS
                });
            let recent = ledger.gained_since(&session, indexed).chain(newest);
            recent.map_ok(|(id, _)| id).collect::<Result<BTreeSet<_>>>()
        });
        self.take_commits(source, Vec::from_iter(listing.await?)).await.map(|_| true)
    }
}
