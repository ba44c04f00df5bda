//! Where the base and the crews' edits come from.

use std::{collections::BTreeMap, ops::Range};

use itertools::Itertools;
use larch_workload::Workload;

use crate::rows::Entry;

/// A range of keys, `from` included and `to` not, and the indexes of the base's entries in it.
#[derive(Default)]
pub struct Span {
    pub from: Option<Vec<u8>>,
    pub to: Option<Vec<u8>>,
    pub base: Range<u64>,
}

pub enum Source {
    Generated {
        workload: Workload,
        edits: usize,
    },
    /// Two editions of real data. On the first day each van makes the edits of one range of keys.
    Editions {
        old: Vec<Entry>,
        new: BTreeMap<Vec<u8>, Vec<u8>>,
        shares: Vec<Vec<Vec<u8>>>,
        new_root: String,
    },
}

impl Source {
    /// `old` and `new` ascend.
    pub fn editions(old: Vec<Entry>, new: Vec<Entry>, new_root: String, vans: usize) -> Source {
        let differing = old.iter().merge_join_by(&new, |a, b| a.cmp(b)).filter(|pair| !pair.is_both());
        let changed: Vec<_> = differing.map(|pair| pair.into_left().0.clone()).dedup().collect();
        let share = |van| changed[van * changed.len() / vans..(van + 1) * changed.len() / vans].to_vec();
        Source::Editions {
            shares: (0..vans).map(share).collect(),
            old,
            new: new.into_iter().collect(),
            new_root,
        }
    }

    pub fn base_len(&self) -> u64 {
        match self {
            Source::Generated { workload, .. } => workload.keys,
            Source::Editions { old, .. } => old.len() as u64,
        }
    }

    /// Those entries of the base, in key order.
    pub fn base(&self, indexes: Range<u64>) -> impl Iterator<Item = Entry> {
        indexes.map(|index| match self {
            Source::Generated { workload, .. } => workload.record(index),
            Source::Editions { old, .. } => old[index as usize].clone(),
        })
    }

    /// All keys, cut into about `count` spans with equal shares of the base.
    pub fn spans(&self, count: u64) -> Vec<Span> {
        let (len, step) = (self.base_len(), self.base_len().div_ceil(count).max(1));
        let bound =
            |at| (0 < at && at < len).then(|| self.base(at..at + 1).flat_map(|(key, _)| key).collect());
        let span =
            |start| Span { from: bound(start), to: bound(start + step), base: start..len.min(start + step) };
        (0..len.max(1)).step_by(step as usize).map(span).collect()
    }

    pub fn base_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        match self {
            Source::Generated { workload, .. } => workload.base_value(key),
            Source::Editions { old, .. } => {
                old.binary_search_by_key(&key, |entry| &entry.0).ok().map(|at| old[at].1.clone())
            }
        }
    }

    pub fn day_keys(&self, van: usize, day: usize) -> Vec<Vec<u8>> {
        match self {
            Source::Generated { workload, edits } => workload.day_keys(van as u64, day as u64, *edits),
            Source::Editions { shares, .. } if day == 0 => shares[van].clone(),
            Source::Editions { .. } => Vec::new(),
        }
    }

    /// Whether the day has any keys, without making them.
    pub fn has_edits(&self, van: usize, day: usize) -> bool {
        match self {
            Source::Generated { edits, .. } => *edits > 0,
            Source::Editions { shares, .. } => day == 0 && !shares[van].is_empty(),
        }
    }

    pub fn edit(&self, van: usize, day: usize, key: &[u8], old: Option<&[u8]>) -> Option<Vec<u8>> {
        match self {
            Source::Generated { workload, .. } => workload.edit(van as u64, day as u64, key, old),
            Source::Editions { new, .. } => new.get(key).cloned(),
        }
    }
}
