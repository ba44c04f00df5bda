//! The part of the log in which a replica got its key is lost.
#![allow(clippy::unwrap_used)]

use std::os::unix::fs::FileExt;

use larchdb::{Edit, Environment, Replica};

use crate::support::damage::log_of;
use crate::support::*;

fn salvage_without(replica: Replica, start: u64, length: usize) -> Replica {
    let dir = replica.dir().to_owned();
    drop(replica);
    let log = std::fs::File::options().write(true).open(log_of(&dir)).unwrap();
    log.write_all_at(&vec![0; length], start).unwrap();
    Replica::salvage(&dir).unwrap();
    Replica::open(&dir).unwrap()
}

fn work_a_day(replica: &Replica) {
    for number in 0..30 {
        home(replica).put(format!("day/{number}"), "saved").unwrap();
    }
}

#[test]
fn a_new_depot_and_a_new_van_outlive_the_start_of_their_logs() {
    let fleet = Fleet::with_keys(3000);
    let van = fleet.van("van-1");
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    let [depot, van] = [depot, van].map(|replica| {
        work_a_day(&replica);
        let replica = salvage_without(replica, 0, 4096);
        assert_eq!(text(&home(&replica).snapshot().unwrap(), "day/29").unwrap(), "saved");
        replica
    });
    assert_eq!((depot.name(), van.name(), depot.fleet()), ("depot-1", "van-1", van.fleet()));
}

#[test]
fn so_does_a_van_that_has_just_been_upgraded() {
    let dir = tempfile::tempdir().unwrap();
    copy_dir(&frozen::fixture("../replaced-van-under-0.1/van"), &dir.path().join("van"));
    let van = Replica::open(dir.path().join("van")).unwrap();
    let (key, log) = (van.key(), std::fs::read(log_of(van.dir())).unwrap());
    let written = log.iter().rposition(|byte| *byte != 0).unwrap();
    work_a_day(&van);
    assert_eq!(salvage_without(van, 0, written).key(), key);
}

/// `init_in` stores the key once, as `init` did in 0.2.
#[test]
fn a_founder_whose_only_copy_of_its_key_is_lost_opens_with_its_data() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init_in(Environment::default(), &dir.path().join("depot"), "depot-1").unwrap();
    work_a_day(&depot);
    home(&depot).save((0..3000).map(|n| Edit::put(key(n), "merged"))).unwrap();
    depot.integrate().unwrap();
    home(&depot).put("shed", "unsent").unwrap();
    let (mut saved, fleet) = (states(&main_of(&depot)), depot.fleet());
    let depot = salvage_without(depot, 0, 4096);
    assert_ne!(depot.fleet(), fleet);
    assert!(states(&main_of(&depot)) == saved);
    // As on any copy, the save that was not yet committed replaces nothing.
    saved.insert("shed".into(), vec![None, Some("unsent".into())]);
    assert!(states(&depot.integrate().unwrap().main) == saved);
    assert_eq!(depot.verify().unwrap().damaged, []);
}

#[test]
fn no_salvage_brings_back_a_retired_key() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    depot.gc().unwrap();
    let depot = depot.rekey().unwrap();
    work_a_day(&depot);
    for sector in 0..8 {
        let copy = dir.path().join(format!("copy-{sector}"));
        copy_dir(depot.dir(), &copy);
        assert_eq!(salvage_without(Replica::open(copy).unwrap(), sector * 512, 512).key(), depot.key());
    }
}
