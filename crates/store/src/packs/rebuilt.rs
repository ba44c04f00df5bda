//! The nodes of a packed record's trees. None is on the disk: its place says which record to make it from.
//!
//! So such a tree can be read through any session, for as long as its record is packed. One that is committed is
//! written then, as other nodes in memory are.

use larch_tree::{Link, Node, Place};

use super::{Pack, Stem, codec};
use crate::nodes::OnThisThread;
use crate::store::Core;
use crate::workbench::{Made, Workbench};
use crate::{Record, Result};

/// The upper bit is that of all nodes in memory.
const REBUILT: u64 = 0b11 << 62;
/// A record's nodes are numbered in so many bits, only so that they keep out of each other's way in the cache.
const NUMBER_BITS: u32 = 6;

pub(crate) fn is_rebuilt(place: Place) -> bool {
    place.0 & REBUILT == REBUILT
}

/// The record that `bytes` stand for, and its nodes.
fn make(stem: Stem, bytes: &[u8]) -> Option<(Record, Made)> {
    let place =
        |number, _: &Node| Place(REBUILT | stem.0 << NUMBER_BITS | (number as u64 % (1 << NUMBER_BITS)));
    let bench = Workbench::new(&place, None);
    Some((codec::decode(&bench, bytes)?, bench.into_nodes()))
}

impl Core {
    pub(super) fn unpack(&self, stem: Stem, bytes: &[u8]) -> Option<Record> {
        let (record, nodes) = make(stem, bytes)?;
        nodes.into_iter().for_each(|(place, node)| self.cache.insert(place, node));
        Some(record)
    }

    /// For a node that has left the cache.
    pub fn rebuild(&self, link: &Link) -> Result<Node> {
        let (stem, nodes) = (Stem((link.place.0 & !REBUILT) >> NUMBER_BITS), OnThisThread(self));
        let (_pin, catalog) = self.log.snapshot()?;
        let pack = Pack::covering(&catalog, &nodes, stem)?;
        for item in pack.records(&nodes, &stem.bytes()) {
            let (_, made) = make(stem, &item?.1).unwrap_or_default();
            made.iter().for_each(|(place, node)| self.cache.insert(*place, node.clone()));
            if let Some((_, node)) = made.iter().find(|(_, node)| node.is_named_by(link)) {
                return Ok(Node::clone(node));
            }
        }
        Err(larch_tree::Error::Damaged { hash: link.hash, reason: "no pack has it" }.into())
    }
}
