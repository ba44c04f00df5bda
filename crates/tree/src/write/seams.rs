//! Writing one range of keys with no regard to the edits on either side of it.
//!
//! On each level, the nodes between two cuts that are sure to stay firm are rewritten at once. The few changes outside
//! those cuts are the range's *seams*. They wait, and are applied together with those of its neighbours.

use std::ops::Range;

use bytes::Bytes;

use super::{
    batch::Input,
    change::{Change, Changes},
    large_value,
    old_tree::{OldTree, Touched},
    rewrite::{Children, Outcome, changes_to, rewrite},
    rewrite_upwards,
    tasks::division,
};
use crate::{Edit, Error, Nodes, Result, Tree, threads::Threads};

/// So many edits are written together. The parents of their leaves are held meanwhile.
pub(super) const EDITS_AT_ONCE: usize = 1024;
/// A cut is sought among so many touched nodes at a time, from each end inwards.
const NODES_PER_SEARCH: usize = 3;

/// What is left to do for some neighbouring ranges of edits.
#[derive(Default)]
pub(super) struct Seams {
    /// The changes to each level, from the leaves up.
    levels: Vec<Changes>,
    /// The first and the last key that was edited.
    ends: Option<[Bytes; 2]>,
}

impl Seams {
    /// Writes all that `edits` alone decide. No other edit may lie between the first and the last of them.
    pub fn left_by(tree: Tree, nodes: &dyn Nodes, edits: Vec<Edit>) -> Result<Seams> {
        let ends = edits.first().zip(edits.last()).map(|(first, last)| [first.key.clone(), last.key.clone()]);
        let (mut seams, mut input) =
            (Seams { levels: Vec::new(), ends }, Input::new(edits.into_iter().map(Ok)));
        while !input.has_ended {
            let batch = input.read(EDITS_AT_ONCE)?;
            // Threads share a range by its batches, so they need share a batch only if its values are large.
            let threads = Threads::for_job(0, batch.bytes);
            let large_values = large_value::write_all(tree, nodes, &batch.large, threads)?;
            let mut old = OldTree::new(tree, nodes, threads);
            let mut children = seams.write_middle(&mut old, 0, &batch.changes(&large_values))?;
            let mut level = 0;
            while !children.is_empty() {
                level += 1;
                children = seams.write_middle(&mut old, level, &changes_to(&children))?;
            }
        }
        Ok(seams)
    }

    /// Keeps the changes at both ends, applies the others, and returns what those change on the level above.
    fn write_middle(&mut self, old: &mut OldTree, level: u8, changes: &[Change]) -> Result<Children> {
        let touched = old.touched(level, changes, usize::MAX)?;
        let middle = &touched[middle_of(old, level, &touched, changes)?];
        let kept = self.level(level.into());
        let Some((first, last)) = middle.first().zip(middle.last()) else {
            kept.extend(changes);
            return Ok(Children::new());
        };
        kept.extend(&changes[..first.changes.start]);
        kept.extend(&changes[last.changes.end..]);
        match rewrite(old, level, middle, changes)? {
            Outcome::Children(children) => Ok(children),
            Outcome::Finished(_) => Err(Error::Damaged {
                hash: old.tree.hash(),
                reason: "its cuts are not where the rule puts them",
            }),
        }
    }

    fn level(&mut self, level: usize) -> &mut Changes {
        self.levels.resize_with(self.levels.len().max(level + 1), Changes::default);
        &mut self.levels[level]
    }

    /// Adds the seams of a range that lies beyond all those so far.
    pub fn append(&mut self, later: Seams) -> Result<()> {
        self.ends = match (self.ends.take(), later.ends) {
            (Some([_, last]), Some([next, _])) if last >= next => return Err(Error::Unsorted),
            (Some([first, _]), Some([_, last])) => Some([first, last]),
            (own, later) => own.or(later),
        };
        later.levels.into_iter().enumerate().for_each(|(level, changes)| self.level(level).append(changes));
        Ok(())
    }

    /// The memory that they hold.
    pub fn bytes(&self) -> usize {
        self.levels.iter().map(Changes::bytes).sum()
    }

    /// Applies them all to `tree`. It is the one that the ranges were written for, with any earlier seams closed.
    pub fn close(&mut self, tree: Tree, nodes: &dyn Nodes) -> Result<Tree> {
        let threads = Threads::for_job(self.levels.iter().map(Changes::len).sum(), self.bytes());
        let levels = std::mem::take(&mut self.levels);
        rewrite_upwards(OldTree::new(tree, nodes, threads), 0, Outcome::Children(Children::new()), &levels)
    }
}

/// Those of `touched` that lie between two cuts which stay firm. The first and the last may have changes from other
/// ranges too, so nothing is concluded from them.
fn middle_of(old: &OldTree, level: u8, touched: &[Touched], changes: &[Change]) -> Result<Range<usize>> {
    let known = touched.get(1..touched.len().saturating_sub(1)).unwrap_or_default();
    let mut cuts = known.chunks(NODES_PER_SEARCH).enumerate().filter_map(|(index, nearby)| {
        let pair = division(old, level, nearby, changes).transpose()?;
        Some(pair.map(|pair| 1 + index * NODES_PER_SEARCH + pair + 1))
    });
    let (first, last) = (cuts.next().transpose()?, cuts.next_back().transpose()?);
    Ok(first.zip(last).map_or(0..0, |(first, last)| first..last))
}
