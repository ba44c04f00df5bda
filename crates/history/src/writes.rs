//! The writes of many commits, in one pass in key order, in bounded memory and on all cores.

use std::collections::VecDeque;
use std::ops::Bound;

use bytes::Bytes;
use itertools::{Either, EitherOrBoth, Itertools};
use larch_records::streams::{BATCH_WEIGHT, join, map_if_shared};
use larch_tree::{KeyRange, Nodes};
use rayon::prelude::*;

use super::{CommitId, HeldCommit, Update};
use crate::Result;

/// A part is one thread's task. Less work than one part stays on the caller's thread.
const WRITES_PER_PART: usize = 256;
/// Each read of a change starts at its roots, so it should cover several leaves.
const LEAST_QUOTA: usize = 32 << 10;
/// Every commit holds one write ahead, whatever its quota. A write that weighs more than both is not kept.
const HEAVY_WRITE: usize = 256 << 10;

/// One commit's write to a key.
pub struct Write {
    /// Where the commit stands in the list that was given to [`batches_of_writes`].
    pub position: u32,
    pub commit: CommitId,
    pub key: Bytes,
    /// `None` if it is marked, or too heavy to hold beside the other commits' writes. It is then read again.
    pub update: Option<Update>,
}

/// Writes in the order of their keys and then of their positions. It has all the writes to each of its keys.
pub type Part = Vec<Write>;

/// All the writes of `commits`, in ascending parts. A batch of parts weighs about [`BATCH_WEIGHT`].
pub fn batches_of_writes<'a>(
    nodes: &'a dyn Nodes,
    commits: &'a [HeldCommit],
) -> impl Iterator<Item = Result<Vec<Part>>> {
    let edits = |held: &HeldCommit| u128::from(held.commit.summary.edits);
    let total: u128 = commits.iter().map(edits).sum();
    let cursor = |(position, held)| Cursor {
        position,
        held,
        quota: LEAST_QUOTA.max((BATCH_WEIGHT as u128 * edits(held) / total.max(1)) as usize),
        ahead: VecDeque::new(),
        weight: 0,
        unread: Some(Bound::Unbounded),
    };
    let mut cursors = (0..).zip(commits).map(cursor).collect_vec();
    let is_shared = total > WRITES_PER_PART as u128;
    std::iter::from_fn(move || {
        let batch = (!cursors.is_empty()).then(|| next_batch(nodes, &mut cursors, is_shared))?;
        Some(batch.inspect_err(|_| cursors.clear()))
    })
}

fn next_batch(nodes: &dyn Nodes, cursors: &mut Vec<Cursor>, is_shared: bool) -> Result<Vec<Part>> {
    let (mut writes, mut weight) = (Vec::new(), 0);
    while weight < BATCH_WEIGHT / 2 && !cursors.is_empty() {
        let low = cursors.iter_mut().filter(|cursor| cursor.weight <= cursor.quota / 2).collect();
        map_if_shared(is_shared, low, |cursor| cursor.read_ahead(nodes))?;
        // Every commit has been read up to here.
        let end = cursors.iter().filter_map(Cursor::read_up_to).min().cloned();
        writes.reserve(cursors.iter().map(|cursor| cursor.ahead.len()).sum());
        weight += cursors.iter_mut().map(|cursor| cursor.take(end.as_ref(), &mut writes)).sum::<usize>();
        cursors.retain(|cursor| cursor.unread.is_some() || !cursor.ahead.is_empty());
    }
    let by_key = |left: &Write, right: &Write| left.key.cmp(&right.key);
    if is_shared {
        writes.par_sort_by(by_key);
    } else {
        writes.sort_by(by_key);
    }
    let parts = writes.into_iter().peekable().batching(|writes| {
        let mut part: Part = writes.take(WRITES_PER_PART).collect();
        let last = part.last()?.key.clone();
        part.extend(writes.peeking_take_while(|write| write.key == last));
        Some(part)
    });
    Ok(parts.collect())
}

/// How far one commit's change has been read.
struct Cursor<'a> {
    position: u32,
    held: &'a HeldCommit,
    /// Its share of a batch.
    quota: usize,
    /// Each with the weight of its update, kept or not.
    ahead: VecDeque<(Write, usize)>,
    weight: usize,
    /// Where the rest starts, if any may be left.
    unread: Option<Bound<Bytes>>,
}

impl Cursor<'_> {
    fn read_ahead(&mut self, nodes: &dyn Nodes) -> Result<()> {
        let Some(start) = self.unread.take() else { return Ok(()) };
        let (change, range) = (self.held.change, KeyRange { start, end: Bound::Unbounded });
        let marks = self.held.marks.range(nodes, range.clone()).map(|mark| Ok(mark?.0));
        let updates = if self.held.commit.bulk {
            Either::Left(change.before.diff(nodes, change.after, range))
        } else {
            Either::Right(change.before.compare_all(nodes, change.after, range))
        };
        for found in join(updates, marks, |update, marked| update.key.cmp(marked)) {
            let (key, update) = match found? {
                EitherOrBoth::Left(update) => (update.key.clone(), Some(update)),
                EitherOrBoth::Both(_, marked) | EitherOrBoth::Right(marked) => (marked, None),
            };
            let weight = update.as_ref().map_or(key.len() + size_of::<Write>(), Update::weight);
            self.weight += weight;
            self.unread = (self.weight >= self.quota).then(|| Bound::Excluded(key.clone()));
            let update = update.filter(|_| weight <= self.quota.max(HEAVY_WRITE));
            self.ahead
                .push_back((Write { position: self.position, commit: self.held.id, key, update }, weight));
            if self.unread.is_some() {
                break;
            }
        }
        Ok(())
    }

    fn read_up_to(&self) -> Option<&Bytes> {
        match &self.unread {
            Some(Bound::Excluded(key)) => Some(key),
            _ => None,
        }
    }

    /// Moves the writes up to `end` into `writes`, and returns their weight.
    fn take(&mut self, end: Option<&Bytes>, writes: &mut Vec<Write>) -> usize {
        let before = self.weight;
        let count = self.ahead.partition_point(|(write, _)| end.is_none_or(|end| write.key <= *end));
        for (write, weight) in self.ahead.drain(..count) {
            self.weight -= weight;
            writes.push(write);
        }
        before - self.weight
    }
}
