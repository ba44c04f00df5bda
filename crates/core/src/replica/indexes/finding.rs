//! Searching a version. Indexes say which keys to read, and each value is then tested as a scan would test it.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::{Entry, Source};
use larch_index::{Query, Rect, Span};
use larch_tree::{Coverage, Difference, KeyRange};
use rayon::prelude::*;

use super::{Built, Effort, built_name, discard, note_failure};
use crate::tables::{INDEXES_BUILT, INDEXES_WANTED};
use crate::{Replica, Result, Snapshot};

/// These take about 100 MB. For more, a scan is not much slower.
const MOST_SPANS: usize = 1 << 19;
/// So many are read by one thread, and need no second index to narrow them.
const SPANS_PER_PART: usize = 48;
const KEYS_PER_PART: u64 = 1024;
const MOST_PARTS_AHEAD: usize = 32;
const FEW_PARTS_AHEAD: usize = 4;
/// A longer value that is found ahead of its turn is read again.
const LONGEST_KEPT: usize = 4096;
/// A search that has to test more differences than this brings the index up to date.
const MOST_BEHIND: u64 = 64;

/// Why a search reads every record of some keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unindexed {
    /// No index is for those keys and any of its conditions.
    NoIndex,
    /// The index is unfinished, lost or damaged.
    Lost,
    /// So many records may match that the index would not help.
    TooMany,
}

impl Unindexed {
    /// The word for it.
    pub fn name(self) -> &'static str {
        match self {
            Unindexed::NoIndex => "no_index",
            Unindexed::Lost => "lost",
            Unindexed::TooMany => "too_many",
        }
    }
}

impl fmt::Display for Unindexed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Unindexed::NoIndex => "this search scans keys that no index covers; `larch index add` makes it quick",
            Unindexed::Lost => {
                "this search scans, since its index is unfinished or lost; `serve` or `larch index add` builds that again"
            }
            Unindexed::TooMany => "this search scans, since too many records may match for an index to help",
        })
    }
}

/// A record that a search has found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Match {
    /// The key.
    pub key: Bytes,
    /// The value, which is provisional if the key is in conflict. It may be another side that matches.
    pub value: Bytes,
    /// Whether the key is in conflict.
    pub in_conflict: bool,
}

/// Some keys of a version, which all cores can read at once.
struct Ranges {
    version: Snapshot,
    keys: Coverage,
    /// Those of them that no index has narrowed.
    scanned: Coverage,
    /// Where to divide the others.
    cuts: Vec<Bytes>,
}

impl Ranges {
    fn all_of(version: &Snapshot, keys: Coverage) -> Ranges {
        Ranges { version: version.skipping_gaps(), scanned: keys.clone(), keys, cuts: Vec::new() }
    }

    /// Keeps, of the `indexed` keys, only those in `spans`.
    fn narrow(&mut self, indexed: &Coverage, mut spans: Vec<Span>) {
        spans.sort_unstable();
        self.cuts.extend(spans.iter().step_by(SPANS_PER_PART).skip(1).map(|(start, _)| start.clone()));
        self.cuts.sort();
        let hits = Coverage::from(spans.into_iter().map(|(start, end)| (start, Some(end))).collect_vec());
        (self.keys, self.scanned) =
            (self.keys.without(&indexed.without(&hits)), self.scanned.without(indexed));
    }

    fn within(&self, part: KeyRange) -> impl Iterator<Item = KeyRange> {
        let spans = self.keys.spans();
        let first = spans.partition_point(|(_, end)| end.as_ref().is_some_and(|end| part.starts_after(end)));
        let near = spans[first..].iter().take_while(|(start, _)| !part.ends_before(start)).cloned();
        Coverage::from(near.collect_vec()).intersection(&part.into()).ranges()
    }
}

impl Source for Ranges {
    fn parts(&self, keys: u64) -> impl Iterator<Item = larch_tree::Result<KeyRange>> {
        let scanned = self.scanned.ranges().map(move |range| self.version.split(range, keys));
        let starts = scanned.flatten_ok().filter_map(|part| match part.flatten() {
            Ok(KeyRange { start: Bound::Included(key), .. }) => Some(Ok(key)),
            other => other.err().map(Err),
        });
        let cuts =
            starts.merge_by(self.cuts.iter().cloned().map(Ok), |a, b| a.as_ref().ok() <= b.as_ref().ok());
        let mut start = Bound::Unbounded;
        cuts.map_ok(Some).chain([Ok(None)]).map(move |cut| {
            let cut = cut?;
            let next = cut.clone().map_or(Bound::Unbounded, Bound::Included);
            Ok(KeyRange {
                start: std::mem::replace(&mut start, next),
                end: cut.map_or(Bound::Unbounded, Bound::Excluded),
            })
        })
    }

