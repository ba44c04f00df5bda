//! The inputs, and the answers that they must give. All of it is made outside the timed parts.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, ensure};
use larch_workload::{Change, Kind, Random, Workload};
use rayon::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::engines::Engine;
use crate::measure::TIME_PER_ROW;

const READS_PER_SNAPSHOT: usize = 5000;

pub type Record = (&'static [u8], &'static [u8]);

pub fn workload(kind: Kind, keys: u64) -> Workload {
    Workload::new(kind, keys, 1)
}

/// The whole base. It is never freed, so that no engine pays for that.
pub fn base(workload: Workload) -> Vec<Record> {
    let leak = |(key, value): (Vec<u8>, Vec<u8>)| {
        let both: &'static [u8] = [&key[..], &value].concat().leak();
        both.split_at(key.len())
    };
    (0..workload.keys).into_par_iter().map(|index| leak(workload.record(index))).collect()
}

/// Keys to read, with the hashes of their values.
pub struct Reads {
    pub keys: Vec<Vec<u8>>,
    hashes: Vec<u64>,
}

impl Reads {
    pub fn uniform(workload: Workload, count: usize, seed: u64) -> Reads {
        let mut random = Random::new(seed);
        Reads::of(workload, (0..count).map(|_| random.below(workload.keys)).collect())
    }

    /// Zipf's law with exponent 1. The popular keys lie all over the base, so they share no leaves.
    pub fn skewed(workload: Workload, count: usize, seed: u64) -> Reads {
        let mut random = Random::new(seed);
        let ranks = (0..count).map(|_| (workload.keys as f64).powf(random.fraction()) as u64);
        Reads::of(workload, ranks.map(|rank| xxh3_64(&rank.to_le_bytes()) % workload.keys).collect())
    }

    fn of(workload: Workload, indexes: Vec<u64>) -> Reads {
        let records = indexes.into_par_iter().map(|index| workload.record(index));
        let (keys, hashes) = records.map(|(key, value)| (key, xxh3_64(&value))).unzip();
        Reads { keys, hashes }
    }

    /// Reads the keys, or as many as there is time for, and returns the reads a second.
    pub fn check(&self, engine: &dyn Engine) -> Result<f64> {
        let (start, mut expected) = (Instant::now(), self.hashes.iter());
        let (mut asked, mut right) = (0, 0);
        for keys in self.keys.chunks(READS_PER_SNAPSHOT).take_while(|_| start.elapsed() < TIME_PER_ROW) {
            engine.read(keys, &mut |value| {
                right += usize::from(value.map(xxh3_64) == expected.next().copied())
            })?;
            asked += keys.len();
        }
        ensure!(right == asked, "only {right} of {asked} reads were right");
        Ok(asked as f64 / start.elapsed().as_secs_f64())
    }
}

/// What the current branch must hold: the base, under the edits so far.
pub struct Model {
    base: Workload,
    edits: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    days: u64,
}

impl Model {
    pub fn new(base: Workload) -> Model {
        Model { base, edits: BTreeMap::new(), days: 0 }
    }

    /// The next crew's day. It shares no key with any earlier day, because the peers cannot finish a
    /// merge with conflicts, so crews work on until they have enough keys of their own.
    /// `Scattered` suits any base, and `Clustered` only the reference parcels.
    pub fn day(&mut self, kind: Kind, edits: usize) -> Vec<Change> {
        let kind = if kind == Kind::Scattered { self.base.kind } else { kind };
        let (workload, mut day) = (Workload { kind, ..self.base }, Vec::new());
        while day.len() < edits {
            self.days += 1;
            for change in workload.day(self.days, 0, edits - day.len(), |key| self.base.base_value(key)) {
                if let Entry::Vacant(slot) = self.edits.entry(change.key.clone()) {
                    slot.insert(change.new.clone());
                    day.push(change);
                }
            }
        }
        day.sort_by(|left, right| left.key.cmp(&right.key));
        day
    }

    pub fn check_edited_keys(&self, engine: &dyn Engine) -> Result<()> {
        let (keys, mut found) = (Vec::from_iter(self.edits.keys().cloned()), Vec::new());
        engine.read(&keys, &mut |value| found.push(value.map(<[u8]>::to_vec)))?;
        ensure!(found.iter().eq(self.edits.values()), "an edited key has the wrong value");
        Ok(())
    }

    /// Checks every byte of every entry, and their order.
    pub fn check_everything(&self, engine: &dyn Engine) -> Result<()> {
        let (mut sum, mut last, mut ascends) = (0u64, Vec::new(), true);
        engine.scan(&mut |key, value| {
            sum = sum.wrapping_add(hash_entry(key, value));
            ascends &= *last < *key;
            key.clone_into(&mut last);
        })?;
        let mut expected = sum_over(self.base, 0..self.base.keys, hash_entry);
        for (key, new) in &self.edits {
            let hash = |value: Option<&[u8]>| value.map_or(0, |value| hash_entry(key, value));
            expected = expected.wrapping_sub(hash(self.base.base_value(key).as_deref()));
            expected = expected.wrapping_add(hash(new.as_deref()));
        }
        ensure!(ascends && sum == expected, "a scan gave the wrong entries");
        Ok(())
    }
}

fn hash_entry(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
}

/// A check that touches every key and value, yet is cheap enough for a timed scan.
pub fn glance(key: &[u8], value: &[u8]) -> u64 {
    [key, value].iter().map(|bytes| bytes.len() as u64 * u64::from(bytes[bytes.len() / 2])).sum()
}

pub fn sum_over(workload: Workload, indexes: Range<u64>, weigh: fn(&[u8], &[u8]) -> u64) -> u64 {
    let weights = indexes.into_par_iter().map_init(<(Vec<u8>, Vec<u8>)>::default, |(key, value), index| {
        workload.write_record(index, key, value);
        weigh(key, value)
    });
    weights.reduce(|| 0, u64::wrapping_add)
}
