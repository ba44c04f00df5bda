//! Dividing one level's work among threads, at cuts that are sure to stay firm, so that no stretch crosses one.

use super::{
    change::Change,
    old_tree::{OldTree, Touched},
    stretch::Stretch,
};
use crate::Result;

/// A task takes about this many touched nodes, and reads them as one batch.
const NODES_PER_TASK: usize = 96;
const FEWEST_PER_TASK: usize = 4;
const SEARCHES_PER_TASK: usize = 8;
/// Testing whether a cut survives reads the nodes on both sides of it. If this many fail, most will.
const MOST_TESTS: usize = 3;

pub(super) fn independent_tasks<'a>(
    old: &OldTree,
    level: u8,
    touched: &'a [Touched],
    changes: &[Change],
) -> Result<Vec<&'a [Touched]>> {
    let size = old.threads.task_size(touched.len(), FEWEST_PER_TASK..=NODES_PER_TASK);
    let wishes = Vec::from_iter((size..touched.len()).step_by(size));
    let ends = old.threads.flat_map(&wishes, SEARCHES_PER_TASK, |wishes| {
        let ends = wishes.iter().map(|&wish| {
            let nearby = &touched[wish - 1..touched.len().min(wish + size / 2)];
            Ok(division(old, level, nearby, changes)?.map(|pair| wish + pair))
        });
        ends.filter_map(Result::transpose).collect()
    })?;
    let mut start = 0;
    let ends = ends.into_iter().chain([touched.len()]);
    Ok(ends.map(|end| &touched[std::mem::replace(&mut start, end)..end]).collect())
}

/// The index of a pair of neighbours in `touched` that may go to different tasks.
pub(super) fn division(
    old: &OldTree,
    level: u8,
    touched: &[Touched],
    changes: &[Change],
) -> Result<Option<usize>> {
    let pairs = || touched.array_windows().enumerate();
    for (index, [left, right]) in pairs() {
        if has_untouched_cut(old, left, right)? {
            return Ok(Some(index));
        }
    }
    for (index, [left, right]) in pairs().filter(|(_, [left, _])| left.spot.firm).take(MOST_TESTS) {
        if cut_survives(old, level, left, right, changes)? {
            return Ok(Some(index));
        }
    }
    Ok(None)
}

/// Whether a firm cut between `left` and `right` has untouched nodes on both sides.
fn has_untouched_cut(old: &OldTree, left: &Touched, right: &Touched) -> Result<bool> {
    let (mut between, mut after_firm_cut) = (left.spot.next(old)?, false);
    while let Some(spot) = between.filter(|spot| !spot.is(&right.spot)) {
        if after_firm_cut {
            return Ok(true);
        }
        after_firm_cut = spot.firm;
        between = spot.next(old)?;
    }
    Ok(false)
}

/// Whether `left` and `right` meet at a firm cut that their changes leave firm.
fn cut_survives(
    old: &OldTree,
    level: u8,
    left: &Touched,
    right: &Touched,
    changes: &[Change],
) -> Result<bool> {
    if !left.spot.firm || !left.spot.next(old)?.is_some_and(|next| next.is(&right.spot)) {
        return Ok(false);
    }
    let (left_node, right_node) = (old.read(&left.spot.link)?, old.read(&right.spot.link)?);
    let (mut before, mut after) = (Stretch::new(level), Stretch::new(level));
    before.append(&left_node, &changes[left.changes.clone()]);
    after.append(&right_node, &changes[right.changes.clone()]);
    Ok(before.end_holds(left_node.last_key()) && after.start_holds(left_node.last_key()))
}
