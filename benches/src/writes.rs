//! The rows that write, on one engine: an import, days, and single saves from one thread and from many.

use std::slice::Chunks;
use std::sync::Barrier;
use std::time::Instant;

use anyhow::{Context, Result};
use larch_workload::{Change, Kind};

use crate::data::{self, Model};
use crate::engines::{DEFAULT_CACHE, Engine};
use crate::measure::{io_count, processor_seconds, quantile, report, report_tail, seconds};
use crate::replica::{days, shuffled_day};
use crate::subject::Subject;

/// Saves are made in turns that grow, so that a slow engine does not hold up the run.
const FIRST_SAVES_PER_WRITER: usize = 25;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    subject: Subject,
    #[arg(long, default_value_t = 1_000_000)]
    keys: u64,
    /// In one crew's day. With none, the days are left out.
    #[arg(long, default_value_t = 4_000)]
    edits: usize,
    /// How many threads save at once, for each row of single saves.
    #[arg(long, value_delimiter = ',', default_value = "1,64")]
    writers: Vec<usize>,
    /// How long each of those rows takes.
    #[arg(long, default_value_t = 1.5)]
    seconds: f64,
}

pub fn run(options: &Options) -> Result<()> {
    let workload = data::workload(options.subject.shape, options.keys);
    let engine = &*options.subject.open(DEFAULT_CACHE)?;
    let (base, mut model) = (data::base(workload), Model::new(workload));
    report("import_per_s", options.keys as f64 / seconds(|| engine.import(&base))?);
    if options.edits > 0 {
        days(engine, &mut model, Kind::Scattered, options.edits, "scattered")?;
        if options.subject.shape == Kind::Scattered {
            days(engine, &mut model, Kind::Clustered, options.edits, "clustered")?;
        }
    }
    for &writers in options.writers.iter().filter(|writers| **writers > 0) {
        single_saves(engine, &mut model, writers, options)?;
    }
    model.check_everything(engine)
}

fn single_saves(engine: &dyn Engine, model: &mut Model, writers: usize, options: &Options) -> Result<()> {
    let (mut waits, mut time, mut processor, mut written) = (Vec::new(), 0.0, 0.0, 0);
    // No key is saved twice, so a small store runs out of them.
    while time < options.seconds && waits.len() < options.keys as usize / 4 {
        let each = FIRST_SAVES_PER_WRITER.max(waits.len() / writers / 2);
        let day = shuffled_day(model, writers * each);
        let before = (processor_seconds(), io_count("wchar")?);
        time += save_at_once(engine, day.chunks(each), &mut waits)?;
        processor += processor_seconds() - before.0;
        written += io_count("wchar")? - before.1;
    }
    let (row, saves) = (format!("writers_{writers}"), waits.len() as f64);
    report(&format!("{row}_saves_per_s"), saves / time);
    report(&format!("{row}_processor_us"), processor / saves * 1e6);
    report(&format!("{row}_written_kb"), written as f64 / saves / 1e3);
    report(&format!("{row}_median_ms"), quantile(&mut waits, 0.5) * 1e3);
    report_tail(&row, waits);
    model.check_edited_keys(engine)
}

/// Notes how long each save took, and returns the time from the first one's start to the last one's end.
fn save_at_once(engine: &dyn Engine, shares: Chunks<Change>, waits: &mut Vec<f64>) -> Result<f64> {
    let all_ready = Barrier::new(shares.len());
    let write = |share: &[Change]| -> Result<_> {
        all_ready.wait();
        let start = Instant::now();
        let waits: Result<Vec<_>> = share.chunks(1).map(|change| seconds(|| engine.save(change))).collect();
        Ok((start, Instant::now(), waits?))
    };
    let runs = std::thread::scope(|scope| {
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || write(share))));
        threads.into_iter().map(|it| it.join().expect("a writer panicked")).collect::<Result<Vec<_>>>()
    })?;
    let span = runs.iter().map(|run| run.0).min().zip(runs.iter().map(|run| run.1).max());
    waits.extend(runs.into_iter().flat_map(|run| run.2));
    span.map(|(start, end)| (end - start).as_secs_f64()).context("there were no writers")
}
