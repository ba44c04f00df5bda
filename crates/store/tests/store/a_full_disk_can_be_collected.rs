//! A full disk gives a clear error, loses nothing, and leaves a way out.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use larch_store::{Disk, Error, MemoryDisk, Store};

use crate::hooked_disk::HookedDisk;
use crate::support::*;

#[test]
fn whatever_filled_it() {
    for keys_per_save in [3, 40, 600] {
        for room in (150..700).step_by(23) {
            let (disk, store) = new_store();
            disk.set_capacity(Some(disk.used_bytes() + room * 1024));
            let mut expected = Contents::new();
            let error = (0..).find_map(|version| {
                let edits = entries(0..keys_per_save, version);
                save(&store, "head", &edits).map(|_| expected = edits).err()
            });
            assert!(matches!(error, Some(Error::Full)), "{error:?}");

            // Another program takes whatever is left.
            disk.set_capacity(Some(disk.used_bytes()));
            let collector = open(&disk).unwrap();
            assert_eq!(load(&collector, "head").unwrap(), expected);
            drop(store);
            assert!(collector.collect().unwrap().freed_bytes > 0);
            save(&collector, "small", &entries(0..3, 0)).unwrap();
            disk.crash(room);
            assert_eq!(load(&open(&disk).unwrap(), "head").unwrap(), expected);
        }
    }
}

#[test]
fn live_data_can_be_let_go() {
    for keys in [10, 400] {
        let (disk, store) = new_store();
        disk.set_capacity(Some(disk.used_bytes() + (900 << 10)));
        let saved =
            (0..).take_while(|n| save(&store, &format!("tag/{n}"), &entries(0..keys, *n)).is_ok()).count();
        disk.set_capacity(Some(disk.used_bytes()));
        // Every other one, so that segments must be rewritten and not just removed.
        let mut batch = larch_store::Batch::default();
        (0..saved).step_by(2).take(30).for_each(|n| batch.remove(format!("tag/{n}")));
        store.session().unwrap().commit(batch).unwrap();
        assert!(store.collect().unwrap().freed_bytes > 30 << 10);
        assert_eq!(load(&store, "tag/1").unwrap(), entries(0..keys, 1));
        assert_sound(&store);
    }
}

/// All its data and all its garbage are in the one log, which must be rewritten.
#[test]
fn a_store_of_a_few_megabytes() {
    for (versions, least_freed) in [(1, 0), (3, 1 << 20), (4, 2 << 20)] {
        let disk = MemoryDisk::new();
        let store = Store::create(Arc::new(disk.clone()), Path::new(DIR)).unwrap();
        (0..versions).for_each(|version| _ = save(&store, "head", &entries(0..6000, version)).unwrap());
        disk.set_capacity(Some(disk.used_bytes()));
        assert!(store.collect().unwrap().freed_bytes >= least_freed);
        assert_eq!(load(&store, "head").unwrap(), entries(0..6000, versions - 1));
    }
}

#[test]
fn garbage_that_is_long_gone_keeps_no_room_in_reserve() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(24 << 20));
    let store = Store::create(Arc::new(disk.clone()), Path::new(DIR)).unwrap();
    for version in 0..80 {
        save(&store, "head", &entries(0..6000, version)).unwrap();
        if version % 4 == 3 {
            store.collect().unwrap();
        }
    }
    // Another program takes whatever is left.
    disk.set_capacity(Some(disk.used_bytes()));
    store.collect().unwrap();
    assert!(disk.used_bytes() < 4 << 20, "{}", disk.used_bytes());
    assert_eq!(load(&store, "head").unwrap(), entries(0..6000, 79));
}

#[test]
fn what_a_borrower_left_is_paid_back_before_writers_get_room() {
    let disk = MemoryDisk::new();
    let store = Store::create(Arc::new(disk.clone()), Path::new(DIR)).unwrap();
    (0..12).for_each(|n| _ = save(&store, &format!("tag/{n}"), &entries(0..6000, n)).unwrap());
    store.collect().unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    let reserved = || store.borrow_reserve().unwrap().bytes();
    let (before, room) = (reserved(), store.borrow_reserve().unwrap());
    let saved = (20..).take_while(|n| save(&store, "head", &entries(0..600, *n)).is_ok()).count();
    drop(room);
    assert!(saved > 1 && reserved() < before / 4, "{saved}");
    store.collect().unwrap();
    assert!(reserved() > before / 2, "{} of {before}", reserved());
}

#[test]
fn room_that_one_thread_has_borrowed_is_of_no_use_to_another() {
    let disk = MemoryDisk::new();
    let store = Store::create(Arc::new(disk.clone()), Path::new(DIR)).unwrap();
    (0..12).for_each(|n| _ = save(&store, &format!("tag/{n}"), &entries(0..6000, n)).unwrap());
    disk.set_capacity(Some(disk.used_bytes()));
    let saves = |first| {
        (first..first + 100).take_while(|n| save(&store, "head", &entries(0..600, *n)).is_ok()).count()
    };
    let by_another_thread = |first| std::thread::scope(|scope| scope.spawn(|| saves(first)).join().unwrap());
    saves(100);
    let _room = store.borrow_reserve_for_this_thread().unwrap();
    assert_eq!(by_another_thread(200), 0);
    assert!(saves(300) > 1);
    disk.set_capacity(None);
    assert_eq!(by_another_thread(400), 100);
}

#[test]
fn saves_go_on_beside_a_collection_as_soon_as_room_comes_back() {
    let (disk, writer) = new_store();
    (0..12).for_each(|n| _ = save(&writer, &format!("tag/{}", n / 3), &entries(0..400, n)).unwrap());
    let (full, outcomes) = (disk.clone(), Arc::new(OnceLock::new()));
    let noted = outcomes.clone();
    let hooked = HookedDisk::before_removals(disk.clone(), move || {
        if full.file_len(&Path::new(DIR).join("reserve")).unwrap() == 0 {
            noted.get_or_init(|| {
                let while_full = save(&writer, "head", &entries(0..4000, 20)).is_ok();
                full.set_capacity(None);
                [while_full, save(&writer, "head", &entries(0..4000, 21)).is_ok()]
            });
        }
    });
    let collector = Store::open_with(hooked, Path::new(DIR), TINY).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    collector.collect().unwrap();
    assert_eq!(outcomes.get(), Some(&[false, true]));
    assert_eq!(load(&collector, "head").unwrap(), entries(0..4000, 21));
}

#[test]
fn room_that_one_process_has_borrowed_is_of_no_use_to_another() {
    let disk = MemoryDisk::new();
    let store = Store::create(Arc::new(disk.clone()), Path::new(DIR)).unwrap();
    (0..12).for_each(|n| _ = save(&store, &format!("tag/{n}"), &entries(0..6000, n)).unwrap());
    let other = Store::open(Arc::new(disk.clone()), Path::new(DIR)).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    let saves = |store: &Store, first| {
        (first..first + 100).take_while(|n| save(store, "head", &entries(0..600, *n)).is_ok()).count()
    };
    saves(&other, 100);
    let _room = store.borrow_reserve().unwrap();
    assert_eq!(saves(&other, 200), 0);
    assert!(saves(&store, 300) > 1);
    disk.set_capacity(None);
    assert_eq!(saves(&other, 400), 100);
}
