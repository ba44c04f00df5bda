//! Finds inserts whose values were deleted under another key.

use std::collections::HashMap;

use larch_tree::{Difference, Hash};

use crate::sites::{Action, Step};

/// Deletes of earlier windows are forgotten beyond this many.
const MOST_REMEMBERED: usize = 1 << 19;
/// A shorter value costs less than its source's rank, so it only continues a run of moves.
const SHORTEST_TO_START_A_RUN: usize = 6;

type Fingerprint = [u8; 16];

fn fingerprint(value: &[u8]) -> Fingerprint {
    let hash = Hash::of(value);
    std::array::from_fn(|index| hash.0[index])
}

/// The deleted entries seen so far.
#[derive(Default)]
pub struct Departures {
    entries: Vec<(u64, Fingerprint)>,
    /// Indexes into `entries`, or `None` for a value that is too common to tell its source.
    by_value: HashMap<Fingerprint, Option<usize>>,
    /// How many of `entries` are in `by_value`. A change with no inserts never needs it.
    indexed: usize,
    /// The entry after the last move's source.
    next: Option<usize>,
}

impl Departures {
    /// Turns inserts into moves where this window or an earlier one deleted their values.
    pub fn mark_moves(&mut self, blocks: &mut [(&[Difference], Vec<Step>)]) {
        if self.entries.len() > MOST_REMEMBERED {
            *self = Departures::default();
        }
        for (change, step) in blocks.iter().flat_map(|(changes, steps)| changes.iter().zip(steps)) {
            if let (Some(old), None) = (&change.old, &change.new) {
                self.entries.push((step.rank, fingerprint(old)));
            }
        }
        if self.entries.is_empty() {
            return;
        }
        for (change, step) in blocks.iter_mut().flat_map(|(changes, steps)| changes.iter().zip(steps)) {
            if let (None, Some(new)) = (&change.old, &change.new)
                && let Some(source) = self.source_of(new)
            {
                (step.action, step.source) = (Action::Move, source);
            }
        }
    }

    fn source_of(&mut self, value: &[u8]) -> Option<u64> {
        for (index, entry) in self.entries.iter().enumerate().skip(self.indexed) {
            self.by_value.entry(entry.1).and_modify(|first| *first = None).or_insert(Some(index));
        }
        self.indexed = self.entries.len();
        let wanted = fingerprint(value);
        let continued =
            self.next.take().filter(|&next| self.entries.get(next).is_some_and(|e| e.1 == wanted));
        let started = || (*self.by_value.get(&wanted)?).filter(|_| value.len() >= SHORTEST_TO_START_A_RUN);
        let index = continued.or_else(started)?;
        self.next = Some(index + 1);
        Some(self.entries[index].0)
    }
}
