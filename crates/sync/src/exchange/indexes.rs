//! What a depot has learned from all of its commits. A new depot that has a copy can merge before it has the commits.

use itertools::Itertools;
use larch_core::replica::commits::Commits;
use larch_core::replica::{Lock, current};
use larch_history::index::{Tier, Tiers};
use larch_history::{Arrears, CommitId, Footing, ForkEntries, Ledger, LedgerName};
use larch_records::tagged;
use larch_store::{Batch, Session};
use larch_tree::Hash;

use super::Exchange;
use crate::Result;
use crate::tables::Stored;

tagged! {
    pub struct Indexes {
        /// They are complete for this ledger.
        1 => ledger: LedgerName,
        /// Each with its end, and the roots of its other trees.
        2 => tiers: Vec<(Tier, LedgerName, Vec<Hash>)>,
        3 => forks: ForkEntries,
        /// Rejections and footings. They are not found by their ids, so a depot could not tell that one had yet to come.
        4 => listed: Vec<CommitId>,
    }
}

impl Indexes {
    pub fn read(session: &Session) -> Result<Indexes> {
        let outline = |mut tier: Tier| -> Result<_> {
            let trees = tier.trees().into_iter().map(|tree| *tree).collect_vec();
            Ok((tier, Ledger(trees[0]).name(session)?, trees[1..].iter().map(|tree| tree.hash()).collect()))
        };
        let ledger = current(session)?.mainline.ledger;
        Ok(Indexes {
            ledger: ledger.name(session)?,
            tiers: Tiers::read(session)?.all().map(outline).try_collect()?,
            forks: ForkEntries::read(session, ledger)?,
            listed: Commits::rejections(session)?
                .into_iter()
                .chain(Footing::all(session)?)
                .sorted()
                .collect(),
        })
    }
}

impl Exchange {
    /// Puts every commit of a clone's `ledger` in arrears, once it has its source's tiers. False if mainline has moved.
    pub fn leave_history_for_later(&self, ledger: Ledger, forks: &ForkEntries) -> Result<bool> {
        let _turns = (self.replica.lock(Lock::Mainline)?, self.replica.lock(Lock::Packs)?);
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        if current(&session)?.mainline.ledger != ledger {
            return Ok(false);
        }
        forks.store(&session, &mut batch, ledger)?;
        Arrears::list_all(&session, &mut batch, ledger)?;
        session.commit(batch)?;
        Ok(true)
    }
}
