//! Applying the saves of a group in rounds, each of which rewrites the tree once.
//!
//! None of a group's callers has heard back, so any order will do. A round's saves have no key in common, so the
//! version that they all get holds the writes of each.

use std::collections::HashSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::OnceLock;

use itertools::Itertools;
use larch_history::{Edits, State};
use larch_tree::{Edit, Tree};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Result;
use crate::replica::{Branch, HeadEdit, Snapshot, undo};

/// Undo keeps the keys of a round in one record.
const MOST_KEY_BYTES: usize = 64 << 10;
/// Fewer edits, of fewer bytes, are quicker on the thread that leads, and too few for the tree to use a pool.
const FEWEST_TO_SHARE: usize = 8;
const FEWEST_BYTES_TO_SHARE: usize = 256 << 10;
const MOST_THREADS: usize = 4;
/// The tree shares a longer list among the caller's pool, where this thread could take up a save that waits for it.
const MOST_TO_LOOK_UP: usize = 1000;

/// How a save ended, or the panic of its guard, which is for its own caller alone.
pub type Outcome = std::thread::Result<Result<Snapshot>>;

/// What one caller asks for.
pub struct Save {
    pub branch: Branch,
    pub sorted: Vec<Edit>,
}

impl Save {
    fn key_bytes(&self) -> usize {
        self.sorted.iter().map(|edit| edit.key.len() + 1).sum()
    }
}

/// Threads of their own, since in the global pool a small save would wait behind a merge or a collection.
#[derive(Default)]
pub struct Rewriters(OnceLock<ThreadPool>);

impl Rewriters {
    /// Gives each save's outcome. One that fails leaves the others alone. They must be all that `edit` does.
    pub fn apply(&self, edit: &mut HeadEdit, saves: &[Save]) -> Vec<Outcome> {
        let keys = saves.iter().flat_map(|save| &save.sorted).map(|edit| edit.key.clone());
        if saves.iter().map(|save| save.sorted.len()).sum::<usize>() <= MOST_TO_LOOK_UP {
            edit.confine_to(keys.sorted().dedup().collect());
        }
        let mut outcomes = Vec::with_capacity(saves.len());
        // A guard is most likely to hold before the other saves are made.
        let (mut rest, guarded): (Vec<_>, Vec<_>) =
            saves.iter().enumerate().partition(|(_, save)| save.branch.terms.are_plain());
        outcomes.extend(guarded.into_iter().map(|(at, save)| (at, apply_alone(edit, save))));
        while !rest.is_empty() {
            let round = take_round(&mut rest);
            // If they fail together, each is tried alone to find out whose fault that is.
            let shared = (round.len() > 1).then(|| self.apply_round(edit, &round).ok()).flatten();
            outcomes.extend(round.into_iter().map(|(at, save)| {
                (at, shared.clone().map_or_else(|| apply_alone(edit, save), |it| Ok(Ok(it))))
            }));
        }
        outcomes.sort_by_cached_key(|(at, _)| *at);
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }

    fn apply_round(&self, edit: &mut HeadEdit, round: &[(usize, &Save)]) -> Result<Snapshot> {
        round[0].1.branch.check_expected(edit)?;
        round[1..].iter().try_for_each(|(_, save)| save.branch.terms.require_permit())?;
        let mut edits = Vec::from_iter(round.iter().flat_map(|(_, save)| &save.sorted));
        edits.sort_unstable_by_key(|edit| &edit.key);
        let bounds = edit.bounds();
        edits.iter().try_for_each(|it| bounds.require_key(&it.key))?;
        let (nodes, before) = (&edit.session, edit.head.working);
        let has_conflicts = !before.conflicts.is_empty();
        let states =
            edits.iter().map(|it| Ok((it.key.clone(), State::Settled(it.value.clone()), has_conflicts)));
        let bytes: usize = edits.iter().flat_map(|it| &it.value).map(|value| value.len()).sum();
        let after = if edits.len() < FEWEST_TO_SHARE && bytes < FEWEST_BYTES_TO_SHARE {
            before.apply_marked(nodes, states, |contents: Tree, edits: Edits| contents.apply(nodes, edits))?
        } else {
            let write = |contents: Tree, edits: Edits| contents.apply_on_all_threads(nodes, edits);
            in_pool(self.pool()?, || before.apply_marked(nodes, states, write))?
        };
        edit.check_sides(before, after, false)?;
        let keys = |(_, save): &(usize, &Save)| save.sorted.iter().map(|edit| edit.key.clone()).collect();
        let callers = round.iter().map(|(_, save)| save.branch.terms.caller).collect();
        undo::save_shared(edit, after, round.iter().map(keys).collect(), callers)?;
        Snapshot::of_branch(edit.session.clone(), edit.head.clone(), &edit.name)
    }

    fn pool(&self) -> Result<&ThreadPool> {
        if let Some(pool) = self.0.get() {
            return Ok(pool);
        }
        let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
        let pool = ThreadPoolBuilder::new().num_threads(threads).build().map_err(std::io::Error::other)?;
        Ok(self.0.get_or_init(|| pool))
    }
}

pub(super) fn in_pool<T: Send>(pool: &ThreadPool, job: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    if rayon::current_thread_index().is_none() {
        return pool.install(job);
    }
    // A thread of another pool runs that pool's jobs while it waits for rayon, and they may be saves to this
    // branch. So it waits for a plain thread.
    std::thread::scope(|scope| {
        let between = std::thread::Builder::new().spawn_scoped(scope, || pool.install(job))?;
        between.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// The first save, with each later one that fits and has keys of its own.
fn take_round<'a>(rest: &mut Vec<(usize, &'a Save)>) -> Vec<(usize, &'a Save)> {
    if rest.len() == 1 || rest[0].1.key_bytes() > MOST_KEY_BYTES {
        return vec![rest.remove(0)];
    }
    let (mut keys, mut room) = (HashSet::new(), MOST_KEY_BYTES);
    let joins = |(_, save): &mut (usize, &'a Save)| {
        let fits = save.key_bytes() <= room && save.sorted.iter().all(|edit| !keys.contains(&edit.key));
        if fits {
            room -= save.key_bytes();
            keys.extend(save.sorted.iter().map(|edit| &edit.key));
        }
        fits
    };
    rest.extract_if(.., joins).collect()
}

fn apply_alone(edit: &mut HeadEdit, save: &Save) -> Outcome {
    // A guard only reads a snapshot, so its panic leaves the edit sound.
    let checked = catch_unwind(AssertUnwindSafe(|| save.branch.check_expected(edit)))?;
    let written = checked.and_then(|()| edit.write(save.sorted.iter().cloned().map(Ok)));
    Ok(written.and_then(|()| Snapshot::of_branch(edit.session.clone(), edit.head.clone(), &edit.name)))
}
