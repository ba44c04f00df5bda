//! The nodes of a packed record's trees. None is on the disk: its place says which record to make it from.
//!
//! So such a tree can be read through any session, for as long as its record is packed. One that is committed is
//! written then, as other nodes in memory are.

use std::sync::Arc;

use larch_tree::{Link, Node, Nodes, Place};
use parking_lot::Mutex;

use super::{Pack, Stem, codec};
use crate::nodes::OnThisThread;
use crate::store::Core;
use crate::{Record, Result};

/// The upper bit is that of all nodes in memory.
const REBUILT: u64 = 0b11 << 62;
/// A record's nodes are numbered in so many bits, only so that they keep out of each other's way in the cache.
const NUMBER_BITS: u32 = 6;

pub(crate) fn is_rebuilt(place: Place) -> bool {
    place.0 & REBUILT == REBUILT
}

/// Takes the nodes of one record.
struct Workbench {
    stem: Stem,
    nodes: Mutex<Vec<Arc<Node>>>,
}

impl Workbench {
    fn place(&self, number: usize) -> Place {
        Place(REBUILT | self.stem.0 << NUMBER_BITS | (number as u64 % (1 << NUMBER_BITS)))
    }

    fn find(&self, link: &Link) -> Option<Arc<Node>> {
        self.nodes.lock().iter().find(|node| node.is_named_by(link)).cloned()
    }
}

impl Nodes for Workbench {
    fn read(&self, link: &Link) -> larch_tree::Result<Arc<Node>> {
        self.find(link).ok_or(in_no_pack(link))
    }

    fn write(&self, nodes: &[Arc<Node>]) -> larch_tree::Result<Vec<Place>> {
        let mut all = self.nodes.lock();
        let first = all.len();
        all.extend_from_slice(nodes);
        Ok((first..all.len()).map(|number| self.place(number)).collect())
    }
}

fn in_no_pack(link: &Link) -> larch_tree::Error {
    larch_tree::Error::Damaged { hash: link.hash, reason: "no pack has it" }
}

impl Core {
    pub(super) fn unpack(&self, stem: Stem, bytes: &[u8]) -> Option<Record> {
        self.unpack_on(&Workbench { stem, nodes: Mutex::default() }, bytes)
    }

    fn unpack_on(&self, bench: &Workbench, bytes: &[u8]) -> Option<Record> {
        let record = codec::decode(bench, bytes)?;
        for (number, node) in bench.nodes.lock().iter().enumerate() {
            self.cache.insert(bench.place(number), node.clone());
        }
        Some(record)
    }

    /// For a node that has left the cache.
    pub fn rebuild(&self, link: &Link) -> Result<Node> {
        let (stem, nodes) = (Stem((link.place.0 & !REBUILT) >> NUMBER_BITS), OnThisThread(self));
        let (_pin, catalog) = self.log.snapshot()?;
        let pack = Pack::covering(&catalog, &nodes, stem)?;
        for item in pack.records(&nodes, &stem.bytes()) {
            let bench = Workbench { stem, nodes: Mutex::default() };
            if let Some(node) = self.unpack_on(&bench, &item?.1).and_then(|_| bench.find(link)) {
                return Ok(Node::clone(&node));
            }
        }
        Err(in_no_pack(link).into())
    }
}
