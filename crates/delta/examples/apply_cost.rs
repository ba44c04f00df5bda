//! What it costs to apply a day's deltas to a store on a cold disk, with no server around it.
//!
//! `apply_cost FOLDER KIND KEYS STEPS` changes 0.4% of the keys in so many steps. The first run makes the store and
//! the deltas, and later ones use them again. Each step's root is checked against the one that plain edits gave.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use itertools::Itertools;
use larch_delta::Effort;
use larch_store::{Batch, OsDisk, Record, Session, Store};
use larch_tree::{Difference, Edit, Hash, Tree};
use larch_workload::Workload;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEYS_PER_EDIT: u64 = 250;
/// The day is applied so many times, since a small one would be mostly the cost of taking memory for the first time.
const ROUNDS: u64 = 4;
/// The allocator's option for how soon freed pages go back, and the milliseconds that a van gives it.
const PURGE_DELAY: (libmimalloc_sys::mi_option_t, std::ffi::c_long) = (15, 100);

/// A step's blocks, and the root that they lead to.
type Step = (Vec<Bytes>, Hash);

fn main() -> Result<()> {
    let [_, folder, kind, keys, steps] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("usage: apply_cost FOLDER KIND KEYS STEPS");
    };
    // SAFETY: no other thread reads the options yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY.0, PURGE_DELAY.1) };
    let workload = Workload::new(kind.parse().map_err(anyhow::Error::msg)?, keys.parse()?, 1);
    let (folder, edits) = (PathBuf::from(folder), workload.keys / KEYS_PER_EDIT);
    let (directory, deltas) = (folder.join("store"), folder.join(format!("deltas-{steps}")));
    if !directory.exists() {
        import(&directory, workload)?;
    }
    if !deltas.exists() {
        let session = Store::open(Arc::new(OsDisk), &directory)?.session()?;
        std::fs::write(&deltas, postcard::to_stdvec(&encode(&session, workload, edits, steps.parse()?)?)?)?;
    }
    let steps: Vec<Step> = postcard::from_bytes(&std::fs::read(deltas)?)?;

    let (before, start) = (Usage::now()?, Instant::now());
    let store = Store::open(Arc::new(OsDisk), &directory)?;
    for _ in 0..ROUNDS {
        chill(&directory)?;
        let mut tree = base(&store.session()?)?;
        for (blocks, root) in &steps {
            let session = store.session()?;
            tree = larch_delta::apply(&session, tree, tree, blocks.iter().cloned().map(Ok))?;
            ensure!(tree.hash() == *root, "the step led to another root");
            keep(&session, "applied", tree)?;
        }
    }
    let (seconds, after) = (start.elapsed().as_secs_f64(), Usage::now()?);
    let [user, system, faults, read, written] =
        std::array::from_fn(|index| (after.totals[index] - before.totals[index]) / (ROUNDS * edits) as f64);
    println!(
        "{seconds:.2} s, {} MiB; an edit takes {:.1} us ({system:.1} in the kernel) and {faults:.2} page faults, \
         reads {read:.0} bytes and writes {written:.0}",
        after.peak_kib >> 10,
        user + system
    );
    keep(&store.session()?, "applied", Tree::EMPTY)?;
    Ok(store.collect().map(drop)?)
}

fn import(directory: &Path, workload: Workload) -> Result<()> {
    const AT_ONCE: u64 = 200_000;
    let session = Store::create(Arc::new(OsDisk), directory)?.session()?;
    let edits = (0..workload.keys).step_by(AT_ONCE as usize).flat_map(|first| {
        let records =
            (first..workload.keys.min(first + AT_ONCE)).into_par_iter().map(|it| workload.record(it));
        records.map(|(key, value)| Ok(Edit::put(key, value))).collect::<Vec<_>>()
    });
    keep(&session, "base", Tree::EMPTY.apply(&session, edits)?)
}

fn encode(session: &Session, workload: Workload, edits: u64, steps: u64) -> Result<Vec<Step>> {
    let mut tree = base(session)?;
    let step = |number| {
        let old = |key: &[u8]| tree.get(session, key).expect("the store is sound").map(Vec::from);
        let changes = workload.day(0, number, (edits / steps) as usize, old).into_iter().map(|it| {
            Difference { key: it.key.into(), old: it.old.map(Bytes::from), new: it.new.map(Bytes::from) }
        });
        let changes = changes.collect_vec();
        let blocks = larch_delta::encode(session, tree, changes.iter().cloned().map(Ok), Effort::Strong);
        let blocks = blocks.try_collect()?;
        tree = tree.apply(session, changes.into_iter().map(|it| Ok(it.into())))?;
        Ok((blocks, tree.hash()))
    };
    (0..steps).map(step).collect()
}

fn base(session: &Session) -> Result<Tree> {
    Ok(session.get(b"base")?.context("the import was cut short: remove the folder")?.trees[0])
}

fn keep(session: &Session, name: &str, tree: Tree) -> Result<()> {
    let mut batch = Batch::default();
    batch.set(name, Record { trees: vec![tree], ..Record::default() });
    Ok(session.commit(batch)?)
}

/// Drops the store's segments from the system's cache.
fn chill(directory: &Path) -> Result<()> {
    for entry in directory.join("segments").read_dir()? {
        rustix::fs::fadvise(std::fs::File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

struct Usage {
    /// Microseconds outside the kernel and in it, page faults, and bytes read and written.
    totals: [f64; 5],
    peak_kib: i64,
}

impl Usage {
    fn now() -> Result<Usage> {
        // SAFETY: the structure is plain numbers, and outlives the call.
        let mut usage: libc::rusage = unsafe { std::mem::zeroed() };
        ensure!(unsafe { libc::getrusage(libc::RUSAGE_SELF, &raw mut usage) } == 0);
        let [user, system] = [usage.ru_utime, usage.ru_stime].map(|it| it.tv_sec * 1_000_000 + it.tv_usec);
        let totals = [user, system, usage.ru_minflt, usage.ru_inblock * 512, usage.ru_oublock * 512];
        Ok(Usage { totals: totals.map(|it| it as f64), peak_kib: usage.ru_maxrss })
    }
}
