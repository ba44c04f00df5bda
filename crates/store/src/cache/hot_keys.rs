//! The values of keys that are read again and again. Popular keys seldom share a leaf, so keeping them apart from
//! their leaves holds some twenty times as many, and finds each with no search of the tree.
//!
//! A value is kept with the names of a tree and a leaf that hold it. Nodes never change, so it is right for ever for
//! either. After a save the tree has another name, but most leaves do not.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use larch_tree::{Hash, Place};
use parking_lot::{Mutex, MutexGuard};
use prefetch_index::prefetch_index;
use xxhash_rust::xxh3::xxh3_64;

use super::slots::GOLDEN;
use super::table::Apart;
use crate::segment::fingerprint;

const SHARDS: usize = 64;
/// Of the whole cache, this takes at least one part in so many.
const LEAST_SHARE: u64 = 128;
/// A ring doubles if it had a hit for every so many values that it took in one lap, and falls to a quarter if not.
const VALUES_PER_HIT: u64 = 8;
const WAYS: usize = 8;
/// A new ring has an index for entries of this size, until it knows better.
const USUAL_ENTRY: usize = 96;
/// With so many bytes of index for each entry, few buckets overflow.
const INDEX_PER_ENTRY: usize = 14;
/// A slot holds a position in its low bits, and some of the key's hash above them.
const POSITION_BITS: u32 = 48;
/// The names of the tree and the leaf, the lengths of the key and the value, and the credit.
const HEADER: usize = 21;
const CREDIT_AT: usize = 20;
/// Each read lets an entry stay for one more lap, up to this many.
const MOST_CREDIT: u8 = 3;
/// So many cache lines hold most entries.
const ENTRY_LINES: usize = 5;

/// One node of one store.
#[derive(Clone, Copy)]
pub(crate) struct Name([u8; 8]);

impl Name {
    #[inline]
    pub fn of(hash: Hash, place: Place) -> Name {
        Name((fingerprint(hash) ^ place.0.wrapping_mul(GOLDEN)).to_le_bytes())
    }
}

/// A key that is sought in one tree.
pub(crate) struct Sought<'a> {
    key: &'a [u8],
    hash: u64,
    tree: Name,
}

impl Sought<'_> {
    #[inline]
    pub fn new(key: &[u8], tree: Name) -> Sought<'_> {
        Sought { key, hash: xxh3_64(key), tree }
    }
}

pub(super) struct HotKeys {
    shards: Box<[Apart<Mutex<Ring>>]>,
    smallest_ring: usize,
    weight: Apart<AtomicU64>,
}

/// The bytes of each ring and its index, if all are to weigh at most `room`.
fn ring_size(room: u64) -> usize {
    room as usize / SHARDS
}

impl HotKeys {
    pub fn within(cache_bytes: u64) -> HotKeys {
        let shards = (0..SHARDS).map(|_| Apart::default()).collect();
        HotKeys { shards, smallest_ring: ring_size(cache_bytes / LEAST_SHARE), weight: Apart::default() }
    }

    pub fn weight(&self) -> u64 {
        self.weight.0.load(Relaxed)
    }

