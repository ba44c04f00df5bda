//! Getting the ledger that a commit names, once however many commits name it.

use std::collections::BTreeMap;

use larch_history::{Commit, CommitId, HeldCommit, Ledger};
use larch_store::Session;
use larch_tree::Hash;

use crate::Result;
use crate::exchange::ledgers::ledger_from_earlier_commits;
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
        self.next_ledger(peer, commit, length, &mut *peer.last_ledger.lock().await, &mut BTreeMap::new())
            .await
    }

    /// The same, for a caller that holds the link's [`LastLedger`]. Commits that came `along` may save fetching it.
    pub(super) async fn next_ledger(
        &self,
        peer: &Peer,
        commit: &Commit,
        length: u64,
        last: &mut Option<Hash>,
        along: &mut BTreeMap<CommitId, HeldCommit>,
    ) -> Result<(Session, Ledger)> {
        self.rebuild_ledger(commit.ledger).await?;
        if let Some(found) = self.kept_ledger(commit)? {
            return Ok(found);
        }
        let (mut sessions, previous) = (vec![self.replica.session()?], *last);
        let (reader, commit, mut others) = (sessions[0].clone(), commit.clone(), std::mem::take(along));
        let sought = commit.clone();
        let guessing = self.work(move |node| -> Result<_> {
            let nearest = node.nearest_ledger(&reader, previous, length)?;
            let guess = ledger_from_earlier_commits(&reader, (&sought, length), nearest, &mut others)?;
            Ok((nearest, guess, others))
        });
        let (nearest, guess, others) = guessing.await?;
        *along = others;
        let ledger = match guess {
            Some(ledger) => ledger,
            None => Ledger(self.fetch_tree(peer, commit.ledger, nearest.0, &mut sessions).await?),
        };
        // The job owns every session, since it carries on if the link closes.
        let kept = self.work(move |node| node.keep_ledger(&sessions, &commit, ledger, nearest)).await?;
        *last = Some(ledger.hash());
        Ok(kept)
    }
}
