//! Asking a depot for the nodes of work that was set aside with no peer in reach.
//!
//! Unlike a repair, it reads nothing else. It is done once, since a depot searches all that it keeps for each node.

use bytes::Bytes;
use larch_history::{Change, Version};
use larch_store::{Batch, Damage};
use larch_tree::Tree;

use super::ranges::damage_in;
use super::unless_damaged;
use crate::replica::current;
use crate::tables::{COMMITS_ASIDE, EDITS_ASIDE, UNASKED};
use crate::{Replica, Result, tables};

impl Replica {
    /// What cannot be read of the edits and commits that are set aside, unless a depot has been asked for it.
    #[doc(hidden)]
    pub fn unasked_damage(&self) -> Result<Vec<Damage>> {
        let (session, mut damaged) = (self.session()?, Vec::new());
        if !UNASKED.has(&session, &())? {
            return Ok(damaged);
        }
        let mainline = current(&session)?.mainline;
        let mut search = |record: Bytes, pairs: Vec<(Tree, Tree)>| {
            pairs.into_iter().try_for_each(|(base, tree)| {
                let found = unless_damaged(damage_in(&session, base, tree, &record))?;
                damaged.extend(found.into_iter().flatten());
                Ok::<_, crate::Error>(())
            })
        };
        let trees = |base: Version, Change { before, after }| {
            let pairs = [(base, before), (before, after)];
            Vec::from_iter(pairs.into_iter().flat_map(|(old, new)| old.trees().into_iter().zip(new.trees())))
        };
        for item in EDITS_ASIDE.all(&session) {
            search(tables::RETAINED.name(&mainline.id()).into(), trees(mainline.version, item?.1.change))?;
        }
        for item in COMMITS_ASIDE.all(&session) {
            let (id, held) = item?;
            let mut pairs =
                trees(if held.commit.bulk { mainline.version } else { Version::default() }, held.change);
            pairs.extend([(Tree::EMPTY, held.marks), (mainline.ledger.0, held.ledger.0)]);
            pairs.extend(held.saves.trees().map(|tree| (Tree::EMPTY, tree)));
            search(tables::COMMITS.name(&id).into(), pairs)?;
        }
        Ok(damaged)
    }

    #[doc(hidden)]
    pub fn note_asked_for_set_aside(&self) -> Result<()> {
        let mut batch = Batch::default();
        UNASKED.remove(&mut batch, &());
        Ok(self.session()?.commit(batch)?)
    }
}
