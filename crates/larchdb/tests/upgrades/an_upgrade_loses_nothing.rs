//! Opening a store of an earlier format upgrades it, whatever interrupts that and whoever else has it open.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use larch_store::{Access, Disk, MemoryDisk};
use larchdb::{Environment, LogEntry, Replica, Result};
use support::frozen::*;
use support::read_only::ReadOnly;
use support::*;

const DIR: &str = "/replica";

fn load(from: &Path, disk: &MemoryDisk, to: &Path) {
    if from.is_dir() {
        disk.create_dir_all(to).unwrap();
        for name in fs::read_dir(from).unwrap().map(|entry| entry.unwrap().file_name()) {
            load(&from.join(&name), disk, &to.join(name));
        }
    } else {
        let file = disk.open(to, Access::CreateNew).unwrap();
        file.write_at(&fs::read(from).unwrap(), 0).unwrap();
        file.sync().unwrap();
    }
    disk.sync_dir(to.parent().unwrap()).unwrap();
}

fn stored(name: &str) -> MemoryDisk {
    let disk = MemoryDisk::new();
    load(&fixture(name), &disk, Path::new(DIR));
    disk
}

fn open(disk: &MemoryDisk) -> Result<Replica> {
    Replica::open_in(Environment { disk: Arc::new(disk.clone()), ..environment("any") }, Path::new(DIR))
}

/// All that the replica holds, with what the upgrade adds, and what undo then gives.
fn everything(replica: &Replica) -> (String, Vec<LogEntry>, Option<String>) {
    let log = home(replica).snapshot().unwrap().log().unwrap().try_collect().unwrap();
    (describe(replica), log, text(&replica.branch("survey").unwrap().undo().unwrap(), "note"))
}

fn assert_untouched(van: &Path) {
    for name in ["head", "segments/0000000002", "segments/0000000004"] {
        assert_eq!(fs::read(van.join(name)).unwrap(), fs::read(fixture("van-1").join(name)).unwrap());
    }
}

#[test]
fn power_fails_or_the_process_is_killed_at_every_operation() {
    for name in ["depot-1", "van-1"] {
        let (old, upgraded) = (stored(name), stored(name));
        let start = upgraded.operations();
        let replica = open(&upgraded).unwrap();
        let (operations, expected) = (upgraded.operations() - start, everything(&replica));
        assert!(fs::read_to_string(fixture("opened.txt")).unwrap().contains(&expected.0));

        for (operation, seed) in (0..=operations).cartesian_product(0..4) {
            let disk = old.copy();
            disk.power_off_after(operation);
            drop(open(&disk));
            // A copy is the same disk after a kill: the unsynced writes are still in memory.
            let disk = disk.copy();
            if seed > 0 {
                disk.crash(operation * 4 + seed);
            }
            assert_eq!(everything(&open(&disk).unwrap()), expected, "{name}, operation {operation}");
        }
    }
}

/// The format that each copy in `head` names. An earlier program refuses the store if either is newer than its own.
fn formats(disk: &MemoryDisk) -> Vec<u8> {
    disk.read(&Path::new(DIR).join("head"), u64::MAX).unwrap().chunks(4096).map(|copy| copy[8]).collect()
}

#[test]
fn every_store_of_format_2_reaches_format_3_whenever_its_upgrade_is_cut() {
    let fleets = [
        ("format-2", ["depot-1", "van-1"].as_slice()),
        ("release-0.2", &["depot-1", "van-1"]),
        ("release-0.3", &["depot-1", "van-1", "tablet"]),
        ("commit-49bbd794", &["depot", "van", "tablet"]),
    ];
    for (fleet, name) in fleets.iter().flat_map(|(fleet, names)| names.iter().map(move |name| (fleet, name)))
    {
        let old = MemoryDisk::new();
        load(&fixture("..").join(fleet).join(name), &old, Path::new(DIR));
        assert_eq!(formats(&old), [2, 2]);
        let contents = |replica: &Replica| {
            assert_eq!(replica.verify().unwrap().damaged, []);
            [main_of(replica), home(replica).snapshot().unwrap()].map(|it| it.root())
        };
        let upgraded = old.copy();
        let start = upgraded.operations();
        let replica = open(&upgraded).unwrap();
        let (operations, expected) = (upgraded.operations() - start, contents(&replica));
        for (operation, is_power_lost) in (0..=operations).cartesian_product([false, true]) {
            let disk = old.copy();
            disk.power_off_after(operation);
            drop(open(&disk));
            let disk = disk.copy();
            if is_power_lost {
                disk.crash(operation);
            }
            assert_eq!(contents(&open(&disk).unwrap()), expected, "{fleet}/{name}, operation {operation}");
            assert_eq!(formats(&disk), [3, 3]);
        }
    }
}

#[test]
fn an_earlier_backup_keeps_its_format_until_it_is_written_to() {
    let dir = tempfile::tempdir().unwrap();
    copy_dir(&fixture("../commit-49bbd794/backup"), &dir.path().join("backup"));
    let format = || fs::read(dir.path().join("backup/head")).unwrap()[8];
    let backup = Replica::open(dir.path().join("backup")).unwrap();
    assert_eq!((backup.verify().unwrap().damaged, format()), (Vec::new(), 2));
    home(&backup).put("after", "the restore").unwrap();
    assert_eq!(format(), 3);
}

#[test]
fn commits_of_the_mainlines_that_0_1_still_kept_are_dated() {
    let log: Vec<_> = main_of(&open(&stored("depot-1")).unwrap()).log().unwrap().try_collect().unwrap();
    // The oldest mainline may have come whole, so it says nothing of when its commits were merged.
    let dated = log.iter().map(|entry| entry.taken.map(|taken| taken.time)).collect_vec();
    assert_eq!(dated, [[Some(1_800_000_000); 4].as_slice(), &[None]].concat());
}

