//! Finding keys inside one node.

use std::{
    hint::select_unpredictable,
    ops::{
        Bound::Unbounded,
        ControlFlow::{self, Break, Continue},
        Range,
    },
};

use prefetch_index::prefetch_index;

use super::Node;
use crate::{KeyRange, Link, Place, Value};

const CACHE_LINE: usize = 64;

impl Node {
    /// How many of the keys come before some point, given a test for that.
    #[inline]
    pub(crate) fn partition_point(&self, is_before: impl Fn(&[u8]) -> bool) -> usize {
        self.partition_indexes(|index| is_before(self.key(index)))
    }

    #[inline]
    fn partition_indexes(&self, is_before: impl Fn(usize) -> bool) -> usize {
        // The outcome of each step is a coin toss, so a conditional move beats a branch.
        let (mut low, mut width) = (0, self.entry_count());
        while width > 1 {
            let half = width / 2;
            low = select_unpredictable(is_before(low + half - 1), low + half, low);
            width -= half;
        }
        low + usize::from(is_before(low))
    }

    /// The first entry whose key is not below `key`.
    #[inline]
    pub(crate) fn lower_bound(&self, key: &[u8]) -> usize {
        let shared = usize::from(self.shared);
        let prefix = &self.bytes[self.offset(0)..][..shared];
        if !key.starts_with(prefix) {
            return if key < prefix { 0 } else { self.entry_count() };
        }
        // All keys here agree up to `shared`, so the word after that nearly always decides.
        let (bytes, sought) = (&self.bytes[..], word_at(key, shared, key.len()));
        self.partition_indexes(|index| {
            let (start, end) = (self.offset(index), self.offset(index + 1));
            let word = word_at(bytes, start + shared, end);
            if word == sought { precedes(&bytes[start..end], key) } else { word < sought }
        })
    }

    /// One step of the search for `key`: on to a child, or to an end with the key's value.
    #[inline]
    pub fn step(&self, key: &[u8]) -> ControlFlow<Option<Value>, Link> {
        if self.level == 0 {
            return Break(self.find(key).map(|index| Value::copied_from(self, index)));
        }
        (0..self.places.len())
            .step_by(CACHE_LINE / size_of::<Place>())
            .for_each(|at| prefetch_index(&self.places, at));
        let index = self.lower_bound(key);
        if index < self.entry_count() { Continue(self.branch(index).0) } else { Break(None) }
    }

    /// The offsets and the keys. A search that asks memory for them all at once need not wait for each in turn.
    #[inline]
    pub fn search_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.keys_end)]
    }

    /// Asks memory for the whole node, without waiting for it.
    #[inline]
    pub(crate) fn prefetch(&self) {
        (0..self.bytes.len()).step_by(CACHE_LINE).for_each(|at| prefetch_index(&self.bytes[..], at));
    }

    /// The entries that may hold keys of `range`.
    pub(crate) fn entries_in(&self, range: &KeyRange) -> Range<usize> {
        let count = self.entry_count();
        // This way a whole scan does not wait for the node's bytes before it has asked for them.
        if matches!(range, KeyRange { start: Unbounded, end: Unbounded }) {
            return 0..count;
        }
        let start = if range.starts_after(self.key(0)) {
            self.partition_point(|key| range.starts_after(key))
        } else {
            0
        };
        if !range.ends_before(self.last_key()) {
            return start..count;
        }
        // The first child that ends beyond the range may begin inside it.
        start..self.partition_point(|key| !range.ends_before(key)) + usize::from(self.level > 0)
    }

    #[inline]
    pub(crate) fn last_key(&self) -> &[u8] {
        self.key(self.entry_count() - 1)
    }

    /// The entry with this key.
    #[inline]
    pub(crate) fn find(&self, key: &[u8]) -> Option<usize> {
        Some(self.lower_bound(key)).filter(|&index| index < self.entry_count() && self.key(index) == key)
    }
}

/// The first eight bytes of `bytes[start..end]`, padded with zeros. Unequal words order as their strings do.
#[inline]
fn word_at(bytes: &[u8], start: usize, end: usize) -> u64 {
    let rest = bytes.get(start..).unwrap_or_default();
    let word = match rest.first_chunk() {
        Some(word) => u64::from_be_bytes(*word),
        None => rest.iter().rfold(0, |word, &byte| word >> 8 | u64::from(byte) << 56),
    };
    word & !u64::MAX.unbounded_shr(8 * end.saturating_sub(start) as u32)
}

/// How many bytes both begin with.
pub(super) fn shared_length(left: &[u8], right: &[u8]) -> u16 {
    left.iter().zip(right).take_while(|(a, b)| a == b).count() as u16
}

/// `left < right`, a word at a time. Keys are short, so a call to `memcmp` costs more than the comparison.
#[inline]
pub(crate) fn precedes(left: &[u8], right: &[u8]) -> bool {
    let common = left.len().min(right.len());
    let (left_words, right_words) = (left[..common].as_chunks().0, right[..common].as_chunks().0);
    // The last word overlaps those before it, which are equal by then.
    let (Some(left_end), Some(right_end)) = (left[..common].last_chunk(), right[..common].last_chunk())
    else {
        return left < right;
    };
    let (a, b) = left_words.iter().zip(right_words).find(|(a, b)| a != b).unwrap_or((left_end, right_end));
    if a == b { left.len() < right.len() } else { u64::from_be_bytes(*a) < u64::from_be_bytes(*b) }
}
