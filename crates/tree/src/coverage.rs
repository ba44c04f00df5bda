//! Sets of keys that are made of a few ranges.

use std::{fmt, ops::Bound};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::KeyRange;

/// The keys from the first up to, but not including, the second. `None` lies beyond every key.
type Span = (Bytes, Option<Bytes>);

/// The keys of any number of ranges. Two are equal when they have the same keys, however those were given.
///
/// ```
/// use larch_tree::{Coverage, KeyRange};
///
/// let held = Coverage::from_iter([KeyRange::prefix(b"106-"), ("200".."300").into()]);
/// assert!(held.contains(b"106-7") && !held.contains(b"107-1"));
/// assert!(held.covers(&KeyRange::prefix(b"25").into()));
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Span>")]
pub struct Coverage(Vec<Span>);

impl Coverage {
    /// Every key.
    pub fn all() -> Coverage {
        KeyRange::ALL.into()
    }

    /// Whether it has no keys.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each range as its first key and the key that it stops before, if any. They ascend, with gaps between them.
    pub fn spans(&self) -> &[(Bytes, Option<Bytes>)] {
        &self.0
    }

    /// The same as ranges.
    pub fn ranges(&self) -> impl Iterator<Item = KeyRange> + use<> {
        self.0.clone().into_iter().map(|(start, end)| KeyRange {
            start: if start.is_empty() { Bound::Unbounded } else { Bound::Included(start) },
            end: end.map_or(Bound::Unbounded, Bound::Excluded),
        })
    }

    /// Whether it has `key`.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.first_beyond(key).is_some_and(|(start, _)| start <= key)
    }

    /// Whether it has every key of `other`.
    pub fn covers(&self, other: &Coverage) -> bool {
        other.0.iter().all(|(from, to)| {
            self.first_beyond(from)
                .is_some_and(|(start, end)| start <= from && (end.is_none() || to.is_some() && to <= end))
        })
    }

    /// The keys that either has.
    pub fn union(&self, other: &Coverage) -> Coverage {
        [&self.0[..], &other.0].concat().into()
    }

    /// The keys that both have.
    pub fn intersection(&self, other: &Coverage) -> Coverage {
        self.without(&other.gaps())
    }

    /// Its keys that `other` lacks.
    pub fn without(&self, other: &Coverage) -> Coverage {
        self.gaps().union(other).gaps()
    }

    fn gaps(&self) -> Coverage {
        let starts = [Bytes::new()].into_iter().chain(self.0.iter().filter_map(|(_, end)| end.clone()));
        let ends = self.0.iter().map(|(start, _)| Some(start.clone())).chain([None]);
        Vec::from_iter(starts.zip(ends)).into()
    }

    /// The first span that has `key` or any later key.
    pub(crate) fn first_beyond(&self, key: &[u8]) -> Option<&Span> {
        self.0.get(self.0.partition_point(|(_, end)| end.as_ref().is_some_and(|end| end <= key)))
    }
}

impl From<Vec<Span>> for Coverage {
    fn from(mut spans: Vec<Span>) -> Coverage {
        spans.retain(|(start, end)| end.as_ref().is_none_or(|end| start < end));
        spans.sort();
        spans.dedup_by(|(start, end), (_, reached)| {
            let is_joined = reached.as_ref().is_none_or(|reached| *start <= *reached);
            if is_joined {
                *reached = reached.take().zip(end.take()).map(|(reached, end)| reached.max(end));
            }
            is_joined
        });
        Coverage(spans)
    }
}

impl FromIterator<KeyRange> for Coverage {
    fn from_iter<I: IntoIterator<Item = KeyRange>>(ranges: I) -> Coverage {
        let next = |key: Bytes| Bytes::from([&key[..], &[0]].concat());
        let span = |KeyRange { start, end }| {
            let start = match start {
                Bound::Included(key) => key,
                Bound::Excluded(key) => next(key),
                Bound::Unbounded => Bytes::new(),
            };
            match end {
                Bound::Included(key) => (start, Some(next(key))),
                Bound::Excluded(key) => (start, Some(key)),
                Bound::Unbounded => (start, None),
            }
        };
        Vec::from_iter(ranges.into_iter().map(span)).into()
    }
}

impl From<KeyRange> for Coverage {
    fn from(range: KeyRange) -> Coverage {
        Coverage::from_iter([range])
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let words = |span: &Span| {
            let start = span.0.escape_ascii();
            match &span.1 {
                None if span.0.is_empty() => "all keys".into(),
                None => format!("\"{start}\" onwards"),
                _ if Coverage::from(KeyRange::prefix(&span.0)).0.contains(span) => {
                    format!("prefix \"{start}\"")
                }
                Some(end) => format!("\"{start}\" up to \"{}\"", end.escape_ascii()),
            }
        };
        let all: Vec<String> = self.0.iter().map(words).collect();
        out.write_str(&if all.is_empty() { "no keys".into() } else { all.join(", ") })
    }
}
