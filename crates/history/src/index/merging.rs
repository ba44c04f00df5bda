//! Merging tiers, so that they stay few. A large merge takes many rounds, and newer tiers are made meanwhile.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::digest;
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::lists::By;
use super::{Tier, Tiers};
use crate::Result;
use crate::tables::{Stored, TIER_MERGES, TIERS};

/// Tiers of one size are merged when there are so many.
const FAN_IN: u64 = 4;
/// The pages come first, since merging lists adds to them.
const STAGES: [Option<By>; 3] = [None, Some(By::Author), Some(By::Key)];
/// So many bytes of a list are as much work as one more list.
const BYTES_PER_ENTRY: usize = 64;

/// A merge that is under way. It is stored under the start of its first tier.
#[derive(Clone, Serialize, Deserialize)]
pub struct TierMerge {
    count: usize,
    /// Covers the roots of those tiers.
    inputs: Hash,
    stage: usize,
    after: Option<Bytes>,
    so_far: Tier,
}

impl Stored for TierMerge {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.so_far.trees()
    }
}

/// Says whether it added a round to `batch`. The newest merge goes first, as it is the smallest.
pub fn merge(session: &Session, batch: &mut Batch, Tiers { chain, .. }: &Tiers) -> Result<bool> {
    let mut stored: BTreeMap<_, _> = TIER_MERGES.all(session).try_collect()?;
    let mut newest = None;
    for (first, (start, _)) in chain.iter().enumerate() {
        if stored.get(start).is_some_and(|it| chain[first..].get(..it.count).map(name_of) == Some(it.inputs))
        {
            newest = stored.remove(start).map(|merge| (first, merge));
        }
    }
    stored.keys().for_each(|stale| TIER_MERGES.remove(batch, stale));
    let free = newest.as_ref().map_or(0, |(first, merge)| first + merge.count);
    let ends = [0].into_iter().chain(chain.iter().map(|(_, tier)| tier.end.len()));
    let commits = ends.tuple_windows().map(|(start, end)| u64::abs_diff(start, end));
    let sizes = chain.iter().zip(commits).map(|((_, tier), commits)| tier.lists.by_key.len() + commits);
    let new = first_to_merge(&sizes.skip(free).collect_vec()).map(|first| free + first);
    let Some((first, mut merge)) = new.map(|first| (first, TierMerge::of(&chain[first..]))).or(newest) else {
        return Ok(!stored.is_empty());
    };

    let inputs = &chain[first..][..merge.count];
    merge.go_on(session, inputs)?;
    if merge.stage < STAGES.len() {
        TIER_MERGES.set(batch, &inputs[0].0, &merge);
    } else {
        TIER_MERGES.remove(batch, &inputs[0].0);
        inputs[1..].iter().for_each(|(start, _)| TIERS.remove(batch, start));
        TIERS.set(batch, &inputs[0].0, &merge.so_far);
    }
    Ok(true)
}

/// The oldest tier that those after it have outgrown. They all become one.
fn first_to_merge(sizes: &[u64]) -> Option<usize> {
    let mut later: u64 = sizes.iter().sum();
    sizes.iter().position(|&size| {
        later -= size;
        later >= (FAN_IN - 1) * size.max(1)
    })
}

fn name_of(tiers: &[(Hash, Tier)]) -> Hash {
    let roots = |(_, tier): &(_, Tier)| tier.clone().trees().iter().map(|tree| tree.hash()).collect_vec();
    digest("larch tiers", &tiers.iter().map(roots).collect_vec())
}

impl TierMerge {
    fn of(inputs: &[(Hash, Tier)]) -> TierMerge {
        let mut so_far = Tier::default();
        for (_, tier) in inputs {
            so_far.bulk.extend(&tier.bulk);
            so_far.written_off.extend(&tier.written_off);
            (so_far.end, so_far.through) = (tier.end, tier.through);
        }
        TierMerge { count: inputs.len(), inputs: name_of(inputs), stage: 0, after: None, so_far }
    }

    fn go_on(&mut self, session: &Session, inputs: &[(Hash, Tier)]) -> Result<()> {
        let mut allowance = limits().indexed_in_a_round;
        while let Some(&stage) = STAGES.get(self.stage).filter(|_| allowance > 0) {
            let start = self.after.take().map_or(Bound::Unbounded, Bound::Excluded);
            let rest = inputs.iter().map(|(_, Tier { lists, .. })| {
                let tree = stage.map_or(lists.pages, |by| lists.tree(by));
                tree.range(session, KeyRange { start: start.clone(), end: Bound::Unbounded })
            });
            let mut lists: Vec<(Bytes, Vec<Bytes>)> = Vec::new();
            for entry in rest.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok()) {
                let (name, part) = entry?;
                let cost = 1 + part.len() / BYTES_PER_ENTRY;
                match lists.last_mut() {
                    Some((last, parts)) if *last == name => parts.push(part),
                    Some((last, _)) if allowance == 0 => {
                        self.after = Some(last.clone());
                        break;
                    }
                    _ => lists.push((name, vec![part])),
                }
                allowance = allowance.saturating_sub(cost);
            }
            let merged = &mut self.so_far.lists;
            if let Some(by) = stage {
                merged.extend(session, by, lists)?;
            } else {
                let pages = lists.into_iter().map(|(key, mut same)| Ok(Edit { key, value: same.pop() }));
                merged.pages = merged.pages.apply(session, pages)?;
            }
            self.stage += usize::from(self.after.is_none());
        }
        Ok(())
    }
}

#[test]
fn ten_years_leave_few_tiers_and_rewrite_each_entry_a_few_times() {
    let (folds, mut sizes, mut most, mut added, mut rewritten) = (3_650_000, Vec::new(), 0, 0, 0);
    for fold in 0..folds {
        sizes.push(900 + fold * 7919 % 200);
        added += sizes[sizes.len() - 1];
        if let Some(first) = first_to_merge(&sizes) {
            let merged = sizes.drain(first..).sum();
            sizes.push(merged);
            rewritten += merged;
        }
        most = most.max(sizes.len());
    }
    assert!(most <= 40 && rewritten <= 12 * added, "{most} tiers, {} rewrites", rewritten / added);
}
