//! The nodes that are kept in memory, unpacked.

mod shortcuts;
mod slots;
mod table;
#[cfg(test)]
mod tests;

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};

use crossbeam_epoch::{Guard, pin};
use larch_tree::{Found, Link, MAX_NODE, Node, Place};
use shortcuts::Shortcuts;
use slots::spread;
use table::{Apart, Hit, Table};

/// Each has its own lock for writers, and an equal part of the room.
const SHARDS: usize = 16;
/// The node's own fields, the allocator's, and the table's.
const NODE_OVERHEAD: usize = size_of::<Node>() + 144;
/// How many of the leaves that it turned away a shard remembers.
const REFUSALS: usize = 256;

fn weigh(node: &Node) -> u64 {
    (node.heap_size() + NODE_OVERHEAD) as u64
}

struct Shard {
    table: Table,
    /// Changes only under the table's lock.
    weight: Apart<AtomicU64>,
    refused: [AtomicU16; REFUSALS],
}

pub(crate) struct NodeCache {
    shards: Box<[Shard; SHARDS]>,
    capacity: u64,
    shortcuts: Shortcuts,
}

impl NodeCache {
    pub fn new(capacity: u64) -> NodeCache {
        let shard = |_| Shard {
            table: Table::default(),
            weight: Apart::default(),
            refused: [const { AtomicU16::new(0) }; REFUSALS],
        };
        let shortcuts = Shortcuts::within(capacity);
        let capacity = capacity.saturating_sub(shortcuts.weight());
        NodeCache { shards: Box::new(std::array::from_fn(shard)), capacity, shortcuts }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    pub fn weight(&self) -> u64 {
        self.shards.iter().map(|shard| shard.weight.0.load(Relaxed)).sum()
    }

    #[inline]
    fn shard(&self, place: Place) -> &Shard {
        &self.shards[(spread(place) >> (64 - SHARDS.ilog2())) as usize]
    }

    pub fn get(&self, link: &Link) -> Option<Arc<Node>> {
        let guard = &pin();
        let hit = self.shard(link.place).table.get(link.place, guard)?;
        hit.node().is_named_by(link).then(|| hit.share())
    }

    /// Works in passes, so that the waits for memory overlap.
    pub fn get_many(&self, links: &[Link]) -> Vec<Option<Arc<Node>>> {
        let guard = &pin();
        let table = |link: &Link| &self.shard(link.place).table;
        links.iter().for_each(|link| table(link).prefetch(link.place, guard));
        let hits = Vec::from_iter(
            links.iter().map(|link| table(link).get(link.place, guard).inspect(Hit::prefetch)),
        );
        let named =
            hits.into_iter().zip(links).map(|(hit, link)| hit.filter(|hit| hit.node().is_named_by(link)));
        named.map(|hit| Some(hit?.share())).collect()
    }

    /// As [`NodeCache::descend`], from the root of a whole tree.
    #[inline(always)]
    pub fn find(&self, root: &Link, key: &[u8], value: &mut Vec<u8>) -> ControlFlow<Found, Link> {
        let (shortcut, guard) = (self.shortcuts.of(root, key), &pin());
        if let Some(leaf) = shortcut.as_ref().and_then(|shortcut| self.node_at(shortcut.leaf()?, guard))
            && let found @ (Found::Copied | Found::Large(_)) = leaf.search_leaf(key, value)
        {
            return Break(found);
        }
        let (outcome, last) = self.follow(root, key, value, guard);
        if let (Some(shortcut), Break(Found::Copied | Found::Large(_))) = (shortcut, &outcome) {
            shortcut.set(last);
        }
        outcome
    }

    /// Follows `key` down from `link`, to its value or else to the first node that is not here.
    pub fn descend(&self, link: &Link, key: &[u8], value: &mut Vec<u8>) -> ControlFlow<Found, Link> {
        self.follow(link, key, value, &pin()).0
    }

    /// Also gives the last place on the way.
    #[inline(always)]
    fn follow(
        &self,
        link: &Link,
        key: &[u8],
        value: &mut Vec<u8>,
        guard: &Guard,
    ) -> (ControlFlow<Found, Link>, Place) {
        let mut last = link.place;
        let outcome = match self.node_at(last, guard).filter(|node| node.is_named_by(link)) {
            Some(node) => node.descend(
                key,
                value,
                #[inline(always)]
                |place| {
                    last = place;
                    self.node_at(place, guard)
                },
            ),
            None => Continue(*link),
        };
        (outcome, last)
    }

    #[inline(always)]
    fn node_at<'a>(&'a self, place: Place, guard: &'a Guard) -> Option<&'a Node> {
        Some(self.shard(place).table.get(place, guard)?.node())
    }

    /// Whether a leaf that one key was sought in is worth keeping: if that evicts nothing, or if it was
    /// sought a moment ago too. Most others would be evicted before their next read.
    pub fn wants_leaf(&self, place: Place) -> bool {
        let shard = self.shard(place);
        if shard.weight.0.load(Relaxed) + 4 * MAX_NODE as u64 <= self.capacity / SHARDS as u64 {
            return true;
        }
        let (last, tag) =
            (&shard.refused[(spread(place) >> 48) as usize % REFUSALS], (spread(place) >> 32) as u16);
        let is_repeat = last.load(Relaxed) == tag;
        last.store(tag, Relaxed);
        is_repeat
    }

    pub fn insert(&self, place: Place, node: Arc<Node>) {
        let (shard, guard) = (self.shard(place), &pin());
        let Some(room) = (self.capacity / SHARDS as u64).checked_sub(weigh(&node)) else { return };
        let mut table = shard.table.lock(guard);
        let mut weight = shard.weight.0.load(Relaxed) - table.remove(place).map_or(0, weigh);
        while weight > room
            && let Some(evicted) = table.evict()
        {
            weight -= weigh(evicted);
        }
        shard.weight.0.store(weight + weigh(&node), Relaxed);
        // Bulk work floods the cache with the parents of leaves, which must not push out the few nodes above.
        let credit = if node.level() > 1 { u8::MAX } else { 1 };
        table.insert(place, node, credit);
    }

    pub fn clear(&self) {
        for shard in &*self.shards {
            let guard = &pin();
            let mut table = shard.table.lock(guard);
            table.clear();
            shard.weight.0.store(0, Relaxed);
        }
        // Memory is freed two epochs later, a few batches at each flush.
        (0..SHARDS).for_each(|_| pin().flush());
    }
}
