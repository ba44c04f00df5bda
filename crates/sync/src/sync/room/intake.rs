//! Counting what comes over a link against its author's share of this disk.

use std::time::Duration;

use larch_core::replica::room::{DiskBudget, Share};
use larch_history::Commit;
use tokio::time::sleep;

use crate::Result;
use crate::sync::Node;
use crate::sync::link::peer::Peer;

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Node {
    /// Counts a delta of so many bytes, or refuses it. What a depot sends is in mainline, or soon will be.
    pub(in crate::sync) async fn share_of_room(
        &self,
        peer: &Peer,
        commit: &Commit,
        bytes: u64,
    ) -> Result<Option<Share>> {
        if peer.is_depot() || bytes == 0 {
            return Ok(None);
        }
        self.ask_budget(peer, commit, move |room, commit| room.reserve_for_commit(commit, bytes))
            .await
            .map(Some)
    }

    /// Nobody knows the size of trees beforehand, so they are counted as they come.
    pub(in crate::sync) async fn within_room<T>(
        &self,
        peer: &Peer,
        commit: &Commit,
        fetching: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if peer.is_depot() {
            return fetching.await;
        }
        let newly_received = || {
            let received = peer.caller.traffic().received;
            received.saturating_sub(std::mem::replace(&mut peer.state().counted_as_trees, received))
        };
        let count = || {
            let bytes = newly_received();
            self.ask_budget(peer, commit, move |room, commit| room.count_trees(commit, bytes))
        };
        newly_received();
        count().await?;
        let watching = async {
            loop {
                sleep(LOOK_EVERY).await;
                count().await?;
            }
        };
        let fetched =
            tokio::select! { biased; fetched = fetching => fetched?, refused = watching => return refused };
        count().await.map(|()| fetched)
    }

    async fn ask_budget<T: Send + 'static>(
        &self,
        peer: &Peer,
        commit: &Commit,
        ask: impl FnOnce(DiskBudget, &Commit) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let asked = commit.clone();
        let answer = self.work(move |node| ask(node.replica.room(), &asked)).await;
        if answer.as_ref().is_err_and(|it| it.is_full_disk()) && commit.summary.author != peer.name() {
            peer.state().too_large.insert(commit.id());
        }
        answer
    }
}
