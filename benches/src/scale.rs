//! Larch alone, on more data than is held in memory at once.

use std::path::PathBuf;
use std::sync::mpsc::sync_channel;

use anyhow::{Result, ensure};
use larch_workload::{Kind, Workload};
use larchdb::Edit;
use rayon::prelude::*;

use crate::data::{self, Model};
use crate::engines::{DEFAULT_CACHE, Engine, Larch, Versions};
use crate::files::{cold, megabytes};
use crate::lookups::{Reads, read};
use crate::measure::{report, report_tail, seconds};
use crate::replica::{days, save_each, shuffled_day, single_saves};

const CHUNK: u64 = 1 << 16;
const DAY: usize = 10_000;
pub const COLD_READS: usize = 20_000;

#[derive(clap::Args)]
pub struct Options {
    /// An empty directory.
    dir: PathBuf,
    #[arg(long, default_value_t = 100_000_000)]
    keys: u64,
}

pub fn run(Options { dir, keys }: &Options) -> Result<()> {
    let workload = data::workload(Kind::Scattered, *keys);
    let open = || Larch::open(dir, DEFAULT_CACHE);
    report("import_per_s", *keys as f64 / seconds(|| import(&open()?, workload))?);
    report("disk_mb", megabytes(dir));
    report("open_ms", seconds(|| open().map(drop))? * 1e3);
    report("cold_open_ms", cold(dir, || seconds(|| open().map(drop)))? * 1e3);

    let (larch, reads) = (open()?, Reads::uniform(workload, COLD_READS, 3));
    report("cold_uniform_reads_per_s", cold(dir, || reads.check(&larch))?);
    let expected = data::sum_over(workload, 0..*keys, data::glance);
    // Nothing is read twice, so evicting once is enough. That leaves the files in the page cache.
    cold(dir, || ());
    for row in ["cold_scan_per_s", "scan_per_s"] {
        let mut sum = 0;
        let time = seconds(|| larch.scan(&mut |key, value| sum += data::glance(key, value)))?;
        ensure!(sum == expected, "a scan was wrong");
        report(row, *keys as f64 / time);
    }
    read(&larch, workload, 400_000, "")?;

    let mut model = Model::new(workload);
    days(&larch, &mut model, Kind::Scattered, DAY, "scattered")?;
    single_saves(&larch, &mut model, 5000)?;
    cold(dir, || days(&larch, &mut model, Kind::Scattered, DAY, "cold_scattered"))?;
    // A fleet's day edits 0.4% of the keys.
    let edits = (keys / 250) as usize;
    let (first, larch) = (model.day(Kind::Scattered, edits), open()?);
    report("cold_apply_per_s", edits as f64 / cold(dir, || seconds(|| larch.save(&first)))?);
    // This reads the files back into the page cache, as far as memory allows.
    model.check_everything(&larch)?;
    let second = model.day(Kind::Scattered, edits);
    report("apply_per_s", edits as f64 / seconds(|| larch.save(&second))?);
    larch.commit()?;
    saves_during_collection(&larch, &mut model)?;
    report("disk_after_collect_mb", megabytes(dir));
    model.check_everything(&larch)
}

/// The time includes making the records, which other threads do a little ahead.
pub fn import(larch: &Larch, workload: Workload) -> Result<()> {
    let (sender, chunks) = sync_channel::<Vec<Edit>>(2);
    let makers = rayon::ThreadPoolBuilder::new().build()?;
    std::thread::spawn(move || {
        (0..workload.keys).step_by(CHUNK as usize).try_for_each(|start| {
            let indexes = (start..workload.keys.min(start + CHUNK)).into_par_iter();
            let records = indexes.map(|index| workload.record(index));
            sender.send(makers.install(|| records.map(|(key, value)| Edit::put(key, value)).collect()))
        })
    });
    larch.import_stream(chunks.into_iter().flatten())
}

fn saves_during_collection(larch: &Larch, model: &mut Model) -> Result<()> {
    std::thread::scope(|scope| {
        let collection = scope.spawn(|| seconds(|| larch.collect()));
        let mut waits = Vec::new();
        while waits.is_empty() || !collection.is_finished() {
            waits.extend(save_each(larch, &shuffled_day(model, 50), 1)?);
        }
        report("collect_s", collection.join().expect("the collection panicked")?);
        report("saves_during_collect", waits.len() as f64);
        report_tail("save_during_collect", waits);
        Ok(())
    })
}