    fn entries(&self, part: KeyRange) -> impl Iterator<Item = Entry> {
        let (contents, nodes) = (self.version.version().contents, self.version.nodes());
        self.within(part).flat_map(move |range| contents.range(nodes, range))
    }
}

/// A search that is ready to be read, from [`Replica::find`].
pub struct Found {
    ranges: Ranges,
    query: Query,
    unindexed: Option<Unindexed>,
    /// The keys in conflict of which any side meets the query.
    by_a_side: BTreeSet<Bytes>,
    spares_memory: bool,
}

impl Replica {
    /// The records of `version`, a snapshot of this replica, that are in `range` and meet `query`. The answer is that
    /// of a scan, whatever [indexes](Replica::indexes) there were when the snapshot was taken.
    ///
    /// ```
    /// use larchdb::{Bounds, KeyRange, Query, Subject};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// replica.indexes().add(Subject::Place, KeyRange::ALL, |_| Ok(()))?;
    /// let version = replica.branch("main")?.put("7", "POLYGON ((0 0, 9 0, 9 9, 0 0))")?;
    /// let here = Query { area: Some(Bounds::point([8.0, 1.0])?), ..Query::default() };
    /// let found = replica.find(&version, here, KeyRange::ALL)?;
    /// assert_eq!(found.matches().next().unwrap()?.key, "7");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn find(&self, version: &Snapshot, query: Query, range: KeyRange) -> Result<Found> {
        version.bounds.require_range(&range)?;
        let (session, mut effort) = (version.nodes(), None);
        let held = Coverage::from_iter(version.bounds.parts_of(range));
        let by_a_side = matching_conflicts(version, &query, &held)?;
        let (mut ranges, mut reason) = (Ranges::all_of(version, held), Unindexed::NoIndex);
        for (subject, rect) in query.conditions() {
            let name = built_name(&subject);
            if ranges.scanned.is_empty() && ranges.cuts.is_empty() {
                break;
            }
            let Some(built) = INDEXES_BUILT.get(session, &name)? else {
                reason =
                    if INDEXES_WANTED.has(session, &subject.to_string())? { Unindexed::Lost } else { reason };
                continue;
            };
            let mut behind = 0;
            match built.search(version, (&query, rect), &ranges.keys, &mut behind) {
                Ok(Some(mut spans)) => {
                    spans.extend(by_a_side.iter().map(span_of));
                    ranges.narrow(&built.keys, spans);
                }
                Ok(None) => reason = Unindexed::TooMany,
                // If the version itself is damaged, the scan says so.
                Err(error) if error.is_on_this_disk() => {
                    reason = Unindexed::Lost;
                    if !error.is_failing_disk() && self.may_tidy() {
                        _ = discard(session, &name).inspect_err(note_failure);
                    }
                }
                Err(error) => return Err(error),
            }
            effort = match behind {
                0..=MOST_BEHIND => effort,
                // It has just done about as much work as a scan.
                _ if behind > built.most_at_once() && 4 * behind > version.len() => Some(Effort::Rebuilding),
                _ => effort.or(Some(Effort::Following)),
            };
        }
        if let Some(effort) = effort.filter(|_| self.may_tidy()) {
            _ = self.indexes().update_with(effort, &|_| Ok(())).inspect_err(note_failure);
        }
        let unindexed = (!ranges.scanned.is_empty()).then_some(reason);
        Ok(Found { ranges, query, unindexed, by_a_side, spares_memory: false })
    }
}

fn span_of(key: &Bytes) -> Span {
    (key.clone(), [&key[..], &[0]].concat().into())
}

/// No index has the sides that a version does not show, so each conflict is read.
fn matching_conflicts(snapshot: &Snapshot, query: &Query, keys: &Coverage) -> Result<BTreeSet<Bytes>> {
    let (version, nodes, mut found) = (snapshot.version(), snapshot.nodes(), BTreeSet::new());
    for item in keys.ranges().flat_map(|range| version.conflicts.range(nodes, range)) {
        let (key, entry) = item?;
        if version.conflict(nodes, &entry)?.values().flatten().any(|side| query.matches(side)) {
            found.insert(Bytes::copy_from_slice(&key));
        }
    }
    Ok(found)
}

