//! Point reads and scans from the disk, in a fresh store and in one that scattered edits have aged.

use anyhow::{Result, ensure};
use itertools::Itertools;
use larch_tree::KeyRange;
use larch_workload::Random;

use crate::bench::{Bench, megabytes, timed, tree_of};

const NIGHTS: u64 = 12;
const KEYS_PER_EDIT: u64 = 250;
const READS: usize = 3000;

pub fn run(bench: &Bench) -> Result<()> {
    let (keys, mut random) = (bench.workload.keys, Random::new(2));
    measure(bench, "fresh")?;
    for night in 1..=NIGHTS {
        let indexes = (0..keys / KEYS_PER_EDIT).map(|_| random.below(keys)).sorted().dedup();
        bench.save("main", "main", indexes.map(|index| bench.edit(index, night)).collect())?;
        bench.store.collect()?;
    }
    measure(bench, "aged")
}

fn measure(bench: &Bench, age: &str) -> Result<()> {
    let (session, mut random) = (bench.store.session()?, Random::new(3));
    let tree = tree_of(&session, "main")?;
    bench.chill()?;
    let mut waits = Vec::with_capacity(READS);
    for _ in 0..READS {
        let key = bench.workload.key(random.below(tree.len()));
        let (value, seconds) = timed(|| Ok(tree.get(&session, &key)?))?;
        ensure!(value.is_some());
        waits.push(seconds * 1e6);
    }
    waits.sort_by(f64::total_cmp);
    let (mean, slow) = (waits.iter().sum::<f64>() / READS as f64, waits[READS * 99 / 100]);

    bench.chill()?;
    let scan = || {
        let (count, seconds) =
            timed(|| Ok(tree.range(&session, KeyRange::ALL).filter(Result::is_ok).count()))?;
        ensure!(count as u64 == tree.len());
        Ok(count as f64 / seconds)
    };
    let (cold, warm, size) = (scan()?, scan()?, megabytes(bench.store.usage()?.disk_bytes));
    println!(
        "{age}, {size:.1} MB: cold read {mean:.0} us, 99th percentile {slow:.0}; scan {cold:.0} keys/s, then {warm:.0}"
    );
    Ok(())
}