    /// A reader never waits for another: it does without.
    #[inline]
    fn ring(&self, sought: &Sought) -> Option<MutexGuard<'_, Ring>> {
        self.shards[sought.hash as usize % SHARDS].0.try_lock()
    }

    /// Copies the key's value, if it is known to be that of the tree, or else that of `leaf`.
    #[inline]
    pub fn get(&self, sought: &Sought, leaf: Option<Name>, value: &mut Vec<u8>) -> bool {
        let Some(mut ring) = self.ring(sought) else { return false };
        let Some(entry) = ring.find(sought) else { return false };
        let (kept_leaf, names) = (Name(entry_word(entry, 1)), entry.as_chunks_mut().0);
        if names[0] != sought.tree.0 {
            if leaf.is_none_or(|leaf| leaf.0 != kept_leaf.0) {
                return false;
            }
            names[0] = sought.tree.0;
        }
        let found = &entry[HEADER + sought.key.len()..];
        value.reserve_exact(found.len());
        value.extend_from_slice(found);
        if entry[CREDIT_AT] < MOST_CREDIT {
            entry[CREDIT_AT] += 1;
        }
        ring.hits += 1;
        true
    }

    /// Keeps the value that `leaf` has for the key. All values together may grow to take `room`.
    pub fn put(&self, sought: &Sought, leaf: Name, value: &[u8], room: u64) {
        let Some(mut ring) = self.ring(sought) else { return };
        if let Some(entry) = ring.find(sought) {
            if entry_word(entry, 1) == leaf.0 {
                return entry[..8].copy_from_slice(&sought.tree.0);
            }
            entry[CREDIT_AT] = 0;
        }
        self.add(&mut ring, sought, leaf, value, ring_size(room));
    }

    /// Reads with no favourites gain nothing here, so a ring grows only for as long as it is of use.
    fn add(&self, ring: &mut Ring, sought: &Sought, leaf: Name, value: &[u8], most: usize) {
        let (least, length) = (self.smallest_ring, HEADER + sought.key.len() + value.len());
        if length > least.saturating_sub(size_of::<Bucket>()) / 4 {
            return;
        }
        while !ring.make_room(length) {
            let (old, new) = (ring.weight(), ring.judge().clamp(least, most));
            if new != old {
                self.replace(ring, ring.resized(new));
            } else {
                ring.begin_lap();
            }
        }
        ring.added += 1;
        let lengths = [sought.key.len(), value.len()].map(|length| (length as u16).to_le_bytes());
        ring.push(sought.hash, &[&sought.tree.0, &leaf.0, lengths.as_flattened(), &[0], sought.key, value]);
    }

    fn replace(&self, ring: &mut Ring, new: Ring) {
        self.weight.0.fetch_add((new.weight() as u64).wrapping_sub(ring.weight() as u64), Relaxed);
        *ring = new;
    }

    pub fn shrink_to(&self, room: u64) {
        for mut ring in self.shards.iter().map(|shard| shard.0.lock()) {
            if ring.weight() > ring_size(room) {
                let smaller = ring.resized(ring_size(room));
                self.replace(&mut ring, smaller);
            }
        }
    }

    pub fn clear(&self) {
        self.shards.iter().for_each(|shard| self.replace(&mut shard.0.lock(), Ring::default()));
    }
}

#[inline]
fn entry_word(entry: &[u8], index: usize) -> [u8; 8] {
    entry.as_chunks().0[index]
}