impl Built {
    /// Spans that have all the matches among those of its keys that are `wanted`, unless they are too many. It counts
    /// the differences that it has to test.
    fn search(
        &self,
        version: &Snapshot,
        (query, rect): (&Query, Rect),
        wanted: &Coverage,
        behind: &mut u64,
    ) -> Result<Option<Vec<Span>>> {
        let (session, wanted, mut spans) = (version.nodes(), self.keys.intersection(wanted), Vec::new());
        let (Some((first, _)), Some((_, end))) = (wanted.spans().first(), wanted.spans().last()) else {
            return Ok(Some(spans));
        };
        for run in &self.runs {
            let Some(found) = run.search(session, rect, MOST_SPANS.saturating_sub(spans.len()))? else {
                return Ok(None);
            };
            spans.extend(found);
        }
        let (base, contents) = (self.base_for(session, version.head())?, version.version().contents);
        let around = KeyRange::within(None, Some(first.clone()), end.clone());
        let parts =
            self.keys.intersection(&around.into()).ranges().flat_map(|it| version.bounds.parts_of(it));
        for difference in parts.flat_map(|range| base.diff(session, contents, range)) {
            let Difference { key, new, .. } = difference?;
            *behind += 1;
            if new.is_some_and(|value| query.matches(&value)) {
                spans.push(span_of(&key));
            }
            if spans.len() > MOST_SPANS {
                return Ok(None);
            }
        }
        Ok(Some(spans))
    }
}

impl Found {
    /// The version that is searched.
    pub fn version(&self) -> &Snapshot {
        &self.ranges.version
    }

    /// Why it reads every record of some keys, if it does.
    pub fn unindexed(&self) -> Option<Unindexed> {
        self.unindexed
    }

    /// Whether indexes have left only a few keys to read.
    pub fn is_narrow(&self) -> bool {
        self.unindexed.is_none() && self.ranges.cuts.len() < MOST_PARTS_AHEAD
    }

    /// Looks only a little way ahead, and keeps no value for later.
    #[doc(hidden)]
    pub fn sparing_memory(self) -> Found {
        Found { spares_memory: true, ..self }
    }

    /// The records, ascending. All cores look ahead for them. Stop at the first error.
    pub fn matches(&self) -> impl Iterator<Item = Result<Match>> + Send {
        self.matches_observed(|_| Ok(()))
    }

    /// The same. `progress` is told about how many more keys have been read, and can fail to call it off.
    pub fn matches_observed<'a>(
        &'a self,
        progress: impl Fn(u64) -> std::io::Result<()> + Send + 'a,
    ) -> impl Iterator<Item = Result<Match>> + Send + 'a {
        let (mut parts, mut ahead) = (self.ranges.parts(KEYS_PER_PART), 1);
        let (most_ahead, longest_kept) =
            if self.spares_memory { (FEW_PARTS_AHEAD, 0) } else { (MOST_PARTS_AHEAD, LONGEST_KEPT) };
        let in_part = move |part: larch_tree::Result<KeyRange>| {
            let short = |value: Bytes| (value.len() <= longest_kept).then(|| Bytes::copy_from_slice(&value));
            let found =
                self.entries(part?).map_ok(|(key, value)| (Bytes::copy_from_slice(&key), short(value)));
            found.collect::<larch_tree::Result<Vec<_>>>()
        };
        let batches = std::iter::from_fn(move || {
            let some = parts.by_ref().take(ahead).collect_vec();
            ahead = most_ahead.min(2 * ahead);
            match some.len() {
                0 => None,
                1 => Some(some.into_iter().map(in_part).collect_vec()),
                count => Some(match progress(count as u64 * KEYS_PER_PART) {
                    Ok(()) => some.into_par_iter().map(in_part).collect(),
                    Err(error) => vec![Err(crate::Error::from(error).into())],
                }),
            }
        });
        let (version, nodes) = (self.version().version(), self.version().nodes());
        batches.flatten().flatten_ok().map(move |found| {
            let (key, value) = found?;
            let value =
                value.map_or_else(|| version.contents.get(nodes, &key).map(Option::unwrap_or_default), Ok)?;
            Ok(Match { in_conflict: version.conflicts.get_unloaded(nodes, &key)?.is_some(), key, value })
        })
    }

    pub(crate) fn parts(&self, keys: u64) -> impl Iterator<Item = larch_tree::Result<KeyRange>> {
        self.ranges.parts(keys)
    }

    pub(crate) fn entries(&self, part: KeyRange) -> impl Iterator<Item = Entry> {
        self.ranges
            .entries(part)
            .filter_ok(|(key, value)| self.query.matches(value) || self.by_a_side.contains(key))
    }
}
