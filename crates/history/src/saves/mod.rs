//! Rule 14: a commit carries its saves in order, with the states that later saves replaced.
//!
//! Merging reads only the commit's change. The saves hold just what that change does not say, and are always read with it.

mod drafts;
mod joining;
pub mod reading;
mod recording;
mod rows;
#[cfg(feature = "testing")]
pub mod samples;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Hash, Nodes, Tree};
use serde::{Deserialize, Serialize};

pub use self::drafts::Part;
pub use self::joining::Stretch;
pub use self::reading::{KeySaves, SaveInfo, SaveLog};
pub use self::rows::{Row, touched};
use super::rules::Rule;
use super::{Commit, HeldCommit};
use crate::Result;

/// What every commit says of its saves, unless an earlier release sealed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CarriesSaves {
    pub extent: Extent,
    /// `None` if the change is one save that has no note.
    pub digest: Option<Hash>,
}

impl Rule for CarriesSaves {
    const TAG: u32 = 14;
}

/// How many of the saves that were made are on record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Extent {
    #[default]
    All,
    /// Several may have been folded into one, by an earlier release or after damage.
    Partial,
}

/// The saves that made a change. Equal saves have equal trees on every replica, and a lone save needs none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Saves {
    /// The number of each key's last save. One save is *unlisted*: the keys that it alone wrote are left out.
    pub keys: Tree,
    /// Each save's time and note, the number of the unlisted save, and the [drafts].
    pub log: Tree,
}

/// What a save says of itself.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Heading {
    /// Unix seconds.
    pub time: u64,
    pub note: Option<Note>,
}

/// Who made a save, and why.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// Random, so that nobody can guess an erased note from its hash.
    pub salt: [u8; 16],
    pub person: Option<String>,
    pub message: Option<String>,
}

impl Saves {
    pub fn trees(&self) -> [Tree; 2] {
        [self.keys, self.log]
    }

    pub fn trees_mut(&mut self) -> [&mut Tree; 2] {
        [&mut self.keys, &mut self.log]
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.log.is_empty()
    }
}

impl Commit {
    /// Whether it has every save that was folded into it. If not, what seems one save may have been several.
    pub fn carries_saves(&self) -> bool {
        self.saves_rule().extent == Extent::All
    }

    pub fn saves_rule(&self) -> CarriesSaves {
        self.rules.get().ok().flatten().unwrap_or(CarriesSaves { extent: Extent::Partial, digest: None })
    }

    /// Passes the received saves of a `change` that has been checked, if they are this commit's.
    pub fn check_saves(&self, nodes: &dyn Nodes, change: super::Change, saves: Saves) -> Result<Saves> {
        let is_ours = saves.digest(nodes)? == self.saves_rule().digest && saves.are_sound(nodes, change)?;
        if is_ours { Ok(saves) } else { Err(self.mismatch("list of saves")) }
    }
}

impl HeldCommit {
    /// Every value that one of its saves left in a key, alone or as a side.
    pub fn saved_values<'a>(&self, nodes: &'a dyn Nodes) -> impl Iterator<Item = Result<Bytes>> + use<'a> {
        let last = self.change.updates(nodes).map_ok(|it| it.new.values().flatten().cloned().collect_vec());
        last.flatten_ok().chain(self.saves.draft_values(nodes))
    }

    pub fn stretch(&self) -> Stretch {
        let (time, extent) = (self.commit.summary.time, self.commit.saves_rule().extent);
        Stretch { saves: self.saves, change: self.change, time, extent }
    }

    pub fn save_log<'a>(&self, nodes: &'a dyn Nodes) -> Result<SaveLog<'a>> {
        SaveLog::new(nodes, self.saves, self.change, self.commit.summary.time)
    }
}
