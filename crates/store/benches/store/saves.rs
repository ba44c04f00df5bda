//! Durable single saves, in turns with the disk's own rate of syncs.

use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use larch_workload::Random;

use crate::bench::{Bench, timed, tree_of};

const SAVES: u64 = 2000;

/// Saves one edit at a time to a branch of `main`, for as long as `more` says. Returns the longest wait.
pub fn save_singly(bench: &Bench, name: &str, seed: u64, more: impl Fn(u64) -> bool) -> Result<f64> {
    let (mut random, mut worst) = (Random::new(seed), 0f64);
    for count in (0..).take_while(|count| more(*count)) {
        let edit = bench.edit(random.below(bench.workload.keys), 1);
        let from = if count == 0 { "main" } else { name };
        worst = worst.max(timed(|| bench.save(from, name, vec![edit.clone()]))?.1);
        let session = bench.store.session()?;
        ensure!(tree_of(&session, name)?.get(&session, &edit.key)? == edit.value);
    }
    Ok(worst)
}

fn bare_syncs_a_second(bench: &Bench, bytes: usize) -> Result<f64> {
    let (file, block) = (tempfile::tempfile_in(bench.dir.path())?, vec![1; bytes]);
    let write = |slot: u64| file.write_all_at(&block, slot % 256 * bytes as u64);
    (0..256).try_for_each(write)?;
    file.sync_all()?;
    Ok(SAVES as f64 / timed(|| Ok((0..SAVES).try_for_each(|slot| write(slot).and(file.sync_data()))?))?.1)
}

pub fn run(bench: &Bench) -> Result<()> {
    for round in 0..5 {
        let (small, large) = (bare_syncs_a_second(bench, 4096)?, bare_syncs_a_second(bench, 16_384)?);
        let before = bench.store.usage()?.disk_bytes;
        let one = SAVES as f64 / timed(|| save_singly(bench, "saves/0", round, |count| count < SAVES))?.1;
        let bytes = (bench.store.usage()?.disk_bytes - before) / SAVES;
        let (_, seconds) = timed(|| {
            std::thread::scope(|scope| {
                let save =
                    |n| move || save_singly(bench, &format!("saves/{n}"), n, |count| count < SAVES / 4);
                let threads: Vec<_> = (0..8).map(|n| scope.spawn(save(n))).collect();
                threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics").map(drop))
            })
        })?;
        println!(
            "single saves: {one:.0}/s of {bytes} bytes, {:.0}/s on 8 threads; bare syncs: {small:.0}/s of 4 KiB, {large:.0}/s of 16 KiB",
            (2 * SAVES) as f64 / seconds
        );
    }
    let mut batch = larch_store::Batch::default();
    (0..8).for_each(|n| batch.remove(format!("saves/{n}")));
    bench.store.session()?.commit(batch)?;
    bench.store.collect()?;
    Ok(())
}
