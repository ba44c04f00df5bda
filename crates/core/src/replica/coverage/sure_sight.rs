//! What a device can prove that a commit had seen, when a depot lacks the commit's ledger.
//!
//! The depot keeps this beside the commit, so that the device need never come back: if the ledger turns out to be
//! lost, the commit's [footing](larch_history::Footing) is made from it.

use larch_history::{CommitId, HeldCommit, Ledger};
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::{LedgerSearch, stray};
use crate::Result;
use crate::replica::commit_if_any;
use crate::tables::{SURE_SIGHTS, plain_record};

plain_record!(SureSight);

#[derive(Clone, Serialize, Deserialize)]
pub struct SureSight {
    /// Ledgers that the commit's own covers, newest first.
    trail: Vec<Hash>,
    /// The device's commits in that ledger, less those that a ledger of the trail is known to have.
    own: Vec<CommitId>,
}

impl SureSight {
    pub fn new(
        search: &LedgerSearch,
        trail: &[Hash],
        own: impl Iterator<Item = CommitId>,
    ) -> Result<SureSight> {
        let (base, mut since) = (search.newest_covered(trail)?, Vec::new());
        for id in own {
            since.extend((!base.has_merged(search.session, id)?).then_some(id));
        }
        Ok(SureSight { trail: trail.into(), own: since })
    }

    /// A part of the ledger: the newest of the trail that mainline covers, with those commits of `author` since that
    /// can be found.
    pub fn ledger(
        &self,
        search: &LedgerSearch,
        author: &str,
        find: impl Fn(CommitId) -> Result<Option<HeldCommit>>,
    ) -> Result<Ledger> {
        let (base, mut since) = (search.newest_covered(&self.trail)?, Vec::new());
        for &id in &self.own {
            if !base.has_merged(search.session, id)? {
                since.extend(find(id)?.filter(|held| held.author() == author));
            }
        }
        base.with(search.session, &since)
    }

    pub fn store(&self, batch: &mut Batch, id: CommitId) {
        SURE_SIGHTS.set(batch, &id, self);
    }

    pub fn of(session: &Session, id: CommitId) -> Result<Option<SureSight>> {
        SURE_SIGHTS.get(session, &id)
    }

    /// Drops those of the commits that have got their ledgers or their footings.
    pub(super) fn forget_spent(session: &Session) -> Result<()> {
        let mut batch = Batch::default();
        for id in SURE_SIGHTS.keys(session)? {
            if stray(session, id)?.is_none() {
                SURE_SIGHTS.remove(&mut batch, &id);
            }
        }
        commit_if_any(session, batch)
    }
}
