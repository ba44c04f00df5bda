//! Cuts a change into blocks, and encodes a window of them at a time.

use std::collections::VecDeque;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::thread::Builder;

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_tree::{Difference, Edit, Nodes, Tree, Value};

use crate::block::{BLOCK_WEIGHT, Budget, weight_of};
use crate::chain::{Chainer, Encodings, REACH, recent_text};
use crate::contest::Contest;
use crate::likeness::{Likeness, Traits};
use crate::sites::{self, Action, Step};
use crate::sources::{Fingerprints, Sources};
use crate::workers::Workers;
use crate::{Effort, Error, Result, by_windows, distant};

/// Sources are found within a window, so it is fixed: the bytes must not depend on the core count.
const WINDOW_WEIGHT: usize = BLOCKS_IN_A_WINDOW * BLOCK_WEIGHT;
const BLOCKS_IN_A_WINDOW: usize = 16;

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
    let workers = Arc::new(Workers::default());
    let windows = windows(nodes, base, changes.map_ok(|change| (None, change)), effort, workers.clone());
    chained(windows.map(move |window| window?.encode(nodes, base, effort, &workers)))
}

/// Lends `take` the same blocks as [`encode`] gives, for a caller that has just read the changed leaves of `base`, and so
/// saves reading them again. Each change comes with the number of keys of `base` below it. Nothing checks those, or `old`.
///
/// Several windows are under way at once, which keeps many cores busy and takes more memory.
pub fn encode_ranked<R>(
    nodes: &dyn Nodes,
    base: Tree,
    changes: impl Iterator<Item = larch_tree::Result<(u64, Difference)>> + Send,
    take: impl FnOnce(&mut dyn Iterator<Item = Result<Bytes>>) -> R,
) -> Result<R> {
    let (coders, no_thread) = (&Workers::default(), |error| Error::Other(Box::new(error)));
    std::thread::scope(|scope| {
        let (begun, in_order) = sync_channel((rayon::current_num_threads() - 1) / BLOCKS_IN_A_WINDOW);
        let plan = move || {
            let changes = changes.map_ok(|(rank, change)| (Some(rank), change));
            // Planning has threads of its own, or it would wait behind whole blocks.
            for window in windows(nodes, base, changes, Effort::Strong, Arc::default()) {
                let coding = move || window?.encode(nodes, base, Effort::Strong, coders);
                if begun.send(Builder::new().spawn_scoped(scope, coding)).is_err() {
                    return;
                }
            }
        };
        Builder::new().spawn_scoped(scope, plan).map_err(no_thread)?;
        let coded = in_order
            .into_iter()
            .map(|coding| coding.map_err(no_thread)?.join().unwrap_or_else(|panic| resume_unwind(panic)));
        Ok(take(&mut chained(coded)))
    })
}

/// A change, and its rank if the caller gives ranks.
type Given = larch_tree::Result<(Option<u64>, Difference)>;

/// Blocks whose steps are known, and which can be encoded with no regard to any other window.
struct Window {
    blocks: Vec<Vec<Difference>>,
    steps: Vec<Vec<Step>>,
    /// The keys and new values that came last before it.
    earlier: Vec<u8>,
    may_be_linked_to: bool,
}

/// Each of a window's blocks, and whether a later window may link to them.
type Coded = (Vec<Encodings>, bool);

impl Window {
    fn encode(self, nodes: &dyn Nodes, base: Tree, effort: Effort, workers: &Workers) -> Result<Coded> {
        let Window { blocks, steps, earlier, may_be_linked_to } = self;
        let encode_block = |&(index, steps): &(usize, &Vec<Step>)| {
            let changes = &blocks[index];
            let scale = changes.iter().map(weight_of).sum::<usize>().next_power_of_two().ilog2();
            let sites = sites::read(nodes, base, steps, changes, &mut Budget::new(1 << scale))?;
            Contest { steps, sites: &sites, changes, scale }
                .run(effort, |most| recent_text(&earlier, &blocks[..index], most))
        };
        let numbered = steps.iter().enumerate().collect_vec();
        let coded =
            numbered.chunks(blocks_at_once(&blocks)).flat_map(|some| workers.each(some, encode_block));
        Ok((coded.try_collect()?, may_be_linked_to))
    }
}

fn windows<'a>(
    nodes: &'a dyn Nodes,
    base: Tree,
    changes: impl Iterator<Item = Given> + 'a,
    effort: Effort,
    workers: Arc<Workers>,
) -> impl Iterator<Item = Result<Window>> + 'a {
    let mut cutter = Cutter { changes: changes.fuse(), held: None, last_key: None, ranks: VecDeque::new() };
    let (mut sources, mut likeness, mut earlier) = (Sources::default(), Likeness::default(), Vec::new());
    by_windows(move || {
        let blocks = cutter.window()?;
        if blocks.is_empty() {
            return Ok(Vec::new());
        }
        let ranks = match cutter.take_ranks(&blocks) {
            Some(ranks) => ranks,
            None => {
                workers.each(&blocks, |changes| ranks_of(nodes, base, changes)).into_iter().try_collect()?
            }
        };
        let mut steps = plan(&blocks, &ranks, &mut sources, &workers);
        if effort == Effort::Strong {
            distant::assign(nodes, base, steps.iter_mut().flatten().zip(blocks.iter().flatten()))?;
            find_patterns(&blocks, &mut steps, &mut likeness, base, &workers);
        }
        let may_be_linked_to = effort == Effort::Strong && cutter.held.is_some();
        let for_next = recent_text(&earlier, &blocks, if may_be_linked_to { REACH } else { 0 });
        let earlier = std::mem::replace(&mut earlier, for_next);
        Ok(vec![Window { blocks, steps, earlier, may_be_linked_to }])
    })
}

