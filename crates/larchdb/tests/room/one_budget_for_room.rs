//! What a replica can do without never takes the room that a crew's work needs.
#![allow(clippy::unwrap_used)]

use std::io::Read;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;

use larch_store::{Disk, MemoryDisk};
use larchdb::bundle::{Bundle, Scope};
use larchdb::files::{ExportOptions, Format};
use larchdb::{Branch, Edit, Error, KeyRange, Replica, Snapshot};

use crate::support::*;

const MIB: u64 = 1 << 20;

fn leave_free(disk: &MemoryDisk, mib: u64) {
    disk.set_capacity(Some(disk.used_bytes() + mib * MIB));
}

fn free_mib(replica: &Replica) -> u64 {
    replica.status().unwrap().usage.free_bytes / MIB
}

fn photo(seed: usize, mib: u64) -> Edit {
    Edit::put("photo", noise(seed, (mib * MIB) as usize))
}

/// A crew replaces one photo until its earlier ones would more than fill the disk.
fn assert_copies_give_way_to(save: impl Fn(Branch, Edit) -> Result<Snapshot, Error>) {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let van = fleet.van_on("van", &disk);
    leave_free(&disk, 60);
    for day in 0..24 {
        drop(save(home(&van), photo(day, 3)).unwrap_or_else(|error| panic!("day {day}: {error}")));
        fleet.sync(&van);
    }
    let given_up = van.status().unwrap().missing_copies.given_up;
    assert!((1..20).contains(&given_up), "{given_up}");
}

#[test]
fn copies_stop_no_save() {
    assert_copies_give_way_to(|branch, edit| branch.save([edit]));
}

#[test]
fn no_more_copies_go_while_the_room_of_the_last_has_not_come_back() {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let van = fleet.van_on("van", &disk);
    for day in 0..12 {
        home(&van).save([photo(day, 3)]).unwrap();
        fleet.sync(&van);
    }
    // Deltas and old versions go first.
    van.set_settings(&larchdb::Settings { version_days: 0, ..van.settings().unwrap() }).unwrap();
    leave_free(&disk, 2);
    van.gc().unwrap();
    // So a snapshot of the file system keeps them.
    disk.create_dir_all("/kept".as_ref()).unwrap();
    for path in disk.files().into_iter().filter(|it| it.parent().unwrap().ends_with("segments")) {
        disk.hard_link(&path, &Path::new("/kept").join(path.file_name().unwrap())).unwrap();
    }
    leave_free(&disk, 1);
    assert!(home(&van).save([photo(12, 9)]).unwrap_err().is_full_disk());
    let given_up = van.status().unwrap().missing_copies.given_up;
    assert!(given_up < 10, "{given_up}");
}

#[test]
fn copies_keep_out_no_bundle() {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let van = fleet.van_on("van", &disk);
    for day in 0..10 {
        home(&van).save([photo(day, 8)]).unwrap();
        fleet.sync(&van);
    }
    van.set_settings(&larchdb::Settings { version_days: 0, ..van.settings().unwrap() }).unwrap();
    leave_free(&disk, 2);
    van.gc().unwrap();
    home(&fleet.depot).save((0..30).map(|it| Edit::put(key(it), noise(100 + it, MIB as usize)))).unwrap();
    let (mut request, mut reply) = (Vec::new(), Vec::new());
    van.write_bundle(&Scope::Commits, &mut request).unwrap();
    let request = Scope::Reply(Box::new(Bundle::read(&request[..]).unwrap()));
    fleet.depot.write_bundle(&request, &mut reply).unwrap();
    leave_free(&disk, 1);
    van.with_room_for_file(reply.len() as u64, || van.apply_bundle(&reply[..])).unwrap();
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}

#[test]
fn copies_stop_no_stream() {
    assert_copies_give_way_to(|branch, edit| branch.import([Ok(edit)]));
}

#[test]
fn copies_stop_no_transaction() {
    assert_copies_give_way_to(|branch, edit| {
        branch.transaction(|it| {
            it.put(edit.key, edit.value.unwrap());
            Ok(())
        })
    });
}

#[test]
fn a_van_that_keeps_no_changes_still_gives_a_restored_lone_depot_its_work() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    let restored = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap();
    home(&van).put("day", "work").unwrap();
    (0..2).for_each(|_| _ = fleet.sync(&van));
    van.set_settings(&larchdb::Settings { version_days: 0, change_days: 0 }).unwrap();
    van.gc().unwrap();
    drop(fleet.served);
    van.sync(&serve(&restored, &[]).address).unwrap();
    assert_eq!(text(&main_of(&restored), "day").unwrap(), "work");
}

