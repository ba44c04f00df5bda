//! Thirty nights of scattered edits on a cold cache, each followed by a collection.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use larch_tree::Edit;
use larch_workload::Random;

use crate::bench::{Bench, megabytes, timed};
use crate::saves::save_singly;

/// Edits to 0.4% of the keys.
pub fn night_of(bench: &Bench, night: u64) -> Vec<Edit> {
    let (mut random, keys) = (Random::new(night), bench.workload.keys);
    let indexes: BTreeSet<u64> = (0..keys / 250).map(|_| random.below(keys)).collect();
    indexes.into_iter().map(|index| bench.edit(index, night)).collect()
}

pub fn spread(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    format!("{:.2} ({:.2} to {:.2})", values[values.len() / 2], values[0], values[values.len() - 1])
}

pub fn run(bench: &Bench) -> Result<()> {
    let (mut rates, mut collections, mut sizes) = (Vec::new(), Vec::new(), Vec::new());
    for night in 1..=30 {
        let edits = night_of(bench, night);
        bench.chill()?;
        rates.push(edits.len() as f64 / 1e3 / timed(|| bench.save("main", "main", edits))?.1);
        collections.push(timed(|| Ok(bench.store.collect()?))?.1);
        sizes.push(megabytes(bench.store.usage()?.disk_bytes));
    }
    println!("nights, cold: thousand edits/s {}", spread(rates));
    println!("collection: seconds {}; MB after {}", spread(collections), spread(sizes));

    let (mut beside, mut alone) = (Vec::new(), Vec::new());
    for round in 0..5 {
        (0..4).try_for_each(|n| bench.save("main", "main", night_of(bench, 31 + 4 * round + n)).map(drop))?;
        let (worst, seconds) = timed(|| worst_save_during(bench, || Ok(bench.store.collect().map(drop)?)))?;
        beside.push(worst);
        alone.push(worst_save_during(bench, || {
            std::thread::sleep(std::time::Duration::from_secs_f64(seconds));
            Ok(())
        })?);
    }
    println!("longest save, ms: {} beside a collection, {} without", spread(beside), spread(alone));
    ensure!(bench.store.verify()?.damaged.is_empty());
    Ok(())
}

fn worst_save_during(bench: &Bench, work: impl FnOnce() -> Result<()>) -> Result<f64> {
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let saver = scope.spawn(|| save_singly(bench, "saves/0", 0, |_| !done.load(Relaxed)));
        let outcome = work();
        done.store(true, Relaxed);
        outcome.and(saver.join().expect("no thread panics")).map(|seconds| seconds * 1e3)
    })
}
