//! Finding keys inside one node.

use std::{
    hint::select_unpredictable,
    ops::{
        ControlFlow::{self, Break, Continue},
        Range,
    },
};

use super::{
    ENTRY_OVERHEAD, HEADER, Node,
    guide::Guide,
    tags::{MOST_TAGS, Tags},
    words::{WORD, precedes, word_at},
};
use crate::{Found, KeyRange, Kind, Link, Place, key_range::Edge};

impl Node {
    /// Works out what searches need, once the offsets are known to be sound.
    pub(super) fn prepare_search(&mut self) {
        self.keys_end = self.offset(self.entry_count()) as u16;
        self.shared = self.key(0).iter().zip(self.last_key()).take_while(|(a, b)| a == b).count() as u16;
    }

    /// Only an inner node has one.
    #[inline(always)]
    pub(super) fn guide(&self) -> &Guide {
        self.guide.get_or_init(|| Guide::of(self))
    }

    /// The word of a key that follows what all keys here share. It nearly always decides a comparison.
    #[inline(always)]
    pub(super) fn head(&self, index: usize) -> u64 {
        let key = self.span(index);
        let start = key.start + usize::from(self.shared);
        word_at(&self.bytes, start) & !u64::MAX.unbounded_shr(8 * key.end.saturating_sub(start) as u32)
    }

    /// The first entry whose key is not below `key`.
    #[inline]
    pub(crate) fn lower_bound(&self, key: &[u8]) -> usize {
        if let Some(guide) = self.guide.get() {
            return self.child_for(guide, key);
        }
        let count = self.entry_count();
        let prefix = &self.bytes[HEADER + ENTRY_OVERHEAD * count..][..self.shared.into()];
        if !key.starts_with(prefix) {
            return if key < prefix { 0 } else { count };
        }
        let sought = word_at(key, prefix.len());
        let first = partition(
            0..count,
            #[inline(always)]
            |index| self.head(index) < sought,
        );
        if first < count && self.head(first) == sought { self.break_tie(first, key) } else { first }
    }

    /// [`lower_bound`](Self::lower_bound) in an inner node.
    #[inline(always)]
    fn child_for(&self, guide: &Guide, key: &[u8]) -> usize {
        let shared = usize::from(self.shared);
        if !guide.covers(key, shared) {
            return if key < self.key(0) { 0 } else { self.entry_count() };
        }
        let sought = word_at(key, shared);
        let (first, head) = guide.seek(sought);
        // Of the keys with one head, none is below one that ends inside the head, unless it ends as padding does.
        let may_follow_others = key.len() > shared + WORD || key.last() == Some(&0);
        if may_follow_others && head == sought { self.break_tie(first, key) } else { first }
    }

    /// The lower bound of `key`, when it is known to be `first` or more, and likely to be `first`.
    fn break_tie(&self, first: usize, key: &[u8]) -> usize {
        if first == self.entry_count() || !precedes(self.key(first), key) {
            return first;
        }
        partition(first..self.entry_count(), |index| precedes(self.key(index), key))
    }

    /// Follows `key` down for as long as `child_at` has the nodes at hand, by their places.
    /// It ends as [`step`](Self::step) does, or goes on at the link of the first node that is lacking.
    #[inline(always)]
    pub fn descend<'a>(
        &'a self,
        key: &[u8],
        value: &mut Vec<u8>,
        mut child_at: impl FnMut(Place) -> Option<&'a Node>,
    ) -> ControlFlow<Found, Link> {
        let mut node = self;
        while node.level > 0 {
            let guide = node.guide();
            let index = node.child_for(guide, key);
            let hint = guide.hint(index);
            // Higher nodes are few, and so are in the processor's own cache.
            if node.level <= 2 {
                hint.prefetch(node.level == 1);
            }
            let Some((place, hash)) = guide.route(index) else { return Break(Found::Absent) };
            // The whole link is in other pages of memory. This much is what a store's checksum goes by too.
            let is_right = |child: &&Node| {
                child.hash.0.starts_with(&hash) && child.level + 1 == node.level && child.kind != Kind::Value
            };
            let Some(child) = child_at(place).filter(is_right) else {
                hint.forget();
                return Continue(node.branch(index).0);
            };
            hint.note(child);
            node = child;
        }
        Break(node.search_leaf(key, value))
    }

    /// The last step of [`descend`](Self::descend), for a leaf of keys that is likely to be searched again.
    #[inline(always)]
    pub fn search_leaf(&self, key: &[u8], value: &mut Vec<u8>) -> Found {
        self.copy_value(self.find_by_tag(key), value)
    }

    /// One step of the search for `key`: on to a child, or to an end, with a small value appended to `value`.
    pub fn step(&self, key: &[u8], value: &mut Vec<u8>) -> ControlFlow<Found, Link> {
        if self.level == 0 {
            return Break(self.copy_value(self.find(key), value));
        }
        let index = self.lower_bound(key);
        if index < self.entry_count() { Continue(self.branch(index).0) } else { Break(Found::Absent) }
    }

    #[inline(always)]
    fn copy_value(&self, index: Option<usize>, value: &mut Vec<u8>) -> Found {
        let Some(index) = index else { return Found::Absent };
        if let Some(link) = self.child(index) {
            return Found::Large(link);
        }
        // `Bytes` takes over a full vector without a second allocation.
        let payload = self.payload(index);
        value.reserve_exact(payload.len());
        value.extend_from_slice(payload);
        Found::Copied
    }

    /// The entries that may hold keys of `range`.
    #[inline]
    pub(crate) fn entries_in(&self, range: &KeyRange) -> Range<usize> {
        let count = self.entry_count();
        let end = range.end_edge().map_or(count, |edge| self.keys_before(edge));
        // The first child that ends beyond the range may begin inside it.
        let start = range.start_edge().map_or(0, |edge| self.keys_before(edge));
        start..count.min(end + usize::from(self.level > 0))
    }

    /// How many of the keys lie before `edge`.
    pub(crate) fn keys_before(&self, edge: Edge<'_>) -> usize {
        let below = self.lower_bound(edge.key);
        below + usize::from(edge.is_after_key && below < self.entry_count() && self.key(below) == edge.key)
    }

    #[inline]
    pub(crate) fn last_key(&self) -> &[u8] {
        self.key(self.entry_count() - 1)
    }

    /// The entry with this key.
    #[inline(always)]
    pub(crate) fn find(&self, key: &[u8]) -> Option<usize> {
        Some(self.lower_bound(key)).filter(|&index| index < self.entry_count() && self.key(index) == key)
    }

    #[inline(always)]
    fn find_by_tag(&self, key: &[u8]) -> Option<usize> {
        if self.entry_count() > MOST_TAGS {
            self.prefetch_part(0..self.keys_end.into());
            return self.find(key);
        }
        for index in self.tags.get_or_init(|| Tags::of(self)).candidates(key) {
            if index >= self.entry_count() {
                break;
            }
            self.prefetch_entry(index);
            if self.key(index) == key {
                return Some(index);
            }
        }
        None
    }
}

/// The first of `indexes`, which must not be empty, that is not before some point.
#[inline(always)]
fn partition(indexes: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    // The outcome of each step is a coin toss, so a conditional move beats a branch.
    let (mut low, mut width) = (indexes.start, indexes.len());
    let mut halve = || {
        let half = width / 2;
        low = select_unpredictable(is_before(low + half), low + half, low);
        width -= half;
        width > 1
    };
    (0..4).for_each(|_| _ = halve());
    while halve() {}
    low + usize::from(is_before(low))
}
