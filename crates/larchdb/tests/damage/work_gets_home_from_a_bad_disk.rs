//! A van's disk is full, or has rotted where only this van has the data. Its crew's work still reaches the depot.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use larch_store::{Access, Disk, MemoryDisk, OsDisk, Store};
use larchdb::bundle::Scope;
use larchdb::{Edit, Environment, Error, ErrorKind, Replica};
use support::damage::is_named;
use support::*;

const EDITS: usize = 500;

fn open(disk: &MemoryDisk) -> Replica {
    Replica::open_in(
        Environment { disk: Arc::new(disk.clone()), ..Environment::default() },
        Path::new("/van"),
    )
    .unwrap()
}

fn edited(number: usize) -> (String, String) {
    (key(number * 7), format!("surveyed {}", larchdb::Hash::of(&number.to_le_bytes())))
}

/// A van on a disk in memory, with a day's saves, and the segments that only those saves are in.
fn van_after_a_day(fleet: &Fleet, name: &str, prepare: impl Fn(&Replica)) -> (MemoryDisk, Vec<PathBuf>) {
    let (cloned, disk) = (fleet.van(name), MemoryDisk::new());
    cloned.gc().unwrap();
    disk.create_dir_all(Path::new("/van/segments")).unwrap();
    let segments = OsDisk
        .list(&cloned.dir().join("segments"))
        .unwrap()
        .into_iter()
        .map(|name| format!("segments/{name}"));
    for name in segments.chain(["head".into()]) {
        let bytes = std::fs::read(cloned.dir().join(&name)).unwrap();
        disk.open(&Path::new("/van").join(name), Access::CreateNew).unwrap().write_at(&bytes, 0).unwrap();
    }
    let van = open(&disk);
    let segments =
        || disk.files().into_iter().filter(|path| path.starts_with("/van/segments")).collect::<Vec<_>>();
    let first_log = segments().pop().unwrap();
    for save in 0..5 {
        home(&van)
            .save((save..EDITS).step_by(5).map(edited).map(|(key, value)| Edit::put(key, value)))
            .unwrap();
    }
    prepare(&van);
    van.gc().unwrap();
    let mut own = segments();
    // Logs have even numbers. The newest needs a salvage if it is damaged, and a collection may have put a pack after it.
    let is_log = |path: &PathBuf| path.to_str().unwrap().ends_with(['0', '2', '4', '6', '8']);
    own.remove(own.iter().rposition(is_log).unwrap());
    own.retain(|path| *path >= first_log);
    drop(van);
    (disk, own)
}

fn missing_at(depot: &Replica) -> Vec<String> {
    let main = main_of(depot);
    (0..EDITS)
        .map(edited)
        .filter(|(key, value)| text(&main, key).as_ref() != Some(value))
        .map(|(key, _)| key)
        .collect()
}

fn send(fleet: &Fleet, van: &Replica, by_bundle: bool) -> larchdb::Result<()> {
    if !by_bundle {
        return van.sync(&fleet.served.address).map(drop);
    }
    let mut bundle = Vec::new();
    van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    fleet.depot.apply_bundle(&bundle[..]).unwrap();
    fleet.depot.integrate().unwrap();
    van.report_lost_edits()
}

/// Spoils one byte after another of what only the van has, and gives what each sending said and left out.
fn for_each_spoilt_byte(
    rounds: u64,
    wrong_bytes: u64,
    prepare: impl Fn(&Replica),
    check: impl Fn(larchdb::Result<()>, Vec<String>),
) {
    // The oldest segment has the day's saves. After many more, the largest has their list and the catalog.
    for (takes_oldest, round) in itertools::iproduct!([false, true], 0..rounds) {
        let fleet = Fleet::with_keys(4000);
        let (disk, own) = van_after_a_day(&fleet, "van-1", &prepare);
        let largest = own.iter().max_by_key(|path| disk.file_len(path).unwrap()).unwrap();
        if takes_oldest && *largest == own[0] {
            break;
        }
        let path = if takes_oldest { &own[0] } else { largest };
        let offset = disk.file_len(path).unwrap() * round * 24 / (25 * rounds);
        if round % 3 == 0 { disk.spoil(path, offset) } else { disk.flip(path, offset) }.unwrap();
        (1..wrong_bytes).for_each(|more| disk.flip(path, offset + more).unwrap());
        let store = Store::open(Arc::new(disk.copy()), Path::new("/van")).unwrap();
        if store.session().unwrap().scan(b"").any(|record| record.is_err()) {
            continue;
        }
        let van = open(&disk);
        let sent = send(&fleet, &van, round % 2 == 0);
        check(sent, missing_at(&fleet.depot));
        home(&van).put(key(1), "later work").unwrap();
        send(&fleet, &van, round % 2 == 0).unwrap();
        assert_eq!(text(&main_of(&fleet.depot), &key(1)).unwrap(), "later work");
        if round % 3 != 0 {
            assert_eq!(van.repair(&fleet.served.address).unwrap().damaged, []);
        }
    }
}

