//! Reads alone, on data that is imported once and then kept for later runs.

use std::path::PathBuf;

use anyhow::Result;
use larch_workload::{Kind, Workload};

use crate::data::{self, Model, Records};
use crate::engines::{Engine, Larch, Name};
use crate::files::{cold, megabytes};
use crate::lookups::{READS, Reads, read, scan};
use crate::measure::{report, seconds};
use crate::replica::{days, days_of};
use crate::scale::{COLD_READS, import};

#[derive(clap::Args)]
pub struct Options {
    engine: Name,
    /// A directory that is empty, or that an earlier run filled with the same records.
    dir: PathBuf,
    /// The kind of records, such as `text`, `random-keys`, `tiny` or `large`.
    #[arg(long, default_value = "scattered")]
    shape: Kind,
    #[arg(long, default_value_t = 5_000_000)]
    keys: u64,
    /// Takes the records from this file, which `larch export` wrote.
    #[arg(long, conflicts_with_all = ["shape", "keys", "diffs"])]
    rows: Option<PathBuf>,
    #[arg(long, default_value_t = 256)]
    cache_mib: usize,
    /// Also times this many threads that read at once.
    #[arg(long)]
    threads: Option<u64>,
    /// Only opens and reads single keys, with the files kept out of the page cache.
    #[arg(long)]
    cold: bool,
    /// Only times days of this many edits, with their diffs. Later runs then need a new directory.
    #[arg(long, conflicts_with = "cold")]
    diffs: Option<usize>,
    /// The path of libdoltlite.so.
    #[arg(long)]
    doltlite: Option<PathBuf>,
}

impl Options {
    fn open(&self) -> Result<Box<dyn Engine>> {
        self.engine.open(&self.dir, self.cache_mib << 20, self.doltlite.as_deref())
    }
}

pub fn run(options: &Options) -> Result<()> {
    let is_empty = options.dir.read_dir()?.next().is_none();
    if let Some(file) = &options.rows {
        let records = data::exported(file)?;
        if is_empty {
            options.open()?.import(records)?;
        }
        return time_reads(options, records);
    }
    let workload = data::workload(options.shape, options.keys);
    match options.engine {
        _ if !is_empty => {}
        Name::Larch => import(&Larch::open(&options.dir, options.cache_mib << 20)?, workload)?,
        _ => options.open()?.import(&data::base(workload))?,
    }
    match options.diffs {
        Some(edits) => time_diffs(&*options.open()?, workload, edits),
        None => time_reads(options, workload),
    }
}

fn time_reads(options: &Options, records: impl Records) -> Result<()> {
    let dir = &options.dir;
    if options.cold {
        report("cold_open_ms", cold(dir, || seconds(|| options.open().map(drop)))? * 1e3);
        let (engine, reads) = (options.open()?, Reads::uniform(records, COLD_READS, 3));
        report("cold_uniform_reads_per_s", cold(dir, || reads.check(&*engine))?);
        return Ok(());
    }
    report("disk_mb", megabytes(dir));
    let engine = &*options.open()?;
    data::check_entries(engine, data::sum_over(records, 0..records.count(), data::hash_entry))?;
    scan(engine, records, "")?;
    read(engine, records, READS, "")?;
    if let Some(threads) = options.threads {
        report("threaded_reads_per_s", read_together(engine, records, threads)?);
    }
    Ok(())
}

/// DoltLite is far quicker on a day that adds and deletes no key, so both kinds are timed.
fn time_diffs(engine: &dyn Engine, workload: Workload, edits: usize) -> Result<()> {
    let model = &mut Model::new(workload);
    days_of(engine, model, edits, "updates", |model| model.day_of_updates(edits))?;
    days(engine, model, Kind::Scattered, edits, "scattered")
}

fn read_together(engine: &dyn Engine, records: impl Records, threads: u64) -> Result<f64> {
    let shares = Vec::from_iter((0..threads).map(|thread| Reads::uniform(records, READS, 10 + thread)));
    std::thread::scope(|scope| {
        let readers = Vec::from_iter(shares.iter().map(|reads| scope.spawn(|| reads.check(engine))));
        readers.into_iter().map(|reader| reader.join().expect("a reader panicked")).sum()
    })
}
