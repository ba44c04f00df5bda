//! Commits that hold the edits of others, which could not be read and may have been sent all the same.
//!
//! If those turn up, the edits are in mainline twice, and one of the two is withdrawn on each key. As a rule that is the
//! original, since others may have reverted or replaced the stand-in. If it is the original that was reverted, the
//! stand-in is withdrawn on the keys that the crew has not corrected.

use itertools::Itertools;
use larch_tree::{Edit, Tree};
use serde::{Deserialize, Serialize};

use super::unless_damaged;
use crate::Result;
use crate::history::{Change, CommitId, Stored, Update, tables};
use crate::replica::HeadEdit;
use crate::streams::batches;
use crate::tables::STAND_INS;

#[derive(Clone, Serialize, Deserialize)]
pub struct StandIn {
    pub(super) time: u64,
    originals: Vec<CommitId>,
    /// The crew's saves after the originals, which the stand-in holds too.
    #[serde(skip)]
    saves: Change,
}

impl Stored for StandIn {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.saves.trees_mut().collect()
    }
}

impl HeadEdit<'_> {
    /// Commits the branch's saves, which are nothing but the edits of `originals` and the later `saves`.
    pub(super) fn seal_stand_in(&mut self, originals: Vec<CommitId>, saves: Change) -> Result<()> {
        if let Some(id) = self.seal("Edits that were saved again after damage")? {
            STAND_INS.set(&mut self.batch, &id, &StandIn { time: self.replica.now(), originals, saves });
        }
        Ok(())
    }

    /// The stand-ins whose originals have all arrived and been reverted, each with those and the keys on which it only repeats them.
    pub(super) fn needless_stand_ins(&mut self) -> Result<Vec<(CommitId, Vec<CommitId>, Tree)>> {
        let (session, mut found) = (self.session.clone(), Vec::new());
        for item in STAND_INS.all(&session) {
            let (id, StandIn { originals, saves, .. }) = item?;
            let arrived: Vec<bool> = originals.iter().map(|id| self.has(*id)).try_collect()?;
            // One that arrives alone is withdrawn on every key, after which the stand-in is needed for good.
            if arrived.contains(&true) {
                STAND_INS.remove(&mut self.batch, &id);
            }
            if !arrived.contains(&false) && self.has(id)? && self.are_reverted(&originals)? {
                found
                    .extend(unless_damaged(self.repeated_keys(id, saves))?.map(|keys| (id, originals, keys)));
            }
        }
        Ok(found)
    }

    /// A van has only the ledger to go by. A false message does no harm, since the originals then hold the edits.
    fn are_reverted(&self, originals: &[CommitId]) -> Result<bool> {
        let lowest = originals.iter().map(|id| id.height).min().unwrap_or(0);
        let mut standing = originals.to_vec();
        for item in self.head.mainline.ledger.commits(&self.session, &[]).rev() {
            let (id, summary) = item?;
            if id.height <= lowest {
                break;
            }
            standing
                .retain(|original| !summary.message.starts_with(&crate::history::revert_message(*original)));
        }
        Ok(standing.is_empty())
    }

    fn repeated_keys(&self, id: CommitId, saves: Change) -> Result<Tree> {
        let session = &self.session;
        let Some(stand_in) = tables::COMMITS.get(session, &id)? else { return Ok(Tree::EMPTY) };
        let mut later = vec![saves, Change { before: self.head.sealed, after: self.head.working }];
        for item in tables::COMMITS.all(session) {
            let (other, held) = item?;
            let is_later = other.height > id.height && held.author() == self.replica.name();
            later.extend((is_later && self.has(other)?).then_some(held.change));
        }
        let mut repeated = Tree::EMPTY;
        for batch in batches(stand_in.change.updates(session), Update::weight) {
            let mut keys = batch?.into_iter().map(|update| update.key).collect_vec();
            for change in &later {
                let mut touched = change.touches(session, &keys)?.into_iter();
                keys.retain(|_| touched.next() == Some(false));
            }
            repeated = repeated.apply(session, keys.into_iter().map(|key| Ok(Edit::put(key, ""))))?;
        }
        Ok(repeated)
    }
}