#[test]
fn a_copy_made_before_the_first_write_knows_that_it_is_one() {
    let disk = stored("van-1");
    drop(open(&disk).unwrap());
    for (disk, is_copy) in [(disk.raw_copy(), true), (disk, false)] {
        let van = open(&disk).unwrap();
        home(&van).commit("").unwrap();
        let sealed = home(&van).snapshot().unwrap().log().unwrap().next().unwrap().unwrap();
        assert_eq!(sealed.summary.message.contains("copy"), is_copy);
    }
}

#[test]
fn a_save_from_before_keeps_its_date() {
    let disk = stored("van-1");
    let later = Environment { disk: Arc::new(disk), clock: Arc::new(|| 1_802_000_000), ..environment("any") };
    let van = Replica::open_in(later, Path::new(DIR)).unwrap();
    let sealed = home(&van).commit("").unwrap().unwrap();
    let summary = van.show(&sealed.to_string()).unwrap().entry.summary;
    assert_eq!((summary.time, summary.sealed()), (1_800_000_000, 1_802_000_000));
}

#[test]
fn it_is_refused_and_changes_nothing_while_0_1_has_the_store_open() {
    let dir = tempfile::tempdir().unwrap();
    let van = dir.path().join("van-1");
    copy_dir(&fixture("van-1"), &van);
    // Each process of 0.1 holds such a lock for as long as it has the store open.
    fs::create_dir(van.join("run")).unwrap();
    let slot = File::create(van.join("run/pins-1")).unwrap();
    slot.lock().unwrap();

    let error = Replica::open(&van).unwrap_err().to_string();
    assert!(error.contains("stop"), "{error}");
    assert_untouched(&van);
    drop(slot);
    assert!(
        fs::read_to_string(fixture("opened.txt")).unwrap().contains(&describe(&Replica::open(&van).unwrap()))
    );
}

#[test]
fn a_copy_that_seeds_a_clone_stays_fit_for_0_1() {
    let Thawed { depot, dir, .. } = thaw();
    let seed = dir.path().join("seed");
    copy_dir(&fixture("van-1"), &seed);
    let invitation = fs::read_to_string(fixture("van-4.invite")).unwrap().parse().unwrap();
    let van = join(&serve(&depot, &[]).address, &dir.path().join("van-4"), &invitation, Some(seed.clone()));
    assert_eq!(states(&main_of(&van)), states(&main_of(&depot)));
    assert_untouched(&seed);
}

#[test]
fn a_read_only_copy_is_read_whole_as_it_is() {
    let disk = Arc::new(ReadOnly(stored("van-1")));
    let van = Replica::open_in(Environment { disk, ..environment("any") }, Path::new(DIR)).unwrap();
    assert!(fs::read_to_string(fixture("opened.txt")).unwrap().contains(&describe(&van)));
    assert_eq!(main_of(&van).log().unwrap().count(), 3);
    assert!(home(&van).put("k", "v").is_err());
}

#[test]
fn many_that_open_it_at_once_upgrade_it_once() {
    let expected =
        main_of(&open(&stored("depot-1")).unwrap()).log().unwrap().map(Result::unwrap).collect_vec();
    let disk = stored("depot-1");
    std::thread::scope(|scope| {
        for process in [(); 8].map(|()| disk.process()) {
            let expected = &expected;
            scope.spawn(move || {
                let main = main_of(&open(&process).unwrap());
                assert_eq!(&main.log().unwrap().map(Result::unwrap).collect_vec(), expected);
            });
        }
    });
}

#[test]
fn a_disk_with_no_room_for_it_is_upgraded_once_it_has_some() {
    let disk = stored("van-1");
    let expected = everything(&open(&disk.copy()).unwrap());
    for room in (0..64).map(|pages| pages << 12) {
        let disk = disk.copy();
        disk.set_capacity(Some(disk.used_bytes() + room));
        drop(open(&disk));
        disk.set_capacity(None);
        assert_eq!(everything(&open(&disk).unwrap()), expected);
    }
}

#[test]
fn a_replica_with_a_damaged_node_is_upgraded_all_the_same() {
    let (old, mut damaged) = (stored("van-1"), 0);
    for segment in old.files().iter().filter(|path| path.starts_with("/replica/segments")) {
        for offset in (0..old.file_len(segment).unwrap()).step_by(151) {
            let disk = old.copy();
            disk.flip(segment, offset).unwrap();
            let Ok(store) = larch_store::Store::open(Arc::new(disk.copy()), Path::new(DIR)) else { continue };
            damaged += store.verify().unwrap().damaged.len();
            open(&disk).unwrap();
        }
    }
    assert!(damaged > 10);
}

#[test]
fn a_van_of_format_1_with_any_wrong_byte_gets_its_work_home() {
    let night = |van: &MemoryDisk| {
        let on_disk = Environment { disk: Arc::new(van.clone()), ..environment("any") };
        let van = open(van).or_else(|_| Replica::salvage_in(on_disk, Path::new(DIR)).and_then(|_| open(van)));
        let (van, depot) = (van.unwrap(), open(&stored("depot-1")).unwrap());
        depot.confirm_members().unwrap();
        let served = serve(&depot, &[]);
        assert_eq!(van.repair(&served.address).unwrap().damaged, []);
        van.sync(&served.address).unwrap();
        van.gc().unwrap();
        states(&main_of(&depot))
    };
    let (old, expected) = (stored("van-1"), night(&stored("van-1")));
    for (path, offset, _) in damage::frames(&old) {
        println!("byte {offset} of {path:?}");
        let disk = old.copy();
        disk.flip(&path, offset).unwrap();
        assert_eq!(night(&disk), expected);
    }
}
