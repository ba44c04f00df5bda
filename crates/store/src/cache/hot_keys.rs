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
/// Of the whole cache, this takes between one part in `LEAST_SHARE` and one in `MOST_SHARE`.
const LEAST_SHARE: u64 = 128;
const MOST_SHARE: u64 = 2;
/// A ring doubles if it had a hit for every so many values that it took in one lap, and halves if not.
const VALUES_PER_HIT: u64 = 8;
const WAYS: usize = 8;
/// The index has a slot for so many bytes of a ring.
const BYTES_PER_SLOT: usize = 96;
/// A slot holds a position in its low bits, and some of the key's hash above them.
const POSITION_BITS: u32 = 48;
/// The names of the tree and the leaf, and the lengths of the key and the value.
const HEADER: usize = 20;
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
    /// The least and the most bytes of a ring.
    sizes: [usize; 2],
    weight: Apart<AtomicU64>,
}

impl HotKeys {
    pub fn within(cache_bytes: u64) -> HotKeys {
        let size = |share| (cache_bytes / share) as usize / SHARDS * BYTES_PER_SLOT / (BYTES_PER_SLOT + 8);
        let shards = (0..SHARDS).map(|_| Apart::default()).collect();
        HotKeys { shards, sizes: [LEAST_SHARE, MOST_SHARE].map(size), weight: Apart::default() }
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
        let Some((position, entry)) = ring.find(sought) else { return false };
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
        ring.hits += 1;
        // What is still read shortly before it would be overwritten goes round again.
        if ring.end - position > ring.bytes.len() as u64 / 4 * 3 {
            self.add(&mut ring, sought, kept_leaf, value);
        }
        true
    }

    /// Keeps the value that `leaf` has for the key.
    pub fn put(&self, sought: &Sought, leaf: Name, value: &[u8]) {
        let Some(mut ring) = self.ring(sought) else { return };
        match ring.find(sought) {
            Some((_, entry)) if entry_word(entry, 1) == leaf.0 => entry[..8].copy_from_slice(&sought.tree.0),
            _ => self.add(&mut ring, sought, leaf, value),
        }
    }

    /// Reads with no favourites gain nothing here, so a ring grows only for as long as it is of use.
    fn add(&self, ring: &mut Ring, sought: &Sought, leaf: Name, value: &[u8]) {
        let ([least, most], length) = (self.sizes, HEADER + sought.key.len() + value.len());
        if length > least / 4 {
            return;
        }
        if ring.at + length > ring.bytes.len() {
            let (old, is_of_use) = (ring.bytes.len(), ring.hits * VALUES_PER_HIT >= ring.added);
            let new = if is_of_use { 2 * old } else { old / 2 }.clamp(least, most);
            if new != old {
                self.replace(ring, ring.resized(new));
            }
            (ring.hits, ring.added) = (0, 0);
        }
        ring.added += 1;
        let lengths = [sought.key.len(), value.len()].map(|length| (length as u16).to_le_bytes());
        ring.push(sought.hash, &[&sought.tree.0, &leaf.0, lengths.as_flattened(), sought.key, value]);
    }

    fn replace(&self, ring: &mut Ring, new: Ring) {
        self.weight.0.fetch_add(new.weight().wrapping_sub(ring.weight()), Relaxed);
        *ring = new;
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
    /// In this lap.
    hits: u64,
    added: u64,
}

impl Ring {
    fn weight(&self) -> u64 {
        (self.bytes.len() + size_of_val(&*self.index)) as u64
    }

    /// A ring of `size` bytes, with this lap's entries.
    fn resized(&self, size: usize) -> Ring {
        let index = vec![Bucket::default(); (size / BYTES_PER_SLOT / WAYS).max(1)].into();
        // An empty slot has position 0, which must count as overwritten.
        let mut ring = Ring { bytes: vec![0; size].into(), index, end: size as u64 + 1, ..Ring::default() };
        let mut rest = &self.bytes[..self.at];
        while !rest.is_empty() {
            let (key_length, length) = lengths(rest);
            ring.push(xxh3_64(&rest[HEADER..][..key_length]), &[&rest[..length]]);
            rest = &rest[length..];
        }
        ring
    }

    #[inline]
    fn bucket(&self, hash: u64) -> usize {
        (((hash >> 8 & u64::from(u32::MAX)) * self.index.len() as u64) >> 32) as usize
    }

    /// The key's entry, with its position.
    #[inline]
    fn find(&mut self, sought: &Sought) -> Option<(u64, &mut [u8])> {
        let slots = &self.index.get(self.bucket(sought.hash))?.0;
        let position = slots.iter().find(|slot| is_for(**slot, sought.hash))? & ((1 << POSITION_BITS) - 1);
        let age = usize::try_from(self.end - position).ok().filter(|age| *age <= self.bytes.len())?;
        let start = if age <= self.at { self.at - age } else { self.at + self.bytes.len() - age };
        (1..ENTRY_LINES).for_each(|line| prefetch_index(&self.bytes, start + 64 * line));
        let (key_length, length) = lengths(&self.bytes[start..]);
        let entry = &mut self.bytes[start..][..length];
        (entry[HEADER..][..key_length] == *sought.key).then_some((position, entry))
    }

    fn push(&mut self, hash: u64, parts: &[&[u8]]) {
        if self.at + parts.iter().map(|part| part.len()).sum::<usize>() > self.bytes.len() {
            self.end += (self.bytes.len() - std::mem::take(&mut self.at)) as u64;
            if self.end >> (POSITION_BITS - 1) != 0 {
                *self = self.resized(self.bytes.len());
            }
        }
        let slots = &mut self.index[self.bucket(hash)].0;
        let rank = |slot: &&mut u64| (!is_for(**slot, hash), **slot << (64 - POSITION_BITS));
        *slots.iter_mut().min_by_key(rank).expect("a bucket has slots") =
            hash >> POSITION_BITS << POSITION_BITS | self.end;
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
