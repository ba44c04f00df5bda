//! What dropping a commit would free.

use std::collections::BTreeSet;
use std::ops::Bound::Included;

use larch_history::tables::BRANCHES;
use larch_history::{CommitId, HeldCommit, Ledger};
use larch_records::limits::limits;
use larch_store::Session;
use larch_tree::{KeyRange, Tree, Value};

use crate::Result;
use crate::replica::current;
use crate::replica::rescue::unless_damaged;
use crate::tables::{COMMITS, INBOX};

const SAMPLES: u64 = 16;
/// A few replaced values among many small saves can be most of a commit.
const SAMPLES_OF_SAVES: u64 = 256;
/// Its record, which is stored twice, and the nodes that only its ledger has.
const BYTES_PER_COMMIT: u64 = 1024;
const KEYS_PER_LEAF: u64 = 32;

/// An estimate, from a sample and before compression. What mainline shares is left out, and no large value is loaded.
pub(super) fn bytes_of(session: &Session, id: CommitId) -> Result<u64> {
    bytes_beside(session, id, current(session)?.mainline.version.contents)
}

fn bytes_beside(session: &Session, id: CommitId, kept: Tree) -> Result<u64> {
    let Some(mut held) = COMMITS.get(session, &id)? else { return Ok(0) };
    let (saves, is_bulk) = (bytes_of_saves(session, &held), held.commit.bulk);
    let trees = held.change.trees_mut().map(|tree| unshared_bytes(session, (*tree, SAMPLES), kept, is_bulk));
    Ok(BYTES_PER_COMMIT + unless_damaged(trees.chain([saves]).sum())?.unwrap_or(0))
}

impl super::Holdings<'_> {
    /// Whether a mainline with this `ledger` would free real room, by making copies of commits that carry many replaced
    /// values. With no ledger, whether any mainline could.
    pub fn has_large_saves_in(self, session: &Session, ledger: Option<Ledger>) -> Result<bool> {
        let now = self.0.session()?;
        let mut bytes = 0;
        for id in self.needed_until_merged(&now)? {
            if ledger.map_or(Ok(true), |it| it.has_merged(session, id))?
                && let Some(held) = COMMITS.get(&now, &id)?
            {
                bytes += bytes_of_saves(&now, &held)?;
            }
        }
        Ok(bytes > limits().negligible_copies)
    }

    /// The same for a device's slice, which says what `is_merged`. A few later commits can outweigh a whole slice, so
    /// the values that they replaced count too.
    pub fn has_large_commits_among(self, is_merged: impl Fn(&CommitId) -> bool) -> Result<bool> {
        let (session, mut bytes) = (self.0.session()?, 0);
        let shown = BRANCHES.get(&session, &self.0.default_branch().into())?.unwrap_or_default().working;
        for id in self.needed_until_merged(&session)?.into_iter().filter(is_merged) {
            bytes += bytes_beside(&session, id, shown.contents)?;
        }
        Ok(bytes > limits().negligible_copies)
    }

    fn needed_until_merged(self, session: &Session) -> Result<BTreeSet<CommitId>> {
        let mut needed = BTreeSet::from_iter(INBOX.keys(session)?);
        if let Some(head) = BRANCHES.get(session, &self.0.default_branch().into())? {
            needed.extend(head.pending(session, &[])?);
        }
        Ok(needed)
    }
}

fn bytes_of_saves(session: &Session, held: &HeldCommit) -> Result<u64> {
    unshared_bytes(session, (held.saves.log, SAMPLES_OF_SAVES), Tree::EMPTY, false)
}

/// A bulk commit's trees are whole versions, which share leaves. Any other shares only large values.
fn unshared_bytes(
    session: &Session,
    (tree, samples): (Tree, u64),
    mainline: Tree,
    is_bulk: bool,
) -> Result<u64> {
    let ranks = Vec::from_iter((0..tree.len()).step_by(tree.len().div_ceil(samples).max(1) as usize));
    let mut sampled = 0;
    for ((key, value), rank) in tree.select_entries(session, &ranks)?.into_iter().zip(&ranks) {
        let is_shared = match &value {
            Value::Large(link) => {
                matches!(mainline.get_unloaded(session, &key)?, Some(Value::Large(other)) if other.hash == link.hash)
            }
            Value::Small(_) if is_bulk => {
                let end = (rank + KEYS_PER_LEAF).min(tree.len() - 1);
                let (last, _) = tree.select_entries(session, &[end])?.remove(0);
                let leaf = KeyRange { start: Included(key.clone()), end: Included(last) };
                tree.diff(session, mainline, leaf).next().transpose()?.is_none()
            }
            Value::Small(_) => false,
        };
        sampled += if is_shared { 0 } else { (key.len() + value.len()) as u64 };
    }
    Ok(sampled.saturating_mul(tree.len()) / ranks.len().max(1) as u64)
}