/// A repair corrects one wrong byte by its checksum, and cannot correct two.
fn costs_nothing(prepare: impl Fn(&Replica)) {
    for wrong_bytes in [1, 2] {
        for_each_spoilt_byte(24, wrong_bytes, &prepare, |sent, missing| {
            assert_eq!((sent.unwrap(), missing), ((), vec![]))
        });
    }
}

fn commit(van: &Replica) {
    home(van).commit("a day").unwrap();
}

/// Pushes the day's saves out of the undo log.
fn save_a_thousand_times(van: &Replica) {
    (0..1000).for_each(|n| _ = home(van).put("counter", n.to_string()).unwrap());
    van.gc().unwrap();
}

#[test]
fn rot_in_saves_or_their_commit_costs_nothing_while_undo_has_them() {
    for prepare in [|_: &Replica| (), commit] {
        costs_nothing(prepare);
    }
}

#[test]
fn rot_in_a_commit_costs_nothing_while_the_branch_has_its_values() {
    let prepare = |van: &Replica| {
        commit(van);
        save_a_thousand_times(van);
    };
    costs_nothing(prepare);
}

#[test]
fn rot_in_the_only_copy_costs_a_range_which_is_named() {
    let losses = std::cell::Cell::new(0);
    let check = |sent, missing: Vec<String>| {
        let Err(Error::EditsLost(named)) = sent else {
            return assert_eq!((sent.unwrap(), missing), ((), vec![]));
        };
        assert!(missing.iter().all(|key| is_named(&named, key)), "{missing:?} {named}");
        losses.set(losses.get() + usize::from((1..EDITS / 4).contains(&missing.len())));
    };
    for_each_spoilt_byte(48, 2, save_a_thousand_times, check);
    assert!(losses.get() > 5);
    for_each_spoilt_byte(24, 1, save_a_thousand_times, check);
}

/// One to three bytes anywhere in what only the van has. Its day also deletes keys, the last ones among them.
#[test]
fn wherever_rot_strikes_every_key_that_it_costs_is_named() {
    let rounds = std::env::var("ROT_ROUNDS").map_or(120, |rounds| rounds.parse().unwrap());
    for (commits_half, wrong_bytes) in itertools::iproduct!([false, true], [1, 2]) {
        let depot_disk = MemoryDisk::new();
        let depot = in_memory(&depot_disk);
        home(&depot).save((0..4000).map(|n| Edit::put(key(n), format!("value {n}")))).unwrap();
        let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
        let (disk, own) = van_after_a_day(&fleet, "van-1", |van| {
            commits_half.then(|| commit(van));
            home(van)
                .save((0..4000).filter(|n| n % 90 == 3 || *n > 3900).map(key).map(Edit::delete))
                .unwrap();
            save_a_thousand_times(van);
        });
        let saved = states(&home(&open(&disk.copy())).snapshot().unwrap());
        let bytes = own.iter().flat_map(|path| (0..disk.file_len(path).unwrap()).map(move |at| (path, at)));
        let (bytes, mut random) = (Vec::from_iter(bytes), larch_workload::Random::new(7));
        let (mut losses, mut split_losses) = (0, 0);
        // One wrong byte is corrected, so a run with those has more rounds, in which every fault is a failed read.
        for round in 0..rounds + if wrong_bytes == 1 { rounds / 4 } else { 0 } {
            let (disk, mut is_correctable) = (disk.copy(), wrong_bytes == 1);
            for _ in 0..=if round < rounds { round % 3 } else { 2 } {
                let (path, at) = random.pick(&bytes);
                let is_unreadable = random.below(3) == 0 || round >= rounds;
                if is_unreadable { disk.spoil(path, at) } else { disk.flip(path, at) }.unwrap();
                is_correctable &= !is_unreadable;
                (1..wrong_bytes).for_each(|more| disk.flip(path, at + more).unwrap());
            }
            // Nothing can stand in for both copies of the catalog.
            let store = Store::open(Arc::new(disk.clone()), Path::new("/van")).unwrap();
            if store.session().unwrap().scan(b"").any(|record| record.is_err()) {
                continue;
            }
            let (van, depot, mut bundle) = (open(&disk), in_memory(&depot_disk.copy()), Vec::new());
            van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
            depot.apply_bundle(&bundle[..]).unwrap();
            depot.integrate().unwrap();
            let arrived = states(&main_of(&depot));
            let mut lost =
                saved.keys().chain(arrived.keys()).filter(|key| saved.get(*key) != arrived.get(*key));
            match van.report_lost_edits() {
                Err(Error::EditsLost(named)) => {
                    let unnamed = lost.find(|key| !is_named(&named, str::from_utf8(key).unwrap()));
                    assert_eq!(unnamed, None, "round {round}: {named}");
                    assert!(!is_correctable, "round {round}: {named}");
                    losses += usize::from(round < rounds);
                    split_losses += usize::from(named.contains(", and to "));
                }
                told => assert_eq!((told.unwrap(), lost.next()), ((), None), "round {round}"),
            }
        }
        println!("{losses} rounds lost keys, {split_losses} of them in several ranges");
        assert!(losses > rounds / 10 && split_losses > 0);
    }
}

