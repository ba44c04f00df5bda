//! Getting the ledger that a commit names, once however many commits name it.

use larch_store::Session;
use larch_tree::Hash;

use crate::Result;
use crate::history::{Commit, Ledger};
use crate::sync::Node;
use crate::sync::link::peer::Peer;

/// The ledger that a link brought last. It is locked during a fetch, so that each can start from the one before.
pub type LastLedger = tokio::sync::Mutex<Option<Hash>>;

impl Node {
    /// The commit's ledger, which has about `length` entries, and a session that keeps it.
    pub(in crate::sync) async fn ledger_named_by(
        &self,
        peer: &Peer,
        commit: &Commit,
        length: u64,
    ) -> Result<(Session, Ledger)> {
        if let Some(found) = self.kept_ledger(commit)? {
            return Ok(found);
        }
        self.next_ledger(peer, commit, length, &mut *peer.last_ledger.lock().await).await
    }

    /// The same, for a caller that holds the link's [`LastLedger`].
    pub(super) async fn next_ledger(
        &self,
        peer: &Peer,
        commit: &Commit,
        length: u64,
        last: &mut Option<Hash>,
    ) -> Result<(Session, Ledger)> {
        self.rebuild_ledger(commit.ledger).await?;
        if let Some(found) = self.kept_ledger(commit)? {
            return Ok(found);
        }
        let (mut sessions, previous) = (vec![self.replica.session()?], *last);
        let reader = sessions[0].clone();
        let nearest = self.work(move |node| node.nearest_ledger(&reader, previous, length)).await?;
        let ledger = Ledger(self.fetch_tree(peer, commit.ledger, nearest.0, &mut sessions).await?);
        let commit = commit.clone();
        // The job owns every session, since it carries on if the link closes.
        let kept = self.work(move |node| node.keep_ledger(&sessions, &commit, ledger, nearest)).await?;
        *last = Some(ledger.hash());
        Ok(kept)
    }
}
