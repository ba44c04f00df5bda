//! Keeping the record of deleted keys up to date, with the lists that only a depot has.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use super::Node;
use crate::Result;
use crate::history::deletions::{Deleted, Deletions};
use crate::replica::current;
use crate::replica::deletions::fold_deletions;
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
            tracing::debug!(%error, "some deleted keys stay unknown");
        }
    }

    async fn ask_for_lists(&self, depot: &Peer) -> Result<()> {
        let mut after = None;
        loop {
            let wanted = self.work(move |node| {
                let session = node.replica.session()?;
                Deletions::to_ask_for(&session, current(&session)?.mainline.ledger, after)
            });
            let commits = wanted.await?;
            if commits.is_empty() {
                return Ok(());
            }
            let lists: Vec<Option<Deleted>> =
                ask(&depot.caller, &Request::Deleted { commits: commits.clone() }).await?;
            let Some(&last) = commits.iter().take(lists.len()).next_back() else { return Ok(()) };
            after = Some(last);
            let storing = self.work(move |node| -> Result<()> {
                let (session, answers) = (node.replica.session()?, commits.into_iter().zip(lists));
                let batch = Deletions::hear(&session, answers.filter_map(|(id, list)| Some((id, list?))))?;
                Ok(session.commit(batch).map(drop)?)
            });
            storing.await?;
        }
    }
}
