//! The slots of a hash table, which one thread may write while others read them.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicU8, AtomicU32, AtomicU64, fence};

use larch_tree::{Node, Place};

use super::SHARDS;
use crate::segment::split;

/// 2^64 over the golden ratio. Its multiples spread evenly.
pub(super) const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Its high bits choose a shard and a slot. A segment's places are consecutive, so they hardly ever collide.
#[inline]
pub(super) fn spread(place: Place) -> u64 {
    let segment = u64::from(split(place).0.0).wrapping_mul(GOLDEN);
    place.0.wrapping_mul(GOLDEN) ^ segment.rotate_left(32)
}

#[derive(Clone, Copy)]
pub(super) struct Contents {
    pub place: Place,
    /// From `Arc::into_raw`, or null in an empty slot.
    pub node: *mut Node,
}

const EMPTY: Contents = Contents { place: Place(0), node: std::ptr::null_mut() };

/// A sequence lock around one [`Contents`].
#[derive(Default)]
#[repr(align(32))]
pub(super) struct Slot {
    /// Odd while the slot is being written.
    version: AtomicU32,
    pub credit: AtomicU8,
    place: AtomicU64,
    node: AtomicPtr<Node>,
}

impl Slot {
    /// `None` if it is empty, or is being written.
    #[inline]
    pub fn read(&self) -> Option<Contents> {
        let version = self.version.load(Acquire);
        let contents = Contents { place: Place(self.place.load(Relaxed)), node: self.node.load(Relaxed) };
        fence(Acquire);
        let is_whole = version.is_multiple_of(2) && self.version.load(Relaxed) == version;
        (is_whole && !contents.node.is_null()).then_some(contents)
    }

    pub fn write(&self, contents: Contents, credit: u8) {
        let version = self.version.load(Relaxed);
        self.version.store(version.wrapping_add(1), Relaxed);
        fence(Release);
        self.place.store(contents.place.0, Relaxed);
        self.node.store(contents.node, Relaxed);
        self.credit.store(credit, Relaxed);
        self.version.store(version.wrapping_add(2), Release);
    }
}

/// Linear probing, over a power of two of slots that are never all full. It does not own the nodes.
pub(super) struct Slots(pub Box<[Slot]>);

impl Slots {
    #[inline]
    pub fn home(&self, place: Place) -> usize {
        ((u128::from(spread(place) << SHARDS.ilog2()) * self.0.len() as u128) >> 64) as usize
    }

    #[inline]
    pub fn wrap(&self, index: usize) -> usize {
        index & (self.0.len() - 1)
    }

    /// The slot that holds `place`, with its contents, or else the empty slot where it belongs.
    #[inline]
    pub fn probe(&self, place: Place) -> (usize, Option<Contents>) {
        let mut index = self.home(place);
        loop {
            match self.0[index].read() {
                Some(other) if other.place != place => index = self.wrap(index + 1),
                found => return (index, found),
            }
        }
    }

    /// Empties a slot, and moves back the later ones that the gap would hide.
    pub fn vacate(&self, mut gap: usize) {
        let mut index = self.wrap(gap + 1);
        while let Some(later) = self.0[index].read() {
            let behind = |other: usize| self.wrap(index.wrapping_sub(other));
            if behind(self.home(later.place)) >= behind(gap) {
                self.0[gap].write(later, self.0[index].credit.load(Relaxed));
                gap = index;
            }
            index = self.wrap(index + 1);
        }
        self.0[gap].write(EMPTY, 0);
    }
}
