//! Timing point reads and scans, and checking what they give.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use larch_workload::Random;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::data::{self, Records};
use crate::engines::Engine;
use crate::measure::{io_count, processor_seconds, report};

pub const READS: usize = 500_000;
/// A slow engine makes as many of those as it can in this time.
const MOST_READING: Duration = Duration::from_millis(800);
const READS_PER_SNAPSHOT: usize = 500;
/// A cache is warmed by so many times the reads that are timed, or as many as it makes in twice their time.
const WARMING_ROUNDS: u64 = 6;
/// The data is scanned again until this has passed.
const LEAST_SCANNING: Duration = Duration::from_millis(400);

/// Chooses one of so many records.
type Distribution = fn(&mut Random, u64) -> u64;

fn uniform(random: &mut Random, records: u64) -> u64 {
    random.below(records)
}

/// Zipf's law with exponent 1. The popular keys lie all over the base, so they share no leaves.
fn skewed(random: &mut Random, records: u64) -> u64 {
    let rank = (records as f64).powf(random.fraction()) as u64;
    xxh3_64(&rank.to_le_bytes()) % records
}

fn draw(records: impl Records, distribution: Distribution, count: usize, seed: u64) -> Vec<u64> {
    let mut random = Random::new(seed);
    (0..count).map(|_| distribution(&mut random, records.count())).collect()
}

/// Keys to read, with the hashes of their values.
pub struct Reads {
    keys: Vec<Vec<u8>>,
    hashes: Vec<u64>,
}

impl Reads {
    pub fn uniform(records: impl Records, count: usize, seed: u64) -> Reads {
        Reads::of(records, &draw(records, uniform, count, seed))
    }

    fn of(records: impl Records, indexes: &[u64]) -> Reads {
        // A large value takes longer to make than to read, so each is made once.
        let mut distinct = indexes.to_vec();
        distinct.par_sort_unstable();
        distinct.dedup();
        let hashes: Vec<u64> = distinct.par_iter().map(|&index| records.hash_at(index)).collect();
        let hashes =
            indexes.par_iter().map(|index| hashes[distinct.partition_point(|it| it < index)]).collect();
        Reads { keys: keys(records, indexes), hashes }
    }

    /// Reads the keys, or as many as there is time for, and returns the reads a second.
    pub fn check(&self, engine: &dyn Engine) -> Result<f64> {
        let (start, mut expected) = (Instant::now(), self.hashes.iter());
        let (mut asked, mut right) = (0, 0);
        for keys in self.keys.chunks(READS_PER_SNAPSHOT).take_while(|_| start.elapsed() < MOST_READING) {
            engine.read(keys, &mut |value| {
                right += usize::from(value.map(xxh3_64) == expected.next().copied())
            })?;
            asked += keys.len();
        }
        ensure!(right == asked, "only {right} of {asked} reads were right");
        Ok(asked as f64 / start.elapsed().as_secs_f64())
    }
}

fn keys(records: impl Records, indexes: &[u64]) -> Vec<Vec<u8>> {
    indexes.par_iter().map(|&index| records.key_at(index)).collect()
}

/// Each kind of read first fills the cache, with other keys from the same distribution.
pub fn read(engine: &dyn Engine, records: impl Records, count: usize, label: &str) -> Result<()> {
    for (row, distribution) in [("uniform", uniform as Distribution), ("skewed", skewed)] {
        let (timed, start) = (Reads::of(records, &draw(records, distribution, count, 0)), Instant::now());
        let has_time = || start.elapsed() < 2 * MOST_READING;
        for seed in (1..=WARMING_ROUNDS).take_while(|_| has_time()) {
            let keys = keys(records, &draw(records, distribution, count, seed));
            let mut shares = keys.chunks(READS_PER_SNAPSHOT).take_while(|_| has_time());
            shares.try_for_each(|keys| engine.read(keys, &mut |_| {}))?;
        }
        let (calls, start, before) = (io_count("syscr")?, Instant::now(), processor_seconds());
        let rate = timed.check(engine)?;
        report_rate(&format!("{label}{row}_reads"), rate, start, before);
        let reads = rate * start.elapsed().as_secs_f64();
        report(&format!("{label}{row}_misses_per_read"), (io_count("syscr")? - calls) as f64 / reads);
    }
    Ok(())
}

/// Also reports the processor time that each took, given the clock and the processor's time at the start.
fn report_rate(row: &str, rate: f64, start: Instant, processor_before: f64) {
    let cores = (processor_seconds() - processor_before) / start.elapsed().as_secs_f64();
    report(&format!("{row}_per_s"), rate);
    report(&format!("{row}_cpu_ns"), cores / rate * 1e9);
}

pub fn scan(engine: &dyn Engine, records: impl Records, label: &str) -> Result<()> {
    let (start, before, mut passes, mut sum) = (Instant::now(), processor_seconds(), 0, 0);
    while start.elapsed() < LEAST_SCANNING {
        engine.scan(&mut |key, value| sum += data::glance(key, value))?;
        passes += 1;
    }
    let rate = (passes * records.count()) as f64 / start.elapsed().as_secs_f64();
    report_rate(&format!("{label}scan"), rate, start, before);
    ensure!(sum == passes * data::sum_over(records, 0..records.count(), data::glance), "a scan was wrong");
    Ok(())
}