#[test]
fn a_long_stream_that_fits_costs_no_fetched_attachment() {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let fetched = home(&fleet.depot).attach("plan", &noise(1, 5000)[..]).unwrap().0;
    let van = fleet.van_on("van", &disk);
    drop(van.attachments().open(&fetched, Some(&fleet.served.address)).unwrap());
    (0..3).for_each(|seed| drop(home(&van).put(key(seed), noise(seed, 25 << 20)).unwrap()));
    van.gc().unwrap();
    leave_free(&disk, 64);
    home(&van).import((10..10_000).map(|number| Ok(Edit::put(key(number), "x".repeat(1000))))).unwrap();
    assert!(van.attachments().is_here(&fetched).unwrap());
}

#[test]
fn a_collection_frees_what_a_killed_attach_left() {
    let fleet = Fleet::with_keys(0);
    let van = fleet.van("van");
    home(&van).attach("plan", &b"small"[..]).unwrap();
    let left = van.dir().join("attachments/partial/new-00");
    std::fs::write(&left, "half of a video").unwrap();
    van.gc().unwrap();
    assert!(!left.exists());
}

#[test]
fn the_copies_in_replies_stay_within_their_quota() {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let van = fleet.van_on("van", &disk);
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    leave_free(&disk, 60);
    for week in 0..3 {
        (0..24).for_each(|n| _ = commit_edit(&home(&depot), photo(week * 24 + n, 1)));
        let (mut request, mut reply) = (Vec::new(), Vec::new());
        van.write_bundle(&Scope::Commits, &mut request).unwrap();
        depot.write_bundle(&Scope::Reply(Box::new(Bundle::read(&request[..]).unwrap())), &mut reply).unwrap();
        van.apply_bundle(&reply[..]).unwrap();
        assert_eq!(main_of(&van).root(), main_of(&depot).root());
    }
    let missing = van.status().unwrap().missing_copies;
    assert!((10..=30).contains(&(72 - missing.awaited)) && missing.given_up == 0, "{missing:?}");
    assert!(free_mib(&van) >= 20, "{}", free_mib(&van));
}

#[test]
fn a_collection_does_not_store_an_export_again_while_its_version_is_kept() {
    for has_own_saves in [false, true] {
        let (fleet, disk) = (Fleet::with_keys(0), MemoryDisk::new());
        let edition = |seed| (0..20_000).map(move |n| Edit::put(key(n), noise(seed + n, 200)));
        home(&fleet.depot).save(edition(0)).unwrap();
        let van = fleet.van_on("van", &disk);
        has_own_saves.then(|| home(&van).put(key(1), "own").unwrap());
        let options = ExportOptions { format: Format::JsonLines, range: KeyRange::ALL, name: None };
        van.export(van.default_branch(), &options, std::io::sink(), |_| ()).unwrap();
        home(&fleet.depot).save(edition(20_000)).unwrap();
        fleet.sync(&van);
        let stored = || van.status().unwrap().usage.disk_bytes;
        let before = stored();
        van.gc().unwrap();
        assert!(stored() < before + before / 10, "{before} to {}", stored());
    }
}

/// A fleet whose depot has so many MiB free, and the depot's disk.
fn small_depot(mib: u64) -> (Fleet, MemoryDisk) {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    leave_free(&disk, mib);
    (Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() }, disk)
}

#[test]
fn a_sync_finds_another_way_when_the_depot_drops_its_delta() {
    let (fleet, disk) = small_depot(200);
    let (crew, van) = (fleet.van("crew"), fleet.van("van"));
    home(&crew).save([photo(0, 8)]).unwrap();
    fleet.sync(&crew);

    // The link passes on no more requests until the depot has dropped the delta, of which a part has come.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::scope(|scope| {
        let sync = scope.spawn(|| van.sync(&address));
        let (near, far) = (listener.accept().unwrap().0, TcpStream::connect(&fleet.served.address).unwrap());
        let carry = |from: &TcpStream, mut to: &TcpStream| {
            std::io::copy(&mut &*from, &mut to).ok();
            to.shutdown(Shutdown::Write).ok();
        };
        let (from, to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        scope.spawn(move || carry(&from, &to));
        std::io::copy(&mut (&far).take(100_000), &mut &near).unwrap();
        leave_free(&disk, 4);
        fleet.depot.gc().unwrap();
        carry(&far, &near);
        sync.join().unwrap().unwrap();
    });
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_commit_that_just_fits_leaves_half_of_a_depots_room() {
    let (fleet, _disk) = small_depot(100);
    let (van, other) = (fleet.van("van"), fleet.van("other"));
    home(&van).save([photo(0, 20)]).unwrap();
    fleet.sync(&van);
    // A collection may be copying at this moment.
    eventually("half of the room is free", || free_mib(&fleet.depot) >= 50);
    home(&other).put("survey", noise(1, 10 << 20)).unwrap();
    fleet.sync(&other);
    assert_eq!(main_of(&fleet.depot).len(), 2);
}

