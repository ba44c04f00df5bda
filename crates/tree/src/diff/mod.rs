//! The differences between two trees, in key order.

mod slice;

use std::collections::VecDeque;

use slice::{Found, Slice};

use crate::{Difference, KeyRange, Nodes, Result, Tree, Value, threads::Threads};

/// The most slices that are opened at once, which bounds memory.
const MAX_WAVE: usize = 32;
/// A diff stays on the caller's thread until it has opened this many slices.
const SMALL_DIFF: usize = 12;

impl Tree {
    /// The keys of `range` whose values differ between this tree and `new`. Shared subtrees are never read.
    pub fn diff(self, nodes: &dyn Nodes, new: Tree, range: KeyRange) -> Diff<'_> {
        let pending = Slice::between(self, new, range).into_iter().collect();
        Diff { nodes, pending, found: Vec::new().into_iter(), opened: 0 }
    }
}

/// The differences between two trees. It ends after an error.
pub struct Diff<'a> {
    nodes: &'a dyn Nodes,
    /// The key ranges that may still differ, in order.
    pending: VecDeque<Slice>,
    found: std::vec::IntoIter<Found>,
    opened: usize,
}

impl Diff<'_> {
    fn try_next(&mut self) -> Result<Option<Difference>> {
        loop {
            if let Some(Found { key, old, new }) = self.found.next() {
                let load = |value: Option<Value>| value.map(|value| value.load(self.nodes)).transpose();
                return Ok(Some(Difference { key, old: load(old)?, new: load(new)? }));
            }
            let Some(level) = self.pending.front().map(Slice::level) else { return Ok(None) };
            self.open_wave(level)?;
        }
    }

    /// Opens the first few pending slices. They are of one level, so the walk stays depth first.
    fn open_wave(&mut self, level: u8) -> Result<()> {
        let widest =
            if self.opened < SMALL_DIFF { 1 } else { MAX_WAVE.min(4 * rayon::current_num_threads()) };
        let width = self.pending.iter().take(widest).take_while(|slice| slice.level() == level).count();
        let wave: Vec<Slice> = self.pending.drain(..width).collect();
        self.opened += width;
        if level == 0 {
            self.found =
                Threads::Many.flat_map(&wave, 1, |slice| slice[0].compare_leaves(self.nodes))?.into_iter();
        } else {
            let below = Threads::Many.flat_map(&wave, 1, |slice| slice[0].descend(self.nodes))?;
            below.into_iter().rev().for_each(|slice| self.pending.push_front(slice));
        }
        Ok(())
    }
}

impl Iterator for Diff<'_> {
    type Item = Result<Difference>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = self.try_next();
        if next.is_err() {
            self.pending.clear();
            self.found = Vec::new().into_iter();
        }
        next.transpose()
    }
}
