//! What the machine itself takes for the things that no store can avoid.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use foldhash::fast::RandomState;
use larch_workload::{Change, Kind, Random};

use crate::data::{self, Record};
use crate::engines::Engine;
use crate::lookups::{READS, read, scan};
use crate::measure::{quantile, report, seconds};

const CACHE_LINE: usize = 64;
const LOADS: usize = 2_000_000;
const SYNCS: usize = 200;

#[derive(clap::Args)]
pub struct Options {
    /// An empty directory.
    dir: PathBuf,
    /// Memory is measured over about as many bytes as these take.
    #[arg(long, default_value_t = 5_000_000)]
    keys: u64,
}

pub fn run(options: &Options) -> Result<()> {
    let workload = data::workload(Kind::Scattered, options.keys);
    let bare = Bare::of(data::base(workload));
    scan(&bare, workload, "cached_")?;
    read(&bare, workload, READS, "cached_")?;
    let bytes = bare.sorted.iter().map(|(key, value)| key.len() + value.len()).sum();
    report("random_load_ns", random_load(bytes)? * 1e9);
    for kib in [4, 64] {
        report(&format!("write_{kib}_kib_and_sync_ms"), write_and_sync(&options.dir, kib << 10)? * 1e3);
    }
    Ok(())
}

/// The records end to end in memory, with a hash table to find them. It has no order of its own, no versions and no disk.
struct Bare {
    sorted: Vec<Record>,
    by_key: HashMap<&'static [u8], &'static [u8], RandomState>,
}

impl Bare {
    fn of(records: Vec<Record>) -> Bare {
        let mut rest: &[u8] =
            records.iter().flat_map(|&(key, value)| [key, value]).collect::<Vec<_>>().concat().leak();
        let mut take = |like: &[u8]| rest.split_off(..like.len()).expect("it was just put there");
        let sorted = Vec::from_iter(records.iter().map(|(key, value)| (take(key), take(value))));
        Bare { by_key: sorted.iter().copied().collect(), sorted }
    }
}

impl Engine for Bare {
    fn import(&self, _: &[Record]) -> Result<()> {
        bail!("a floor is only read")
    }

    fn save(&self, _: &[Change]) -> Result<()> {
        bail!("a floor is only read")
    }

    fn read(&self, keys: &[Vec<u8>], visit: &mut dyn FnMut(Option<&[u8]>)) -> Result<()> {
        keys.iter().for_each(|key| visit(self.by_key.get(&key[..]).copied()));
        Ok(())
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<()> {
        self.sorted.iter().for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

/// The median time to write over zeros that are on the disk already, and wait for `fdatasync`.
fn write_and_sync(dir: &Path, size: usize) -> Result<f64> {
    let file = File::create(dir.join("floor"))?;
    let places = (0..SYNCS).map(|turn| (turn * size) as u64);
    places.clone().try_for_each(|at| file.write_all_at(&vec![0; size], at))?;
    file.sync_all()?;
    let bytes = vec![1; size];
    let time = |at| seconds(|| Ok(file.write_all_at(&bytes, at).and_then(|()| file.sync_data())?));
    Ok(quantile(&mut places.map(time).collect::<Result<Vec<_>>>()?, 0.5))
}

/// The time of a load whose address comes from the one before.
fn random_load(bytes: usize) -> Result<f64> {
    let mut order = Vec::from_iter(0..bytes / CACHE_LINE);
    Random::new(1).shuffle(&mut order);
    let mut lines = vec![[0; CACHE_LINE / size_of::<usize>()]; order.len()];
    order.iter().zip(order.iter().cycle().skip(1)).for_each(|(&line, &next)| lines[line][0] = next);
    let chase = || {
        let last = (0..LOADS).fold(order[0], |line, _| lines[line][0]);
        ensure!(last == order[LOADS % order.len()], "the chain was broken");
        Ok(())
    };
    Ok(seconds(chase)? / LOADS as f64)
}
