//! Sessions, point reads, scans and verification.

use anyhow::{Result, ensure};
use larch_tree::KeyRange;
use larch_workload::Random;

use crate::bench::{Bench, megabytes, timed, tree_of};

/// The default, and room for everything.
const CACHES: [u64; 2] = [256 << 20, 2 << 30];

pub fn run(bench: &Bench) -> Result<()> {
    let (_, seconds) = timed(|| (0..1_000_000).try_for_each(|_| Ok(bench.store.session().map(drop)?)))?;
    println!("session: {seconds:.2} us");

    let mut random = Random::new(1);
    let records: Vec<_> =
        (0..1_000_000).map(|_| bench.workload.record(random.below(bench.workload.keys))).collect();
    for cache_bytes in CACHES {
        let session = bench.open(cache_bytes)?.session()?;
        let tree = tree_of(&session, "main")?;
        let pass = || {
            records.iter().try_for_each(|(key, value)| {
                ensure!(tree.get(&session, key)?.as_deref() == Some(&value[..]));
                Ok(())
            })
        };
        let (first, second) = (1e6 / timed(pass)?.1, 1e6 / timed(pass)?.1);
        println!("point reads, {:.0} MB cache: {first:.0}/s, then {second:.0}/s", megabytes(cache_bytes));
    }

    for cache_bytes in CACHES {
        let session = bench.open(cache_bytes)?.session()?;
        let tree = tree_of(&session, "main")?;
        let pass = || {
            let (count, seconds) =
                timed(|| Ok(tree.range(&session, KeyRange::ALL).filter(Result::is_ok).count()))?;
            ensure!(count as u64 == tree.len());
            Ok(count as f64 / seconds)
        };
        println!("scan, {:.0} MB cache: {:.0} keys/s, then {:.0}", megabytes(cache_bytes), pass()?, pass()?);
    }

    let (verified, seconds) = timed(|| Ok(bench.store.verify()?))?;
    ensure!(verified.damaged.is_empty());
    println!("verify: {seconds:.2} s, {} nodes, {:.0} MB", verified.nodes, megabytes(verified.bytes));
    Ok(())
}
