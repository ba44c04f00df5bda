//! A van with little room sends all of its work, takes what fits, and says what does not.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use larch_store::MemoryDisk;
use larchdb::bundle::Scope;
use larchdb::sync::{Event, NoDelta};
use larchdb::{Edit, ErrorKind, Goal, KeyRange, Replica, Settings};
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
            deliver(&fleet, &van);
        } else if way == "bundle" {
            let mut bundle = Vec::new();
            van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
            fleet.depot.apply_bundle(&bundle[..]).unwrap();
        }
        eventually("the photos are home", || photos_at(&fleet.depot) == 24);
        assert_eq!(main_of(&fleet.depot).root(), home(&van).snapshot().unwrap().root(), "{is_sealed} {way}");
    }
}

/// Syncs a van that may have no room for mainline.
fn deliver(fleet: &Fleet, van: &Replica) {
    if let Err(error) = van.sync(&fleet.served.address) {
        assert!(error.to_string().contains("was delivered"), "{error}");
    }
}

#[test]
fn a_local_branch_that_is_larger_than_the_free_room_is_merged_and_delivered() {
    for (is_sealed, has_diverged) in itertools::iproduct!([false, true], [false, true]) {
        let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
        let van = fleet.van_on("van-1", &disk);
        let survey = van.create_branch("survey", van.default_branch()).unwrap();
        survey.save(photos(0..24).chain([1, 2, 3].map(|n| Edit::put(key(n), "survey")))).unwrap();
        is_sealed.then(|| survey.commit("").unwrap());
        if has_diverged {
            publish(&fleet, &van, [Edit::put(key(1), "office"), Edit::delete(key(4))].into_iter());
            home(&van).save([Edit::put(key(2), "home"), Edit::put(key(5), "home")]).unwrap();
        }
        van.gc().unwrap();
        leave_free(&disk, 0);
        let merged = home(&van).merge("survey").unwrap();
        assert_eq!(merged.conflicts(KeyRange::ALL).count(), if has_diverged { 2 } else { 0 });
        deliver(&fleet, &van);
        assert_eq!(photos_at(&fleet.depot), 24);
        assert!(states(&main_of(&fleet.depot)) == states(&merged), "{is_sealed} {has_diverged}");
    }
}

#[test]
fn a_merge_that_fits_from_neither_side_changes_nothing_and_leaves_a_way_out() {
    let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
    let van = fleet.van_on("van-1", &disk);
    van.create_branch("survey", van.default_branch()).unwrap().save(photos(0..20)).unwrap();
    let before = home(&van).save(photos(20..40)).unwrap().root();
    van.gc().unwrap();
    leave_free(&disk, 0);
    assert_eq!(home(&van).merge("survey").unwrap_err().kind(), ErrorKind::Disk);
    assert_eq!(home(&van).snapshot().unwrap().root(), before);
    van.gc().unwrap();
    deliver(&fleet, &van);
    assert_eq!(photos_at(&fleet.depot), 20);
}

#[test]
fn a_branch_that_fills_the_disk_can_be_deleted() {
    let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
    let van = fleet.van_on("van-1", &disk);
    van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    van.create_branch("trial", van.default_branch()).unwrap().save(photos(0..24)).unwrap();
    leave_free(&disk, 0);
    van.delete_branch("trial").unwrap();
    van.gc().unwrap();
    home(&van).save(photos(30..40)).unwrap();
}

