//! Two million records, and opening a store that has them and a nearly full log.

use std::sync::Arc;

use anyhow::{Result, ensure};
use larch_store::{Batch, OsDisk, Record, Store};
use larch_tree::Hash;

use crate::bench::{Bench, megabytes, timed};
use crate::nights::spread;

fn add(store: &Store, numbers: std::ops::Range<u64>) -> Result<()> {
    let mut batch = Batch::default();
    for hash in numbers.map(|number| Hash::of(&number.to_le_bytes())) {
        batch.set(hash.0, Record { trees: Vec::new(), data: hash.to_string().into() });
    }
    Ok(store.session()?.commit(batch)?)
}

pub fn run(_: &Bench) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let store = Store::create(Arc::new(OsDisk), dir.path())?;
    (0..4).try_for_each(|n| add(&store, n * 500_000..(n + 1) * 500_000))?;
    let (_, collecting) = timed(|| Ok(store.collect()?))?;
    let size = megabytes(store.usage()?.disk_bytes);
    println!("2 million records: {size:.0} MB, collected in {collecting:.2} s");
    drop(store);

    let (mut opens, mut commits, mut next) = (Vec::new(), Vec::new(), 2_000_000);
    for _ in 0..40 {
        let (store, seconds) = timed(|| Ok(Store::open(Arc::new(OsDisk), dir.path())?))?;
        opens.push(seconds * 1e3);
        ensure!(store.session()?.get(&Hash::of(&u64::to_le_bytes(next - 1)).0)?.is_some());
        for _ in 0..200 {
            commits.push(timed(|| add(&store, next..next + 1))?.1 * 1e3);
            next += 1;
        }
    }
    println!("ms to open: {}; to commit a new record: {}", spread(opens), spread(commits));
    Ok(())
}
