//! The engines, behind one interface. Each has the same cache, and every save is durable when it returns.

mod c_api;
mod doltlite;
mod larch;
mod lmdb;
mod prolly_map;
mod redb;
mod rocksdb;
mod sqlite;
mod sqlite_api;

use std::path::Path;

use anyhow::{Context, Result};
pub use larch::Larch;
use larch_workload::Change;

use crate::data::Record;

/// Larch's default, in bytes.
pub const DEFAULT_CACHE: usize = 256 << 20;

/// Takes a key, its old value and its new one.
pub type VisitChange<'a> = dyn FnMut(&[u8], Option<&[u8]>, Option<&[u8]>) + 'a;

/// An ordered store with one current branch.
pub trait Engine: Sync {
    /// Loads sorted records, and commits them if the engine has commits.
    fn import(&self, records: &[Record]) -> Result<()>;
    fn save(&self, changes: &[Change]) -> Result<()>;
    /// Reads one key at a time, from one snapshot.
    fn read(&self, keys: &[Vec<u8>], visit: &mut dyn FnMut(Option<&[u8]>)) -> Result<()>;
    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<()>;
    fn versions(&self) -> Option<&dyn Versions> {
        None
    }
}

pub trait Versions {
    /// Marks the current version as the base, and commits `theirs` on a new branch from it.
    fn fork(&self, theirs: &[Change]) -> Result<()>;
    fn commit(&self) -> Result<()>;
    /// From the base to the current branch.
    fn diff(&self, visit: &mut VisitChange) -> Result<()>;
    /// Merges the new branch into the current one, durably.
    fn merge(&self) -> Result<()>;
    fn drop_fork(&self) -> Result<()>;
    fn collect(&self) -> Result<()>;
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Name {
    Larch,
    Doltlite,
    /// With its default nodes of 128 entries, which it compresses.
    ProllyMap,
    /// With nodes of about 4 KiB, which suit small edits better.
    #[value(name = "prolly-map-4k")]
    ProllyMap4k,
    Redb,
    Lmdb,
    Rocksdb,
    Sqlite,
}

impl Name {
    pub fn open(self, dir: &Path, cache: usize, doltlite: Option<&Path>) -> Result<Box<dyn Engine>> {
        Ok(match self {
            Name::Larch => Box::new(Larch::open(dir, cache)?),
            Name::Doltlite => {
                Box::new(doltlite::DoltLite::open(doltlite.context("give --doltlite")?, dir, cache)?)
            }
            Name::ProllyMap => Box::new(prolly_map::ProllyMap::open(dir, cache, 128)?),
            Name::ProllyMap4k => Box::new(prolly_map::ProllyMap::open(dir, cache, 16)?),
            Name::Redb => Box::new(redb::Redb::open(dir, cache)?),
            Name::Lmdb => Box::new(lmdb::Lmdb::open(dir)?),
            Name::Rocksdb => Box::new(rocksdb::RocksDb::open(dir, cache)?),
            Name::Sqlite => Box::new(sqlite::Sqlite::open(dir, cache)?),
        })
    }
}
