//! Finds a long run of inserts that copies a range of the base, wherever that range lies.
//!
//! The range may be deleted later in the change than the encoder can see, or not at all. Any range
//! of some length holds one of a few evenly spaced ranks, so reading those finds it.

use std::collections::HashMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Difference, Nodes, Tree};

use crate::Result;
use crate::sites::{Action, RANKS_AT_ONCE, Step};

const SHORTEST_RUN: usize = 512;
/// A run pays for one read of the base with this many inserts.
const INSERTS_PER_PROBE: usize = 8;
/// Shorter values match by chance.
const SHORTEST_VALUE: usize = 16;

type Edit<'a> = (&'a mut Step, &'a Difference);

pub fn assign<'a>(nodes: &dyn Nodes, base: Tree, edits: impl Iterator<Item = Edit<'a>>) -> Result<()> {
    let mut inserts = edits.filter(|(step, _)| step.action == Action::Insert).collect_vec();
    for run in inserts.chunk_by_mut(|a, b| a.0.rank == b.0.rank).filter(|run| run.len() >= SHORTEST_RUN) {
        let probes = (4 * base.len() / run.len() as u64 + 16).min(base.len());
        if probes == 0 || probes > (run.len() / INSERTS_PER_PROBE) as u64 {
            continue;
        }
        let values =
            run.iter().enumerate().filter_map(|(index, (_, change))| Some((change.new.as_ref()?, index)));
        let by_value: HashMap<&Bytes, usize> =
            values.filter(|(value, _)| value.len() >= SHORTEST_VALUE).collect();
        let lengths = by_value.keys().map(|value| value.len()).sorted_unstable().dedup().collect_vec();
        for ranks in &(0..probes).map(|probe| probe * (base.len() / probes)).chunks(RANKS_AT_ONCE) {
            let ranks = ranks.collect_vec();
            for (&rank, (_, stored)) in ranks.iter().zip(base.select_entries(nodes, &ranks)?) {
                if lengths.binary_search(&stored.len()).is_ok()
                    && let Some(&index) = by_value.get(&stored.load(nodes)?)
                {
                    let (before, after) = run.split_at_mut(index);
                    follow(nodes, base, after.iter_mut().zip(rank..base.len()))?;
                    follow(nodes, base, before.iter_mut().rev().zip((0..rank).rev()))?;
                }
            }
        }
    }
    Ok(())
}

/// Makes moves of the inserts that have the values at their ranks, for as long as most do.
fn follow<'a: 'b, 'b>(
    nodes: &dyn Nodes,
    base: Tree,
    mut pairs: impl Iterator<Item = (&'b mut Edit<'a>, u64)>,
) -> Result<()> {
    for count in std::iter::successors(Some(4), |count| Some(RANKS_AT_ONCE.min(2 * count))) {
        let mut pairs =
            pairs.by_ref().take(count).filter(|((step, _), _)| step.action == Action::Insert).collect_vec();
        pairs.sort_by_key(|(_, rank)| *rank);
        let (entries, mut found) =
            (base.select_entries(nodes, &pairs.iter().map(|pair| pair.1).collect_vec())?, 0);
        for (((step, change), rank), (_, stored)) in pairs.into_iter().zip(entries) {
            let new = change.new.as_deref().unwrap_or(&[]);
            if stored.len() == new.len() && stored.load(nodes)? == new {
                (step.action, step.source, found) = (Action::Move, rank, found + 1);
            }
        }
        if 2 * found <= count {
            break;
        }
    }
    Ok(())
}
