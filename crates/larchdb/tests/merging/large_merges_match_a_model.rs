//! Merges that are cut into batches and shared among threads give what small ones do.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::collections::{BTreeMap, BTreeSet};

use larch_store::MemoryDisk;
use larchdb::{Bytes, Edit, Replica, State};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use support::*;

const KEYS: usize = 20_000;

/// A depot on which each day is one commit, on a branch of its own, and none has seen another.
fn depot_with(days: &[Vec<Edit>]) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    home(&depot).save((0..KEYS).step_by(2).map(|n| Edit::put(key(n), "base"))).unwrap();
    depot.integrate().unwrap();
    for (crew, day) in days.iter().enumerate() {
        let branch = depot.create_branch(&format!("crew-{crew}"), "main").unwrap();
        branch.save(day.clone()).unwrap();
        branch.commit("").unwrap();
    }
    disk
}

/// Brings the crews into mainline, so many at a time.
fn merged(disk: &MemoryDisk, crews: &[usize], at_once: usize) -> Replica {
    let depot = in_memory(&disk.copy());
    for (number, group) in crews.chunks(at_once).enumerate() {
        let gathered = depot.create_branch(&format!("group-{number}"), "main").unwrap();
        group.iter().for_each(|crew| drop(gathered.merge(&format!("crew-{crew}")).unwrap()));
        home(&depot).merge(gathered.name()).unwrap();
    }
    depot
}

fn check(days: &[Vec<Edit>], groupings: [usize; 2]) {
    let disk = depot_with(days);
    let mut expected = states(&main_of(&in_memory(&disk)));
    let mut sides: BTreeMap<Bytes, BTreeSet<_>> = BTreeMap::new();
    for edit in days.iter().flatten().filter(|edit| edit.value.is_some() || expected.contains_key(&edit.key))
    {
        sides.entry(edit.key.clone()).or_default().insert(edit.value.clone());
    }
    expected.extend(sides.into_iter().map(|(key, sides)| (key, Vec::from_iter(sides))));
    expected.retain(|_, sides| sides != &[None]);

    let mut crews = Vec::from_iter(0..days.len());
    let [first, second] = groupings.map(|at_once| {
        crews.reverse();
        main_of(&merged(&disk, &crews, at_once))
    });
    assert!(states(&first) == expected);
    assert_eq!(first.origin(), second.origin());
}

/// Edits to `count` of `keys`, and to one that every crew writes.
fn day(random: &mut ChaCha8Rng, keys: std::ops::Range<usize>, count: usize, length: usize) -> Vec<Edit> {
    let mut chosen = BTreeSet::from_iter(keys.choose_multiple(random, count));
    chosen.insert(KEYS / 2);
    let edit = |n| {
        let value = format!("{:-<length$}", random.random_range(0..5));
        Edit { key: key(n).into(), value: random.random_ratio(9, 10).then(|| value.into()) }
    };
    chosen.into_iter().map(edit).collect()
}

#[test]
fn commits_that_outweigh_a_batch() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let days = [
        day(random, 0..KEYS, 9000, 10),
        day(random, 0..KEYS, 3000, 6000),
        day(random, 0..3000, 2500, 9000),
        day(random, KEYS - 3000..KEYS, 2500, 6000),
        day(random, 0..KEYS, 3, 10),
    ];
    check(&days, [5, 1]);
}

#[test]
fn more_commits_in_a_step_than_a_byte_can_number() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let days: Vec<_> = (0..300).map(|_| day(random, KEYS / 2..KEYS / 2 + 2000, 8, 10)).collect();
    check(&days, [280, 70]);
}

#[test]
fn keys_that_share_a_fingerprint_do_not_collide() {
    let mut seen = BTreeMap::new();
    let twins = (0..).find_map(|n| {
        let fingerprint = xxhash_rust::xxh3::xxh3_64(key(n).as_bytes()) as u32;
        Some([seen.insert(fingerprint, n)?, n])
    });
    let [low, high] = twins.unwrap().map(key);
    let disk = depot_with(&[vec![Edit::put(high.clone(), "high")], vec![Edit::put(low.clone(), "low")]]);
    let main = main_of(&merged(&disk, &[0, 1], 1));
    for (key, value) in [(low, "low"), (high, "high")] {
        assert_eq!(main.state(&key).unwrap(), State::Settled(Some(value.into())));
        let writes = main.history(&key).unwrap().writes;
        assert_eq!(writes.iter().filter(|write| write.entry.summary.branch != "main").count(), 1);
    }
}
