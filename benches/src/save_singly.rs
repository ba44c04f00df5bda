//! Saves a day one edit at a time, as a crew would. A process for each edit would take minutes.

use std::path::PathBuf;

use anyhow::Result;
use larch_workload::{Change, Kind, Random};
use larchdb::{Edit, Replica};

use crate::data;

#[derive(clap::Args)]
pub struct Options {
    /// A replica that holds the scattered base.
    dir: PathBuf,
    #[arg(long)]
    keys: u64,
    #[arg(long)]
    edits: usize,
}

pub fn run(options: &Options) -> Result<()> {
    let (replica, workload) = (Replica::open(&options.dir)?, data::workload(Kind::Scattered, options.keys));
    let branch = replica.branch(replica.default_branch())?;
    let mut day = workload.day(0, 0, options.edits, |key| workload.base_value(key));
    Random::new(1).shuffle(&mut day);
    for Change { key, new, .. } in day {
        branch.save([Edit { key: key.into(), value: new.map(Into::into) }])?;
    }
    Ok(())
}
