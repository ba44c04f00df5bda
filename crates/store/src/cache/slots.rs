//! The slots of a hash table, which one thread may write while others read them.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicU8, AtomicU16, AtomicU32, AtomicU64, fence};

use larch_tree::{Node, Place};

/// 2^64 over the golden ratio. Its multiples spread evenly.
pub(super) const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

pub(super) fn spread(place: Place) -> u64 {
    let mixed = place.0.wrapping_mul(GOLDEN);
    (mixed ^ mixed >> 32).wrapping_mul(GOLDEN)
}

#[derive(Clone, Copy)]
pub(super) struct Contents {
    pub place: Place,
    /// From `Arc::into_raw`, or null in an empty slot.
    pub node: *mut Node,
    /// The node's [`Node::search_bytes`], so that memory can fetch them while it fetches the node's fields.
    pub search_bytes: (*mut u8, u16),
}

const EMPTY: Contents =
    Contents { place: Place(0), node: std::ptr::null_mut(), search_bytes: (std::ptr::null_mut(), 0) };

/// A sequence lock around one [`Contents`].
#[derive(Default)]
#[repr(align(32))]
pub(super) struct Slot {
    /// Odd while the slot is being written.
    version: AtomicU32,
    pub credit: AtomicU8,
    search_length: AtomicU16,
    search_start: AtomicPtr<u8>,
    place: AtomicU64,
    node: AtomicPtr<Node>,
}

impl Slot {
    /// `None` if it is empty, or is being written.
    #[inline]
    pub fn read(&self) -> Option<Contents> {
        let version = self.version.load(Acquire);
        let contents = Contents {
            place: Place(self.place.load(Relaxed)),
            node: self.node.load(Relaxed),
            search_bytes: (self.search_start.load(Relaxed), self.search_length.load(Relaxed)),
        };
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
        self.search_start.store(contents.search_bytes.0, Relaxed);
        self.search_length.store(contents.search_bytes.1, Relaxed);
        self.credit.store(credit, Relaxed);
        self.version.store(version.wrapping_add(2), Release);
    }
}

/// Linear probing, over a power of two of slots that are never all full. It does not own the nodes.
pub(super) struct Slots(pub Box<[Slot]>);

impl Slots {
    #[inline]
    pub fn home(&self, place: Place) -> usize {
        self.wrap((spread(place) >> 24) as usize)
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
