//! Keeping the saves that a slip has replaced.
//!
//! A commit has only each key's last state, so rejecting a slip would also take the saves that it had replaced. A van
//! therefore keeps those beside each commit that is large enough for a slip. Only a [rejection](returning) reads them.

mod keeping;
mod returning;
mod unsealed;

use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Edit, Tree};
use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};

pub use self::keeping::OwnDay;
pub(super) use self::keeping::needed_moves;
pub use self::returning::Returned;
pub(super) use self::returning::{drop_spent, may_yet_return};
use crate::Result;
use crate::history::{Change, CommitId, Stored, Update};

/// Nothing says at which of a key's values a slip began. So its last three are kept, and its first.
const LAYERS: usize = 4;
/// A larger lookup would use the caller's rayon pool, and so could run another save while this one has the branch.
const MOST_IN_A_LOOKUP: usize = 512;

/// What a branch has saved and then replaced, between two commits.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ReplacedSaves {
    /// It covers the branch's moves below this number.
    moves: u64,
    /// Whether some are missing, for want of room.
    is_partial: bool,
    /// Whether the crew may have taken some of them back. None then returns unasked.
    is_doubted: bool,
    /// Each key's last replaced value, the one before that, and so on.
    #[serde(skip)]
    layers: [Tree; LAYERS],
    /// The keys whose last value went in a save that deleted committed keys, as a wipe does.
    #[serde(skip)]
    wiped: Tree,
    /// The committed keys that were deleted, and then saved again.
    #[serde(skip)]
    deleted: Tree,
}

/// One update that replaced an uncommitted save.
struct Replacement {
    update: Update,
    is_wiped: bool,
}

impl ReplacedSaves {
    /// Adds `more`, which come oldest first.
    fn add(&mut self, session: &Session, mut more: Vec<Replacement>) -> Result<()> {
        more.sort_by(|left, right| left.update.key.cmp(&right.update.key));
        let (mut layers, mut wiped, mut deleted) = (<[Vec<Edit>; LAYERS]>::default(), Vec::new(), Vec::new());
        for of_key in more.chunk_by(|left, right| left.update.key == right.update.key) {
            let key = &of_key[0].update.key;
            let mut values =
                of_key.iter().rev().filter_map(|it| it.update.old.value().cloned()).collect_vec();
            deleted.extend((values.len() < of_key.len()).then(|| Edit::put(key.clone(), "")));
            let is_wiped = of_key[of_key.len() - 1].is_wiped;
            wiped.push(Edit { key: key.clone(), value: is_wiped.then(Default::default) });
            for layer in self.layers {
                values.extend(layer.get(session, key)?);
            }
            if values.len() > LAYERS {
                values.drain(LAYERS - 1..values.len() - 1);
            }
            layers
                .iter_mut()
                .zip(values)
                .for_each(|(edits, value)| edits.push(Edit::put(key.clone(), value)));
        }
        for (tree, edits) in self.trees().into_iter().zip(layers.into_iter().chain([wiped, deleted])) {
            *tree = tree.apply(session, edits.into_iter().map(Ok))?;
        }
        Ok(())
    }

    fn is_empty(&self) -> bool {
        self.layers[0].is_empty() && self.deleted.is_empty()
    }
}

impl Stored for ReplacedSaves {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.layers.iter_mut().chain([&mut self.wiped, &mut self.deleted]).collect()
    }
}

/// The saves that one commit replaced.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeptSaves {
    saves: ReplacedSaves,
    sealed: u64,
    /// The van's key and life at that time. Under another, the saves may be a thief's or out of date.
    made_by: (PublicKey, u32),
    /// The rejections that turned out to be of other work.
    spared_by: Vec<CommitId>,
    /// The commit's, which a van need not keep once it has merged.
    #[serde(skip)]
    change: Change,
}

impl Stored for KeptSaves {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.saves.trees().into_iter().chain(self.change.trees_mut()).collect()
    }
}
