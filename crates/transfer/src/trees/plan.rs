//! What a transfer has left to do, and what to ask for next.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use super::{
    exchange::Outcome,
    gap::Gap,
    large::CHUNK,
    length,
    pace::Load,
    wire::{LargeValue, MAX_BUDGET, MAX_PROBES, OVERHEAD},
};

/// A guess at an entry's weight, until some have arrived.
const USUAL_WEIGHT: u64 = 256;
/// A parent's entries are asked for together unless they weigh more than so many pieces.
const PIECES_IN_A_PARENT: u64 = 8;
/// A request's bytes besides its summaries, and a gap's.
const REQUEST_BYTES: u64 = 64;
const PROBE_BYTES: u64 = 6;

/// One request's work.
#[derive(Clone, Serialize, Deserialize)]
pub enum Job {
    /// Gaps of one level, in order. None at all stands for the first request.
    Compare(Vec<Gap>),
    Part {
        rank: u64,
        value: LargeValue,
        bytes: Range<u64>,
    },
}

/// The open work. A job stays in it until the trees hold its outcome, so it can be saved with them at any time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Plan {
    /// The wanted tree's size, once known.
    pub total: Option<u64>,
    entry_weight: Option<u64>,
    /// By level and rank. The lowest go first, so the descent never runs far ahead and memory stays bounded.
    gaps: BTreeMap<(u8, u64), Gap>,
    /// Ranges of large values not yet asked for, by rank and offset.
    parts: BTreeMap<(u64, u64), (LargeValue, u64)>,
    /// How many bytes each large value still lacks, by rank.
    lacking: BTreeMap<u64, u64>,
    flying: BTreeMap<u32, Job>,
    /// How many of the wanted tree's keys are in open gaps or unfinished values.
    open_keys: u64,
    next_id: u32,
    /// The rank after each parent of leaves, if the server shares those. A resumed transfer does without.
    #[serde(skip)]
    parent_ends: Vec<u64>,
}

impl Plan {
    /// The next job, sized for a reply of about `piece`, with its id. On a thin link it may be one parent's
    /// entries instead, which the server encodes once for all. So it also gives the weight that it aims for.
    pub fn take(&mut self, piece: u64, is_thin: bool) -> Option<(u32, Job, Load, u64)> {
        let mut aim = piece;
        let (job, load) = if self.total.is_none() {
            self.flying.is_empty().then(|| (Job::Compare(Vec::new()), Load::default()))?
        } else {
            let parent = |plan: &mut Plan| is_thin.then(|| plan.take_parent(piece))?;
            let next = self
                .take_part(piece)
                .or_else(|| parent(self).inspect(|(_, load)| aim = piece.max(load.reply_weight)));
            next.or_else(|| self.take_gaps(piece))?
        };
        self.next_id = self.next_id.wrapping_add(1);
        self.flying.insert(self.next_id, job.clone());
        Some((self.next_id, job, load, aim))
    }

    /// Replaces a job with what its outcome left open. Returns a large value if this was its last part.
    pub fn finish(&mut self, id: u32, outcome: &mut Outcome) -> Option<LargeValue> {
        self.total = self.total.or(outcome.total);
        if outcome.total.is_some() {
            let after = |end: &mut u64, &keys| {
                *end = end.saturating_add(keys);
                Some(*end)
            };
            self.parent_ends = outcome.parents.iter().scan(0, after).collect();
        }
        self.entry_weight = outcome.entry_weight.or(self.entry_weight);
        for gap in outcome.gaps.drain(..) {
            self.open_keys += length(&gap.theirs);
            self.add(gap);
        }
        for (rank, value) in outcome.large.drain(..) {
            self.open_keys += 1;
            self.lacking.insert(rank, value.length);
            self.parts.insert((rank, 0), (value.clone(), value.length));
        }
        match self.flying.remove(&id)? {
            Job::Compare(gaps) => {
                self.open_keys -= gaps.iter().map(|gap| length(&gap.theirs)).sum::<u64>();
                None
            }
            Job::Part { rank, value, bytes } => {
                let lacking = self.lacking.remove(&rank)? - length(&bytes);
                self.lacking.extend((lacking > 0).then_some((rank, lacking)));
                self.open_keys -= u64::from(lacking == 0);
                (lacking == 0).then_some(value)
            }
        }
    }

