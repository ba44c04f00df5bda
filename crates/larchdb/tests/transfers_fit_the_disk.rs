//! A van with little room sends all of its work, takes what fits, and says what does not.
#![allow(clippy::unwrap_used)]

mod support;

use std::ops::Range;

use larch_store::MemoryDisk;
use larchdb::bundle::Scope;
use larchdb::sync::{Event, NoDelta};
use larchdb::{Edit, ErrorKind, KeyRange, Replica};
use support::*;

const MIB: u64 = 1 << 20;

fn leave_free(disk: &MemoryDisk, bytes: u64) {
    disk.set_capacity(Some(disk.used_bytes() + bytes));
}

fn photos(numbers: Range<usize>) -> impl Iterator<Item = Edit> {
    numbers.map(|n| Edit::put(format!("photo/{n:03}"), noise(n, MIB as usize)))
}

fn photos_at(replica: &Replica) -> u64 {
    main_of(replica).count(KeyRange::prefix(b"photo/")).unwrap()
}

/// Merges the edits, and waits until vans can have them.
fn publish(fleet: &Fleet, witness: &Replica, edits: impl Iterator<Item = Edit>) {
    home(&fleet.depot).save(edits).unwrap();
    fleet.sync(witness);
}

#[test]
fn work_that_is_larger_than_the_free_room_is_delivered() {
    for (is_sealed, way) in itertools::iproduct!([false, true], ["sync", "serve", "bundle"]) {
        let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
        let van = fleet.van_on("van-1", &disk);
        home(&van).put(key(1), "earlier").unwrap();
        home(&van).commit("").unwrap();
        home(&van).save(photos(0..24).chain([Edit::put(key(2), "new"), Edit::delete(key(3))])).unwrap();
        is_sealed.then(|| home(&van).commit("").unwrap());
        van.gc().unwrap();
        leave_free(&disk, MIB);
        let _served = (way == "serve").then(|| serve(&van, &[&fleet.served.address]));
        if way == "sync" {
            assert!(
                van.sync(&fleet.served.address)
                    .err()
                    .is_none_or(|it| it.to_string().contains("was delivered"))
            );
        } else if way == "bundle" {
            let mut bundle = Vec::new();
            van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
            fleet.depot.apply_bundle(&bundle[..]).unwrap();
        }
        eventually("the photos are home", || photos_at(&fleet.depot) == 24);
        assert_eq!(main_of(&fleet.depot).root(), home(&van).snapshot().unwrap().root(), "{is_sealed} {way}");
    }
}

#[test]
fn a_step_that_cannot_fit_is_named_once_and_takes_no_room() {
    let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
    let (van, witness) = (fleet.van_on("van-1", &disk), fleet.van("van-2"));
    leave_free(&disk, 10 * MIB);
    publish(&fleet, &witness, photos(0..14));
    let error = van.sync(&fleet.served.address).unwrap_err();
    assert!(error.kind() == ErrorKind::Disk && error.to_string().contains("MiB free"), "{error}");

    let served = serve(&van, &[&fleet.served.address]);
    let is_failure = |event: &Event| matches!(event, Event::Failed { .. });
    assert!(format!("{:?}", served.events.iter().find(is_failure)).contains("MiB free"));
    for n in 0..3 {
        home(&van).put(key(n), noise(n, 500_000)).unwrap();
        home(&van).commit("").unwrap();
        eventually("the crew's work is home", || {
            main_of(&fleet.depot).get(key(n)).unwrap().unwrap().len() > 100
        });
    }
    assert_eq!(served.events.try_iter().filter(is_failure).count(), 0);

    publish(&fleet, &witness, photos(0..14).map(|edit| Edit::delete(edit.key)));
    eventually("the van is current", || main_of(&van).root() == main_of(&fleet.depot).root());
}

#[test]
fn a_partial_download_gives_way_to_a_full_disk() {
    let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
    let (van, witness) = (fleet.van_on("van-1", &disk), fleet.van("van-2"));
    publish(&fleet, &witness, photos(0..30));
    van.gc().unwrap();
    let before = disk.used_bytes();
    van.sync(&cut_after(&fleet.served.address, [u64::MAX, 25 * MIB])).unwrap_err();
    van.gc().unwrap();
    assert!(disk.used_bytes() > before + 20 * MIB, "with room, the download is kept");
    leave_free(&disk, 0);
    van.gc().unwrap();
    home(&van).save(photos(100..108)).unwrap();
}

