//! Counting conflicts by author, field and date.
//!
//! What is read is kept by the hash of its subtree. So a server that keeps an index reads only what has changed since
//! its last search, and pins no old version.

use std::collections::{BTreeMap, HashMap};
use std::ops::{Bound, Range};

use itertools::Itertools;
use larch_tree::{Hash, KeyRange, Link, Nodes, Tree};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::filter::is_in_field;
use super::{ConflictFilter, StoredConflict};
use crate::replica::days;
use crate::{Result, Snapshot};

/// Resolving one conflict costs the next search at most so many to read again.
const MOST_IN_PART: u64 = 2048;
/// Records whose field names are data would otherwise fill a server's memory in time.
const MOST_LABELS_KEPT: usize = 200_000;

/// How many conflicts pass a filter. One conflict counts under each of its authors and fields.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ConflictSummary {
    /// All of them.
    pub conflicts: u64,
    /// By each member that wrote a side.
    pub authors: BTreeMap<String, u64>,
    /// By each field in which the sides differ.
    pub fields: BTreeMap<String, u64>,
    /// By the start of the day of their [time](StoredConflict::time), in UTC and Unix seconds, where that is known.
    pub days: BTreeMap<u64, u64>,
}

impl Snapshot {
    /// Counts the open conflicts that pass `filter`. It reads all those in the filter's range, on every core.
    pub fn conflict_summary(&self, filter: &ConflictFilter) -> Result<ConflictSummary> {
        ConflictIndex::default().search(self, filter, drop)
    }

    /// Where the conflicts of `range` stand among all of this version's.
    #[doc(hidden)]
    pub fn conflict_ranks(&self, range: &KeyRange) -> Result<Range<u64>> {
        self.bounds.require_range(range)?;
        let count = |range| self.version().conflicts.count(self.nodes(), range);
        let end = count(KeyRange { start: Bound::Unbounded, end: range.end.clone() })?;
        Ok(end - count(range.clone())?..end)
    }
}

#[derive(Default)]
pub struct ConflictIndex {
    parts: HashMap<Hash, Part>,
    labels: Labels,
}

#[derive(PartialEq, Eq, Hash)]
enum Label {
    Author(String),
    Field(String),
}

/// Numbers them as they are met.
#[derive(Default)]
struct Labels(HashMap<Label, u32>);

/// The conflicts of one subtree, in order.
#[derive(Default)]
struct Part {
    /// Each one's time, and where its labels end.
    conflicts: Vec<(Option<u64>, usize)>,
    labels: Vec<u32>,
}

impl ConflictIndex {
    /// Gives `found` the rank of each conflict that passes `filter`, ascending.
    pub fn search(
        &mut self,
        version: &Snapshot,
        filter: &ConflictFilter,
        mut found: impl FnMut(u64),
    ) -> Result<ConflictSummary> {
        filter.check_dates(version)?;
        let ranks = version.conflict_ranks(&filter.range)?;
        let subtrees = self.read(version, &ranks)?;
        let by_author = filter.author.as_ref().map(|wanted| {
            self.labels.marking(|label| matches!(label, Label::Author(name) if name == wanted))
        });
        let by_field = filter.field.as_ref().map(|wanted| {
            self.labels.marking(|label| matches!(label, Label::Field(path) if is_in_field(path, wanted)))
        });
        let (mut summary, mut counts) = (ConflictSummary::default(), vec![0; self.labels.0.len()]);
        for (first, link) in subtrees {
            for (rank, (time, labels)) in (first..).zip(self.parts[&link.hash].iter()) {
                let has_one = |marked: &Vec<bool>| labels.iter().any(|&label| marked[label as usize]);
                if ranks.contains(&rank)
                    && filter.passes_time(time)
                    && by_author.iter().chain(&by_field).all(has_one)
                {
                    found(rank);
                    summary.conflicts += 1;
                    labels.iter().for_each(|&label| counts[label as usize] += 1);
                    if let Some(time) = time {
                        *summary.days.entry(time - time % days(1)).or_default() += 1;
                    }
                }
            }
        }
        for (label, &number) in self.labels.0.iter().filter(|(_, number)| counts[**number as usize] > 0) {
            match label {
                Label::Author(name) => summary.authors.insert(name.clone(), counts[number as usize]),
                Label::Field(path) => summary.fields.insert(path.clone(), counts[number as usize]),
            };
        }
        Ok(summary)
    }

