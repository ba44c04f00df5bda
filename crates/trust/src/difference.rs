//! Finding which facts a peer lacks, in bytes that follow the difference and not the roster.
//!
//! Both ends start from the range of all ids, and swap an outline of the ranges that are still open. A range that
//! differs is split, until it is small enough to send whole. Both see both outlines, so they stay in step.

use std::collections::BTreeSet;

use crate::listing::{Listing, Summary, summarise};
use crate::{Fact, FactId, Roster};

/// For each open range, how many facts are in it and a digest of them.
pub type Outline = Vec<Summary>;

/// Sending this many costs less than another round trip.
const FEW: u32 = 4;
/// No peer can make a comparison take more rounds.
const MOST_SPLITS: usize = 8;

/// One end of a comparison of two rosters.
pub struct Comparison {
    open: Vec<Listing>,
    lacking: BTreeSet<FactId>,
}

impl Comparison {
    /// Compares all the facts `between_depots`, and otherwise those that vans need.
    pub fn new(roster: &Roster, between_depots: bool) -> Comparison {
        let all = if between_depots { &roster.all_ids } else { &roster.ids_for_vans };
        Comparison { open: vec![all.clone()], lacking: BTreeSet::new() }
    }

    /// What to tell the peer next. It is empty at both ends once the comparison is over.
    pub fn outline(&self) -> Outline {
        self.open.iter().map(Listing::summary).collect()
    }

    /// Takes the peer's outline of the same ranges.
    pub fn hear(&mut self, theirs: &Outline) {
        for (range, theirs) in std::mem::take(&mut self.open).into_iter().zip(theirs) {
            let ours = range.summary();
            if ours == *theirs {
                continue;
            } else if ours.0.min(theirs.0) == 0 || ours.0.max(theirs.0) <= FEW || range.depth() == MOST_SPLITS
            {
                let ids = range.ids();
                self.lacking.extend(only_one_beyond(&ids, theirs).map_or(ids, |id| vec![id]));
            } else {
                self.open.extend(range.parts());
            }
        }
    }

    /// The facts that the peer may lack, in the order that `roster` learned them.
    pub fn untold(&self, roster: &Roster) -> Vec<Fact> {
        roster.in_order(self.lacking.iter()).cloned().collect()
    }
}

/// The one of a few `ids` that the peer lacks, if it has just the others.
fn only_one_beyond(ids: &[FactId], theirs: &Summary) -> Option<FactId> {
    if ids.len() != theirs.0 as usize + 1 || ids.len() > FEW as usize {
        return None;
    }
    let is_lacking = |&at: &usize| summarise(&[&ids[..at], &ids[at + 1..]].concat()) == *theirs;
    (0..ids.len()).find(is_lacking).map(|at| ids[at])
}
