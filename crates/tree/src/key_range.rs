//! Ranges of keys.

use std::ops::{self, Bound, RangeBounds};

use bytes::Bytes;

/// A range of keys. One whose start lies after its end is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRange {
    /// Where it starts.
    pub start: Bound<Bytes>,
    /// Where it ends.
    pub end: Bound<Bytes>,
}

/// A point between keys: just before one key, or just after it.
#[derive(Clone, Copy)]
pub(crate) struct Edge<'a> {
    pub key: &'a [u8],
    pub is_after_key: bool,
}

impl Edge<'_> {
    fn of(bound: &Bound<Bytes>, is_end: bool) -> Option<Edge<'_>> {
        match bound {
            Bound::Included(key) => Some(Edge { key, is_after_key: is_end }),
            Bound::Excluded(key) => Some(Edge { key, is_after_key: !is_end }),
            Bound::Unbounded => None,
        }
    }
}

impl KeyRange {
    /// Every key.
    pub const ALL: KeyRange = KeyRange { start: Bound::Unbounded, end: Bound::Unbounded };

    /// The keys that begin with `prefix`.
    pub fn prefix(prefix: &[u8]) -> KeyRange {
        let end = prefix.iter().rposition(|&byte| byte != u8::MAX).map_or(Bound::Unbounded, |last| {
            let mut end = prefix[..=last].to_vec();
            end[last] += 1;
            Bound::Excluded(end.into())
        });
        KeyRange { start: Bound::Included(Bytes::copy_from_slice(prefix)), end }
    }

    /// The keys that begin with `prefix`, are not below `from` and are below `to`, where those are given.
    pub fn within(prefix: Option<Bytes>, from: Option<Bytes>, to: Option<Bytes>) -> KeyRange {
        let mut range = prefix.map_or(KeyRange::ALL, |prefix| KeyRange::prefix(&prefix));
        if let Some(from) = from.filter(|from| !range.starts_after(from)) {
            range.start = Bound::Included(from);
        }
        if let Some(to) = to.filter(|to| !range.ends_before(to)) {
            range.end = Bound::Excluded(to);
        }
        range
    }

    #[inline]
    pub(crate) fn start_edge(&self) -> Option<Edge<'_>> {
        Edge::of(&self.start, false)
    }

    #[inline]
    pub(crate) fn end_edge(&self) -> Option<Edge<'_>> {
        Edge::of(&self.end, true)
    }

    /// Whether `key` is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        !self.starts_after(key) && !self.ends_before(key)
    }

    /// Whether `key` is too low for the range.
    pub fn starts_after(&self, key: &[u8]) -> bool {
        match &self.start {
            Bound::Included(start) => key < start,
            Bound::Excluded(start) => key <= start,
            Bound::Unbounded => false,
        }
    }

    /// Whether `key` is too high for the range.
    pub fn ends_before(&self, key: &[u8]) -> bool {
        match &self.end {
            Bound::Included(end) => key > end,
            Bound::Excluded(end) => key >= end,
            Bound::Unbounded => false,
        }
    }
}

impl From<ops::RangeFull> for KeyRange {
    fn from(_: ops::RangeFull) -> KeyRange {
        KeyRange::ALL
    }
}

macro_rules! from_std_ranges {
    ($($range:ty),*) => {$(
        impl<K: AsRef<[u8]>> From<$range> for KeyRange {
            fn from(range: $range) -> KeyRange {
                let copy = |key: &K| Bytes::copy_from_slice(key.as_ref());
                KeyRange { start: range.start_bound().map(copy), end: range.end_bound().map(copy) }
            }
        }
    )*};
}

from_std_ranges!(
    ops::Range<K>,
    ops::RangeInclusive<K>,
    ops::RangeFrom<K>,
    ops::RangeTo<K>,
    ops::RangeToInclusive<K>,
    (Bound<K>, Bound<K>)
);