#[test]
fn a_van_that_was_moved_to_a_small_disk_sends_its_saves() {
    for free in [0, 20 * MIB] {
        let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
        let van = fleet.van_on("van-1", &disk);
        home(&van).save(photos(0..24).chain([Edit::put(key(1), "new")])).unwrap();
        van.gc().unwrap();
        let small = disk.raw_copy();
        leave_free(&small, free);
        let environment = larchdb::Environment { disk: Arc::new(small.clone()), ..Default::default() };
        let moved = Replica::open_in(environment, van.dir()).unwrap();
        if free > 0 {
            home(&moved).put(key(1), "newer").unwrap();
        }
        deliver(&fleet, &moved);
        let mainline = states(&main_of(&fleet.depot));
        assert_eq!(mainline["photo/023".as_bytes()], [None, Some(noise(23, MIB as usize).into())]);
        let own = if free > 0 { "newer" } else { "new" };
        assert_eq!(mainline[key(1).as_bytes()], [Some(own.into()), Some("value 1".into())]);

        small.set_capacity(None);
        fleet.sync(&moved);
        assert!(states(&home(&moved).snapshot().unwrap()) == mainline);
    }
}

#[test]
fn and_a_merge_that_it_had_not_sent() {
    let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
    let van = fleet.van_on("van-1", &disk);
    van.create_branch("survey", "main").unwrap().save(photos(0..24)).unwrap();
    home(&van).merge("survey").unwrap();
    van.gc().unwrap();
    let small = disk.raw_copy();
    leave_free(&small, 0);
    let environment = larchdb::Environment { disk: Arc::new(small), ..Default::default() };
    deliver(&fleet, &Replica::open_in(environment, van.dir()).unwrap());
    let mainline = states(&main_of(&fleet.depot));
    assert_eq!(mainline["photo/023".as_bytes()], [None, Some(noise(23, MIB as usize).into())]);
}

#[test]
fn a_full_van_sends_a_put_back() {
    let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
    let van = fleet.van_on("van-1", &disk);
    commit_edit(&home(&van), Edit::put(key(1), "a mistake"));
    home(&van).save(photos(0..24).chain([Edit::put(key(1), "value 1")])).unwrap();
    home(&fleet.depot).put(key(1), "office").unwrap();
    van.gc().unwrap();
    leave_free(&disk, 0);
    deliver(&fleet, &van);
    assert_eq!(photos_at(&fleet.depot), 24);
    assert_eq!(states(&main_of(&fleet.depot))[key(1).as_bytes()], [Some("office".into())]);
}

#[test]
fn a_full_van_gives_a_restored_depot_its_earlier_days_too() {
    let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
    let (van, backup) = (fleet.van_on("van-1", &disk), fleet.dir.path().join("backup"));
    fleet.depot.back_up(&backup).unwrap();
    home(&van).put("monday", "work").unwrap();
    fleet.sync(&van);
    home(&van).save(photos(0..16)).unwrap();
    van.gc().unwrap();
    leave_free(&disk, 0);
    let depot = Replica::open(&backup).unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, ..fleet };
    deliver(&fleet, &van);
    assert_eq!(
        (text(&main_of(&fleet.depot), "monday").unwrap(), photos_at(&fleet.depot)),
        ("work".into(), 16)
    );
}

