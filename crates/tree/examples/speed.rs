//! Times the tree alone, on nodes in memory, and checks every answer.
//!
//! `MIMALLOC_PURGE_DELAY=-1 RAYON_NUM_THREADS=4 cargo run --release -p larch-tree --example speed -- [KEYS]`
//!
//! The first setting makes later runs reuse the first run's memory, so that page faults are not what is timed.

use std::{error::Error, hint::black_box, time::Instant};

use bytes::Bytes;
use larch_tree::{Edit, KeyRange, MemoryNodes, Tree};
use larch_workload::{Kind, Workload};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs `work` on `count` items five times, and prints the range of its speeds.
fn time<T>(
    name: &str,
    count: usize,
    mut work: impl FnMut() -> larch_tree::Result<T>,
) -> larch_tree::Result<T> {
    let mut seconds = Vec::new();
    loop {
        let start = Instant::now();
        let result = work()?;
        seconds.push(start.elapsed().as_secs_f64() / count as f64);
        if seconds.len() == 5 {
            seconds.sort_by(f64::total_cmp);
            let [best, median, worst] = [0, 2, 4].map(|index| 1e-6 / seconds[index]);
            println!("{name:<24}{median:8.3} M/s ({worst:.3} to {best:.3}) {:9.0} ns", seconds[2] * 1e9);
            return Ok(result);
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let keys: usize = std::env::args().nth(1).map_or(Ok(5_000_000), |keys| keys.parse())?;
    let workload = Workload::new(Kind::Scattered, keys as u64, 1);
    let records: Vec<(Vec<u8>, Vec<u8>)> =
        (0..keys as u64).into_par_iter().map(|index| workload.record(index)).collect();
    let records = &*records.leak();
    let (nodes, tree) = time("import", keys, || {
        let nodes = MemoryNodes::new();
        let tree = Tree::EMPTY
            .apply(&nodes, records.iter().map(|(key, value)| Ok(Edit::put(&key[..], &value[..]))))?;
        Ok((nodes, tree))
    })?;

    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let probes: Vec<_> = (0..500_000).map(|_| records[random.random_range(0..keys)].clone()).collect();
    time("point read", probes.len(), || {
        probes.iter().try_for_each(|(key, value)| {
            tree.get(&nodes, key).map(|found| assert!(found.is_some_and(|found| found == value)))
        })
    })?;

    let bytes: usize = records.iter().map(|(key, value)| key.len() + value.len()).sum();
    let scanned = time("scan", keys, || {
        tree.range(&nodes, KeyRange::ALL)
            .map(|entry| black_box(entry).map(|(key, value)| key.len() + value.len()))
            .sum::<Result<usize, _>>()
    })?;
    let borrowed = time("scan, borrowed", keys, || {
        let (mut range, mut bytes) = (tree.range(&nodes, KeyRange::ALL), 0);
        while let Some((key, value)) = black_box(range.next_borrowed().transpose()?) {
            bytes += key.len() + value.len();
        }
        Ok(bytes)
    })?;
    assert_eq!([scanned, borrowed], [bytes; 2]);

    let base = nodes.writes();
    for count in [keys / 250, keys / 20] {
        let day = workload.day(0, 0, count, |key| workload.base_value(key));
        let edits: Vec<Edit> = day
            .into_iter()
            .map(|change| Edit { key: change.key.into(), value: change.new.map(Bytes::from) })
            .collect();
        let new = time(&format!("apply {count}"), count, || {
            nodes.forget_since(base);
            tree.apply(&nodes, edits.iter().cloned().map(Ok))
        })?;
        let found: Vec<Edit> = time(&format!("diff {count}"), count, || {
            tree.diff(&nodes, new, KeyRange::ALL).map(|found| found.map(Edit::from)).collect()
        })?;
        assert!(found == edits);
        if count < keys / 100 {
            let one_by_one = time("apply one at a time", count, || {
                nodes.forget_since(base);
                edits.iter().try_fold(tree, |tree, edit| tree.apply(&nodes, [Ok(edit.clone())]))
            })?;
            assert_eq!(one_by_one, new);
        }
    }
    println!(
        "{keys} keys in {} levels, {} threads",
        tree.root().map_or(0, |root| root.level + 1),
        rayon::current_num_threads()
    );
    Ok(())
}
