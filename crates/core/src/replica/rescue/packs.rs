//! Packs with a node that no peer has, since its own packs end elsewhere or it has none.
//!
//! What can be read of such a pack stays in use, and the pack as it was is set aside. The commits that are left out
//! come back from that if it can be read again, or else one by one from any peer. A ledger that packed commits name
//! is set aside in the same way, and those commits cannot be read until it is back.

use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::packs::PackRecord;
use larch_history::{CommitId, Ledger};
use larch_store::{Batch, Damage, Pack, Record, Session};
use larch_tree::{Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::ranges::readable_ledger;
use super::unless_damaged;
use crate::replica::custody::LostHistory;
use crate::replica::{Lock, commit_if_any, current};
use crate::tables::{
    ABRIDGED, COMMITS, LEDGERS, PACK_LOSSES, PACKED_LEDGERS, PACKS, PACKS_ASIDE, plain_record,
};
use crate::{Replica, Result};

/// What a tree that is set aside held.
#[derive(Clone, Serialize, Deserialize)]
pub enum Loss {
    /// The first and the last of mainline's commits in a pack's range.
    Commits([CommitId; 2]),
    Ledger,
    /// The recipe of an abridged ledger, which is of use again once the `fuller` one is back.
    Abridged {
        fuller: Hash,
        recipe: Bytes,
    },
}
plain_record!(Loss);

impl Loss {
    pub(super) fn set_aside(self, batch: &mut Batch, tree: Tree) {
        PACKS_ASIDE.set(batch, &tree.hash(), &PackRecord { tree });
        PACK_LOSSES.set(batch, &tree.hash(), &self);
    }

    pub(super) fn set_recipe_aside(batch: &mut Batch, root: Hash, Record { trees, data }: Record) {
        let fuller = trees.first().copied().unwrap_or_default().hash();
        PACK_LOSSES.set(batch, &root, &Loss::Abridged { fuller, recipe: data });
    }
}

fn lacking(session: &Session, ends: [CommitId; 2]) -> Result<Vec<CommitId>> {
    let [start, end] = ends.map(|id| Bound::Included(id.to_bytes().into()));
    let merged = merged_in(session, KeyRange { start, end })?.into_iter();
    merged.map(|id| Ok((!COMMITS.has(session, &id)?).then_some(id))).flatten_ok().collect()
}

/// Those of `ids` that a pack's `tree` has and that can be read.
fn readable(session: &Session, tree: Tree, ids: &[CommitId]) -> Result<Vec<(Bytes, Vec<u8>)>> {
    let (pack, mut readable) = (Pack::default().holding(tree), Vec::new());
    for key in ids.iter().map(|id| Bytes::from(id.to_bytes())) {
        let found = unless_damaged(pack.get(session, &key).map_err(Into::into))?.flatten();
        readable.extend(found.map(|bytes| (key, bytes)));
    }
    Ok(readable)
}

/// Says whether all are here now.
fn take_back_commits(
    session: &Session,
    batch: &mut Batch,
    ends: [CommitId; 2],
    aside: Option<Tree>,
) -> Result<bool> {
    let lacking = lacking(session, ends)?;
    let readable = readable(session, aside.unwrap_or(Tree::EMPTY), &lacking)?;
    let is_whole = readable.len() == lacking.len();
    session.add_to_packs(batch, readable, u64::MAX)?;
    Ok(is_whole)
}

/// Says whether it is here now.
fn take_back_ledger(session: &Session, batch: &mut Batch, root: Hash, aside: Option<Tree>) -> Result<bool> {
    let found = match aside {
        Some(tree) => unless_damaged(readable_ledger(session, Ledger(tree)))?.flatten(),
        None => LEDGERS.get(session, &root)?.map(|kept| kept.ledger),
    };
    let Some(ledger) = found else { return Ok(false) };
    LEDGERS.keep(batch, &root, ledger);
    PACKED_LEDGERS.keep(batch, &root, ledger);
    Ok(true)
}

/// The commits of mainline that damage has taken from packs, and the roots of the ledgers that it has.
pub(in crate::replica) fn lost_from_packs(session: &Session) -> Result<LostHistory> {
    let mut lost = LostHistory::default();
    for item in PACK_LOSSES.all(session) {
        match item? {
            (_, Loss::Commits(ends)) => lost.commits.extend(lacking(session, ends)?),
            (root, Loss::Ledger) => lost.ledgers.push(root),
            (_, Loss::Abridged { .. }) => {}
        }
    }
    Ok(lost)
}

impl Replica {
    /// Takes the packs that have `damaged` nodes out of use, but for what can be read of them.
    #[doc(hidden)]
    pub fn set_damaged_packs_aside(&self, damaged: &[Damage]) -> Result<()> {
        let in_packs = damaged.iter().filter(|it| PACKS.key_in(&it.record).is_some());
        for root in BTreeSet::from_iter(in_packs.map(|it| it.root.hash())) {
            let _turn = self.lock(Lock::Packs)?;
            let (session, mut batch) = (self.session()?, Batch::default());
            let packs = session.packs()?;
            let Some((position, pack)) = packs.iter().find_position(|it| it.tree.hash() == root) else {
                continue;
            };
            let end =
                packs.get(position + 1).map_or(Bound::Unbounded, |next| Bound::Excluded(next.start().into()));
            let ids = merged_in(&session, KeyRange { start: Bound::Included(pack.start().into()), end })?;
            let (Some(&first), Some(&last)) = (ids.first(), ids.last()) else { continue };
            tracing::warn!("a pack of old commits is damaged, and those that cannot be read are sought");
            pack.holding(Tree::EMPTY)
                .with(&session, &readable(&session, pack.tree, &ids)?)?
                .store(&mut batch);
            Loss::Commits([first, last]).set_aside(&mut batch, pack.tree);
            session.commit(batch)?;
        }
        Ok(())
    }

    /// Takes what can be read again of the trees that are set aside, and drops those that have nothing more to give.
    #[doc(hidden)]
    pub fn take_back_packs(&self) -> Result<()> {
        for root in PACK_LOSSES.keys(&self.session()?)? {
            let _turn = self.lock(Lock::Packs)?;
            let (session, mut batch) = (self.session()?, Batch::default());
            let aside = PACKS_ASIDE.get(&session, &root)?.map(|it| it.tree);
            let is_made_good = match PACK_LOSSES.get(&session, &root)? {
                Some(Loss::Commits(ends)) => take_back_commits(&session, &mut batch, ends, aside)?,
                Some(Loss::Ledger) => take_back_ledger(&session, &mut batch, root, aside)?,
                Some(Loss::Abridged { .. }) | None => false,
            };
            if is_made_good {
                PACKS_ASIDE.remove(&mut batch, &root);
                PACK_LOSSES.remove(&mut batch, &root);
            }
            commit_if_any(&session, batch)?;
        }
        self.take_back_recipes()
    }

    /// A ledger that comes back in this way may be the one that others were cut from.
    pub(super) fn take_back_recipes(&self) -> Result<()> {
        loop {
            let (session, mut batch) = (self.session()?, Batch::default());
            for item in PACK_LOSSES.all(&session) {
                if let (root, Loss::Abridged { fuller, recipe }) = item?
                    && let Some(kept) = PACKED_LEDGERS.get(&session, &fuller)?
                {
                    batch.set(ABRIDGED.name(&root), Record { trees: vec![kept.ledger.0], data: recipe });
                    PACK_LOSSES.remove(&mut batch, &root);
                }
            }
            if batch.is_empty() || unless_damaged(session.commit(batch).map_err(Into::into))?.is_none() {
                return Ok(());
            }
        }
    }
}

fn merged_in(session: &Session, ids: KeyRange) -> Result<Vec<CommitId>> {
    let entries = current(session)?.mainline.ledger.0.range(session, ids);
    entries
        .filter_ok(|(_, summary)| !summary.is_empty())
        .map(|entry| CommitId::from_bytes(&entry?.0))
        .collect()
}
