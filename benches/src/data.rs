//! The inputs, and the answers that they must give. All of it is made outside the timed parts.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use larch_workload::{Change, Kind, Workload};
use rayon::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::engines::Engine;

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

/// Sorted records, of which any one can be had on its own.
pub trait Records: Copy + Sync {
    fn count(self) -> u64;
    fn key_at(self, index: u64) -> Vec<u8>;
    fn write_at(self, index: u64, key: &mut Vec<u8>, value: &mut Vec<u8>);

    fn hash_at(self, index: u64) -> u64 {
        let (mut key, mut value) = Default::default();
        self.write_at(index, &mut key, &mut value);
        xxh3_64(&value)
    }
}

impl Records for Workload {
    fn count(self) -> u64 {
        self.keys
    }

    fn key_at(self, index: u64) -> Vec<u8> {
        self.key(index)
    }

    fn write_at(self, index: u64, key: &mut Vec<u8>, value: &mut Vec<u8>) {
        self.write_record(index, key, value);
    }
}

impl Records for &[Record] {
    fn count(self) -> u64 {
        self.len() as u64
    }

    fn key_at(self, index: u64) -> Vec<u8> {
        self[index as usize].0.into()
    }

    fn write_at(self, index: u64, key: &mut Vec<u8>, value: &mut Vec<u8>) {
        self[index as usize].0.clone_into(key);
        self[index as usize].1.clone_into(value);
    }
}

/// The text rows that `larch export` wrote. They are never freed.
pub fn exported(file: &Path) -> Result<&'static [Record]> {
    let record = |line: &str| {
        let row: serde_json::Value = serde_json::from_str(line)?;
        let part = |name| row[name].as_str().map(|it| &*Vec::from(it).leak()).context("a row is not text");
        Ok((part("key")?, part("value")?))
    };
    Ok(std::fs::read_to_string(file)?.lines().map(record).collect::<Result<Vec<_>>>()?.leak())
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
        self.day_of(kind, edits, |_| true)
    }

    /// A scattered day that neither adds nor deletes a key.
    pub fn day_of_updates(&mut self, edits: usize) -> Vec<Change> {
        self.day_of(Kind::Scattered, edits, |change| change.old.is_some() && change.new.is_some())
    }

    fn day_of(&mut self, kind: Kind, edits: usize, is_wanted: fn(&Change) -> bool) -> Vec<Change> {
        let kind = if kind == Kind::Scattered { self.base.kind } else { kind };
        let (workload, mut day) = (Workload { kind, ..self.base }, Vec::new());
        while day.len() < edits {
            self.days += 1;
            for change in workload.day(self.days, 0, edits - day.len(), |key| self.base.base_value(key)) {
                if is_wanted(&change)
                    && let Entry::Vacant(slot) = self.edits.entry(change.key.clone())
                {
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

    pub fn check_everything(&self, engine: &dyn Engine) -> Result<()> {
        let mut expected = sum_over(self.base, 0..self.base.keys, hash_entry);
        for (key, new) in &self.edits {
            let hash = |value: Option<&[u8]>| value.map_or(0, |value| hash_entry(key, value));
            expected = expected.wrapping_sub(hash(self.base.base_value(key).as_deref()));
            expected = expected.wrapping_add(hash(new.as_deref()));
        }
        check_entries(engine, expected)
    }
}

/// Checks every byte of every entry, and their order, given the sum of their hashes.
pub fn check_entries(engine: &dyn Engine, expected: u64) -> Result<()> {
    let (mut sum, mut last, mut ascends) = (0u64, Vec::new(), true);
    engine.scan(&mut |key, value| {
        sum = sum.wrapping_add(hash_entry(key, value));
        ascends &= *last < *key;
        key.clone_into(&mut last);
    })?;
    ensure!(ascends && sum == expected, "a scan gave the wrong entries");
    Ok(())
}

pub fn hash_entry(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
}

/// A check that touches every key and value, yet is cheap enough for a timed scan.
pub fn glance(key: &[u8], value: &[u8]) -> u64 {
    [key, value].iter().map(|bytes| bytes.len() as u64 * u64::from(bytes[bytes.len() / 2])).sum()
}

pub fn sum_over(records: impl Records, indexes: Range<u64>, weigh: fn(&[u8], &[u8]) -> u64) -> u64 {
    let weights = indexes.into_par_iter().map_init(<(Vec<u8>, Vec<u8>)>::default, |(key, value), index| {
        records.write_at(index, key, value);
        weigh(key, value)
    });
    weights.reduce(|| 0, u64::wrapping_add)
}