#[test]
fn a_serving_van_gets_round_rot_by_itself() {
    let fleet = Fleet::with_keys(4000);
    let (disk, own) = van_after_a_day(&fleet, "van-1", commit);
    let largest = own.iter().max_by_key(|path| disk.file_len(path).unwrap()).unwrap();
    let is_in_the_commit = |disk: &MemoryDisk| {
        open(disk).verify().unwrap().damaged.iter().any(|it| it.record.starts_with(b"commit"))
    };
    let mut spoilt = (0..50).map(|part| {
        let disk = disk.copy();
        disk.flip(largest, disk.file_len(largest).unwrap() * part / 50).map(|()| disk).unwrap()
    });
    let _served = serve(&open(&spoilt.find(is_in_the_commit).unwrap()), &[&fleet.served.address]);
    eventually("the day is home", || missing_at(&fleet.depot).is_empty());
}

fn fill(disk: &MemoryDisk) {
    let van = open(disk);
    disk.set_capacity(Some(disk.used_bytes()));
    let refused = (0..).find_map(|n| home(&van).put(format!("last/{n}"), "x").err()).unwrap();
    assert_eq!(refused.kind(), ErrorKind::Disk);
}

#[test]
fn a_full_van_delivers_its_work_and_blames_its_disk() {
    for prepare in [|_: &Replica| (), commit] {
        let fleet = Fleet::with_keys(4000);
        let (disk, _) = van_after_a_day(&fleet, "van-1", prepare);
        fill(&disk);
        let van = open(&disk);
        let error = van.sync(&fleet.served.address).unwrap_err();
        assert!(error.kind() == ErrorKind::Disk && error.to_string().contains("was delivered"), "{error}");
        assert_eq!(missing_at(&fleet.depot), [""; 0]);
        disk.set_capacity(None);
        fleet.sync(&van);
        assert_eq!(states(&main_of(&van)), states(&main_of(&fleet.depot)));
    }
}

#[test]
fn a_full_van_that_serves_or_writes_a_bundle_delivers_too() {
    for by_bundle in [false, true] {
        let fleet = Fleet::with_keys(4000);
        let (disk, _) = van_after_a_day(&fleet, "van-1", |_| ());
        fill(&disk);
        let van = open(&disk);
        let _served = (!by_bundle).then(|| serve(&van, &[&fleet.served.address]));
        by_bundle.then(|| send(&fleet, &van, true).unwrap());
        eventually("the day is home", || missing_at(&fleet.depot).is_empty());
    }
}

#[test]
fn a_bad_sector_in_a_depots_delta_is_seen_and_mended() {
    for is_verified in [true, false] {
        let disk = MemoryDisk::new();
        let environment = Environment { disk: Arc::new(disk.clone()), ..Environment::default() };
        let depot = Replica::init_in(environment, Path::new("/depot"), "depot-1").unwrap();
        home(&depot).save((0..40_000).map(|n| Edit::put(key(n), "old"))).unwrap();
        let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
        let (writer, reader) = (fleet.van("van-1"), fleet.van("van-2"));
        home(&writer).save((0..5000).map(edited).map(|(key, value)| Edit::put(key, value))).unwrap();
        fleet.sync(&writer);
        for path in disk.files().iter().filter(|path| path.starts_with("/depot/parcels/whole")) {
            disk.spoil(path, disk.file_len(path).unwrap() / 2).unwrap();
        }
        assert!(!is_verified || !fleet.depot.verify().unwrap().damaged_deltas.is_empty());
        let _served = serve(&reader, &[&fleet.served.address]);
        eventually("the other van has the step", || missing_at(&reader).is_empty());
    }
}

#[test]
fn a_server_whose_log_can_take_no_more_commits_ends() {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    home(&depot).put("k", "v").unwrap();
    let log = disk.files().into_iter().rfind(|path| path.starts_with("/depot/segments")).unwrap();
    let node = larchdb::sync::Node::new(&depot, Arc::new(drop)).unwrap();
    disk.open(&log, Access::Write)
        .unwrap()
        .write_at(&vec![0; disk.file_len(&log).unwrap() as usize], 0)
        .unwrap();
    let options = larchdb::sync::ServeOptions::default();
    let Err(error) = tokio::runtime::Runtime::new().unwrap().block_on(node.serve(&options));
    assert_eq!(error.kind(), ErrorKind::Damaged);
}
