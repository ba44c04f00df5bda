//! Finding and keeping the ledgers that commits name.

use larch_store::{Batch, Session};
use larch_tree::Hash;

use super::Exchange;
use crate::Result;
use crate::history::{Commit, KeptLedger, Ledger, tables};
use crate::replica::current;

impl Exchange {
    /// Checks and stores a ledger that was built from `nearest`. The last of `sessions` holds it.
    pub fn keep_ledger(
        &self,
        sessions: &[Session],
        commit: &Commit,
        ledger: Ledger,
        nearest: Ledger,
    ) -> Result<(Session, Ledger)> {
        let (session, mut batch) = (&sessions[sessions.len() - 1], Batch::default());
        commit.check_ledger(session, ledger, nearest)?;
        tables::LEDGERS.set(&mut batch, &commit.ledger, &KeptLedger { ledger });
        session.commit(batch)?;
        Ok(self.kept_ledger(commit)?.unwrap_or_else(|| (session.clone(), ledger)))
    }

    pub fn kept_ledger(&self, commit: &Commit) -> Result<Option<(Session, Ledger)>> {
        let session = self.replica.session()?;
        let Some(KeptLedger { ledger }) = tables::LEDGERS.get(&session, &commit.ledger)? else {
            return Ok(None);
        };
        commit.check_ledger(&session, ledger, ledger)?;
        Ok(Some((session, ledger)))
    }

    /// Ledgers only grow, so the nearest is the one closest in length.
    pub fn nearest_ledger(&self, session: &Session, previous: Option<Hash>, length: u64) -> Result<Ledger> {
        let mut nearest = current(session)?.mainline.ledger;
        // A depot keeps too many to look through.
        let roots = if self.replica.duties().keeps_history {
            Vec::from_iter(previous)
        } else {
            tables::LEDGERS.whole.keys(session)?
        };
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
