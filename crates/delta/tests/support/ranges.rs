//! The reference workloads, and changes to whole ranges of their records.

use std::collections::HashSet;

use anyhow::Result;
use bytes::Bytes;
use larch_tree::Difference;
use larch_workload::{Kind, Random, Workload};

use super::records::random_bytes;
use super::{Case, Entries};

/// A day's edits to a base of 250 times as many keys.
///
/// To fit in memory, entries that are not edited or beside an edit have empty values. The codec
/// never reads those, so the bytes are the same as with a full base.
pub fn reference(kind: Kind, edits: usize) -> Result<Case> {
    let keys = 250 * edits.max(100) as u64;
    let workload = Workload::new(kind, keys, 1);
    let day = workload.day(1, 1, edits, |key| workload.base_value(key));
    let mut near = HashSet::new();
    for change in &day {
        let (mut low, mut high) = (0, keys);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if workload.key(middle) < change.key { (middle + 1, high) } else { (low, middle) };
        }
        near.extend([low.saturating_sub(1), low]);
    }
    let entry =
        |index| if near.contains(&index) { workload.record(index) } else { (workload.key(index), vec![]) };
    let changes = day.into_iter().map(|change| Difference {
        key: change.key.into(),
        old: change.old.map(Bytes::from),
        new: change.new.map(Bytes::from),
    });
    Case::new((0..keys).map(entry), changes.collect())
}

fn parcels(count: usize) -> Entries {
    Workload::new(Kind::Scattered, count as u64, 1).records(0..count as u64).collect()
}

/// The middle third of the records is deleted, or moved under `new_prefix`.
pub fn range_leaves(edits: usize, new_prefix: Option<&str>) -> Result<Case> {
    let before = parcels(3 * edits);
    let mut after = before.clone();
    for (key, value) in before.iter().skip(edits).take(edits) {
        after.remove(key);
        after.extend(new_prefix.map(|prefix| ([prefix.as_bytes(), &key[6..]].concat(), value.clone())));
    }
    Case::between(before, &after)
}

/// As `range_leaves`, but each record holds its own key, which changes with it.
pub fn range_is_renamed(edits: usize, new_prefix: &str) -> Result<Case> {
    let named =
        |key: Vec<u8>, value: &[u8]| (key.clone(), [br#"{"id":""#, &key[..], b"\",", &value[1..]].concat());
    let parcels = parcels(3 * edits);
    let renamed = parcels.iter().enumerate().map(|(index, (key, value))| match index / edits {
        1 => named([new_prefix.as_bytes(), &key[6..]].concat(), value),
        _ => named(key.clone(), value),
    });
    Case::between(parcels.iter().map(|(key, value)| named(key.clone(), value)).collect(), &renamed.collect())
}

/// The middle third of the records is copied under other keys, and stays where it is too.
pub fn range_is_copied(edits: usize) -> Result<Case> {
    let before = parcels(3 * edits);
    let copies = before
        .iter()
        .skip(edits)
        .take(edits)
        .map(|(key, value)| ([b"copy", &key[6..]].concat(), value.clone()));
    let after = before.clone().into_iter().chain(copies).collect();
    Case::between(before, &after)
}

/// Every value passes to the next key, as when a line is added to a file that is keyed by line number.
pub fn rows_shift(edits: usize) -> Result<Case> {
    let before = parcels(edits + 1);
    let after = before.keys().skip(1).cloned().zip(before.values().cloned()).collect();
    Case::between(before, &after)
}

pub fn wipe(edits: usize) -> Result<Case> {
    Case::between(parcels(edits), &Entries::new())
}

/// Every record arrives in an empty base.
pub fn restore(edits: usize) -> Result<Case> {
    Case::between(Entries::new(), &parcels(edits))
}

/// Ten bytes are overwritten, 20 inserted and 30 removed, far apart in one random value.
pub fn large_value(length: usize) -> Result<Case> {
    let random = &mut Random::new(1);
    let old = random_bytes(random, length);
    let mut new = old.clone();
    for (quarter, removed, added) in [(3, 30, 0), (2, 0, 20), (1, 10, 10)] {
        let at = length / 4 * quarter;
        new.splice(at..at + removed, random_bytes(random, added));
    }
    Case::between([(b"scan".to_vec(), old)].into(), &[(b"scan".to_vec(), new)].into())
}
