//! The options of every command that times one engine.

use std::path::PathBuf;

use anyhow::Result;
use larch_workload::Kind;

use crate::engines::{Engine, Name};

#[derive(clap::Args)]
pub struct Subject {
    pub engine: Name,
    /// An empty directory. `reads` also takes one that it filled earlier with the same records.
    pub dir: PathBuf,
    /// The kind of records, such as `text`, `random-keys`, `tiny` or `large`.
    #[arg(long, default_value = "scattered")]
    pub shape: Kind,
    /// The path of libdoltlite.so.
    #[arg(long)]
    doltlite: Option<PathBuf>,
}

impl Subject {
    pub fn open(&self, cache_bytes: usize) -> Result<Box<dyn Engine>> {
        self.engine.open(&self.dir, cache_bytes, self.doltlite.as_deref())
    }
}
