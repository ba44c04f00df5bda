//! Keeping the record of deleted keys up to date, with the lists that only a depot has.

use std::convert::Infallible;
use std::time::Duration;

use larch_core::replica::current;
use larch_core::replica::deletions::fold_deletions;
use larch_history::deletions::{Lists, ListsWanted};
use tokio::time::sleep;

use super::Node;
use crate::Result;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::view::View;

/// Steps come in bursts, and each round may end with a write to the disk.
const REST: Duration = Duration::from_secs(5);

impl Node {
    pub(super) async fn keep_deletions(&self) -> Infallible {
        let standing = |view: &View| (view.mainline, self.depots().first().map(|it| it.caller.clone()));
        loop {
            sleep(REST).await;
            if self.has_steps_to_finish() {
                continue;
            }
            let before = standing(&self.view());
            self.learn_deletions(self.depots().first().map(|depot| &**depot)).await;
            self.until(None, |view| (standing(view) != before).then_some(())).await;
        }
    }

    /// A failure costs only refusals until the next try, so it stops no sync.
    pub(super) async fn learn_deletions(&self, depot: Option<&Peer>) {
        self.work(|node| fold_deletions(&node.replica)).await;
        if let Some(depot) = depot
            && let Err(error) = self.ask_for_lists(depot).await
        {
            self.replica.carry_on_after("learning of deleted keys", &error);
        }
    }

    async fn ask_for_lists(&self, depot: &Peer) -> Result<()> {
        let mut after = None;
        loop {
            let wanted = self.work(move |node| {
                let session = node.replica.session()?;
                ListsWanted::after(&session, current(&session)?.mainline.ledger, after)
            });
            let wanted = wanted.await?;
            if wanted.commits.is_empty() {
                return Ok(());
            }
            let lists: Lists = ask(&depot.caller, &Request::Deleted { wanted: wanted.clone() }).await?;
            let Some(&last) = wanted.commits.iter().take(lists.by_commit.len()).next_back() else {
                return Ok(());
            };
            after = Some(last);
            let storing = self.work(move |node| -> Result<()> {
                let session = node.replica.session()?;
                let batch = wanted.hear(&session, current(&session)?.mainline, lists)?;
                Ok(batch.map(|batch| session.commit(batch)).transpose().map(drop)?)
            });
            storing.await?;
        }
    }
}
