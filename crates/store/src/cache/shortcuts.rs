//! Which leaf of a small tree held a key when it was last read.
//!
//! A shortcut only promises a leaf of the right tree. A key that is there has its true value, whatever the hash
//! of keys does, and one that is not must be sought from the root.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use larch_tree::{Link, Place};
use xxhash_rust::xxh3::xxh3_64;

use super::slots::GOLDEN;
use super::table::Apart;
use crate::segment::fingerprint;

/// More would not stay in the processor's cache, and then a shortcut is slower than the descent.
const MOST_BYTES: u64 = 1 << 20;
const SHARE_OF_CACHE: u64 = 256;
/// A process that reads only a few keys never makes the slots.
const READS_BEFORE_USE: u64 = 4096;

/// A leaf's place, and that place mixed with its tree's name, so that halves of two writes match no tree.
type Slot = [AtomicU64; 2];

pub(super) struct Shortcuts {
    slots: OnceLock<Box<[Slot]>>,
    /// A power of two.
    len: usize,
    early_reads: Apart<AtomicU64>,
}

impl Shortcuts {
    pub fn within(cache_bytes: u64) -> Shortcuts {
        let fitting = (cache_bytes / SHARE_OF_CACHE).min(MOST_BYTES) as usize / size_of::<Slot>();
        Shortcuts { slots: OnceLock::new(), len: 1 << fitting.max(1).ilog2(), early_reads: Apart::default() }
    }

    pub fn weight(&self) -> u64 {
        (self.len * size_of::<Slot>()) as u64
    }

    /// `None` if the tree is a single leaf, or has so many keys that they would push each other out.
    #[inline(always)]
    pub fn of(&self, root: &Link, key: &[u8]) -> Option<Shortcut<'_>> {
        if root.count > self.len as u64 / 2 || root.level == 0 {
            return None;
        }
        let slots = self.slots.get().or_else(|| self.make_when_due())?;
        let tree = fingerprint(root.hash) ^ root.place.0.wrapping_mul(GOLDEN);
        Some(Shortcut { slot: &slots[xxh3_64(key) as usize & (self.len - 1)], tree })
    }

    #[cold]
    #[expect(clippy::borrowed_box, reason = "it stands in for `OnceLock::get`")]
    fn make_when_due(&self) -> Option<&Box<[Slot]>> {
        let is_due = self.early_reads.0.fetch_add(1, Relaxed) >= READS_BEFORE_USE;
        is_due.then(|| self.slots.get_or_init(|| (0..self.len).map(|_| Slot::default()).collect()))
    }
}

pub(super) struct Shortcut<'a> {
    slot: &'a Slot,
    tree: u64,
}

impl Shortcut<'_> {
    #[inline(always)]
    pub fn leaf(&self) -> Option<Place> {
        let place = self.slot[0].load(Relaxed);
        (self.slot[1].load(Relaxed) ^ place == self.tree).then_some(Place(place))
    }

    pub fn set(&self, leaf: Place) {
        self.slot[0].store(leaf.0, Relaxed);
        self.slot[1].store(leaf.0 ^ self.tree, Relaxed);
    }
}
