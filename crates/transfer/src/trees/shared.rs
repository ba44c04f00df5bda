//! Encoding each part of a copy once for all who fetch it.
//!
//! Trees that overlap, such as devices' slices, share most of their parents of leaves. On a thin link a receiver asks
//! for one parent's entries at a time, and the server keeps what the strong codec made of those.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_delta::Effort;
use larch_tree::{Hash, Nodes, Tree};
use parking_lot::Mutex;

use super::wire::Shipment;
use super::{length, shipment, walk};
use crate::Result;

/// The level of the items that stand for parents of leaves.
const LINKS_TO_PARENTS: u8 = 2;
/// A larger tree is a whole replica's, which would push everything else out before another could use it.
const MOST_KEYS: u64 = 2_000_000;
/// Counted for each parent, so that those which cannot be kept are forgotten too.
const BYTES_OF_A_SLOT: u64 = 256;

/// How many keys each parent of leaves has, or nothing if the tree is not to be shared.
pub fn sizes_of_parents(nodes: &dyn Nodes, tree: Tree) -> Result<Vec<u64>> {
    let ranks = 0..if tree.len() <= MOST_KEYS { tree.len() } else { 0 };
    Ok(walk::items(nodes, tree.root(), LINKS_TO_PARENTS, ranks)
        .map_ok(|it| length(&it.ranks))
        .try_collect()?)
}

pub struct SharedBlocks {
    most_bytes: u64,
    kept: Mutex<Kept>,
}

/// Locked while it is being encoded, so that a second asker waits for the first.
type Slot = Arc<Mutex<Option<Encoded>>>;

struct Encoded {
    blocks: Vec<Bytes>,
    /// A request with this much takes them all.
    weight: u64,
}

#[derive(Default)]
struct Kept {
    by_parent: HashMap<Hash, (Slot, u64)>,
    oldest_first: VecDeque<Hash>,
    bytes: u64,
}

impl SharedBlocks {
    pub fn within(most_bytes: u64) -> SharedBlocks {
        SharedBlocks { most_bytes, kept: Mutex::default() }
    }

    /// As [`shipment::load`].
    pub fn load(
        &self,
        nodes: &dyn Nodes,
        tree: Tree,
        ranks: &[Range<u64>],
        budget: u64,
        effort: Effort,
    ) -> Result<Shipment> {
        let load = || shipment::load(nodes, tree, ranks, budget, effort);
        let ([wanted], Effort::Strong) = (ranks, effort) else { return Ok(load()?.0) };
        let first = walk::items(nodes, tree.root(), LINKS_TO_PARENTS, wanted.clone()).next().transpose()?;
        let Some(parent) = first.filter(|it| it.ranks == *wanted).and_then(|it| it.link()) else {
            return Ok(load()?.0);
        };
        let slot = self.slot(parent.hash);
        let mut encoded = slot.lock();
        if let Some(Encoded { blocks, .. }) = encoded.as_ref().filter(|it| it.weight <= budget) {
            return Ok(Shipment { blocks: blocks.clone(), large: Vec::new() });
        }
        let (shipment, weight) = load()?;
        if weight <= budget && shipment.large.is_empty() {
            *encoded = Some(Encoded { blocks: shipment.blocks.clone(), weight });
            self.count(parent.hash, shipment.blocks.iter().map(|it| it.len() as u64).sum());
        }
        Ok(shipment)
    }

    fn slot(&self, parent: Hash) -> Slot {
        let Kept { by_parent, oldest_first, bytes } = &mut *self.kept.lock();
        while *bytes > self.most_bytes
            && let Some(oldest) = oldest_first.pop_front()
        {
            *bytes -= by_parent.remove(&oldest).map_or(0, |(_, size)| size);
        }
        let (slot, _) = by_parent.entry(parent).or_insert_with(|| {
            oldest_first.push_back(parent);
            *bytes += BYTES_OF_A_SLOT;
            (Slot::default(), BYTES_OF_A_SLOT)
        });
        slot.clone()
    }

    fn count(&self, parent: Hash, more: u64) {
        let Kept { by_parent, bytes, .. } = &mut *self.kept.lock();
        if let Some((_, size)) = by_parent.get_mut(&parent) {
            (*size, *bytes) = (*size + more, *bytes + more);
        }
    }
}

#[cfg(test)]
#[allow(clippy::unwrap_used)]
mod tests {
    use larch_tree::{Edit, KeyRange, MemoryNodes};

    use super::*;
    use crate::trees::wire::MAX_BUDGET;

    /// The ranks of each parent.
    fn parents(nodes: &MemoryNodes, tree: Tree) -> Vec<Range<u64>> {
        let sizes = sizes_of_parents(nodes, tree).unwrap().into_iter();
        sizes.scan(0, |end, size| Some(std::mem::replace(end, *end + size)..*end)).collect()
    }

    #[test]
    fn overlapping_slices_share_blocks_within_each_budget_and_the_bound() {
        let (nodes, key) = (MemoryNodes::default(), |number: u64| format!("{number:06}"));
        let whole = Tree::EMPTY
            .apply(&nodes, (0..6000).map(|it| Ok(Edit::put(key(it), vec![it as u8; 500]))))
            .unwrap();
        let slice = whole.slice(&nodes, &KeyRange::from(key(7)..).into()).unwrap();
        let [in_whole, in_slice] =
            [whole, slice].map(|tree| parents(&nodes, tree).into_iter().nth_back(1).unwrap());
        let load = |shared: &SharedBlocks, tree, ranks: &Range<u64>, budget| {
            shared.load(&nodes, tree, std::slice::from_ref(ranks), budget, Effort::Strong).unwrap()
        };
        for (most_bytes, is_shared) in [(1 << 20, true), (0, false)] {
            let shared = SharedBlocks::within(most_bytes);
            let few =
                |tree, ranks| shipment::unload(&nodes, load(&shared, tree, ranks, 5000), 5000).unwrap().len();
            assert_eq!(few(whole, &in_whole), 8);
            let [first, second] = [(whole, &in_whole), (slice, &in_slice)]
                .map(|(tree, ranks)| load(&shared, tree, ranks, MAX_BUDGET));
            assert_eq!(first.blocks, second.blocks);
            assert_eq!(first.blocks[0].as_ptr() == second.blocks[0].as_ptr(), is_shared);
            assert_eq!(shipment::unload(&nodes, second, MAX_BUDGET).unwrap().len() as u64, length(&in_slice));
            assert_eq!(few(slice, &in_slice), 8);
        }
    }
}
