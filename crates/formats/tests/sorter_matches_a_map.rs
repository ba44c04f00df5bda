//! Whatever the order, the sizes and the number of runs, the sorter gives what a map would hold.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;

use larch_formats::Sorter;
use larch_tree::{Edit, MAX_KEY};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn check(memory: usize, edits: impl Iterator<Item = Edit>) {
    let dir = tempfile::tempdir().unwrap();
    let mut sorter = Sorter::with_memory(dir.path(), memory);
    let mut model = BTreeMap::new();
    for edit in edits {
        model.insert(edit.key.clone(), edit.value.clone());
        sorter.push(edit).unwrap();
    }
    let sorted = sorter.finish().unwrap().map(|edit| edit.map(|edit| (edit.key, edit.value)).unwrap());
    assert!(sorted.eq(model));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

fn edit(random: &mut ChaCha8Rng, key: Vec<u8>) -> Edit {
    let length = if random.random_ratio(1, 100) {
        random.random_range(8000..9000)
    } else {
        random.random_range(0..90)
    };
    let value = random.random_ratio(9, 10).then(|| vec![random.random(); length].into());
    Edit { key: key.into(), value }
}

#[test]
fn random_keys_with_many_repeats() {
    for (seed, memory) in [30_000, 300_000, 4 << 20, 320 << 20].into_iter().enumerate() {
        for distinct in [1, 50, 1_000_000] {
            let mut random = ChaCha8Rng::seed_from_u64(seed as u64);
            check(
                memory,
                (0..30_000).map(|_| {
                    let key = format!("parcel/{}", random.random_range(0..distinct));
                    edit(&mut random, key.into())
                }),
            );
        }
    }
}

#[test]
fn keys_that_differ_only_in_length_or_far_from_their_start() {
    let mut random = ChaCha8Rng::seed_from_u64(7);
    check(
        600_000,
        (0..10_000).map(|_| {
            let mut key = vec![0; random.random_range(0..=MAX_KEY)];
            key.last_mut().into_iter().for_each(|last| *last = random.random_range(0..2));
            edit(&mut random, key)
        }),
    );
}

#[test]
fn ascending_descending_and_sawtooth_input() {
    for order in [|i| i, |i| 99_999 - i, |i| i % 17_000] as [fn(u32) -> u32; 3] {
        let mut random = ChaCha8Rng::seed_from_u64(3);
        check(900_000, (0..50_000).map(|i| edit(&mut random, order(i).to_be_bytes().into())));
    }
}

#[test]
fn nothing_in_gives_nothing_out() {
    check(1000, std::iter::empty());
}

#[test]
fn small_input_needs_no_directory() {
    let mut sorter = Sorter::new("/no/such/directory".as_ref());
    sorter.push(Edit::put("a", "1")).unwrap();
    assert!(sorter.push(Edit::put(vec![0; MAX_KEY + 1], "")).is_err());
    assert_eq!(sorter.finish().unwrap().count(), 1);
}

/// Runs and values are long enough here for space to be given back beside data that is still needed.
#[test]
fn values_that_do_not_compress() {
    let mut random = ChaCha8Rng::seed_from_u64(11);
    check(
        9 << 20,
        (0..5_000).map(|i| {
            let mut value = vec![0; if i % 1500 == 7 { 1_200_000 } else { random.random_range(0..8300) }];
            random.fill(&mut value[..]);
            Edit::put(random.random::<u16>().to_be_bytes().to_vec(), value)
        }),
    );
}
