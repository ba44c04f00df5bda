//! Records behave as an ordered map with snapshots, through folds, rotations, collections and reopening.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use larch_store::{Batch, Error, MemoryDisk, Record, Session, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

type Model = BTreeMap<Bytes, Record>;

fn check(session: &Session, model: &Model, rng: &mut impl Rng) {
    let prefix = format!("{}/", rng.random_range(0..5));
    let start = format!("{}/{}", rng.random_range(0..5), rng.random_range(0..400));
    let scanned: Vec<_> =
        session.scan_from(prefix.as_bytes(), start.as_bytes()).map(Result::unwrap).collect();
    let mut expected: Vec<_> = model.clone().into_iter().collect();
    assert_eq!(session.scan(b"").map(Result::unwrap).collect::<Vec<_>>(), expected);
    expected.retain(|(name, _)| name.starts_with(prefix.as_bytes()) && **name >= *start.as_bytes());
    assert_eq!(scanned, expected);
    assert_eq!(session.get(start.as_bytes()).unwrap().as_ref(), model.get(start.as_bytes()));
}

#[test]
fn random_batches_from_two_processes_match_a_map() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (disk, first) = new_store();
    let mut stores = [first, open(&disk).unwrap()];
    let mut model = Model::new();
    let mut snapshots = Vec::new();
    for step in 1..=400 {
        let mut batch = Batch::default();
        for _ in 0..[1, 3, 20, 300][rng.random_range(0..4)] {
            let name = Bytes::from(format!("{}/{}", rng.random_range(0..5), rng.random_range(0..400)));
            if rng.random_bool(0.3) {
                batch.remove(&name);
                model.remove(&name);
            } else {
                let record = data(step.to_string().repeat(if rng.random_bool(0.01) { 3000 } else { 3 }));
                batch.set(&name, record.clone());
                model.insert(name, record);
            }
        }
        stores[rng.random_range(0..2)].session().unwrap().commit(batch).unwrap();
        let store = &mut stores[rng.random_range(0..2)];
        assert_eq!(store.sequence().unwrap(), step);
        check(&store.session().unwrap(), &model, rng);
        match rng.random_range(0..20) {
            0 => *store = open(&disk).unwrap(),
            1 => _ = store.collect().unwrap(),
            2 => snapshots.push((store.session().unwrap(), model.clone())),
            _ => {}
        }
    }
    snapshots.iter().for_each(|(session, model)| check(session, model, rng));
    disk.crash(1);
    check(&open(&disk).unwrap().session().unwrap(), &model, rng);
}

#[test]
fn an_expectation_is_checked_against_the_newest_state() {
    let (disk, store) = new_store();
    let stale = store.session().unwrap();
    set(&open(&disk).unwrap().session().unwrap(), "head", data("theirs")).unwrap();

    let attempt = |expected| {
        let mut batch = Batch::default();
        batch.expect("head", expected);
        batch.set("head", data("ours"));
        batch.set("other", data("ours"));
        stale.commit(batch)
    };
    assert!(matches!(attempt(None), Err(Error::Changed { name }) if name == "head"));
    assert_eq!(store.session().unwrap().get(b"other").unwrap(), None);
    attempt(Some(data("theirs"))).unwrap();
    assert_eq!(stale.get(b"head").unwrap(), None);
    assert_eq!(store.session().unwrap().get(b"head").unwrap(), Some(data("ours")));
}

#[test]
fn a_tree_from_another_live_session_can_be_built_on_and_committed() {
    let (disk, store) = new_store();
    let (bulk, small) = (store.session().unwrap(), store.session().unwrap());
    let tree = write(&bulk, larch_tree::Tree::EMPTY, &entries(0..200, 1)).unwrap();
    let tree = write(&small, tree, &entries(0..1, 2)).unwrap();
    set(&store.session().unwrap(), "head", holding(tree)).unwrap();
    for seed in 0..20 {
        let disk = disk.copy();
        disk.crash(seed);
        assert_eq!(load(&open(&disk).unwrap(), "head").unwrap().len(), 200);
    }
}

#[test]
fn oversized_names_and_records_are_refused() {
    let (_, store) = new_store();
    let session = store.session().unwrap();
    assert!(matches!(set(&session, &"n".repeat(1025), data("")), Err(Error::TooLarge { .. })));
    let huge = Record { trees: Vec::new(), data: vec![0; 64 << 20].into() };
    assert!(matches!(set(&session, "n", huge), Err(Error::TooLarge { .. })));
    assert_eq!(store.sequence().unwrap(), 0);
}

#[test]
fn creating_twice_and_opening_nothing_are_refused() {
    let disk = MemoryDisk::new();
    assert!(matches!(open(&disk), Err(Error::NotAStore(_))));
    assert!(disk.files().is_empty());
    set(&create(&disk).session().unwrap(), "kept", data(1)).unwrap();
    assert!(matches!(Store::create(Arc::new(disk.clone()), Path::new(DIR)), Err(Error::Exists(_))));
    assert_eq!(open(&disk).unwrap().sequence().unwrap(), 1);
}
