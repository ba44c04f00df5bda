//! A damaged node never gives a wrong answer, and a peer can mend it.
#![allow(clippy::unwrap_used)]

mod support;

use std::os::unix::fs::FileExt;

use larchdb::{ErrorKind, KeyRange, Replica};
use support::*;

#[test]
fn damage_is_reported_and_then_mended_from_a_peer() {
    let fleet = Fleet::with_keys(300_000);
    let van = fleet.van("van-1");
    van.gc().unwrap();
    let dir = van.dir().to_owned();
    drop(van);
    let segments = std::fs::read_dir(dir.join("segments")).unwrap().map(|entry| entry.unwrap().path());
    let largest = std::fs::OpenOptions::new()
        .write(true)
        .open(segments.max_by_key(|path| path.metadata().unwrap().len()).unwrap())
        .unwrap();
    largest.write_all_at(&[0x55; 3000], 100_000).unwrap();

    let van = Replica::open(&dir).unwrap();
    let failure = main_of(&van).range(KeyRange::ALL).find_map(Result::err).unwrap();
    assert_eq!(failure.kind(), ErrorKind::Damaged);
    assert!(!van.verify().unwrap().damaged.is_empty());

    assert!(van.repair(&fleet.served.address).unwrap().damaged.is_empty());
    assert_eq!(states(&main_of(&van)), states(&main_of(&fleet.depot)));
}
