//! The nodes that are kept in memory, unpacked.

mod hot_keys;
mod slots;
mod table;
#[cfg(test)]
mod tests;

use std::ops::ControlFlow::{self, Continue};
use std::sync::Arc;
use std::sync::atomic::Ordering::{self, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};

use crossbeam_epoch::{Guard, pin};
use hot_keys::HotKeys;
pub(crate) use hot_keys::{Name, Sought};
use larch_tree::{Found, Kind, Link, MAX_NODE, Node, Place};
use slots::spread;
use table::{Apart, Hit, Table, Writer};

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
    /// It takes its room from the nodes.
    hot_keys: HotKeys,
    /// The weight of the nodes that hot keys cannot stand in for: all but the leaves of small values.
    needed: Apart<AtomicU64>,
    /// Whether a leaf has been turned away. Until then the data fits, and its leaves are all that reads need.
    is_short_of_room: AtomicBool,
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
            needed: Apart::default(),
            is_short_of_room,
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

    /// What the needed nodes leave, less some room for them to grow and for leaves, but at least half. It moves in steps.
    fn room_for_hot_keys(&self) -> u64 {
        let step = (self.capacity / 32).max(1);
        let taken = (self.needed.0.load(Relaxed) / 8 * 9 + step).next_multiple_of(step);
        self.capacity.saturating_sub(taken).max(self.capacity / 2)
    }

    fn count(&self, shard: &Shard, node: &Node, change: fn(&AtomicU64, u64, Ordering) -> u64) {
        change(&shard.weight.0, weigh(node), Relaxed);
        if (node.level(), node.kind()) != (0, Kind::Keys) {
            change(&self.needed.0, weigh(node), Relaxed);
        }
    }

    fn evict_to(&self, shard: &Shard, room: u64, table: &mut Writer) {
        while shard.weight.0.load(Relaxed) > room
            && let Some(evicted) = table.evict()
        {
            self.count(shard, evicted, AtomicU64::fetch_sub);
        }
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
        self.make_room_after(|| self.hot_keys.put(sought, leaf, value, self.room_for_hot_keys()));
    }

    #[inline]
    fn make_room_after<T>(&self, use_hot_keys: impl FnOnce() -> T) -> T {
        let (before, result) = (self.hot_keys.weight(), use_hot_keys());
        if self.hot_keys.weight() > before {
            for shard in &*self.shards {
                self.evict_to(shard, self.room_in_a_shard(), &mut shard.table.lock(&pin()));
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
        // With little room, a leaf stays only for a few misses.
        let remembered = if self.hot_keys.weight() > self.capacity / 2 { REFUSALS / 16 } else { REFUSALS };
        let (last, tag) =
            (&shard.refused[(spread(place) >> 48) as usize & (remembered - 1)], (spread(place) >> 32) as u16);
        let is_repeat = last.load(Relaxed) == tag;
        last.store(tag, Relaxed);
        is_repeat
    }

    pub fn insert(&self, place: Place, node: Arc<Node>) {
        if self.hot_keys.weight() > self.room_for_hot_keys() {
            self.hot_keys.shrink_to(self.room_for_hot_keys());
        }
        let (shard, guard) = (self.shard(place), &pin());
        let Some(room) = self.room_in_a_shard().checked_sub(weigh(&node)) else { return };
        let mut table = shard.table.lock(guard);
        table.remove(place).inspect(|old| self.count(shard, old, AtomicU64::fetch_sub));
        self.evict_to(shard, room, &mut table);
        self.count(shard, &node, AtomicU64::fetch_add);
        // Bulk work floods the cache with the parents of leaves, which must not push out the few nodes above.
        let credit = if node.level() > 1 { u8::MAX } else { 1 };
        table.insert(place, node, credit);
    }

    pub fn remove(&self, place: Place) {
        let (shard, guard) = (self.shard(place), &pin());
        let mut table = shard.table.lock(guard);
        table.remove(place).inspect(|old| self.count(shard, old, AtomicU64::fetch_sub));
    }

    pub fn clear(&self) {
        self.is_short_of_room.store(false, Relaxed);
        self.hot_keys.clear();
        for shard in &*self.shards {
            let guard = &pin();
            let mut table = shard.table.lock(guard);
            table.clear(|node| self.count(shard, node, AtomicU64::fetch_sub));
        }
        // Memory is freed two epochs later, a few batches at each flush.
        (0..SHARDS).for_each(|_| pin().flush());
    }
}
