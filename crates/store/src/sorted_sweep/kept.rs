//! The leaves and parents that a sweep has read, kept for the pass that will replace them.
//!
//! The system's cache would take three times the memory for them, since it holds whole pages.

use std::collections::{HashMap, hash_map};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Bytes, BytesMut};
use foldhash::fast::FixedState;
use larch_tree::{Link, Node, Place};
use parking_lot::{Mutex, MutexGuard};

use crate::Result;
use crate::segment::{Entry, fingerprint};
use crate::store::Core;

const SHARDS: usize = 256;
const CHUNK: usize = 256 << 10;
/// About what an entry takes in the maps and lists here.
const OVERHEAD: usize = 128;

struct Row {
    fingerprint: u64,
    entry: Bytes,
    /// The number of the last [`Kept`] that took it.
    keeper: u64,
}

type Shard = HashMap<Place, Row, FixedState>;

/// All that a store's sweeps have kept: intact entries, by their places.
pub(crate) struct KeptEntries {
    shards: [Mutex<Shard>; SHARDS],
    bytes: AtomicU64,
    keepers: AtomicU64,
}

impl Default for KeptEntries {
    fn default() -> KeptEntries {
        KeptEntries { shards: std::array::from_fn(|_| Mutex::default()), bytes: 0.into(), keepers: 0.into() }
    }
}

impl KeptEntries {
    pub fn get(&self, link: &Link) -> Option<Bytes> {
        let shard = (self.bytes.load(Relaxed) > 0).then(|| self.shard(link.place))?;
        let row = shard.get(&link.place).filter(|row| row.fingerprint == fingerprint(link.hash))?;
        Some(row.entry.clone())
    }

    pub fn clear(&self) {
        self.shards.iter().for_each(|shard| drop(std::mem::take(&mut *shard.lock())));
    }

    fn shard(&self, place: Place) -> MutexGuard<'_, Shard> {
        // Neighbours share a shard, so that a thread seldom meets another.
        self.shards[FixedState::with_seed(1).hash_one(place.0 >> 10) as usize % SHARDS].lock()
    }
}

impl Core {
    /// Loads nodes, in the order of `links`.
    pub fn load_unless_kept(&self, links: &[Link]) -> Vec<Result<Node>> {
        let kept =
            Vec::from_iter(links.iter().map(|link| Entry::decode_intact(&self.kept.get(link)?, link).ok()));
        let others =
            Vec::from_iter(links.iter().zip(&kept).filter(|(_, it)| it.is_none()).map(|(link, _)| *link));
        let mut loaded = self.load_together(&others).into_iter();
        self.count_moved(links.len() - others.len());
        kept.into_iter().filter_map(|node| node.map(Ok).or_else(|| loaded.next())).collect()
    }
}

/// Until this is dropped, no batch, [pass](larch_tree::Nodes::for_one_pass) or later sweep reads its nodes again.
pub struct Kept {
    all: Arc<KeptEntries>,
    number: u64,
    room_for_all: u64,
    places: Vec<Place>,
    /// What is left of its last chunk.
    chunk: BytesMut,
    bytes: u64,
}

impl Kept {
    pub(super) fn new(core: &Core, room_for_all: u64) -> Kept {
        let (all, number) = (core.kept.clone(), core.kept.keepers.fetch_add(1, Relaxed));
        Kept { all, number, room_for_all, places: Vec::new(), chunk: BytesMut::new(), bytes: 0 }
    }

    /// Once the room is full it keeps no more. What came first will be merged first.
    pub(super) fn keep(&mut self, link: &Link, entry: &[u8]) {
        if self.all.bytes.load(Relaxed) >= self.room_for_all {
            return;
        }
        let mut bytes = OVERHEAD as u64;
        if self.chunk.capacity() < entry.len() {
            self.chunk = BytesMut::with_capacity(CHUNK);
            bytes += CHUNK as u64;
        }
        self.bytes += bytes;
        self.all.bytes.fetch_add(bytes, Relaxed);
        self.chunk.extend_from_slice(entry);
        let (fingerprint, entry) = (fingerprint(link.hash), self.chunk.split().freeze());
        self.all.shard(link.place).insert(link.place, Row { fingerprint, entry, keeper: self.number });
        self.places.push(link.place);
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        for &place in &self.places {
            let mut shard = self.all.shard(place);
            if let hash_map::Entry::Occupied(row) = shard.entry(place)
                && row.get().keeper == self.number
            {
                row.remove();
            }
            if shard.is_empty() {
                shard.shrink_to_fit();
            }
        }
        self.all.bytes.fetch_sub(self.bytes, Relaxed);
    }
}