    /// How many conflicts a search of those ranks would have to read.
    pub fn unread(&self, version: &Snapshot, ranks: &Range<u64>) -> Result<u64> {
        let unread = subtrees(version)?.into_iter().filter(|it| !self.parts.contains_key(&it.1.hash));
        Ok(unread.filter(|it| has_some_of(it, ranks)).map(|(_, link)| link.count).sum())
    }

    /// Reads the subtrees that have those ranks, and gives each with its first. It forgets those that `version` lacks.
    fn read(&mut self, version: &Snapshot, ranks: &Range<u64>) -> Result<Vec<(u64, Link)>> {
        if self.labels.0.len() > MOST_LABELS_KEPT {
            *self = ConflictIndex::default();
        }
        let mut subtrees = subtrees(version)?;
        let kept = subtrees.iter().filter_map(|(_, link)| self.parts.remove_entry(&link.hash));
        self.parts = kept.collect();
        subtrees.retain(|it| has_some_of(it, ranks));
        let unread = subtrees.iter().map(|it| it.1).filter(|it| !self.parts.contains_key(&it.hash));
        let labels = Mutex::new(&mut self.labels);
        let read = |link: Link| Ok((link.hash, Part::read(version, link, &labels)?));
        let new = unread.collect_vec().into_par_iter().map(read).collect::<Result<Vec<_>>>()?;
        self.parts.extend(new);
        Ok(subtrees)
    }
}

fn has_some_of((first, link): &(u64, Link), ranks: &Range<u64>) -> bool {
    *first < ranks.end && ranks.start < first + link.count
}

/// The largest subtrees of the conflicts that each make one part, ascending, with the rank of the first in each.
fn subtrees(version: &Snapshot) -> Result<Vec<(u64, Link)>> {
    let (mut waiting, mut found, mut rank) = (Vec::from_iter(version.version().conflicts.root()), vec![], 0);
    while let Some(link) = waiting.pop() {
        if link.count > MOST_IN_PART && link.level > 0 {
            let first = waiting.len();
            waiting.extend(version.nodes().read(&link)?.children());
            waiting[first..].reverse();
        } else {
            found.push((rank, link));
            rank += link.count;
        }
    }
    Ok(found)
}

impl Labels {
    fn number(&mut self, label: Label) -> u32 {
        let next = self.0.len() as u32;
        *self.0.entry(label).or_insert(next)
    }

    /// Whether each passes `test`, by its number.
    fn marking(&self, test: impl Fn(&Label) -> bool) -> Vec<bool> {
        let mut marked = vec![false; self.0.len()];
        self.0.iter().for_each(|(label, &number)| marked[number as usize] = test(label));
        marked
    }
}

impl Part {
    fn read(version: &Snapshot, link: Link, shared: &Mutex<&mut Labels>) -> Result<Part> {
        let (mut part, mut own) = (Part::default(), Labels::default());
        for conflict in StoredConflict::all_in(version, Tree::from_root(link), KeyRange::ALL) {
            let conflict = conflict?;
            let authors = conflict.authors().flatten().sorted().dedup().cloned().map(Label::Author);
            let labels = authors.chain(conflict.fields()?.into_iter().map(Label::Field));
            part.labels.extend(labels.map(|label| own.number(label)));
            part.conflicts.push((conflict.time()?, part.labels.len()));
        }
        let (mut numbers, mut shared) = (vec![0; own.0.len()], shared.lock());
        own.0.into_iter().for_each(|(label, number)| numbers[number as usize] = shared.number(label));
        part.labels.iter_mut().for_each(|label| *label = numbers[*label as usize]);
        Ok(part)
    }

    fn iter(&self) -> impl Iterator<Item = (Option<u64>, &[u32])> {
        let ends = self.conflicts.iter();
        ends.scan(0, |start, &(time, end)| Some((time, &self.labels[std::mem::replace(start, end)..end])))
    }
}