const RECORDS: usize = 100_000;

fn records(numbers: impl Iterator<Item = usize>, edition: usize) -> impl Iterator<Item = Edit> {
    numbers.map(move |n| Edit::put(key(n), noise(edition * RECORDS + n, 300)))
}

/// A fleet with 30 MB of records, a van with so many MiB free, and one with plenty.
fn fleet_with_records(free_mib: u64) -> (Fleet, MemoryDisk, Replica, Replica) {
    let (fleet, disk) = (Fleet::with_keys(0), MemoryDisk::new());
    home(&fleet.depot).save(records(0..RECORDS, 0)).unwrap();
    let (van, witness) = (fleet.van_on("van-1", &disk), fleet.van("van-2"));
    van.gc().unwrap();
    leave_free(&disk, free_mib * MIB);
    (fleet, disk, van, witness)
}

#[test]
fn a_new_edition_comes_as_trees_where_its_delta_does_not_fit_beside_it() {
    let (fleet, _disk, van, witness) = fleet_with_records(48);
    publish(&fleet, &witness, records((0..RECORDS).filter(|n| n % 10 < 7), 1));
    fleet.sync(&van);
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
    assert_eq!(van.status().unwrap().tree_comparisons.unwrap().reason, NoDelta::NoRoom);
}

#[test]
fn an_edition_that_fits_in_no_form_is_tried_once_and_comes_when_there_is_room() {
    let (fleet, disk, van, witness) = fleet_with_records(20);
    publish(&fleet, &witness, records((0..RECORDS).step_by(4), 1));
    let before = disk.used_bytes();
    assert!(van.sync(&fleet.served.address).unwrap_err().to_string().contains("MiB free"));
    assert!(disk.used_bytes() < before + 4 * MIB);
    let error = van.sync(&cut_after(&fleet.served.address, [u64::MAX, 100_000])).unwrap_err();
    assert_eq!(van.status().unwrap().tree_comparisons.unwrap().counts[&NoDelta::NoRoom], 1, "{error}");
    leave_free(&disk, 100 * MIB);
    fleet.sync(&van);
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_van_that_was_away_is_given_steps_that_fit() {
    let (fleet, _disk, van, witness) = fleet_with_records(34);
    for night in 1..=16 {
        // Half go to the same keys each night, so one direct step would save bytes.
        let scattered = (night * 11..RECORDS).step_by(190);
        publish(&fleet, &witness, records(scattered.chain(0..1000), night));
    }
    fleet.sync(&van);
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
    assert_eq!(van.status().unwrap().tree_comparisons, None);
}

#[test]
fn a_large_commit_that_fitted_does_not_shut_its_author_out() {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
    let van = fleet.van("van-1");
    home(&van).save(photos(0..20)).unwrap();
    leave_free(&disk, 100 * MIB);
    fleet.sync(&van);
    // As after a collection. The commit was counted as 80 MiB.
    leave_free(&disk, 60 * MIB);
    home(&van).put("note", "x").unwrap();
    fleet.sync(&van);
    assert_eq!(text(&main_of(&fleet.depot), "note").unwrap(), "x");
}

#[test]
fn one_van_cannot_fill_a_depot() {
    // With no room of its own, the van sends trees, whose size the depot is not told.
    for is_van_full in [false, true] {
        let (disk, vans_disk) = (MemoryDisk::new(), MemoryDisk::new());
        let depot = in_memory(&disk);
        let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
        let (faulty, honest) = (fleet.van_on("van-1", &vans_disk), fleet.van("van-2"));
        for n in 0..6 {
            home(&faulty).save(photos(n * 8..n * 8 + 8)).unwrap();
            home(&faulty).commit("").unwrap();
        }
        leave_free(&disk, 100 * MIB);
        is_van_full.then(|| leave_free(&vans_disk, 0));
        let error = faulty.sync(&fleet.served.address).unwrap_err();
        assert!(error.to_string().contains("depot-1 has no room for commit"), "{is_van_full} {error}");
        assert!(photos_at(&fleet.depot) <= 24);
        home(&honest).put(key(1), noise(1, 1 << 20)).unwrap();
        fleet.sync(&honest);

        [disk, vans_disk].iter().for_each(|disk| disk.set_capacity(None));
        fleet.sync(&faulty);
        assert_eq!(photos_at(&fleet.depot), 48);
    }
}
