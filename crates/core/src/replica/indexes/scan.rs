//! Reading all of an index's keys once, on all cores, without filling the cache.

use std::ops::{Bound, Range};

use bytes::Bytes;
use larch_formats::{Entry, Source};
use larch_tree::{Coverage, KeyRange, Nodes, Result, Tree};

const SAMPLED_KEYS: u64 = 1024;

pub(super) struct Scan<'a> {
    nodes: &'a dyn Nodes,
    contents: Tree,
    /// Each with the ranks of its keys.
    ranges: Vec<(KeyRange, Range<u64>)>,
}

impl<'a> Scan<'a> {
    pub fn of(nodes: &'a dyn Nodes, contents: Tree, keys: &Coverage) -> Result<Scan<'a>> {
        let with_ranks = |range: KeyRange| {
            let end = contents.count(nodes, KeyRange { end: range.end.clone(), ..KeyRange::ALL })?;
            Ok((range.clone(), end - contents.count(nodes, range)?..end))
        };
        Ok(Scan { nodes, contents, ranges: keys.ranges().map(with_ranks).collect::<Result<_>>()? })
    }

    pub fn count(&self) -> u64 {
        self.ranges.iter().map(|(_, ranks)| ranks.end - ranks.start).sum()
    }

    /// Values from all over it, and the share of its keys that they are.
    pub fn sample(&self) -> (impl Iterator<Item = Result<Bytes>>, f64) {
        let step = self.count().div_ceil(SAMPLED_KEYS).max(1);
        let ranks = self.ranges.iter().flat_map(move |(_, ranks)| ranks.clone().step_by(step as usize));
        (ranks.map(|rank| Ok(self.contents.select_many(self.nodes, &[rank])?.remove(0).1)), 1.0 / step as f64)
    }
}

impl Source for Scan<'_> {
    fn parts(&self, keys: u64) -> impl Iterator<Item = Result<KeyRange>> {
        self.ranges.iter().flat_map(move |(range, ranks)| {
            let mut start = range.start.clone();
            ranks.clone().step_by(keys as usize).map(move |first| {
                if first + keys >= ranks.end {
                    return Ok(KeyRange { start: start.clone(), end: range.end.clone() });
                }
                let next =
                    Bytes::copy_from_slice(&self.contents.select_entries(self.nodes, &[first + keys])?[0].0);
                let start = std::mem::replace(&mut start, Bound::Included(next.clone()));
                Ok(KeyRange { start, end: Bound::Excluded(next) })
            })
        })
    }

    fn entries(&self, part: KeyRange) -> impl Iterator<Item = Entry> {
        self.contents.range(self.nodes, part)
    }
}
