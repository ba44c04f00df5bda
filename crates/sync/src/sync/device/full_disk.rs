//! A device keeps its commits until a slice shows that they have merged. They may have taken that slice's room.

use std::collections::BTreeSet;
use std::sync::Arc;

use larch_core::replica::Locked;
use larch_core::replica::coverage::DeviceStanding;

use super::Device;
use super::message::{Answer, Ask};
use crate::Result;
use crate::sync::link::peer::Peer;
use crate::tables::BRANCHES;

impl Device {
    /// Takes that slice into the store's reserve, and pays the reserve back with the commits' room. Says whether it did.
    pub(super) async fn free_commits(&self, depot: &Peer) -> bool {
        let freeing = Box::pin(self.try_to_free_commits(depot));
        freeing
            .await
            .inspect_err(|error| self.replica.carry_on_after("freeing delivered commits", error))
            .unwrap_or(false)
    }

    async fn try_to_free_commits(&self, depot: &Peer) -> Result<bool> {
        let may_help = self.work(|device| device.replica.holdings().has_large_commits_among(|_| true));
        if self.state.borrowings.lock().are_spent() || !may_help.await? {
            return Ok(false);
        }
        // A round takes this before the branch's lock.
        let _turn = self.state.turn.lock().await;
        self.borrow_for_a_mainline(&self.state.borrowings, |turn| self.take_slice_with_commits(depot, turn))
            .await
    }

    /// Moves the branch onto the depot's mainline, if that has merged large commits that are needed here until then.
    async fn take_slice_with_commits(&self, depot: &Peer, turn: Arc<Locked>) -> Result<bool> {
        let before = self.view().branch.map(|branch| branch.mainline);
        // A delta would have every commit's edits written again. The branch has them already, so trees are compared with it.
        let reading = self.work(|device| -> Result<_> {
            let session = device.replica.session()?;
            let shown = BRANCHES.get(&session, &device.replica.default_branch().into())?;
            Ok(Arc::new(DeviceStanding {
                seed: shown.map(|it| it.working),
                ..DeviceStanding::read(session)?
            }))
        });
        let standing = reading.await?;
        let ask = Ask { wants_newest: true, ..Ask::of(&standing, &BTreeSet::new()) };
        let mut answer = self.ask(depot, &ask).await?;
        let mut unmerged = standing.outgoing.clone();
        if let Answer::Newer { offer, .. } = &mut answer {
            (offer.delta, offer.own_work) = (None, Vec::new());
            unmerged.retain(|id| offer.entries.get(id).is_none_or(|entry| entry.is_empty()));
        }
        let is_merged = move |id: &_| !unmerged.contains(id);
        if !self.work(move |device| device.replica.holdings().has_large_commits_among(is_merged)).await? {
            return Ok(false);
        }
        self.take_answer(depot, &standing, ask, answer).await?;
        drop(standing);
        self.write(move |device| device.update_branch_under(&turn, false)).await?;
        Ok(self.view().branch.map(|branch| branch.mainline) != before)
    }
}
