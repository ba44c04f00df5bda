//! Finding what many jobs want of the same trees, in one sweep in key order.
//!
//! Alone, each job would read a parent and a leaf for every rank. Together they read each node once, and neighbours
//! share a read. One thread takes one range of keys, and reads past the system's cache.

mod kept;
mod wanted;

use std::cell::Cell;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use itertools::Itertools;
pub use kept::Kept;
pub(crate) use kept::KeptEntries;
use larch_tree::{Kind, Link, Pick, Result, Value, pick_by_reading};
use wanted::POSITIONS_IN_A_LEG;
pub use wanted::{LEGS, Wanted};

use crate::Session;
use crate::disk::DirectReader;
use crate::load::read_spans_directly;
use crate::segment::{Entry, fingerprint};

/// So many fill a disk's queue, while each spends some of its time on what it has read. Most cores are left for steps.
const THREADS: RangeInclusive<usize> = 4..=12;
const CORES_PER_THREAD: usize = 3;
/// Wider than a pass's, since a depot's disk gives more bytes in the time of one read than a van's does.
pub(crate) const NARROW_GAP: u32 = 24 << 10;
const SPANS_PER_PROBE: usize = 64;
const RANGES_PER_THREAD: usize = 4;
const FEWEST_RANKS_IN_A_RANGE: usize = 512;
const MOST_RANKS_IN_A_RANGE: usize = 4096;
const RANKS_PER_SAMPLE: usize = 32;

/// The memory that a sweep may take, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct SweepRoom {
    /// For the keys and values that it finds. It ends early once this is full.
    pub found: u64,
    /// For the nodes that all sweeps together have [kept](Kept).
    pub kept: u64,
}

impl Session {
    /// Finds whatever `wanted` still lacks in some [`LEGS`]. Their trees may be from any live sessions of this store.
    ///
    /// It is only for speed. Whatever it cannot read is left for the job to read, which reports the failure.
    pub fn sweep(&self, wanted: &[&Wanted], legs: Range<usize>, room: SweepRoom) -> Vec<Kept> {
        let cores = rayon::current_num_threads();
        let threads = (cores / CORES_PER_THREAD).clamp(*THREADS.start(), *THREADS.end()).min(cores);
        let bounds = bounds_of_ranges(wanted, legs, threads);
        let (next, found) = (AtomicUsize::new(0), AtomicU64::new(0));
        let work = || {
            let mut sweeper =
                Sweeper { session: self, reader: None, kept: Kept::new(self.core(), room.kept) };
            while found.load(Relaxed) < room.found
                && let Some(&[start, end, ..]) = bounds.get(next.fetch_add(1, Relaxed)..)
            {
                _ = sweeper.sweep_range(wanted, start..end, &found);
            }
            sweeper.kept
        };
        std::thread::scope(|scope| {
            let start = |_| std::thread::Builder::new().spawn_scoped(scope, work).ok();
            let others = (1..threads.min(bounds.len() - 1)).map_while(start).collect_vec();
            let own = work();
            let others =
                others.into_iter().map(|it| it.join().unwrap_or_else(|it| std::panic::resume_unwind(it)));
            others.chain([own]).collect()
        })
    }
}

/// Ascending [positions](Wanted::position) from the start of `legs` to their end, with about as many ranks between each two.
fn bounds_of_ranges(wanted: &[&Wanted], legs: Range<usize>, threads: usize) -> Vec<u64> {
    let [start, end] = [legs.start, legs.end].map(|leg| leg.min(LEGS) as u64 * POSITIONS_IN_A_LEG);
    let all = wanted.iter().flat_map(|it| it.positions_in(start..end));
    let samples = all.step_by(RANKS_PER_SAMPLE).sorted_unstable();
    let each = samples.len() * RANKS_PER_SAMPLE / threads / RANGES_PER_THREAD;
    let step = each.clamp(FEWEST_RANKS_IN_A_RANGE, MOST_RANKS_IN_A_RANGE) / RANKS_PER_SAMPLE;
    itertools::chain!([start], samples.step_by(step).skip(1), [end]).dedup().collect()
}

/// One thread of a sweep.
struct Sweeper<'a> {
    session: &'a Session,
    reader: Option<DirectReader>,
    kept: Kept,
}

impl Sweeper<'_> {
    /// Goes down all the trees together, a level at a time. It adds the bytes that it finds to `found`.
    fn sweep_range(&mut self, wanted: &[&Wanted], range: Range<u64>, found: &AtomicU64) -> Result<()> {
        let mut sought = wanted.iter().flat_map(|it| it.lacking_in(range.clone())).collect_vec();
        let mut bytes = 0;
        while let Some(level) = sought.iter().map(|(link, ..)| link.level).max() {
            let lower = sought.extract_if(.., |(link, ..)| link.level < level).collect();
            let mut now = std::mem::replace(&mut sought, lower);
            now.sort_by_key(|(link, rank, _)| (link.place, *rank));
            let ranks = now.iter().map(|(_, rank, _)| *rank).collect_vec();
            let mut rest = &ranks[..];
            let by_node = now.chunk_by(|left, right| left.0 == right.0);
            let (links, ranks): (Vec<_>, Vec<_>) =
                by_node.filter_map(|same| Some((same[0].0, rest.split_off(..same.len())?))).unzip();
            sought.reserve(now.len());
            for (pick, (.., slot)) in self.pick(&links, &ranks)?.into_iter().zip_eq(now) {
                match pick {
                    Pick::Child(link, rank) => sought.push((link, rank, slot)),
                    Pick::Entry(key, value) => {
                        bytes += key.len() + if let Value::Small(value) = &value { value.len() } else { 0 };
                        _ = slot.set((key, value));
                    }
                }
            }
        }
        found.fetch_add(bytes as u64, Relaxed);
        Ok(())
    }

    fn pick(&mut self, links: &[Link], ranks: &[&[u64]]) -> Result<Vec<Pick>> {
        let Sweeper { session, reader, kept } = self;
        if links.iter().any(|link| link.level > 1 || link.kind == Kind::Value) {
            return pick_by_reading(*session, links, ranks);
        }
        let core = session.core();
        core.pick(*session, (links, ranks), |links, ranks| {
            core.count_moved(links.len());
            let mut picks = vec![None; links.len()];
            let is_cached = Cell::new(false);
            let mut open = |index: usize, entry: &[u8]| {
                picks[index] = Entry::pick_intact(entry, &links[index], ranks[index]);
                // The merge finds those in the system's cache too.
                if !is_cached.get() {
                    kept.keep(&links[index], entry);
                }
            };
            let mut unread = (0..links.len()).collect_vec();
            unread.retain(|&index| core.kept.get(&links[index]).map(|entry| open(index, &entry)).is_none());
            let links = unread.iter().map(|&index| links[index]).collect_vec();
            let mut room = Vec::new();
            let mut arrive = |position: usize, stored: &[u8]| {
                let link = &links[position];
                if Entry::is_intact(stored, fingerprint(link.hash), link.place) {
                    let loose = (link.level == 0).then(|| Entry::loosened(stored, &mut room)).flatten();
                    open(unread[position], loose.unwrap_or(stored));
                }
            };
            core.with_spans(&links, |spans| {
                let mut probes = spans.iter().step_by(SPANS_PER_PROBE);
                is_cached.set(probes.all(|(_, (file, at))| file.read_if_cached(&mut [0], at.start.into())));
                read_spans_directly(spans, &core.sweep_gap, reader, &mut arrive);
            });
            picks
        })
    }
}
