//! Any process may be the one that syncs another's commit, however many rotations it has slept through.

use larch_store::{Appended, Batch, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

/// Adds an entry, and returns before that is durable.
fn append_entry(store: &Store) -> Appended {
    let ((_turn, session), mut batch) = (store.lock_ahead("head").unwrap(), Batch::default());
    let old = tree_of(&session, "head").unwrap();
    batch.set("head", holding(write(&session, old, &entries([old.len() as u32], 0)).unwrap()));
    session.append(batch).unwrap()
}

/// What a process may do when it wakes up, without saving anything.
const WAYS_TO_WAKE: [fn(&Store); 5] = [
    |store| drop(store.lock("another").unwrap()),
    |store| drop(store.try_lock("another").unwrap()),
    |store| store.check_log().unwrap(),
    |store| store.session().unwrap().commit(Batch::default()).unwrap(),
    |store| drop(load(store, "head").unwrap()),
];

#[test]
fn whatever_they_do_first_after_a_rotation() {
    for (way, wake) in WAYS_TO_WAKE.iter().enumerate() {
        for seed in 0..20 {
            let (disk, busy) = new_store();
            let idle = open(&disk).unwrap();
            for rotation in 0..=seed % 3 {
                set(&busy.session().unwrap(), "before", data(rotation)).unwrap();
                busy.collect().unwrap();
            }
            let appended = append_entry(&busy);
            wake(&idle);
            appended.wait().unwrap();

            disk.crash(seed);
            assert_eq!(load(&open(&disk).unwrap(), "head").unwrap(), entries(0..1, 0), "way {way}");
        }
    }
}

/// Processes idle, only read, and pause between appending and waiting, while the log rotates under them.
#[test]
fn and_a_power_cut_at_any_step_loses_nothing_acknowledged() {
    for seed in 0..30 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (disk, first) = new_store();
        let stores = [first, open(&disk).unwrap(), open(&disk).unwrap(), open(&disk).unwrap()];
        let (mut paused, mut appended, mut acknowledged) = (Vec::new(), 0, 0);
        for step in 0..60 {
            let store = &stores[random.random_range(0..stores.len())];
            match random.random_range(0..7) {
                0 => drop(store.collect().unwrap()),
                1 | 2 => {
                    appended += 1;
                    paused.push((appended, append_entry(store)));
                }
                3 | 4 if !paused.is_empty() => {
                    let (count, commit) = paused.swap_remove(random.random_range(0..paused.len()));
                    commit.wait().unwrap();
                    acknowledged = count.max(acknowledged);
                }
                _ => WAYS_TO_WAKE[random.random_range(0..WAYS_TO_WAKE.len())](store),
            }
            let cut = disk.copy();
            cut.crash(seed * 60 + step);
            let held = load(&open(&cut).unwrap(), "head").unwrap();
            assert!(held.len() >= acknowledged, "seed {seed}, step {step}");
            assert_eq!(held, entries(0..held.len() as u32, 0));
        }
    }
}
