//! Dividing one level's work among threads, at cuts that are sure to stay firm, so that no stretch crosses one.

use super::{
    change::Change,
    old_tree::{OldTree, Touched},
    stretch::Stretch,
};
use crate::Result;

/// A task takes at least this many touched nodes, and reads them as one batch.
const NODES_PER_TASK: usize = 40;

pub(super) fn independent_tasks<'a>(
    old: &OldTree,
    level: u8,
    mut touched: &'a [Touched],
    changes: &[Change],
) -> Result<Vec<&'a [Touched]>> {
    let mut tasks = Vec::new();
    let mut length = NODES_PER_TASK;
    while let Some([left, right]) = touched.get(length - 1..=length) {
        // Inner nodes are nearly all touched, but they are at hand. A leaf would have to be read twice.
        if has_untouched_cut(old, left, right)?
            || level > 0 && cut_survives(old, level, left, right, changes)?
        {
            tasks.extend(touched.split_off(..length));
            length = NODES_PER_TASK;
        } else {
            length += 1;
        }
    }
    tasks.push(touched);
    Ok(tasks)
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
