//! Finding which facts a peer lacks, in bytes that follow the difference and not the roster.
//!
//! Both ends start from the range of all ids, and swap an outline of the ranges that are still open. A range that
//! differs is split, until it is small enough to send whole. Both see both outlines, so they stay in step.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use crate::keys::{digest, shorten};
use crate::{Fact, FactId, Roster};

/// For each open range, how many facts are in it and a digest of them.
pub type Outline = Vec<(u32, [u8; 16])>;

const ALL_IDS: Range<u64> = 0..1 << 32;
const PARTS: u64 = 16;
/// Sending this many costs less than another round trip.
const FEW: u32 = 4;

/// All the facts that are compared.
#[derive(Clone, Debug)]
pub(crate) struct Listing {
    ascending: Arc<[FactId]>,
    described: (u32, [u8; 16]),
}

/// One end of a comparison of two rosters.
pub struct Comparison {
    all: Listing,
    /// Of the first four bytes of ids.
    open: Vec<Range<u64>>,
    lacking: BTreeSet<FactId>,
}

impl Comparison {
    /// Compares all the facts `between_depots`, and otherwise those that vans need.
    pub fn new(roster: &Roster, between_depots: bool) -> Comparison {
        let all = roster.listings[usize::from(between_depots)].get_or_init(|| {
            let facts = roster.facts_by_id().filter(|(_, fact)| between_depots || fact.for_vans());
            let ascending: Arc<[FactId]> = facts.map(|(id, _)| *id).collect();
            Listing { described: describe(&ascending), ascending }
        });
        Comparison { all: all.clone(), open: vec![ALL_IDS], lacking: BTreeSet::new() }
    }

    /// What to tell the peer next. It is empty at both ends once the comparison is over.
    pub fn outline(&self) -> Outline {
        let describe =
            |range| if range == &ALL_IDS { self.all.described } else { describe(self.within(range)) };
        self.open.iter().map(describe).collect()
    }

    /// Takes the peer's outline of the same ranges.
    pub fn hear(&mut self, theirs: &Outline) {
        let ours = self.outline();
        for ((range, ours), theirs) in std::mem::take(&mut self.open).into_iter().zip(ours).zip(theirs) {
            let width = (range.end - range.start) / PARTS;
            if ours == *theirs {
                continue;
            } else if ours.0.min(theirs.0) == 0 || ours.0.max(theirs.0) <= FEW || width == 0 {
                let ids = self.within(&range);
                self.lacking.extend(only_one_beyond(ids, theirs).map_or(ids.to_vec(), |id| vec![id]));
            } else {
                self.open.extend(range.step_by(width as usize).map(|start| start..start + width));
            }
        }
    }

    /// The facts that the peer may lack, in the order that `roster` learned them.
    pub fn untold(&self, roster: &Roster) -> Vec<Fact> {
        roster.in_order(self.lacking.iter()).cloned().collect()
    }

    fn within(&self, range: &Range<u64>) -> &[FactId] {
        let first_from = |start| {
            self.all.ascending.partition_point(|id| u64::from(u32::from_be_bytes(shorten(*id))) < start)
        };
        &self.all.ascending[first_from(range.start)..first_from(range.end)]
    }
}

fn describe(ids: &[FactId]) -> (u32, [u8; 16]) {
    (ids.len() as u32, shorten(digest("larch 2 facts", &[ids.as_flattened()])))
}

/// The one of `ids` that the peer lacks, if it has just the others.
fn only_one_beyond(ids: &[FactId], theirs: &(u32, [u8; 16])) -> Option<FactId> {
    if ids.len() != theirs.0 as usize + 1 {
        return None;
    }
    let is_lacking = |&at: &usize| describe(&[&ids[..at], &ids[at + 1..]].concat()) == *theirs;
    (0..ids.len()).find(is_lacking).map(|at| ids[at])
}
