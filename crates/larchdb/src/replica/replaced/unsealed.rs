//! Finding, in the log of moves, what a branch has saved and replaced since its last commit.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use larch_store::Session;

use super::{LAYERS, MOST_IN_A_LOOKUP, Replacement};
use crate::Result;
use crate::history::superseded::parent_of;
use crate::history::{BranchHead, Change, Update, Version};
use crate::replica::undo;
use crate::streams::batches;

/// This bounds memory. Every replacement of a further key counts as needed.
const MOST_KEYS_COUNTED: usize = 1 << 16;

/// A branch's saves that no commit holds yet.
pub struct Unsealed<'a> {
    session: &'a Session,
    sealed: Version,
    /// Oldest first, each with the number of its move.
    saves: Vec<(u64, Change)>,
}

impl<'a> Unsealed<'a> {
    pub fn read(
        session: &'a Session,
        branch: &str,
        head: &BranchHead,
        moves: impl std::ops::RangeBounds<u64>,
    ) -> Result<Unsealed<'a>> {
        let saves = undo::unsealed_saves(session, branch, head.moves, moves)?;
        Ok(Unsealed { session, sealed: head.sealed, saves })
    }

    pub fn replace_any(&self) -> Result<bool> {
        Ok(self.saves.iter().flat_map(|it| self.replacing(it.1)).next().transpose()?.is_some())
    }

    /// Oldest first.
    pub(super) fn replacements(&self) -> impl Iterator<Item = Result<Replacement>> {
        self.saves.iter().flat_map(move |&(_, save)| {
            let mut is_a_wipe = None;
            self.replacing(save).map(move |update| {
                let update = update?;
                let deletes = update.new.value().is_none();
                if deletes && is_a_wipe.is_none() {
                    is_a_wipe = Some(self.may_be_a_wipe(save)?);
                }
                Ok(Replacement { update, is_wiped: deletes && is_a_wipe == Some(true) })
            })
        })
    }

    /// The moves that have each key's last few replacements, and the bytes of those.
    pub fn last_replacements(&self) -> Result<(BTreeSet<u64>, u64)> {
        let (mut counts, mut moves, mut bytes) = (HashMap::<Vec<u8>, usize>::new(), BTreeSet::new(), 0);
        for &(number, save) in self.saves.iter().rev() {
            for update in self.replacing(save) {
                let update = update?;
                let later = counts.get(&update.key[..]).copied().unwrap_or(0);
                if later < LAYERS {
                    moves.insert(number);
                    bytes += update.weight() as u64;
                }
                if later > 0 || counts.len() < MOST_KEYS_COUNTED {
                    counts.insert(update.key.to_vec(), later + 1);
                }
            }
        }
        Ok((moves, bytes))
    }

    /// Whether it deletes a committed key, and is no split or join.
    fn may_be_a_wipe(&self, save: Change) -> Result<bool> {
        let mut deletes = false;
        for update in save.updates(self.session) {
            let Update { key, new, .. } = update?;
            match new.value() {
                Some(_) if parent_of(&key).is_some() => return Ok(false),
                None if !deletes => {
                    deletes = self.sealed.contents.get_unloaded(self.session, &key)?.is_some()
                }
                _ => {}
            }
        }
        Ok(deletes)
    }

    /// The updates with which `save` replaced a state that is in no commit.
    fn replacing(&self, save: Change) -> impl Iterator<Item = Result<Update>> {
        let (session, earlier) = (self.session, Change { before: self.sealed, after: save.before });
        let updates = (earlier.before != earlier.after).then(|| save.updates(session)).into_iter().flatten();
        let found =
            batches(updates.filter_ok(|it| !it.old.is_conflict()), Update::weight).map(move |batch| {
                let batch = batch?;
                let keys = batch.iter().map(|it| it.key.clone()).collect_vec();
                let parts = keys.chunks(MOST_IN_A_LOOKUP).map(|part| earlier.touches(session, part));
                let were_saved: Vec<_> = parts.flatten_ok().collect::<Result<_>>()?;
                Ok(batch.into_iter().zip(were_saved).filter_map(|(it, was_saved)| was_saved.then_some(it)))
            });
        found.flatten_ok()
    }
}
