//! Reads, scans and diffs of one shape of records. The records are made once, and the engines take turns.

use std::path::PathBuf;

use anyhow::Result;
use clap::ValueEnum;
use larch_workload::Kind;

use crate::data::{self, Model};
use crate::engines::{Engine, Name};
use crate::files::megabytes;
use crate::lookups::{READS, read, scan};
use crate::measure::{announce, report};
use crate::replica::time_diff;

#[derive(clap::Args)]
pub struct Options {
    /// An empty directory, with room for every engine's copy of the data.
    dir: PathBuf,
    #[arg(required = true)]
    engines: Vec<Name>,
    /// The kind of records, such as `text`, `random-keys`, `tiny` or `large`.
    #[arg(long, default_value = "scattered")]
    shape: Kind,
    #[arg(long, default_value_t = 5_000_000)]
    keys: u64,
    /// Takes the records from this file, which `larch export` wrote. It has no days to diff.
    #[arg(long, conflicts_with_all = ["shape", "keys", "edits"])]
    rows: Option<PathBuf>,
    /// Last, also times the versioned engines on days of this many edits.
    #[arg(long)]
    edits: Option<usize>,
    #[arg(long, default_value_t = 256)]
    cache_mib: usize,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// The path of libdoltlite.so.
    #[arg(long)]
    doltlite: Option<PathBuf>,
}

impl Options {
    /// Gives each engine in turn to `work`, newly opened, with its directory.
    fn each(&self, mut work: impl FnMut(&dyn Engine, PathBuf) -> Result<()>) -> Result<()> {
        self.engines.iter().try_for_each(|engine| {
            let name = engine.to_possible_value().expect("every engine has a name");
            let dir = self.dir.join(name.get_name());
            std::fs::create_dir_all(&dir)?;
            announce(name.get_name());
            work(&*engine.open(&dir, self.cache_mib << 20, self.doltlite.as_deref())?, dir)
        })
    }
}

pub fn run(options: &Options) -> Result<()> {
    let workload = data::workload(options.shape, options.keys);
    let records = match &options.rows {
        Some(file) => data::exported(file)?,
        None => data::base(workload).leak(),
    };
    let hashes = data::sum_over(records, 0..records.len() as u64, data::hash_entry);
    options.each(|engine, _| engine.import(records))?;
    for _ in 0..options.runs {
        options.each(|engine, dir| {
            report("disk_mb", megabytes(&dir));
            data::check_entries(engine, hashes)?;
            scan(engine, records, "")?;
            read(engine, records, READS, "")
        })?;
    }
    let Some(edits) = options.edits else { return Ok(()) };
    options.each(|engine, _| {
        let (model, Some(versions)) = (&mut Model::new(workload), engine.versions()) else { return Ok(()) };
        for _ in 0..options.runs {
            // DoltLite is far quicker on a day that adds and deletes no key, so both kinds are timed.
            let days =
                [("updates", model.day_of_updates(edits)), ("scattered", model.day(Kind::Scattered, edits))];
            for (kind, day) in days {
                versions.fork(&model.day(Kind::Scattered, 1))?;
                engine.save(&day)?;
                versions.commit()?;
                report(&format!("{kind}_diff_ms"), time_diff(versions, &day)? * 1e3);
                versions.drop_fork()?;
            }
        }
        Ok(())
    })
}
