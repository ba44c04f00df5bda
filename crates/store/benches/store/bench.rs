//! The store under test, and the clock.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use larch_store::{Batch, Options, OsDisk, Record, Session, Store};
use larch_tree::{Edit, Tree};
use larch_workload::{Kind, Workload};
use rayon::prelude::*;
use tempfile::TempDir;

pub struct Bench {
    pub workload: Workload,
    pub store: Store,
    pub dir: TempDir,
}

/// The result, and the seconds that it took.
pub fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let start = Instant::now();
    Ok((work()?, start.elapsed().as_secs_f64()))
}

pub fn tree_of(session: &Session, name: &str) -> Result<Tree> {
    Ok(session.get(name.as_bytes())?.map_or(Tree::EMPTY, |record| record.trees[0]))
}

pub fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}

impl Bench {
    pub fn import(keys: u64) -> Result<Bench> {
        let dir = tempfile::tempdir()?;
        let store = Store::create(Arc::new(OsDisk), dir.path())?;
        let bench = Bench { workload: Workload::new(Kind::Scattered, keys, 1), store, dir };
        let edits: Vec<Edit> = (0..keys).into_par_iter().map(|index| bench.edit(index, 0)).collect();
        let (tree, seconds) = timed(|| bench.save("main", "main", edits))?;
        ensure!(tree.len() == keys);
        let size = megabytes(bench.store.usage()?.disk_bytes);
        println!("import: {:.0} keys/s, {size:.1} MB on disk", keys as f64 / seconds);
        Ok(bench)
    }

    /// Version 0 of a key is the reference record. Others take the value of another record.
    pub fn edit(&self, index: u64, version: u64) -> Edit {
        Edit::put(
            self.workload.key(index),
            self.workload.record((index + version * 7919) % self.workload.keys).1,
        )
    }

    /// Applies edits to the tree of record `from`, and commits the result as `to`.
    pub fn save(&self, from: &str, to: &str, edits: Vec<Edit>) -> Result<Tree> {
        let session = self.store.session()?;
        let tree = tree_of(&session, from)?.apply(&session, edits.into_iter().map(Ok))?;
        let mut batch = Batch::default();
        batch.set(to, Record { trees: vec![tree], ..Record::default() });
        session.commit(batch)?;
        Ok(tree)
    }

    pub fn open(&self, cache_bytes: u64) -> Result<Store> {
        Ok(Store::open_with(
            Arc::new(OsDisk),
            self.dir.path(),
            Options { cache_bytes, ..Options::default() },
        )?)
    }

    /// Drops the store's data from its own cache and, on Linux, from the system's.
    pub fn chill(&self) -> Result<()> {
        self.store.release_memory();
        #[cfg(target_os = "linux")]
        for entry in self.dir.path().join("segments").read_dir()? {
            rustix::fs::fadvise(std::fs::File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        Ok(())
    }
}
