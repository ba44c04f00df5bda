//! Finding keys inside one node.

use std::{
    hint::select_unpredictable,
    ops::{
        ControlFlow::{self, Break, Continue},
        Range,
    },
};

use prefetch_index::prefetch_index;

use super::{ENTRY_OVERHEAD, HEADER, Node};
use crate::{KeyRange, Kind, Link, Place, Value, key_range::Edge, link::LINK_BYTES};

const CACHE_LINE: usize = 64;

type Head = u64;
/// A child's place, and the start of its hash.
const ROUTE: usize = 16;

impl Node {
    /// Works out what searches need, once the offsets are known to be sound.
    pub(super) fn prepare_search(&mut self) {
        self.keys_end = self.offset(self.entry_count()) as u16;
        self.shared = self.key(0).iter().zip(self.last_key()).take_while(|(a, b)| a == b).count() as u16;
    }

    /// Works out the guide of an inner node, once its links and places are known to be sound.
    pub(super) fn prepare_guide(&mut self) {
        if self.level == 0 {
            return;
        }
        let (count, prefix) = (self.entry_count(), &self.key(0)[..self.shared.into()]);
        let mut guide = vec![0; prefix.len() + count * (size_of::<Head>() + ROUTE)];
        let (searched, routes) = guide.split_at_mut(prefix.len() + count * size_of::<Head>());
        searched[..prefix.len()].copy_from_slice(prefix);
        for (index, head) in searched[prefix.len()..].as_chunks_mut().0.iter_mut().enumerate() {
            *head = self.head(index).to_ne_bytes();
        }
        let links = self.bytes[self.keys_end.into()..].as_chunks::<LINK_BYTES>().0;
        for ((route, place), link) in
            routes.as_chunks_mut::<ROUTE>().0.iter_mut().zip(&self.places).zip(links)
        {
            route[..8].copy_from_slice(&place.0.to_ne_bytes());
            route[8..].copy_from_slice(&link[..ROUTE - 8]);
        }
        self.guide = guide.into();
    }

    /// The word of a key that follows what all keys here share. It nearly always decides a comparison.
    #[inline(always)]
    fn head(&self, index: usize) -> Head {
        let key = self.span(index);
        head_of(&self.bytes, key.start + usize::from(self.shared), key.end)
    }

    /// The first entry whose key is not below `key`.
    #[inline(always)]
    pub(crate) fn lower_bound(&self, key: &[u8]) -> usize {
        let (count, shared) = (self.entry_count(), usize::from(self.shared));
        if self.level == 0 {
            let prefix = &self.bytes[HEADER + ENTRY_OVERHEAD * count..][..shared];
            return self.lower_bound_by(
                key,
                prefix,
                #[inline(always)]
                |index| self.head(index),
            );
        }
        let (prefix, heads) = self.guide.split_at(shared);
        self.lower_bound_by(key, prefix, |index| Head::from_ne_bytes(heads.as_chunks().0[index]))
    }

    #[inline(always)]
    fn lower_bound_by(&self, key: &[u8], prefix: &[u8], head: impl Fn(usize) -> Head) -> usize {
        let count = self.entry_count();
        if !key.starts_with(prefix) {
            return if key < prefix { 0 } else { count };
        }
        let sought = head_of(key, prefix.len(), key.len());
        let first = partition(
            0..count,
            #[inline(always)]
            |index| head(index) < sought,
        );
        if first == count || head(first) > sought || !precedes(self.key(first), key) {
            return first;
        }
        partition(first..count, |index| precedes(self.key(index), key))
    }

    /// Follows `key` down for as long as `child_at` has the nodes at hand, by their places and levels.
    /// It ends with the key's value, or goes on at the link of the first node that is lacking.
    #[inline(always)]
    pub fn descend<'a>(
        &'a self,
        key: &[u8],
        child_at: impl Fn(Place, u8) -> Option<&'a Node>,
    ) -> ControlFlow<Option<Value>, Link> {
        let mut node = self;
        while node.level > 0 {
            let index = node.lower_bound(key);
            let routes = node.guide[node.search_bytes().len()..].as_chunks::<ROUTE>().0;
            let Some((place, hash)) = routes.get(index).and_then(|route| route.split_first_chunk()) else {
                return Break(None);
            };
            // The whole link is in other pages of memory. This much is what a store's checksum goes by too.
            let is_right = |child: &&Node| {
                child.hash.0.starts_with(hash) && child.level + 1 == node.level && child.kind != Kind::Value
            };
            match child_at(Place(u64::from_ne_bytes(*place)), node.level - 1).filter(is_right) {
                Some(child) => node = child,
                None => return Continue(node.branch(index).0),
            }
        }
        Break(node.find(key).map(|index| Value::copied_from(node, index)))
    }

    /// One step of the search for `key`: on to a child, or to an end with the key's value.
    pub fn step(&self, key: &[u8]) -> ControlFlow<Option<Value>, Link> {
        self.descend(key, |_, _| None)
    }

    /// What a search reads first. One that asks memory for it all at once need not wait for each line in turn.
    #[inline]
    pub fn search_bytes(&self) -> &[u8] {
        if self.level > 0 {
            &self.guide[..self.guide.len() - self.entry_count() * ROUTE]
        } else {
            &self.bytes[..usize::from(self.keys_end)]
        }
    }

    /// Asks memory for the whole node, without waiting for it.
    #[inline]
    pub(crate) fn prefetch(&self) {
        (0..self.bytes.len()).step_by(CACHE_LINE).for_each(|at| prefetch_index(&self.bytes[..], at));
    }

    /// The entries that may hold keys of `range`.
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
}

/// The first eight bytes of `bytes[start..end]`, padded with zeros. Unequal heads order as their strings do.
#[inline(always)]
fn head_of(bytes: &[u8], start: usize, end: usize) -> Head {
    let word = match bytes.get(start..start + size_of::<Head>()).and_then(<[u8]>::first_chunk) {
        Some(word) => Head::from_be_bytes(*word),
        // Near the end, the last word holds what there is.
        None if let Some(last) = bytes.last_chunk() => {
            Head::from_be_bytes(*last).unbounded_shl(8 * (start + size_of::<Head>() - bytes.len()) as u32)
        }
        None => bytes.iter().skip(start).rfold(0, |word, &byte| word >> 8 | Head::from(byte) << 56),
    };
    word & !Head::MAX.unbounded_shr(8 * end.saturating_sub(start) as u32)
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
