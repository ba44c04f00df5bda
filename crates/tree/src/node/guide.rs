//! Choosing a child of an inner node, in few cache lines and with no branch that depends on the key.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use prefetch_index::prefetch_index;

use super::{
    CACHE_LINE, ENTRY_OVERHEAD, MAX_BODY, Node,
    words::{WORD, word_at},
};
use crate::{Place, link::LINK_BYTES};

/// A search chooses one of so many rows, then one of the row's groups, then one of the group's children.
const ROWS: usize = 4;
const ROW: usize = 6;
const GROUP: usize = 8;
const FENCES: usize = ROWS * ROW;
const _: () = assert!(MAX_BODY / (ENTRY_OVERHEAD + LINK_BYTES) < FENCES * GROUP);

/// How many cache lines a search is likely to read of a node's fields, of a leaf's offsets, and of a guide.
const FIELD_LINES: usize = size_of::<Node>().div_ceil(CACHE_LINE) + 1;
const OFFSET_LINES: usize = 3;
const GUIDE_LINES: usize = 22;

/// Words in one allocation, of which only the hints ever change:
///
/// - the *fences*: the last head of each group;
/// - the *prefix* that all the node's keys share;
/// - for each group of children, their *heads*, which are the words of their keys that follow the prefix, and
///   then their *hints*, which say where in memory each child was last seen;
/// - for each child, its place and the start of its hash.
///
/// Fences and heads are padded with the highest word, so every search makes the same comparisons.
pub(super) struct Guide {
    words: Box<[AtomicU64]>,
    groups_at: u16,
    places_at: u16,
}

impl Clone for Guide {
    fn clone(&self) -> Guide {
        Guide { words: self.words.iter().map(|word| word.load(Relaxed).into()).collect(), ..*self }
    }
}

/// The words of the first `length` bytes of `key`: the whole ones, and the rest.
#[inline(always)]
fn prefix_of(key: &[u8], length: usize) -> (impl Iterator<Item = u64>, u64) {
    let (whole, rest) = key[..length].as_chunks();
    let last = word_at(key, length - rest.len()) & !(u64::MAX >> (8 * rest.len()));
    (whole.iter().map(|&word| u64::from_ne_bytes(word)), last)
}

impl Guide {
    /// The node's links and places must be known to be sound.
    pub fn of(node: &Node) -> Guide {
        let (count, (whole, last)) = (node.entry_count(), prefix_of(node.key(0), node.shared.into()));
        let [groups_at, places_at, end] = Guide::layout(node);
        let mut words = Vec::with_capacity(end);
        words.extend([u64::MAX; FENCES].into_iter().chain([last]).chain(whole));
        words.resize(places_at, u64::MAX);
        for index in 0..count {
            words[groups_at + index / GROUP * 2 * GROUP + index % GROUP] = node.head(index);
        }
        for group in 0..count / GROUP {
            words[group] = words[groups_at + group * 2 * GROUP + GROUP - 1];
        }
        let links = node.bytes[node.keys_end.into()..].as_chunks::<LINK_BYTES>().0;
        for (place, link) in node.places.iter().zip(links) {
            words.extend([place.0, u64::from_ne_bytes(link.as_chunks().0[0])]);
        }
        let words = words.into_iter().map(AtomicU64::new).collect();
        Guide { words, groups_at: groups_at as u16, places_at: places_at as u16 }
    }

    /// Where the groups and the places begin, and where they end.
    fn layout(node: &Node) -> [usize; 3] {
        let groups_at = FENCES + 1 + usize::from(node.shared) / WORD;
        let places_at = groups_at + 2 * (node.entry_count() + 1).next_multiple_of(GROUP);
        [groups_at, places_at, places_at + 2 * node.entry_count()]
    }

    pub fn heap_size_for(node: &Node) -> usize {
        if node.level > 0 { WORD * Guide::layout(node)[2] } else { 0 }
    }

    /// Whether `key` begins with the prefix, which is `shared` bytes long.
    #[inline(always)]
    pub fn covers(&self, key: &[u8], shared: usize) -> bool {
        key.len() >= shared && {
            let ((whole, last), prefix) = (prefix_of(key, shared), &self.words[FENCES..]);
            last == prefix[0].load(Relaxed)
                && whole.zip(&prefix[1..]).all(|(word, own)| word == own.load(Relaxed))
        }
    }

    /// The first child whose head is not below `sought`, and that head. It may be the padding after the last.
    #[inline(always)]
    pub fn seek(&self, sought: u64) -> (usize, u64) {
        let is_below = |word: &AtomicU64| usize::from(word.load(Relaxed) < sought);
        let rows = self.words[..FENCES].as_chunks::<ROW>().0;
        // The last of the rows, of a row and of a group is already known not to be below.
        let row: usize = rows[..ROWS - 1].iter().map(|row| is_below(&row[ROW - 1])).sum();
        let first = GROUP * (ROW * row + rows[row][..ROW - 1].iter().map(is_below).sum::<usize>());
        let heads = &self.words[usize::from(self.groups_at) + 2 * first..][..GROUP];
        let within: usize = heads[..GROUP - 1].iter().map(is_below).sum();
        (first + within, heads[within].load(Relaxed))
    }

    /// The place of child `index` and the start of its hash, if there is such a child.
    #[inline(always)]
    pub fn route(&self, index: usize) -> Option<(Place, [u8; WORD])> {
        let [place, hash] = self.words[self.places_at.into()..].as_chunks().0.get(index)?;
        Some((Place(place.load(Relaxed)), hash.load(Relaxed).to_ne_bytes()))
    }

    #[inline(always)]
    pub fn hint(&self, index: usize) -> Hint<'_> {
        Hint(&self.words[usize::from(self.groups_at) + index / GROUP * 2 * GROUP + GROUP + index % GROUP])
    }
}

/// Two signed distances from this word, in cache lines: to a child's fields, and to what a search of it reads
/// first. They are only ever prefetched, so a stale one does no harm and eviction need not know of them.
#[derive(Clone, Copy)]
pub(super) struct Hint<'a>(&'a AtomicU64);

impl Hint<'_> {
    /// Lets memory fetch the child while the store is still looking it up.
    #[inline(always)]
    pub fn prefetch(self, is_leaf: bool) {
        let (word, origin) = (self.0.load(Relaxed), std::slice::from_ref(self.0));
        let fetch = |distance: i32, lines: usize| {
            for line in 0..lines {
                let line = (distance as usize).wrapping_add(line);
                prefetch_index(origin, line.wrapping_mul(CACHE_LINE / WORD));
            }
        };
        if is_leaf {
            fetch(word as i32, OFFSET_LINES)
        } else {
            fetch(word as i32, GUIDE_LINES)
        }
        fetch((word >> 32) as i32, FIELD_LINES);
    }

    #[inline(always)]
    pub fn note(self, child: &Node) {
        let distance = |address: usize| {
            u64::from((address / CACHE_LINE).wrapping_sub(self.0.as_ptr().addr() / CACHE_LINE) as u32)
        };
        let searched =
            if child.level > 0 { child.guide().words.as_ptr().addr() } else { child.bytes.as_ptr().addr() };
        self.set(distance(std::ptr::from_ref(child).addr()) << 32 | distance(searched));
    }

    /// Leaves it pointing just beside itself, as it was at first.
    pub fn forget(self) {
        self.set(u64::MAX);
    }

    /// Writes only a change, so that readers of one node do not take its lines from each other.
    #[inline(always)]
    fn set(self, word: u64) {
        if self.0.load(Relaxed) != word {
            self.0.store(word, Relaxed);
        }
    }
}