#[test]
fn a_full_van_says_when_its_work_is_stuck_or_only_with_a_neighbour() {
    let (fleet, disk) = (Fleet::with_keys(2000), MemoryDisk::new());
    let (van, neighbour) = (fleet.van_on("van-1", &disk), fleet.van("van-2"));
    let backup = fleet.dir.path().join("backup");
    fleet.depot.back_up(&backup).unwrap();
    van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    home(&van).put("lost", "with the depot").unwrap();
    fleet.sync(&van);
    for (peer, numbers, fate) in
        [(Replica::open(&backup).unwrap(), 0..16, "cannot merge yet"), (neighbour, 16..32, "is no depot")]
    {
        disk.set_capacity(None);
        home(&van).save(photos(numbers)).unwrap();
        van.gc().and_then(|_| van.give_up_all_copies()).and_then(|()| van.gc()).unwrap();
        leave_free(&disk, 0);
        let error = van.sync(&serve(&peer, &[]).address).unwrap_err().to_string();
        assert!(error.contains(fate) && !error.contains("delivered"), "{error}");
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
fn its_room_comes_back_although_a_reader_outlives_the_try() {
    let (fleet, disk, van, witness) = fleet_with_records(20);
    publish(&fleet, &witness, records((0..RECORDS).step_by(4), 1));
    let other_process = larchdb::Environment { disk: Arc::new(disk.process()), ..Default::default() };
    let reading = Replica::open_in(other_process, van.dir()).unwrap();
    let (before, (send, readers)) = (disk.used_bytes(), mpsc::sync_channel(1));
    let once = std::sync::Once::new();
    let observer = Arc::new(move |event| {
        if matches!(event, Event::Copying { .. }) {
            once.call_once(|| send.send(reading.status().unwrap()).unwrap());
        }
    });
    let address = &fleet.served.address;
    std::thread::scope(|scope| {
        let sync = scope.spawn(|| van.sync_observed(address, observer).unwrap_err());
        // It has snapshots, which keep whatever is stored after them.
        let reader = readers.recv().unwrap();
        let collected_to = || van.status().unwrap().usage.live_bytes_at_collection;
        eventually("the try was collected for", || {
            collected_to() != reader.usage.live_bytes_at_collection || sync.is_finished()
        });
        drop(reader);
        assert!(sync.join().unwrap().to_string().contains("MiB free"));
    });
    assert!(disk.used_bytes() < before + 4 * MIB);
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

/// A fleet, and the disk of its depot.
fn fleet_in_memory() -> (Fleet, MemoryDisk) {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    (Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() }, disk)
}

#[test]
fn a_large_commit_that_fitted_does_not_shut_its_author_out() {
    let (fleet, disk) = fleet_in_memory();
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
        let ((fleet, disk), vans_disk) = (fleet_in_memory(), MemoryDisk::new());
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

#[test]
fn junk_of_ever_smaller_sizes_leaves_room_for_a_large_day_once_it_is_reverted() {
    let (fleet, disk) = fleet_in_memory();
    let (honest, mut faulty, mut junk) = (fleet.van("van-1"), fleet.van("van-2"), Vec::new());
    leave_free(&disk, 100 * MIB);
    for (round, size) in [4 << 20, 512 << 10, 50 << 10].into_iter().enumerate() {
        // A refused commit holds up those after it, so each size goes on from a copy without it.
        faulty = loop {
            let copy = fleet.dir.path().join(format!("{round}-{}", junk.len()));
            faulty.back_up(&copy).unwrap();
            let commit = commit_edit(&home(&faulty), Edit::put(key(junk.len()), noise(junk.len(), size)));
            match faulty.sync(&fleet.served.address) {
                Ok(_) => junk.push((commit, size as u64)),
                Err(error) if error.to_string().contains("has no room") => {
                    break Replica::open(copy).unwrap();
                }
                Err(error) => panic!("{error}"),
            }
        };
    }
    // Once it is reverted it is stored five times. The rule lets in at most 11.5 MiB, whenever the depot collects.
    assert!((4 * MIB..12 * MIB).contains(&junk.iter().map(|(_, size)| size).sum()), "{junk:?}");

    // From here the depot does not serve, so it collects only when it is told to.
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    junk.iter().for_each(|(commit, _)| drop(home(&depot).revert(&commit.to_string()).unwrap()));
    depot.integrate().unwrap();
    depot.gc().unwrap();
    let (left, served) = (depot.status().unwrap().usage.free_bytes, serve(&honest, &[]));
    // The honest van catches up first, so that only its own day has to fit.
    disk.set_capacity(None);
    depot.sync(&served.address).unwrap();
    leave_free(&disk, left);
    home(&honest).save(photos(0..8)).unwrap();
    depot.sync(&served.address).unwrap();
    assert_eq!(depot.integrate().unwrap().main.len(), 8);
}

#[test]
fn a_large_import_leaves_its_author_a_share_for_other_work() {
    let (fleet, disk) = fleet_in_memory();
    let van = fleet.van("van-1");
    for (numbers, free) in [(0..20, 100), (20..24, 80)] {
        home(&van).save(photos(numbers)).unwrap();
        leave_free(&disk, free * MIB);
        fleet.sync(&van);
    }
    assert_eq!(photos_at(&fleet.depot), 24);
}

#[test]
fn a_commit_that_left_little_room_does_not_shut_its_author_out() {
    let (fleet, disk) = fleet_in_memory();
    let van = fleet.van("van-1");
    home(&van).save(photos(0..20)).unwrap();
    leave_free(&disk, 100 * MIB);
    fleet.sync(&van);
    // The server's own collection, which may come at any time, then finds nothing more to free.
    leave_free(&disk, 30 * MIB);
    fleet.depot.gc().unwrap();
    leave_free(&disk, 30 * MIB);
    home(&van).save((0..1000).map(|n| Edit::put(key(n), noise(n, 100)))).unwrap();
    fleet.sync(&van);
    assert_eq!(main_of(&fleet.depot).len(), 1020);

    home(&van).save(photos(20..24)).unwrap();
    assert!(van.sync(&fleet.served.address).unwrap_err().to_string().contains("has no room"));
}

#[test]
fn a_commit_that_the_depot_refuses_keeps_mainline_from_neither_its_carrier_nor_its_author() {
    let (fleet, disk) = fleet_in_memory();
    let (author, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&author).save(photos(0..20)).unwrap();
    author.sync(&serve(&carrier, &[]).address).unwrap();
    leave_free(&disk, 50 * MIB);
    home(&fleet.depot).put("office", "news").unwrap();
    home(&carrier).put("day", "work").unwrap();
    let synced = fleet.sync(&carrier);
    assert_eq!((synced.commits_waiting, synced.commits_stuck), (1, 0));
    assert_eq!(main_of(&carrier).len(), 2);

    let _served = serve(&carrier, &[&fleet.served.address]);
    assert!(carrier.wait(Goal::Current, Some(Duration::from_secs(90))).unwrap());

    let error = author.sync(&fleet.served.address).unwrap_err();
    assert!(error.to_string().contains("depot-1 has no room for commit"), "{error}");
    assert_eq!(text(&home(&author).snapshot().unwrap(), "day").unwrap(), "work");

    disk.set_capacity(None);
    eventually("the carrier has delivered the photos", || photos_at(&fleet.depot) == 20);
}

#[test]
fn a_second_copy_that_cannot_fit_waits_for_room_and_fails_no_sync() {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let (van, neighbour) = (fleet.van_on("van-1", &disk), fleet.van("van-2"));
    let office = home(&fleet.depot);
    office.save(photos(0..70)).unwrap();
    office.commit("").unwrap();
    office.save((0..70).map(|n| Edit::delete(format!("photo/{n:03}")))).unwrap();
    office.commit("").unwrap();
    let small = commit_edit(&office, Edit::put("office", "work"));
    fleet.sync(&neighbour);
    van.sync(&serve(&neighbour, &[]).address).unwrap();
    van.set_settings(&Settings { version_days: 0, ..van.settings().unwrap() }).unwrap();
    van.gc().unwrap();
    leave_free(&disk, 132 * MIB);

    for _ in 0..2 {
        let received = fleet.sync(&van).traffic.received;
        let status = van.status().unwrap();
        assert!(received < 8 * MIB && status.usage.free_bytes > 128 * MIB, "{received}, {:?}", status.usage);
        assert_eq!((status.missing_copies.awaited, status.missing_copies.given_up), (2, 0));
    }
    assert!(van.show(&small.to_string()).unwrap().updates(KeyRange::ALL).is_ok());

    disk.set_capacity(None);
    fleet.sync(&van);
    assert_eq!(van.status().unwrap().missing_copies, larchdb::MissingCopies::default());
}
