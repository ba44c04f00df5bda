//! Bases and changes of many shapes, for the tests and the `table` example.
#![allow(dead_code, reason = "each test uses a part")]

pub mod assorted;
pub mod awkward;
pub mod formats;
pub mod held_out;
pub mod land;
pub mod ranges;
pub mod records;
pub mod repeats;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use larch_delta::{Effort, decode, encode};
use larch_tree::{Difference, Edit, MemoryNodes, Tree};

pub type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

/// A base and a change to it.
pub struct Case {
    pub nodes: MemoryNodes,
    pub base: Tree,
    pub changes: Vec<Difference>,
}

impl Case {
    pub fn new(base: impl Iterator<Item = (Vec<u8>, Vec<u8>)>, changes: Vec<Difference>) -> Result<Case> {
        let nodes = MemoryNodes::new();
        let base = Tree::EMPTY.apply(&nodes, base.map(|(key, value)| Ok(Edit::put(key, value))))?;
        Ok(Case { nodes, base, changes })
    }

    pub fn between(before: Entries, after: &Entries) -> Result<Case> {
        let copy = |value: Option<&Vec<u8>>| value.cloned().map(Bytes::from);
        let changes = itertools::merge(before.keys(), after.keys().filter(|key| !before.contains_key(*key)))
            .filter(|key| before.get(*key) != after.get(*key))
            .map(|key| Difference {
                key: key.clone().into(),
                old: copy(before.get(key)),
                new: copy(after.get(key)),
            })
            .collect();
        Case::new(before.into_iter(), changes)
    }

    pub fn encode(&self, effort: Effort) -> larch_delta::Result<Vec<Bytes>> {
        encode(&self.nodes, self.base, self.changes.iter().cloned().map(Ok), effort).collect()
    }

    pub fn decode(&self, blocks: &[Bytes]) -> larch_delta::Result<Vec<Difference>> {
        decode(&self.nodes, self.base, blocks.iter().cloned().map(Ok)).collect()
    }

    /// The encoded size, after checking that it decodes to the change.
    pub fn round_trip(&self, effort: Effort) -> Result<usize> {
        let blocks = self.encode(effort)?;
        ensure!(self.decode(&blocks)? == self.changes, "{effort:?} decoded to another change");
        Ok(blocks.iter().map(Bytes::len).sum())
    }

    /// Each key and its new value, with nothing between them.
    pub fn raw(&self) -> Vec<u8> {
        let parts =
            self.changes.iter().flat_map(|change| [&change.key[..], change.new.as_deref().unwrap_or(&[])]);
        parts.collect::<Vec<_>>().concat()
    }
}

/// How many seeds a property runs on: `usual`, times `LARCH_SOAK` if that is set.
pub fn seeds(usual: u64) -> u64 {
    usual * std::env::var("LARCH_SOAK").ok().and_then(|times| times.parse().ok()).unwrap_or(1)
}
