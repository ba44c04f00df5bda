//! With the default settings, collecting a disk that undo has filled makes room.
#![allow(clippy::unwrap_used)]

use crate::support;

use larch_store::{Disk, MemoryDisk};
use larchdb::ErrorKind;
use rand::{RngCore, SeedableRng};
use support::*;

#[test]
fn one_key_overwritten_until_the_disk_is_full_can_be_saved_again() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(24 << 20));
    let replica = in_memory(&disk);
    let (mut random, mut saved) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Vec::new());
    // As under a server, no save collects.
    let store = larch_store::Store::open(std::sync::Arc::new(disk.clone()), "/depot".as_ref()).unwrap();
    let _served = store.lock("serve").unwrap();
    for size in [300_000, 5_000] {
        let mut value = vec![0; size];
        let error = loop {
            random.fill_bytes(&mut value);
            match home(&replica).put("photo", &value) {
                Ok(_) => saved.clone_from(&value),
                Err(error) => break error,
            }
        };
        assert_eq!(error.kind(), ErrorKind::Disk);
    }
    replica.gc().unwrap();
    assert_eq!(main_of(&replica).get("photo").unwrap().unwrap(), saved);
    home(&replica).put("photo", vec![1; 300_000]).unwrap();
}

#[test]
fn so_can_one_that_thousands_of_small_saves_have_filled() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(24 << 20));
    let replica = in_memory(&disk);
    let store = larch_store::Store::open(std::sync::Arc::new(disk.clone()), "/depot".as_ref()).unwrap();
    let _served = store.lock("serve").unwrap();
    let saves = (0..).take_while(|&n| home(&replica).put(key(n % 100), noise(n, 200)).is_ok()).count();
    assert!(saves > 1500, "{saves}");
    replica.gc().unwrap();
    home(&replica).put("photo", noise(0, 4 << 20)).unwrap();
}

#[test]
fn a_replica_that_nothing_serves_collects_before_it_is_full() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(24 << 20));
    let main = home(&in_memory(&disk));
    for number in 0..300 {
        let photo = noise(number, 300_000);
        match number / 100 {
            0 => main.put("photo", photo),
            1 => main.import([Ok(larchdb::Edit::put("photo", photo))]),
            _ => main.transaction(|it| {
                it.put("photo", photo);
                Ok(())
            }),
        }
        .unwrap();
    }
}

#[test]
fn that_collection_does_not_fill_a_disk_whose_data_is_all_needed() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(100 << 20));
    let main = home(&in_memory(&disk));
    for number in 0..70 {
        main.put(key(number), noise(number, 1_000_000)).unwrap();
    }
}

#[test]
fn so_do_tonights_deltas() {
    let disk = MemoryDisk::new();
    let replica = in_memory(&disk);
    let mut photo = vec![0; 1 << 20];
    rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut photo);
    home(&replica).put("photo", photo).unwrap();
    replica.write_bundle(&larchdb::bundle::Scope::Whole, std::io::sink()).unwrap();
    let parcels = || disk.list("/depot/parcels/whole".as_ref()).unwrap().len();
    replica.gc().unwrap();
    assert_eq!(parcels(), 1);

    disk.set_capacity(Some(replica.status().unwrap().usage.disk_bytes + (2 << 20)));
    replica.gc().unwrap();
    assert_eq!(parcels(), 0);
}
