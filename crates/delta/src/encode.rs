//! Cuts a change into blocks, and encodes a window of them at a time.

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_tree::{Difference, Edit, Nodes, Tree};

use crate::block::{self, BLOCK_WEIGHT, weight_of};
use crate::sites::{Action, Step};
use crate::sources::{Fingerprints, Sources};
use crate::{Effort, Result, by_windows, each_block};

/// Sources are found within a window, so it is fixed: the bytes must not depend on the core count.
const WINDOW_WEIGHT: usize = 16 * BLOCK_WEIGHT;

/// Encodes `changes`, which ascend and whose `old` values are those of `base`.
///
/// With [`Tree::EMPTY`] as the base, values travel whole. Blocks cover ascending key ranges,
/// decode independently and are encoded in parallel. No changes give no blocks.
pub fn encode<'a>(
    nodes: &'a dyn Nodes,
    base: Tree,
    changes: impl Iterator<Item = larch_tree::Result<Difference>> + 'a,
    effort: Effort,
) -> impl Iterator<Item = Result<Bytes>> + 'a {
    let mut cutter = Cutter { changes: changes.fuse(), held: None, last_key: None };
    let mut sources = Sources::default();
    by_windows(move || {
        let window = cutter.window()?;
        let outlines = each_block(&window, |changes| outline(nodes, base, changes));
        let mut outlines: Vec<Vec<_>> = outlines.into_iter().try_collect()?;
        sources.bound_memory();
        outlines.iter().flatten().for_each(|(step, fingerprints)| sources.remember(*step, fingerprints));
        for ((step, fingerprints), change) in izip!(outlines.iter_mut().flatten(), window.iter().flatten()) {
            sources.assign(step, change, fingerprints);
        }
        let steps =
            outlines.into_iter().map(|outline| outline.into_iter().map(|(step, _)| step).collect_vec());
        let blocks = izip!(window, steps).collect_vec();
        let encoded =
            each_block(&blocks, |(changes, steps)| block::encode(nodes, base, changes, steps, effort));
        encoded.into_iter().collect()
    })
}

fn outline(nodes: &dyn Nodes, base: Tree, changes: &[Difference]) -> Result<Vec<(Step, Fingerprints)>> {
    let keys: Vec<Bytes> = changes.iter().map(|change| change.key.clone()).collect();
    let step = |(rank, change): (u64, &Difference)| {
        let action = match (&change.old, &change.new) {
            (None, _) => Action::Insert,
            (_, None) => Action::Delete,
            _ => Action::Update,
        };
        (Step { rank, action, source: rank }, Fingerprints::of(change))
    };
    Ok(base.ranks(nodes, &keys)?.into_iter().zip(changes).map(step).collect())
}

struct Cutter<I> {
    changes: I,
    /// The change that did not fit the last block.
    held: Option<Difference>,
    last_key: Option<Bytes>,
}

impl<I: Iterator<Item = larch_tree::Result<Difference>>> Cutter<I> {
    fn window(&mut self) -> Result<Vec<Vec<Difference>>> {
        let (mut window, mut block) = (Vec::new(), Vec::new());
        let (mut window_weight, mut block_weight) = (0, 0);
        while let Some(change) = self.next()? {
            let weight = weight_of(&change);
            if block_weight + weight > BLOCK_WEIGHT && !block.is_empty() {
                window.push(std::mem::take(&mut block));
                window_weight += std::mem::take(&mut block_weight);
                if window_weight + BLOCK_WEIGHT > WINDOW_WEIGHT {
                    self.held = Some(change);
                    return Ok(window);
                }
            }
            block_weight += weight;
            block.push(change);
        }
        window.extend((!block.is_empty()).then_some(block));
        Ok(window)
    }

    fn next(&mut self) -> larch_tree::Result<Option<Difference>> {
        if self.held.is_some() {
            return Ok(self.held.take());
        }
        let changed = |change: &larch_tree::Result<Difference>| !matches!(change, Ok(c) if c.old == c.new);
        let Some(change) = self.changes.find(changed).transpose()? else {
            return Ok(None);
        };
        Edit::from(change.clone()).check()?;
        if self.last_key.as_ref().is_some_and(|last| *last >= change.key) {
            return Err(larch_tree::Error::Unsorted);
        }
        self.last_key = Some(change.key.clone());
        Ok(Some(change))
    }
}