/// The blocks of `windows`, as soon as no later one can link to them.
fn chained(mut windows: impl Iterator<Item = Result<Coded>>) -> impl Iterator<Item = Result<Bytes>> {
    let mut chainer = Chainer::default();
    by_windows(move || {
        while let Some((encodings, may_be_linked_to)) = windows.next().transpose()? {
            encodings.into_iter().for_each(|it| chainer.push(it));
            let blocks = chainer.take(!may_be_linked_to);
            if !blocks.is_empty() {
                return Ok(blocks);
            }
        }
        Ok(Vec::new())
    })
}

/// Encoding a block takes about eight times its weight in memory, so those of one huge edit take turns.
fn blocks_at_once(window: &[Vec<Difference>]) -> usize {
    let oversized =
        window.iter().flat_map(|block| block.first()).map(weight_of).filter(|it| *it > BLOCK_WEIGHT);
    oversized.max().map_or(usize::MAX, |heaviest| (larch_tree::MAX_VALUE / heaviest).max(1))
}

/// The steps of each block of a window.
fn plan(
    window: &[Vec<Difference>],
    ranks: &[Vec<u64>],
    sources: &mut Sources,
    workers: &Workers,
) -> Vec<Vec<Step>> {
    let blocks = izip!(window, ranks).collect_vec();
    let mut outlines =
        workers.each(&blocks, |(changes, ranks)| izip!(*changes, *ranks).map(outline).collect_vec());
    sources.make_room(window.iter().flatten().filter(|change| change.old.is_some()).count());
    outlines.iter().flatten().for_each(|(step, fingerprints)| sources.remember(*step, fingerprints));
    for ((step, fingerprints), change) in izip!(outlines.iter_mut().flatten(), window.iter().flatten()) {
        sources.assign(step, change, fingerprints);
    }
    outlines.into_iter().map(|outline| outline.into_iter().map(|(step, _)| step).collect()).collect()
}

fn find_patterns(
    window: &[Vec<Difference>],
    steps: &mut [Vec<Step>],
    likeness: &mut Likeness,
    base: Tree,
    workers: &Workers,
) {
    if base.is_empty() {
        return;
    }
    let traits = workers.each(window, |changes| changes.iter().map(Traits::of).collect_vec());
    likeness.make_room();
    izip!(steps.iter().flatten(), traits.iter().flatten())
        .for_each(|(step, traits)| likeness.remember(*step, traits));
    for (step, traits) in izip!(steps.iter_mut().flatten(), traits.iter().flatten()) {
        likeness.assign(step, traits);
        step.pattern = step.pattern.filter(|&rank| rank < base.len());
    }
}

/// Finds each change in the base, and checks that it was made there.
fn ranks_of(nodes: &dyn Nodes, base: Tree, changes: &[Difference]) -> Result<Vec<u64>> {
    let keys: Vec<Bytes> = changes.iter().map(|change| change.key.clone()).collect();
    let checked = |((rank, stored), change): ((u64, Option<Value>), &Difference)| {
        let stored = stored.map(|value| value.load(nodes)).transpose()?;
        if stored == change.old { Ok(rank) } else { Err(Error::WrongBase) }
    };
    base.ranks_and_values(nodes, &keys)?.into_iter().zip(changes).map(checked).collect()
}

fn outline((change, &rank): (&Difference, &u64)) -> (Step, Fingerprints) {
    let action = match (&change.old, &change.new) {
        (None, _) => Action::Insert,
        (_, None) => Action::Delete,
        _ => Action::Update,
    };
    (Step { rank, action, source: rank, pattern: None }, Fingerprints::of(change))
}

struct Cutter<I> {
    changes: I,
    /// The change that did not fit the last block.
    held: Option<Difference>,
    last_key: Option<Bytes>,
    /// Those that came with the changes, and have not been taken.
    ranks: VecDeque<u64>,
}

impl<I: Iterator<Item = Given>> Cutter<I> {
    /// The ranks of each block of the last window, if they were given.
    fn take_ranks(&mut self, window: &[Vec<Difference>]) -> Option<Vec<Vec<u64>>> {
        let are_given = !self.ranks.is_empty();
        are_given.then(|| window.iter().map(|block| self.ranks.drain(..block.len()).collect()).collect())
    }

    fn window(&mut self) -> Result<Vec<Vec<Difference>>> {
        let (mut window, mut block) = (Vec::new(), Vec::new());
        let (mut window_weight, mut block_weight) = (0, 0);
        while let Some(change) = self.next()? {
            let weight = weight_of(&change);
            if block_weight + weight > BLOCK_WEIGHT && !block.is_empty() {
                let next = Vec::with_capacity(block.len() + block.len() / 16);
                window.push(std::mem::replace(&mut block, next));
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
        let changed = |change: &Given| !matches!(change, Ok((_, c)) if c.old == c.new);
        let Some((rank, change)) = self.changes.find(changed).transpose()? else {
            return Ok(None);
        };
        Edit::from(change.clone()).check()?;
        if self.last_key.as_ref().is_some_and(|last| *last >= change.key) {
            return Err(larch_tree::Error::Unsorted);
        }
        self.last_key = Some(change.key.clone());
        self.ranks.extend(rank);
        Ok(Some(change))
    }
}
