//! Comparing many entries of two nodes at once.

use std::ops::Range;

use super::{IS_LINK, Node};

/// Bounds the work that is wasted when the very next entry differs, but not in its lengths.
const LONGEST_RUN: usize = 32;

impl Node {
    /// How many of the first of `entries` are byte for byte the first of `others` in `other`. It may count too few.
    pub(crate) fn equal_run(&self, entries: Range<usize>, other: &Node, others: Range<usize>) -> usize {
        let keys = [entries.start, others.start];
        let payloads = [self.entry_count() + entries.start, other.entry_count() + others.start];
        let mut count = entries.len().min(others.len()).min(LONGEST_RUN);
        for [ours, theirs] in [keys, payloads] {
            let ends = self.ends(ours, count).zip(other.ends(theirs, count));
            count = ends.take_while(|(ours, theirs)| ours == theirs).count();
        }
        let are_equal = |skipped: usize, count: usize| {
            [payloads, keys].into_iter().all(|[ours, theirs]| {
                self.strings(ours + skipped, count) == other.strings(theirs + skipped, count)
            })
        };
        if are_equal(0, count) { count } else { (0..count).take_while(|&index| are_equal(index, 1)).count() }
    }

    /// Where `count` strings end, from the start of the first, each with its mark if it is a link.
    #[inline]
    fn ends(&self, slot: usize, count: usize) -> impl Iterator<Item = usize> {
        let (start, offsets) = (self.offset(slot) & !IS_LINK, self.bytes[2..].as_chunks().0);
        offsets[slot + 1..][..count].iter().map(move |&end| usize::from(u16::from_le_bytes(end)) - start)
    }

    #[inline]
    fn strings(&self, slot: usize, count: usize) -> &[u8] {
        &self.bytes[self.offset(slot) & !IS_LINK..self.offset(slot + count) & !IS_LINK]
    }
}
