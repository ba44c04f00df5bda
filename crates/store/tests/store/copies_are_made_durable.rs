//! Nothing is confirmed on files that another program has copied and not synced.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Access, Disk, MemoryDisk, Store};

use crate::support::*;

/// As `cp -a` leaves it.
fn unsynced_copy(from: &MemoryDisk) -> MemoryDisk {
    let disk = MemoryDisk::new();
    for path in from.files() {
        disk.create_dir_all(path.parent().unwrap()).unwrap();
        disk.open(&path, Access::CreateNew)
            .unwrap()
            .write_at(&from.read(&path, u64::MAX).unwrap(), 0)
            .unwrap();
    }
    disk
}

#[test]
fn a_restored_store_and_its_first_commit_survive_a_power_cut() {
    let (original, store) = new_store();
    save(&store, "head", &entries(0..2000, 0)).unwrap();
    for seed in 0..8 {
        let disk = unsynced_copy(&original);
        set(&open(&disk).unwrap().session().unwrap(), "new", data(1)).unwrap();
        let syncs = disk.syncs();
        open(&disk).unwrap();
        assert_eq!(disk.syncs(), syncs, "the files are synced only once");
        disk.crash(seed);
        let store = open(&disk).unwrap();
        assert_eq!(store.session().unwrap().get(b"new").unwrap(), Some(data(1)));
        assert_eq!(load(&store, "head").unwrap(), entries(0..2000, 0));
    }
}

#[test]
fn a_store_whose_seed_was_just_copied_survives_a_power_cut() {
    let (original, store) = new_store();
    let tree = save(&store, "head", &entries(0..2000, 0)).unwrap();
    for seed in 0..8 {
        let (disk, copy) = (unsynced_copy(&original), Path::new("/copy"));
        Store::adopt(Arc::new(disk.clone()), Path::new(DIR), copy, &[tree], b"base").unwrap();
        disk.crash(seed);
        assert_eq!(load(&Store::open(Arc::new(disk), copy).unwrap(), "base").unwrap(), entries(0..2000, 0));
    }
}