/// The lengths of the key, and of the whole entry that `bytes` begin with.
#[inline]
fn lengths(bytes: &[u8]) -> (usize, usize) {
    let length = |at: usize| usize::from(u16::from_le_bytes([bytes[at], bytes[at + 1]]));
    (length(16), HEADER + length(16) + length(18))
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([u64; WAYS]);

/// Entries end to end, of which the newest overwrite the oldest. A position counts all the bytes that the ring has
/// ever taken, so the index needs no word of what is overwritten.
#[derive(Default)]
struct Ring {
    bytes: Box<[u8]>,
    index: Box<[Bucket]>,
    /// The position of the next entry, and where that is in `bytes`.
    end: u64,
    at: usize,
    /// Where the entries of the last lap lie that are neither dropped nor moved yet.
    older: std::ops::Range<usize>,
    /// Since it was last judged.
    hits: u64,
    added: u64,
}

impl Ring {
    fn weight(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.index)
    }

    /// The weight that it has earned by the end of a lap.
    fn judge(&mut self) -> usize {
        // One that has just shrunk is full, and so ends a lap too soon to have had a hit.
        if self.added < VALUES_PER_HIT {
            return self.weight();
        }
        let is_of_use = std::mem::take(&mut self.hits) * VALUES_PER_HIT >= std::mem::take(&mut self.added);
        if is_of_use { 2 * self.weight() } else { self.weight() / 4 }
    }

    /// Oldest first.
    fn entries(&self) -> impl Iterator<Item = &[u8]> {
        let laps = [&self.bytes[self.older.clone()], &self.bytes[..self.at]];
        laps.into_iter().flat_map(|mut rest| {
            std::iter::from_fn(move || (!rest.is_empty()).then(|| rest.split_off(..lengths(rest).1))?)
        })
    }

    /// A ring of that weight, with the newest entries that fit.
    fn resized(&self, weight: usize) -> Ring {
        let mut left = self.older.len() + self.at;
        let usual = left.checked_div(self.entries().count()).unwrap_or(USUAL_ENTRY);
        let buckets = (weight / (usual + INDEX_PER_ENTRY) * INDEX_PER_ENTRY / size_of::<Bucket>()).max(1);
        let (index, size) = (vec![Bucket::default(); buckets].into(), weight - buckets * size_of::<Bucket>());
        // An empty slot has position 0, which must count as overwritten.
        let mut ring = Ring { bytes: vec![0; size].into(), index, end: size as u64 + 1, ..Ring::default() };
        for entry in self.entries() {
            if left <= size {
                ring.push(xxh3_64(&entry[HEADER..][..lengths(entry).0]), &[entry]);
            }
            left -= entry.len();
        }
        ring
    }

    #[inline]
    fn bucket(&self, hash: u64) -> usize {
        (((hash >> 8 & u64::from(u32::MAX)) * self.index.len() as u64) >> 32) as usize
    }

    /// The key's entry.
    #[inline]
    fn find(&mut self, sought: &Sought) -> Option<&mut [u8]> {
        let slots = &self.index.get(self.bucket(sought.hash))?.0;
        let position = slots.iter().find(|slot| is_for(**slot, sought.hash))? & ((1 << POSITION_BITS) - 1);
        let age = usize::try_from(self.end - position).ok().filter(|age| *age <= self.bytes.len())?;
        let start = if age <= self.at { self.at - age } else { self.at + self.bytes.len() - age };
        (1..ENTRY_LINES).for_each(|line| prefetch_index(&self.bytes, start + 64 * line));
        let (key_length, length) = lengths(&self.bytes[start..]);
        let entry = &mut self.bytes[start..][..length];
        (entry[HEADER..][..key_length] == *sought.key).then_some(entry)
    }

    /// Drops the oldest entries, or moves them up at the cost of a credit, until so many bytes are free in this lap.
    fn make_room(&mut self, wanted: usize) -> bool {
        while !self.older.is_empty() && self.older.start < self.at + wanted {
            let (start, (key_length, length)) = (self.older.start, lengths(&self.bytes[self.older.start..]));
            self.older.start += length;
            if let Some(credit) = self.bytes[start + CREDIT_AT].checked_sub(1) {
                self.bytes[start + CREDIT_AT] = credit;
                let hash = xxh3_64(&self.bytes[start + HEADER..][..key_length]);
                self.bytes.copy_within(start..start + length, self.at);
                self.point_here(hash);
                (self.at, self.end) = (self.at + length, self.end + length as u64);
            }
        }
        self.at + wanted <= self.bytes.len()
    }

    fn begin_lap(&mut self) {
        if self.end >> (POSITION_BITS - 1) != 0 {
            *self = self.resized(self.weight());
        }
        self.older = 0..std::mem::take(&mut self.at);
        self.end += (self.bytes.len() - self.older.end) as u64;
    }

    fn point_here(&mut self, hash: u64) {
        let slots = &mut self.index[self.bucket(hash)].0;
        let rank = |slot: &&mut u64| (!is_for(**slot, hash), **slot << (64 - POSITION_BITS));
        *slots.iter_mut().min_by_key(rank).expect("a bucket has slots") =
            hash >> POSITION_BITS << POSITION_BITS | self.end;
    }

    fn push(&mut self, hash: u64, parts: &[&[u8]]) {
        self.point_here(hash);
        for part in parts {
            self.bytes[self.at..][..part.len()].copy_from_slice(part);
            (self.at, self.end) = (self.at + part.len(), self.end + part.len() as u64);
        }
    }
}

#[inline]
fn is_for(slot: u64, hash: u64) -> bool {
    (slot ^ hash) >> POSITION_BITS == 0
}
