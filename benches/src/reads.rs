//! Reads alone, on data that is imported once and then kept for later runs.

use anyhow::Result;
use larch_workload::Workload;

use crate::data::{self, Model};
use crate::engines::{Engine, Larch, Name};
use crate::files::cold;
use crate::lookups::{READS, Reads, read, scan};
use crate::measure::{report, seconds};
use crate::scale::{COLD_READS, import};
use crate::subject::Subject;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    subject: Subject,
    #[arg(long, default_value_t = 5_000_000)]
    keys: u64,
    #[arg(long, default_value_t = 256)]
    cache_mib: usize,
    /// Also times this many threads that read at once.
    #[arg(long)]
    threads: Option<u64>,
    /// Only opens and reads single keys, with the files kept out of the page cache.
    #[arg(long)]
    cold: bool,
}

impl Options {
    fn open(&self) -> Result<Box<dyn Engine>> {
        self.subject.open(self.cache_mib << 20)
    }
}

pub fn run(options: &Options) -> Result<()> {
    let is_empty = options.subject.dir.read_dir()?.next().is_none();
    let workload = data::workload(options.subject.shape, options.keys);
    match options.subject.engine {
        _ if !is_empty => {}
        Name::Larch => import(&Larch::open(&options.subject.dir, options.cache_mib << 20)?, workload)?,
        _ => options.open()?.import(&data::base(workload))?,
    }
    let dir = &options.subject.dir;
    if options.cold {
        report("cold_open_ms", cold(dir, || seconds(|| options.open().map(drop)))? * 1e3);
        let (engine, reads) = (options.open()?, Reads::uniform(workload, COLD_READS, 3));
        report("cold_uniform_reads_per_s", cold(dir, || reads.check(&*engine))?);
        return Ok(());
    }
    let engine = &*options.open()?;
    Model::new(workload).check_everything(engine)?;
    scan(engine, workload, "")?;
    read(engine, workload, READS, "")?;
    if let Some(threads) = options.threads {
        report("threaded_reads_per_s", read_together(engine, workload, threads)?);
    }
    Ok(())
}

fn read_together(engine: &dyn Engine, workload: Workload, threads: u64) -> Result<f64> {
    let shares = Vec::from_iter((0..threads).map(|thread| Reads::uniform(workload, READS, 10 + thread)));
    std::thread::scope(|scope| {
        let readers = Vec::from_iter(shares.iter().map(|reads| scope.spawn(|| reads.check(engine))));
        readers.into_iter().map(|reader| reader.join().expect("a reader panicked")).sum()
    })
}
