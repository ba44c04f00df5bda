//! Tables of ledgers by root. A depot abridges its old ones, and readers cannot tell.

use larch_store::{Batch, Session};
use larch_tree::Hash;

use super::{KeptLedger, Ledger};
use crate::Result;

crate::tables::own_tables!();

pub struct KeptLedgers {
    /// Those that are not abridged, as all of a van's are.
    pub whole: OwnedTable<Hash, KeptLedger>,
}

impl KeptLedgers {
    pub fn get(&self, session: &Session, root: &Hash) -> Result<Option<KeptLedger>> {
        match self.whole.get(session, root)? {
            None => Ok(session.abridged(*root)?.map(|tree| KeptLedger { ledger: Ledger(tree) })),
            whole => Ok(whole),
        }
    }

    pub fn has(&self, session: &Session, root: &Hash) -> Result<bool> {
        Ok(self.get(session, root)?.is_some())
    }

    /// In no order. One that a late commit has named may come twice.
    #[cfg(feature = "testing")]
    pub fn all<'a>(
        &self,
        session: &'a Session,
    ) -> impl Iterator<Item = Result<(Hash, KeptLedger)>> + use<'a> {
        let abridged = session
            .all_abridged()
            .map(|tree| Ok(tree.map(|it| (it.hash(), KeptLedger { ledger: Ledger(it) }))?));
        self.whole.all(session).chain(abridged)
    }

    pub fn keep(&self, batch: &mut Batch, root: &Hash, ledger: Ledger) {
        self.whole.set(batch, root, &KeptLedger { ledger });
    }

    /// An abridged copy stays.
    pub fn drop_whole(&self, batch: &mut Batch, root: &Hash) {
        self.whole.remove(batch, root);
    }
}
