//! A van keeps the values that its saves replaced until mainline has their commit. They then give way to new work.
#![allow(clippy::unwrap_used)]

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use larch_store::MemoryDisk;
use larchdb::{Edit, ErrorKind, Replica};

use crate::support::*;

const MIB: usize = 1 << 20;

fn leave_free(disk: &MemoryDisk, bytes: usize) {
    disk.set_capacity(Some(disk.used_bytes() + bytes as u64));
}

/// Its one commit changes little, and carries 12 MiB of replaced values.
fn van_with_replaced_values(fleet: &Fleet) -> (Replica, MemoryDisk) {
    let disk = MemoryDisk::new();
    let van = fleet.van_on("van", &disk);
    for version in 0..48 {
        home(&van).put("photo", noise(version, MIB / 4)).unwrap();
    }
    home(&van).commit("").unwrap();
    // Undo gives way first, and must not be what makes room later.
    leave_free(&disk, 0);
    (0..2).for_each(|_| _ = van.gc().unwrap());
    disk.set_capacity(None);
    (van, disk)
}

fn publish_mib(fleet: &Fleet, mib: usize) {
    let maps = (0..mib).map(|n| Edit::put(format!("map/{n:02}"), noise(100 + n, MIB)));
    home(&fleet.depot).save(maps).unwrap();
    fleet.sync(&fleet.van("witness"));
}

fn assert_has_room_again(van: &Replica) {
    home(van).put("next day", noise(200, 3 * MIB)).unwrap();
    assert_eq!(main_of(van).get("photo").unwrap().unwrap(), noise(47, MIB / 4));
}

#[test]
fn once_they_are_in_mainline() {
    let fleet = Fleet::with_keys(3).without_review();
    let (van, disk) = van_with_replaced_values(&fleet);
    fleet.sync(&van);
    // The commit's delta goes first.
    leave_free(&disk, 0);
    van.gc().unwrap();
    leave_free(&disk, 0);
    assert_has_room_again(&van);
    assert_eq!(van.status().unwrap().missing_copies.given_up, 1);
}

#[test]
fn although_they_went_as_trees_for_want_of_room() {
    // Pinning served trees may fail on a tight disk. Every round must free the room, and one must have had a pin.
    let was_pinned = |_| {
        let fleet = Fleet::with_keys(3).without_review();
        let (van, disk) = van_with_replaced_values(&fleet);
        // That is too little for the commit's delta, and enough that nothing gives way yet.
        leave_free(&disk, 24 * MIB);
        fleet.sync(&van);
        leave_free(&disk, 0);
        let store = larch_store::Store::open(std::sync::Arc::new(disk.clone()), van.dir()).unwrap();
        let was_pinned = store.session().unwrap().scan(b"pin/serve/").next().is_some();
        assert_has_room_again(&van);
        was_pinned
    };
    assert!((0..5).any(was_pinned), "no tree was served");
}

#[test]
fn to_the_mainline_that_frees_them_in_a_sync() {
    for (free, news) in [(0, 0), (0, 1), (MIB / 2, 2)] {
        let fleet = Fleet::with_keys(3).without_review();
        let (van, disk) = van_with_replaced_values(&fleet);
        publish_mib(&fleet, news);
        leave_free(&disk, free);
        van.sync(&fleet.served.address).unwrap_or_else(|error| panic!("{free} {news}: {error}"));
        assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
        assert_has_room_again(&van);
    }
}

#[test]
fn to_the_mainline_that_frees_them_on_a_served_van() {
    for (free, news) in [(0, 0), (0, 1), (MIB / 2, 2)] {
        let fleet = Fleet::with_keys(3).without_review();
        let (van, disk) = van_with_replaced_values(&fleet);
        publish_mib(&fleet, news);
        leave_free(&disk, free);
        let _served = serve(&van, &[&fleet.served.address]);
        eventually("the crew's branch is on the mainline with its commit", || {
            home(&van).snapshot().unwrap().root() == main_of(&fleet.depot).root()
                && main_of(&van).get("photo").unwrap().is_some()
        });
        // The server's own readers may keep the room for a moment.
        eventually("the van has room again", || home(&van).put("next day", noise(200, 3 * MIB)).is_ok());
    }
}

#[test]
fn a_mainline_that_cannot_fit_leaves_the_reserve_for_the_next_try() {
    let fleet = Fleet::with_keys(3).without_review();
    let (van, disk) = van_with_replaced_values(&fleet);
    publish_mib(&fleet, 12);
    leave_free(&disk, 0);
    let error = van.sync(&fleet.served.address).unwrap_err();
    assert!(error.kind() == ErrorKind::Disk && error.to_string().contains("was delivered"), "{error}");

    home(&fleet.depot).save((2..12).map(|n| Edit::delete(format!("map/{n:02}")))).unwrap();
    fleet.sync(&fleet.van("second-witness"));
    fleet.sync(&van);
    assert_has_room_again(&van);
}

#[test]
fn although_a_program_on_a_served_van_keeps_retrying_its_saves() {
    for free in [0, MIB / 2] {
        let fleet = Fleet::with_keys(3).without_review();
        let (van, disk) = van_with_replaced_values(&fleet);
        leave_free(&disk, free);
        let seed = AtomicUsize::new(300);
        let save = || home(&van).put("track", noise(seed.fetch_add(1, SeqCst), 200_000)).is_ok();
        while save() {}
        let _served = serve(&van, &[&fleet.served.address]);
        let retry = || {
            eventually("mainline comes", || {
                save();
                main_of(&van).get("photo").unwrap().is_some()
            });
        };
        std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(retry)));
        eventually("the van has room again", || home(&van).put("next day", noise(200, 3 * MIB)).is_ok());
    }
}
