//! The nodes that are kept in memory, unpacked.

mod hot_keys;
mod slots;
mod table;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::ControlFlow::{self, Continue};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};

use crossbeam_epoch::{Guard, pin};
use hot_keys::HotKeys;
pub(crate) use hot_keys::{Name, Sought};
use larch_tree::{Found, Link, MAX_NODE, Node, Place};
use parking_lot::Mutex;
use slots::spread;
use table::{Apart, Hit, Table, Writer};

/// Each has its own lock for writers, and an equal part of the room.
const SHARDS: usize = 16;
/// The node's own fields, the allocator's, and the table's.
const NODE_OVERHEAD: usize = size_of::<Node>() + 144;
/// How many of the leaves that it turned away a shard remembers.
const REFUSALS: usize = 256;
/// A save compares its tree with the one before, so this many of the nodes that were last replaced are kept.
const REPLACED_KEPT: usize = 32;

fn weigh(node: &Node) -> u64 {
    (node.heap_size() + NODE_OVERHEAD) as u64
}

struct Shard {
    table: Table,
    /// Changes only under the table's lock.
    weight: Apart<AtomicU64>,
    refused: [AtomicU16; REFUSALS],
}

impl Shard {
    fn evict_to(&self, room: u64, table: &mut Writer) {
        while self.weight.0.load(Relaxed) > room
            && let Some(evicted) = table.evict()
        {
            self.weight.0.fetch_sub(weigh(evicted), Relaxed);
        }
    }
}

pub(crate) struct NodeCache {
    shards: Box<[Shard; SHARDS]>,
    capacity: u64,
    /// It takes its room from the nodes.
    hot_keys: HotKeys,
    /// Whether a leaf has been turned away. Until then the data fits, and its leaves are all that reads need.
    is_short_of_room: AtomicBool,
    replaced: Mutex<VecDeque<Place>>,
}

impl NodeCache {
    pub fn new(capacity: u64) -> NodeCache {
        let shard = |_| Shard {
            table: Table::default(),
            weight: Apart::default(),
            refused: [const { AtomicU16::new(0) }; REFUSALS],
        };
        let (hot_keys, is_short_of_room) = (HotKeys::within(capacity), AtomicBool::new(false));
        NodeCache {
            shards: Box::new(std::array::from_fn(shard)),
            capacity,
            hot_keys,
            is_short_of_room,
            replaced: Mutex::default(),
        }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    pub fn weight(&self) -> u64 {
        self.shards.iter().map(|shard| shard.weight.0.load(Relaxed)).sum::<u64>() + self.hot_keys.weight()
    }

    fn room_in_a_shard(&self) -> u64 {
        self.capacity.saturating_sub(self.hot_keys.weight()) / SHARDS as u64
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

    /// `None` while hot keys are not kept.
    #[inline(always)]
    pub fn sought<'a>(&self, root: &Link, key: &'a [u8]) -> Option<Sought<'a>> {
        self.is_short_of_room.load(Relaxed).then(|| Sought::new(key, Name::of(root.hash, root.place)))
    }

    /// As [`HotKeys::get`].
    #[inline]
    pub fn recall(&self, sought: &Sought, leaf: Option<Name>, value: &mut Vec<u8>) -> bool {
        self.make_room_after(|| self.hot_keys.get(sought, leaf, value))
    }

    /// As [`HotKeys::put`].
    pub fn remember(&self, sought: &Sought, leaf: Name, value: &[u8]) {
        self.make_room_after(|| self.hot_keys.put(sought, leaf, value));
    }

    #[inline]
    fn make_room_after<T>(&self, use_hot_keys: impl FnOnce() -> T) -> T {
        let (before, result) = (self.hot_keys.weight(), use_hot_keys());
        if self.hot_keys.weight() > before {
            for shard in &*self.shards {
                shard.evict_to(self.room_in_a_shard(), &mut shard.table.lock(&pin()));
            }
        }
        result
    }

    /// Follows `key` down from `link`, to the leaf that answers or else to the first node that is not here.
    #[inline(always)]
    pub fn descend(&self, link: &Link, key: &[u8], value: &mut Vec<u8>) -> ControlFlow<(Found, Name), Link> {
        let guard = &pin();
        let Some(top) = self.node_at(link.place, guard).filter(|node| node.is_named_by(link)) else {
            return Continue(*link);
        };
        let mut last = (top, link.place);
        let outcome = top.descend(
            key,
            value,
            #[inline(always)]
            |place| self.node_at(place, guard).inspect(|node| last = (node, place)),
        );
        outcome.map_break(|found| (found, Name::of(last.0.hash(), last.1)))
    }

    #[inline(always)]
    fn node_at<'a>(&'a self, place: Place, guard: &'a Guard) -> Option<&'a Node> {
        Some(self.shard(place).table.get(place, guard)?.node())
    }

    /// Whether a leaf that one key was sought in is worth keeping: if that evicts nothing, or if it was
    /// sought a moment ago too. Most others would be evicted before their next read.
    pub fn wants_leaf(&self, place: Place) -> bool {
        let shard = self.shard(place);
        if shard.weight.0.load(Relaxed) + 4 * MAX_NODE as u64 <= self.room_in_a_shard() {
            return true;
        }
        if !self.is_short_of_room.load(Relaxed) {
            self.is_short_of_room.store(true, Relaxed);
        }
        let (last, tag) =
            (&shard.refused[(spread(place) >> 48) as usize % REFUSALS], (spread(place) >> 32) as u16);
        let is_repeat = last.load(Relaxed) == tag;
        last.store(tag, Relaxed);
        is_repeat
    }

    pub fn insert(&self, place: Place, node: Arc<Node>) {
        let (shard, guard) = (self.shard(place), &pin());
        let Some(room) = self.room_in_a_shard().checked_sub(weigh(&node)) else { return };
        let mut table = shard.table.lock(guard);
        shard.weight.0.fetch_sub(table.remove(place).map_or(0, weigh), Relaxed);
        shard.evict_to(room, &mut table);
        shard.weight.0.fetch_add(weigh(&node), Relaxed);
        // Bulk work floods the cache with the parents of leaves, which must not push out the few nodes above.
        let credit = if node.level() > 1 { u8::MAX } else { 1 };
        table.insert(place, node, credit);
    }

    /// For a node that a save has replaced.
    pub fn remove_soon(&self, place: Place) {
        let mut replaced = self.replaced.lock();
        replaced.push_back(place);
        let Some(place) = (replaced.len() > REPLACED_KEPT).then(|| replaced.pop_front()).flatten() else {
            return;
        };
        drop(replaced);
        let (shard, guard) = (self.shard(place), &pin());
        let mut table = shard.table.lock(guard);
        shard.weight.0.fetch_sub(table.remove(place).map_or(0, weigh), Relaxed);
    }

    pub fn clear(&self) {
        self.is_short_of_room.store(false, Relaxed);
        self.hot_keys.clear();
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