    /// Takes back the jobs of a run that has ended.
    pub fn recall(&mut self) {
        for job in std::mem::take(&mut self.flying).into_values() {
            match job {
                Job::Compare(gaps) => gaps.into_iter().for_each(|gap| self.add(gap)),
                Job::Part { rank, value, bytes } => {
                    drop(self.parts.insert((rank, bytes.start), (value, bytes.end)))
                }
            }
        }
    }

    /// Goes back to before the first request. Ids go on, because salts come from them.
    pub fn clear(&mut self) {
        *self = Plan { next_id: self.next_id, ..Plan::default() };
    }

    pub fn is_done(&self) -> bool {
        self.total.is_some() && self.open_keys == 0
    }

    pub fn keys_done(&self) -> u64 {
        self.total.map_or(0, |total| total - self.open_keys)
    }

    pub fn open_gaps(&self) -> usize {
        self.gaps.len()
    }

    /// Joins missing ranges that touch, so that they are cut to size afresh.
    fn add(&mut self, mut gap: Gap) {
        if gap.ours.is_empty() {
            let before = self.gaps.range(..(0, gap.theirs.start)).next_back().map(|(&key, _)| key);
            for key in before.into_iter().chain([(0, gap.theirs.end)]) {
                if let Some(Gap { ours, theirs, .. }) = self.gaps.get(&key)
                    && ours.is_empty()
                    && (theirs.end == gap.theirs.start || theirs.start == gap.theirs.end)
                {
                    gap = Gap::missing(theirs.start.min(gap.theirs.start)..theirs.end.max(gap.theirs.end));
                    self.gaps.remove(&key);
                }
            }
        }
        self.gaps.insert((gap.level, gap.theirs.start), gap);
    }

    fn take_part(&mut self, piece: u64) -> Option<(Job, Load)> {
        let ((rank, start), (value, end)) = self.parts.pop_first()?;
        let cut = end.min(start + (piece / CHUNK).max(1) * CHUNK);
        self.parts.extend((cut < end).then(|| ((rank, cut), (value.clone(), end))));
        let load = Load { reply_weight: cut - start, request_bytes: REQUEST_BYTES };
        Some((Job::Part { rank, value, bytes: start..cut }, load))
    }

    fn take_parent(&mut self, piece: u64) -> Option<(Job, Load)> {
        let first =
            self.gaps.first_entry().filter(|first| first.key().0 == 0 && first.get().ours.is_empty())?;
        let Range { start, end } = first.get().theirs;
        let cut = end.min(*self.parent_ends.get(self.parent_ends.partition_point(|&it| it <= start))?);
        let reply_weight = (cut - start).saturating_mul(self.entry_weight?);
        if reply_weight > (PIECES_IN_A_PARENT * piece).min(MAX_BUDGET / 2) {
            return None;
        }
        first.remove();
        self.gaps.extend((cut < end).then(|| ((0, cut), Gap::missing(cut..end))));
        let load = Load { reply_weight, request_bytes: REQUEST_BYTES + PROBE_BYTES };
        Some((Job::Compare(vec![Gap::missing(start..cut)]), load))
    }

    fn take_gaps(&mut self, piece: u64) -> Option<(Job, Load)> {
        let &(level, _) = self.gaps.keys().next()?;
        let weight = if level == 0 { self.entry_weight.unwrap_or(USUAL_WEIGHT) } else { OVERHEAD };
        let (mut gaps, mut load) = (Vec::new(), Load { reply_weight: 0, request_bytes: REQUEST_BYTES });
        while load.reply_weight < piece && load.request_bytes < piece / 4 && gaps.len() < MAX_PROBES {
            let Some(first) = self.gaps.first_entry().filter(|first| first.key().0 == level) else { break };
            let mut gap = first.remove();
            let cut = gap.theirs.start + (piece - load.reply_weight).div_ceil(weight);
            if gap.ours.is_empty() && cut < gap.theirs.end {
                self.gaps.insert((0, cut), Gap::missing(cut..gap.theirs.end));
                gap = Gap::missing(gap.theirs.start..cut);
            }
            load.reply_weight += weight * length(&gap.theirs).min(gap.expected.ceil() as u64);
            load.request_bytes += PROBE_BYTES + gap.summary_bytes();
            gaps.push(gap);
        }
        Some((Job::Compare(gaps), load))
    }
}
