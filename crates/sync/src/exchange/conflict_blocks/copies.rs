//! A long side or base that is the key's own value before the step or after it. The receiver copies it.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use larch_history::Version;
use larch_history::conflict_entry::{SideValue, long_name, sides_in};
use larch_tree::{Difference, Edit, Hash, KeyRange, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::malformed;
use crate::Result;

/// Which contents hold the value.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Original {
    #[serde(rename = "b")]
    Before,
    #[serde(rename = "a")]
    After,
}

/// The contents before a step and after it.
#[derive(Clone, Copy)]
pub struct Contents<'a> {
    pub nodes: &'a dyn Nodes,
    pub before: Tree,
    pub after: Tree,
}

impl Contents<'_> {
    fn get(self, original: Original, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(if original == Original::Before { self.before } else { self.after }.get(self.nodes, key)?)
    }
}

/// The names of the long values that `new` has gained and the receiver can copy.
pub fn find(nodes: &dyn Nodes, old: Version, new: Version) -> Result<HashMap<Hash, Original>> {
    let (contents, mut found) =
        (Contents { nodes, before: old.contents, after: new.contents }, HashMap::new());
    if old.long_sides == new.long_sides {
        return Ok(found);
    }
    for change in old.conflicts.diff(nodes, new.conflicts, KeyRange::ALL) {
        let Difference { key, new: entry, .. } = change?;
        let sides = entry.and_then(|entry| sides_in(&entry)).unwrap_or_default();
        if sides.iter().any(|(_, value)| matches!(value, SideValue::Long(_))) {
            for original in [Original::Before, Original::After] {
                let Some(name) = contents.get(original, &key)?.map(|value| long_name(&key, &value)) else {
                    continue;
                };
                let is_named = sides.iter().any(|(_, value)| *value == SideValue::Long(name));
                if is_named && old.long_sides.get_unloaded(nodes, &name.0)?.is_none() {
                    found.insert(name, original);
                }
            }
        }
    }
    Ok(found)
}

/// The values that a receiver has been told to copy. Only one is in memory at a time.
#[derive(Default)]
pub struct Copies(HashMap<(Bytes, Original), Hash>);

impl Copies {
    /// Notes a copy, and gives its name in the tree of long sides.
    pub fn add(&mut self, contents: Contents, original: Original, key: &Bytes) -> Result<Hash> {
        if let Some(name) = self.0.get(&(key.clone(), original)) {
            return Ok(*name);
        }
        let name = long_name(key, &contents.get(original, key)?.ok_or_else(malformed)?);
        self.0.insert((key.clone(), original), name);
        Ok(name)
    }

    pub fn extend(&mut self, more: Copies) {
        self.0.extend(more.0);
    }

    pub fn make(self, contents: Contents, long_sides: Tree) -> Result<Tree> {
        let by_name: BTreeMap<_, _> = self.0.into_iter().map(|(place, name)| (name, place)).collect();
        let edits = by_name.into_iter().map(|(name, (key, original))| {
            Ok(Edit { key: name.0.to_vec().into(), value: contents.get(original, &key)? })
        });
        Ok(long_sides.apply(contents.nodes, edits)?)
    }
}
