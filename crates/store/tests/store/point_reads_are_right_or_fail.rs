//! A key is found alike in the cache, in a packed leaf and in a fresh one, and damage never changes an answer.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Disk, MemoryDisk, Options, Store};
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
    let versions = [entries(0..900, 0), entries(300..1200, 1), entries(0..600, 2)];
    for (name, contents) in ["a", "b", "c"].iter().zip(&versions) {
        save(&store, name, contents).unwrap();
    }
    // So few shortcuts that keys share them.
    let store = Store::open_with(Arc::new(disk), Path::new(DIR), Options { cache_bytes: 9 << 20, ..TINY });
    let (session, keys) = (&store.unwrap().session().unwrap(), &entries(0..1300, 0));
    std::thread::scope(|scope| {
        for (name, contents) in ["a", "b", "c"].iter().zip(&versions) {
            let (tree, mut buffer) = (tree_of(session, name).unwrap(), Vec::new());
            scope.spawn(move || {
                for key in keys.keys().flat_map(|key| [key; 2]).cycle().take(200_000) {
                    let value = tree.get_into(session, key, &mut buffer).unwrap();
                    assert_eq!(value, contents.get(key).map(|value| &value[..]));
                }
            });
        }
    });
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
