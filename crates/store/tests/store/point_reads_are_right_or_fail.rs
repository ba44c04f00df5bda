//! A key is found alike in the cache, in a packed leaf and in a fresh one, and damage never changes an answer.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use larch_store::{Disk, MemoryDisk, Options, Store};
use larch_tree::Edit;
use larch_workload::{Kind, Workload};
use rand::{Rng, SeedableRng};

use crate::support::*;

/// None, one that is soon full and keeps only some segments' rows, and one that holds everything.
const CACHES: [u64; 3] = [0, 200 << 10, 64 << 20];

/// Leaves of every packing, and one with a large value.
fn filled() -> (MemoryDisk, Contents) {
    let (disk, store) = new_store();
    let parcels = Workload::new(Kind::Scattered, 4000, 1).records(0..4000);
    let mut contents = entries(0..1000, 0);
    contents.extend(parcels.map(|(key, value)| (key.into(), value.into())));
    contents.extend(notes(3000, 0));
    contents.insert("large".into(), entries(0..200, 1).into_values().flatten().collect());
    save(&store, "head", &contents).unwrap();
    store.collect().unwrap();
    (disk, contents)
}

/// Reads every key, and an absent one beside it, in a scattered order. Returns how many reads failed.
fn failures(disk: &MemoryDisk, cache_bytes: u64, contents: &Contents) -> usize {
    let store = Store::open_with(Arc::new(disk.clone()), Path::new(DIR), Options { cache_bytes, ..TINY });
    let session = store.unwrap().session().unwrap();
    let tree = tree_of(&session, "head").unwrap();
    let keys = Vec::from_iter(contents.keys().flat_map(|key| [key.to_vec(), [key, &b"\0"[..]].concat()]));
    let scattered = (0..keys.len()).map(|index| &keys[index * 7919 % keys.len()]);
    let checked = scattered
        .map(|key| tree.get(&session, key).map(|value| assert_eq!(value.as_ref(), contents.get(&key[..]))));
    checked.filter_map(Result::err).map(|error| assert!(larch_store::Error::from(error).is_damage())).count()
}

#[test]
fn every_size_of_cache_gives_the_same_answers() {
    let (disk, contents) = filled();
    assert_eq!(CACHES.map(|cache| failures(&disk, cache, &contents)), [0; 3]);
}

#[test]
fn threads_that_read_the_same_keys_in_different_versions_get_each_its_own() {
    let (disk, store) = new_store();
    let base = entries(0..70_000, 0);
    save(&store, "base", &base).unwrap();
    // Versions that share most leaves, in a cache that is too small for them and so keeps hot keys.
    let store = Store::open_with(Arc::new(disk), Path::new(DIR), Options { cache_bytes: 10 << 20, ..TINY });
    let (session, base) = (&store.unwrap().session().unwrap(), &base);
    std::thread::scope(|scope| {
        for version in 1..4 {
            let mut edits = BTreeMap::from_iter(
                entries((0..70_000).step_by(70), version).into_iter().map(|(key, value)| (key, Some(value))),
            );
            edits.values_mut().skip(version as usize).step_by(5).for_each(|value| *value = None);
            let sorted = edits.clone().into_iter().map(|(key, value)| Ok(Edit { key, value }));
            let tree = tree_of(session, "base").unwrap().apply(session, sorted).unwrap();
            scope.spawn(move || {
                let (mut rng, mut buffer) = (rand_chacha::ChaCha8Rng::seed_from_u64(version), Vec::new());
                for _ in 0..200_000 {
                    let rank = 70_000f64.powf(rng.random()) as u64;
                    let key = format!("key/{:08}", rank * 7919 % 70_000);
                    let expected = edits.get(key.as_bytes()).map_or(base.get(key.as_bytes()), Option::as_ref);
                    let value = tree.get_into(session, key.as_bytes(), &mut buffer).unwrap();
                    assert_eq!(value, expected.map(|value| &value[..]));
                }
            });
        }
    });
}

#[test]
fn a_read_that_may_not_wait_gives_only_what_is_in_memory() {
    let (disk, contents) = filled();
    let store =
        Store::open_with(Arc::new(disk), Path::new(DIR), Options { cache_bytes: 64 << 20, ..TINY }).unwrap();
    let (session, (key, value)) = (store.session().unwrap(), contents.first_key_value().unwrap());
    let tree = tree_of(&session, "head").unwrap();
    assert!(tree.get(&session.at_once(), key).is_err());
    assert_eq!(tree.get(&session, key).unwrap().as_ref(), Some(value));
    assert_eq!(tree.get(&session.at_once(), key).unwrap().as_ref(), Some(value));
}

#[test]
fn a_session_that_may_not_wait_never_lacks_a_commit_of_another_process() {
    let (disk, writer) = new_store();
    let reader = Store::open_with(Arc::new(disk), Path::new(DIR), TINY).unwrap();
    for version in 0..40 {
        save(&writer, "head", &entries(0..30, version)).unwrap();
        assert!(reader.session_at_once().is_none());
        let sequence = reader.sequence().unwrap();
        assert_eq!(reader.session_at_once().unwrap().sequence(), sequence);
    }
}

#[test]
fn a_flipped_byte_fails_the_same_keys_however_their_leaf_is_read() {
    let ((disk, contents), mut harmful) = (filled(), 0);
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for path in segments(&disk).split_last().unwrap().1 {
        let disk = disk.copy();
        disk.flip(path, rng.random_range(0..disk.file_len(path).unwrap()) as _).unwrap();
        let failed = CACHES.map(|cache| failures(&disk, cache, &contents));
        assert_eq!(failed, [failed[0]; 3]);
        harmful += usize::from(failed[0] > 0);
    }
    assert!(harmful >= 2, "{harmful}");
}
