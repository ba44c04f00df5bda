//! Finding keys inside one node.

use std::{
    hint::select_unpredictable,
    ops::{Bound::Unbounded, Range},
};

use super::Node;
use crate::KeyRange;

const CACHE_LINE: usize = 64;

impl Node {
    /// How many of the keys come before some point, given a test for that.
    #[inline]
    pub(crate) fn partition_point(&self, is_before: impl Fn(&[u8]) -> bool) -> usize {
        // The outcome of each step is a coin toss, so a conditional move beats a branch.
        let (mut low, mut width) = (0, self.entry_count());
        while width > 1 {
            let half = width / 2;
            low = select_unpredictable(is_before(self.key(low + half - 1)), low + half, low);
            width -= half;
        }
        low + usize::from(is_before(self.key(low)))
    }

    /// The first entry whose key is not below `key`.
    #[inline]
    pub(crate) fn lower_bound(&self, key: &[u8]) -> usize {
        self.partition_point(|other| precedes(other, key))
    }

    /// Asks memory for all the offsets and keys at once. A search would otherwise wait for each line in turn.
    #[inline]
    pub(crate) fn warm_keys(&self) {
        let lines = self.bytes[..usize::from(self.keys_end)].iter().step_by(CACHE_LINE);
        std::hint::black_box(lines.fold(0, |all, byte| all ^ byte));
    }

    /// Asks memory for the whole node, without waiting for it.
    #[inline]
    pub(crate) fn prefetch(&self) {
        (0..self.bytes.len())
            .step_by(CACHE_LINE)
            .for_each(|at| prefetch_index::prefetch_index(&self.bytes[..], at));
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
