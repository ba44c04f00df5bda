//! Noting what the links know of work on its way, for `status`.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use crate::history::CommitId;
use crate::replica::{Ahead, Holder};
use crate::sync::Node;
use crate::sync::link::peer::Peer;

/// One write covers all that was heard meanwhile.
const STORE_EVERY: Duration = Duration::from_secs(1);

impl Node {
    /// Notes the commits that `peer` says it has taken, and how long its mainline is.
    pub(in crate::sync) fn hear_progress(&self, peer: &Peer, taken: Vec<CommitId>) {
        if self.replica.is_depot() {
            return;
        }
        let (view, commits) = (self.view(), peer.state().commits());
        let mut heard = self.underway.lock();
        heard.note_mainline(Ahead { peer: peer.name().into(), commits });
        for commit in taken.into_iter().filter(|commit| view.inbox.contains_key(commit)) {
            heard.note_holder(commit, Holder { name: peer.name().into(), role: peer.certificate.role() });
            self.wake();
        }
    }

    pub(in crate::sync) async fn keep_storing_underway(&self) -> Infallible {
        let mut changed = Box::pin(self.next_change());
        loop {
            sleep(STORE_EVERY).await;
            changed.await;
            changed = Box::pin(self.next_change());
            self.store_underway().await;
        }
    }

    /// A failure here, as on a full disk, must not stop the work that it describes.
    pub(in crate::sync) async fn store_underway(&self) {
        let mut heard = std::mem::take(&mut *self.underway.lock());
        let peers = self.peers();
        for peer in &peers {
            if let Err(error) = self.note_custody(peer).await {
                tracing::debug!(%error, "cannot note who has which commits");
            }
        }
        if self.replica.is_depot() && peers.iter().any(|peer| !peer.state().has_nothing_to_pull()) {
            for commit in self.needed().await.unwrap_or_default() {
                let sender = peers.iter().find(|peer| {
                    let state = peer.state();
                    state.wanted.contains(&commit) || state.pulling.contains(&commit)
                });
                heard.senders.extend(sender.map(|peer| (commit, peer.name().into())));
            }
        }
        if heard != Default::default()
            && let Err(error) = self.work(|node| heard.store(&node.replica.session()?)).await
        {
            tracing::debug!(%error, "cannot note what is on its way");
        }
    }
}
