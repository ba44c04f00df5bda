//! The operations of one replica, the same for every engine.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use larch_workload::{Change, Kind, Random};

use crate::data::{self, Model};
use crate::engines::{DEFAULT_CACHE, Engine, Versions};
use crate::files::megabytes;
use crate::lookups::{READS, read, scan};
use crate::measure::{TIME_PER_ROW, quantile, report, report_tail, seconds};
use crate::subject::Subject;

/// A cache that holds all the data, several times over.
const AMPLE_CACHE: usize = 8 << 30;
const WRITERS: usize = 16;
const SAVES_PER_TURN: usize = 320;
/// Small days are brief, so each figure is the median of as many as make this many edits.
const FEWEST_EDITS: usize = 360;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    subject: Subject,
    #[arg(long, default_value_t = 5_000_000)]
    keys: u64,
    /// In one crew's day.
    #[arg(long, default_value_t = 10_000)]
    edits: usize,
}

pub fn run(options: &Options) -> Result<()> {
    let workload = data::workload(options.subject.shape, options.keys);
    let open = |cache| options.subject.open(cache);
    let (base, engine) = (data::base(workload), open(DEFAULT_CACHE)?);
    report("import_per_s", options.keys as f64 / seconds(|| engine.import(&base))?);
    drop(engine);
    report("disk_mb", megabytes(&options.subject.dir));

    for (cache, label) in [(AMPLE_CACHE, "cached_"), (DEFAULT_CACHE, "")] {
        let engine = &*open(cache)?;
        Model::new(workload).check_everything(engine)?;
        scan(engine, workload, label)?;
        read(engine, workload, READS, label)?;
    }
    let engine = &*open(DEFAULT_CACHE)?;
    let mut model = Model::new(workload);
    days(engine, &mut model, Kind::Scattered, options.edits, "scattered")?;
    // Only the reference parcels have days that cluster.
    if options.subject.shape == Kind::Scattered {
        days(engine, &mut model, Kind::Clustered, options.edits, "clustered")?;
    }
    if let Some(versions) = engine.versions() {
        report("collect_s", seconds(|| versions.collect())?);
        report("disk_after_collect_mb", megabytes(&options.subject.dir));
    }
    single_saves(engine, &mut model, options.keys as usize / 4)?;
    model.check_everything(engine)
}

/// Two crews each work a day from the same version, and the second's is merged into the first's.
pub fn days(engine: &dyn Engine, model: &mut Model, kind: Kind, edits: usize, label: &str) -> Result<()> {
    let mut times: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
    for _ in 0..FEWEST_EDITS.div_ceil(edits) {
        let (ours, theirs) = (model.day(kind, edits), model.day(kind, edits));
        let mut note = |row, time| times.entry(row).or_default().push(time);
        match engine.versions() {
            Some(versions) => versioned_days(engine, versions, &ours, &theirs, &mut note)?,
            None => {
                engine.save(&theirs)?;
                note("save", seconds(|| engine.save(&ours))?);
            }
        }
        model.check_edited_keys(engine)?;
    }
    for (row, mut times) in times {
        report(&format!("{label}_{row}_ms"), quantile(&mut times, 0.5) * 1e3);
    }
    Ok(())
}

fn versioned_days(
    engine: &dyn Engine,
    versions: &dyn Versions,
    ours: &[Change],
    theirs: &[Change],
    note: &mut impl FnMut(&'static str, f64),
) -> Result<()> {
    versions.fork(theirs)?;
    let save = seconds(|| engine.save(ours))?;
    note("save", save);
    note("save_and_commit", save + seconds(|| versions.commit())?);
    note("diff", time_diff(versions, ours)?);
    note("merge", seconds(|| versions.merge())?);
    versions.drop_fork()
}

/// `ours` must be all that has changed since the fork.
pub fn time_diff(versions: &dyn Versions, ours: &[Change]) -> Result<f64> {
    let (mut expected, mut right, mut all) = (ours.iter(), 0, 0);
    let mut check = |key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>| {
        let is_right = |it: &Change| (&it.key[..], it.old.as_deref(), it.new.as_deref()) == (key, old, new);
        right += usize::from(expected.next().is_some_and(is_right));
        all += 1;
    };
    let time = seconds(|| versions.diff(&mut check))?;
    ensure!(right == ours.len() && all == right, "{right} of a diff's {all} rows were right");
    Ok(time)
}

pub fn shuffled_day(model: &mut Model, count: usize) -> Vec<Change> {
    let mut day = model.day(Kind::Scattered, count);
    Random::new(1).shuffle(&mut day);
    day
}

/// From one thread, and then from many at once. Each makes at most about `most` saves.
pub fn single_saves(engine: &dyn Engine, model: &mut Model, most: usize) -> Result<()> {
    for (row, writers) in [("single", 1), ("concurrent", WRITERS)] {
        let (mut waits, mut time) = (Vec::new(), 0.0);
        while waits.len() < most && time < TIME_PER_ROW.as_secs_f64() {
            let day = shuffled_day(model, SAVES_PER_TURN);
            time += seconds(|| save_each(engine, &day, writers).map(|more| waits.extend(more)))?;
        }
        report(&format!("{row}_saves_per_s"), waits.len() as f64 / time);
        report_tail(&format!("{row}_save"), waits);
    }
    model.check_edited_keys(engine)
}

/// Returns how long each save took.
pub fn save_each(engine: &dyn Engine, day: &[Change], writers: usize) -> Result<Vec<f64>> {
    let write = |share: &[Change]| -> Result<Vec<f64>> {
        share.chunks(1).map(|change| seconds(|| engine.save(change))).collect()
    };
    std::thread::scope(|scope| {
        let shares = day.chunks(day.len().div_ceil(writers));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || write(share))));
        let waits = threads.into_iter().map(|thread| thread.join().expect("a writer panicked"));
        Ok(waits.collect::<Result<Vec<_>>>()?.concat())
    })
}
