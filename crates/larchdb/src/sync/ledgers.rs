//! Getting the ledger that a commit names, once however many commits name it.

use larch_store::{Batch, Session};
use larch_tree::Hash;

use super::Node;
use super::peer::Peer;
use crate::Result;
use crate::history::{Commit, KeptLedger, Ledger, tables};
use crate::replica::current;

/// The ledger that a link brought last. It is locked during a fetch, so that each can start from the one before.
pub type LastLedger = tokio::sync::Mutex<Option<Hash>>;

impl Node {
    /// The commit's ledger, which has about `length` entries, and a session that keeps it.
    pub(super) async fn ledger_named_by(
        &self,
        peer: &Peer,
        commit: &Commit,
        length: u64,
    ) -> Result<(Session, Ledger)> {
        if let Some(found) = self.kept_ledger(commit)? {
            return Ok(found);
        }
        let mut last = peer.last_ledger.lock().await;
        if let Some(found) = self.kept_ledger(commit)? {
            return Ok(found);
        }
        let (mut sessions, previous) = (vec![self.replica.session()?], *last);
        let reader = sessions[0].clone();
        let nearest = self.work(move |node| node.nearest_ledger(&reader, previous, length)).await?;
        let ledger = Ledger(self.fetch_tree(peer, commit.ledger, nearest.0, &mut sessions).await?);
        let commit = commit.clone();
        // The job owns every session, since it carries on if the link closes.
        let keeping = self.work(move |node| -> Result<_> {
            let (session, mut batch) = (&sessions[1], Batch::default());
            commit.check_ledger(session, ledger, nearest)?;
            tables::LEDGERS.set(&mut batch, &commit.ledger, &KeptLedger { ledger });
            session.commit(batch)?;
            Ok(node.kept_ledger(&commit)?.unwrap_or_else(|| (session.clone(), ledger)))
        });
        let kept = keeping.await?;
        *last = Some(ledger.hash());
        Ok(kept)
    }

    fn kept_ledger(&self, commit: &Commit) -> Result<Option<(Session, Ledger)>> {
        let session = self.replica.session()?;
        let Some(KeptLedger { ledger }) = tables::LEDGERS.get(&session, &commit.ledger)? else {
            return Ok(None);
        };
        commit.check_ledger(&session, ledger, ledger)?;
        Ok(Some((session, ledger)))
    }

    /// Ledgers only grow, so the nearest is the one closest in length.
    fn nearest_ledger(&self, session: &Session, previous: Option<Hash>, length: u64) -> Result<Ledger> {
        let mut nearest = current(session)?.mainline.ledger;
        // A depot keeps too many to look through.
        let roots =
            if self.replica.is_depot() { Vec::from_iter(previous) } else { tables::LEDGERS.keys(session)? };
        for root in roots {
            if let Some(KeptLedger { ledger }) = tables::LEDGERS.get(session, &root)?
                && ledger.len().abs_diff(length) < nearest.len().abs_diff(length)
            {
                nearest = ledger;
            }
        }
        Ok(nearest)
    }
}
