//! Which keys each device holds and writes, and what they should hold. No two devices write one key.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use larch_workload::{Random, Workload};
use larchdb::{Coverage, KeyRange, Snapshot};

use crate::Options;

/// A third of a device's edits go to so many of its keys.
const HOT_KEYS: u64 = 4;

pub type Row = (Vec<u8>, Vec<u8>);

/// Devices 0 and 1 share an area, and so do 2 and 3.
pub fn colleague_of(device: usize) -> usize {
    device ^ 1
}

pub struct Areas {
    pub workload: Workload,
    /// For each device, the indexes of the records that it holds.
    held: Vec<Vec<Range<u64>>>,
    /// Those that it writes.
    own: Vec<Vec<u64>>,
    /// Every value that differs from the workload's base.
    saved: BTreeMap<u64, Vec<u8>>,
    random: Random,
}

impl Areas {
    pub fn new(options: &Options) -> Result<Areas> {
        let Options { devices, keys, area, ranges, edits, .. } = *options;
        ensure!(devices > 0 && devices.is_multiple_of(2), "the number of devices must be even");
        ensure!(ranges > 0 && ranges <= area && 2 * area < keys, "an area must fit twice among the keys");
        let (length, pairs, mut random) = (area / ranges, devices as u64 / 2, Random::new(options.seed));
        // A gap as long as a range follows each.
        let span = (2 * ranges - 1) * length;
        let held = Vec::from_iter((0..devices as u64).map(|device| {
            let first = device / 2 * (keys - span) / pairs;
            Vec::from_iter((0..ranges).map(|it| first + 2 * it * length).map(|start| start..start + length))
        }));
        let mut writers = vec![(0u64, usize::MAX); keys as usize];
        for (device, ranges) in held.iter().enumerate() {
            for index in ranges.iter().cloned().flatten() {
                let (holders, writer) = &mut writers[index as usize];
                *holders += 1;
                if random.below(*holders) == 0 {
                    *writer = device;
                }
            }
        }
        let mut own = vec![Vec::new(); devices];
        for (index, (_, writer)) in (0..).zip(writers).filter(|(_, (holders, _))| *holders > 0) {
            own[writer].push(index);
        }
        own.iter_mut().for_each(|keys| random.shuffle(keys));
        ensure!(own.iter().all(|keys| keys.len() >= 2 * edits), "some device has too few keys of its own");
        Ok(Areas {
            workload: Workload::new(options.kind, keys, options.seed),
            held,
            own,
            saved: [].into(),
            random,
        })
    }

    pub fn coverage(&self, device: usize) -> Coverage {
        self.held[device].iter().map(|it| self.range(it)).collect()
    }

    fn range(&self, indexes: &Range<u64>) -> KeyRange {
        KeyRange::from(&self.workload.key(indexes.start)[..]..&self.workload.key(indexes.end)[..])
    }

    /// One area in twenty is five times as busy as the others.
    pub fn next_to_save(&mut self) -> usize {
        loop {
            let device = self.random.below(self.held.len() as u64) as usize;
            if (device / 2).is_multiple_of(20) || self.random.below(5) == 0 {
                return device;
            }
        }
    }

    /// Each value differs from the key's last.
    pub fn next_save(&mut self, device: usize, edits: usize) -> Vec<Row> {
        let (own, mut rows) = (&self.own[device], BTreeMap::new());
        while rows.len() < edits {
            let among = if self.random.below(3) == 0 { HOT_KEYS } else { u64::MAX }.min(own.len() as u64);
            let index = own[self.random.below(among) as usize];
            let (key, old) = self.record(index);
            let new = self.workload.edit(device as u64, self.random.bits(), &key, Some(&old));
            rows.extend(new.filter(|new| *new != old).map(|new| (index, (key, new))));
        }
        self.saved.extend(rows.iter().map(|(&index, (_, value))| (index, value.clone())));
        rows.into_values().collect()
    }

    fn record(&self, index: u64) -> Row {
        match self.saved.get(&index) {
            Some(value) => (self.workload.key(index), value.clone()),
            None => self.workload.record(index),
        }
    }

    pub fn is_right_on_device(&self, device: usize, shown: &Snapshot) -> Result<bool> {
        self.is_all_of(shown, self.held[device].iter().cloned().flatten())
    }

    pub fn is_right_on_depot(&self, shown: &Snapshot) -> Result<bool> {
        self.is_all_of(shown, 0..self.workload.keys)
    }

    fn is_all_of(&self, shown: &Snapshot, mut indexes: impl Iterator<Item = u64>) -> Result<bool> {
        for row in shown.skipping_gaps().range(KeyRange::ALL) {
            let (key, value) = row?;
            if indexes.next().map(|it| self.record(it)).is_none_or(|it| key != it.0 || value != it.1) {
                return Ok(false);
            }
        }
        Ok(indexes.next().is_none() && shown.conflict_count() == 0)
    }
}
