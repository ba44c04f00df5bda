//! A range in which two trees may differ, and how a verdict narrows it.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{MAX_KEY, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::{
    answer,
    fingerprint::{self, Fingerprint},
    length,
    wire::{Summary, Verdict, require},
};
use crate::Result;

/// The expected differences in a gap when every one of its neighbours differed: too many for a sketch.
const MANY: f32 = 64.0;
/// After this many failed comparisons, a gap is taken to have nothing in common.
const MAX_TRIES: u8 = 4;
/// A tree of up to this many keys is compared entry by entry at once, which takes one round trip.
const FLAT: u64 = 2048;

/// The same range of keys in both trees, as ranks in each.
#[derive(Clone, Serialize, Deserialize)]
pub struct Gap {
    pub ours: Range<u64>,
    pub theirs: Range<u64>,
    /// The level at which to compare next.
    pub level: u8,
    /// How many items are likely to differ.
    pub expected: f32,
    /// How many comparisons have failed.
    pub tries: u8,
}

/// Our items in a gap, as they were described to the server.
#[derive(Default)]
pub struct Listing {
    ranks: Vec<Range<u64>>,
    prints: Vec<Fingerprint>,
    pub summary: Summary,
}

impl Gap {
    /// All of `base`, against a tree whose size is not known yet.
    pub fn whole(base: Tree) -> Gap {
        let level = base.root().filter(|root| root.count > FLAT).map_or(0, |root| root.level);
        Gap { ours: 0..base.len(), theirs: 0..0, level, expected: MANY, tries: 1 }
    }

    /// Entries of which we have none.
    pub fn missing(theirs: Range<u64>) -> Gap {
        Gap { ours: 0..0, expected: length(&theirs) as f32, theirs, level: 0, tries: 0 }
    }

    /// Describes our side of the gap.
    pub fn list(&self, nodes: &dyn Nodes, base: Tree, salt: u32) -> Result<Listing> {
        if self.tries >= MAX_TRIES {
            return Ok(Listing::default());
        }
        let items = answer::list(nodes, base, self.level, self.ours.clone())?.unwrap_or_default();
        let prints: Vec<Fingerprint> = items.iter().map(|item| Fingerprint::of(item, salt)).collect();
        let summary = fingerprint::summarize(&prints, self.capacity());
        Ok(Listing { ranks: items.into_iter().map(|item| item.ranks).collect(), prints, summary })
    }

    /// About how many bytes [`list`](Self::list) will send.
    pub fn summary_bytes(&self) -> u64 {
        let items = length(&self.ours).min(if self.level == 0 { u64::MAX } else { 128 });
        2 * items.min(self.capacity() as u64)
    }

    /// The same gap after a failed comparison.
    pub fn again(&self) -> Result<Gap> {
        require(self.tries < MAX_TRIES, "a gap's verdicts never add up")?;
        Ok(Gap { tries: self.tries + 1, ..self.clone() })
    }

    /// What is left of the gap between the shared items, a level further down. `None` after a false match.
    pub fn narrow(
        &self,
        nodes: &dyn Nodes,
        base: Tree,
        own: &Listing,
        verdict: &Verdict,
    ) -> Result<Option<Vec<Gap>>> {
        let shared = fingerprint::resolve(&own.summary, &own.prints, &verdict.unshared);
        let Some(shared) = shared.filter(|shared| fingerprint::check(&own.prints, shared) == verdict.check)
        else {
            return Ok(None);
        };
        let shared: Vec<_> =
            own.ranks.iter().zip(shared).filter_map(|(ranks, is)| is.then_some(ranks)).collect();
        let each = differences_in_each(own.ranks.len(), shared.len());
        let mut cuts = cut_ranks(nodes, base, verdict)?.into_iter();
        let mut stretches = verdict.stretches.iter().peekable();
        let (mut gaps, mut ours, mut theirs) = (Vec::new(), self.ours.start, self.theirs.start);
        let mut add = |ours: Range<u64>, theirs: Range<u64>| {
            let within = |rank| own.ranks.partition_point(|ranks| ranks.start < rank);
            let expected = each * (within(ours.end) - within(ours.start)).clamp(1, 3) as f32;
            gaps.push(Gap { ours, theirs, level: self.level.saturating_sub(1), expected, tries: 0 });
        };
        for position in 0..=shared.len() {
            let end = shared.get(position).map_or(self.ours.end, |ranks| ranks.start);
            while let Some(stretch) = stretches.next_if(|stretch| usize::from(stretch.position) == position) {
                let cut =
                    stretch.cut.as_ref().and_then(|_| cuts.next()).map_or(end, |cut| cut.clamp(ours, end));
                let their_cut = theirs.saturating_add(stretch.keys);
                add(ours..cut, theirs..their_cut);
                (ours, theirs) = (cut, their_cut);
            }
            if ours < end {
                add(ours..end, theirs..theirs);
            }
            if let Some(ranks) = shared.get(position) {
                (ours, theirs) = (ranks.end, theirs.saturating_add(length(ranks)));
            }
        }
        Ok((theirs == self.theirs.end && stretches.peek().is_none()).then_some(gaps))
    }

    /// How many differences a sketch should allow for. One that is too small costs a list and a round trip.
    fn capacity(&self) -> usize {
        if self.tries > 0 {
            return usize::MAX;
        }
        let margin = 2.5 * (self.expected - self.expected.floor().min(2.0)).sqrt();
        // An edit replaces an entry, and replaces a node or now and then moves a boundary as well.
        let slack = if self.level == 0 { 1 } else { 4 };
        (2.0 * (self.expected + margin)) as usize + slack
    }
}

/// The mean number of edits below a differing item, if edits fall at random and `shared` of `items` had none.
fn differences_in_each(items: usize, shared: usize) -> f32 {
    // For a share p of untouched items the mean is -ln(p) / (1 - p). This is close, and exact on every machine.
    if shared == 0 { MANY } else { (items as f32 / (shared + 1) as f32).sqrt().max(1.0) }
}

/// For each cut, how many of our keys lie at or before it.
fn cut_ranks(nodes: &dyn Nodes, base: Tree, verdict: &Verdict) -> Result<Vec<u64>> {
    let cuts = verdict.stretches.iter().filter_map(|stretch| stretch.cut.as_deref());
    require(cuts.clone().all(|key| key.len() <= MAX_KEY), "a cut is too long")?;
    require(cuts.clone().tuple_windows().all(|(a, b)| a < b), "cuts are out of order")?;
    let successors: Vec<Bytes> = cuts.map(|key| [key, &[0]].concat().into()).collect();
    Ok(base.ranks(nodes, &successors)?)
}