fn assert_refused(fleet: &Fleet, van: &Replica) {
    let error = van.sync(&fleet.served.address).unwrap_err().to_string();
    assert!(error.contains("has no room for commit"), "{error}");
}

#[test]
fn undoing_a_save_that_the_depot_has_no_room_for_frees_the_rest_of_the_crews_work() {
    for is_served in [false, true] {
        let (fleet, _disk) = small_depot(30);
        let van = fleet.van("van");
        commit_edit(&home(&van), Edit::put("monday", "work"));
        home(&van).save([Edit::put("photo", "small"), Edit::put("both", "crew")]).unwrap();
        home(&van).save([photo(0, 10)]).unwrap();
        home(&van).put("after", "undone").unwrap();
        commit_edit(&home(&fleet.depot), Edit::put("both", "office"));
        eventually("the office's work is in", || main_of(&fleet.depot).len() == 1);
        assert_refused(&fleet, &van);

        let served = is_served.then(|| serve(&van, &[&fleet.served.address]));
        (0..2).for_each(|_| drop(home(&van).undo().unwrap()));
        commit_edit(&home(&van), Edit::put("later", "work"));
        served.is_none().then(|| fleet.sync(&van));
        eventually("the later work is in", || text(&main_of(&fleet.depot), "later").is_some());
        let main = main_of(&fleet.depot);
        let values = ["monday", "photo", "after"].map(|key| text(&main, key));
        assert_eq!(values, [Some("work".into()), Some("small".into()), None]);
        // The crew had not seen the office's value when it saved its own.
        assert_eq!((states(&main)["both".as_bytes()].len(), main.conflicts(KeyRange::ALL).count()), (2, 1));
    }
}

#[test]
fn a_refused_save_that_has_left_another_way_is_undone_there_too() {
    for way in ["carrier", "bundle"] {
        let (fleet, disk) = small_depot(30);
        let (van, carrier, mut stick) = (fleet.van("van"), fleet.van("carrier"), Vec::new());
        home(&van).save([photo(0, 10)]).unwrap();
        if way == "bundle" {
            van.write_bundle(&Scope::Commits, &mut stick).unwrap();
            carrier.apply_bundle(&stick[..]).unwrap();
        } else {
            van.sync(&serve(&carrier, &[]).address).unwrap();
        }
        assert_refused(&fleet, &van);
        home(&van).undo().unwrap();
        disk.set_capacity(None);
        fleet.sync(&carrier);
        fleet.sync(&van);
        assert!(states(&main_of(&fleet.depot)).is_empty(), "{way}");
    }
}

#[test]
fn a_refused_save_that_a_backup_sends_after_all_replaces_nothing() {
    for is_backup_first in [false, true] {
        let (fleet, disk) = small_depot(30);
        let van = fleet.van("van");
        home(&van).put("photo", "small").unwrap();
        fleet.sync(&van);
        home(&van).put("day", "work").unwrap();
        home(&van).save([photo(0, 10)]).unwrap();
        assert_refused(&fleet, &van);
        let backup = van.back_up(fleet.dir.path().join("backup")).unwrap();
        home(&van).undo().unwrap();
        disk.set_capacity(None);
        for replica in if is_backup_first { [&backup, &van] } else { [&van, &backup] } {
            fleet.sync(replica);
        }
        let mainline = states(&main_of(&fleet.depot));
        assert!(mainline["photo".as_bytes()].contains(&Some("small".into())), "{is_backup_first}");
        assert!(mainline["day".as_bytes()].contains(&Some("work".into())), "{is_backup_first}");
    }
}
