//! A damaged node never gives a wrong answer, and a peer can mend it.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::{ErrorKind, KeyRange, Replica};
use support::*;

#[test]
fn damage_is_reported_and_then_mended_from_a_peer() {
    let fleet = Fleet::with_keys(300_000);
    let van = fleet.van("van-1");
    van.gc().unwrap();
    let dir = van.dir().to_owned();
    drop(van);
    damage::damage_nodes(&dir);

    let van = Replica::open(&dir).unwrap();
    let failure = main_of(&van).range(KeyRange::ALL).find_map(Result::err).unwrap();
    assert_eq!(failure.kind(), ErrorKind::Damaged);
    assert!(!van.verify().unwrap().damaged.is_empty());

    assert!(van.repair(&fleet.served.address).unwrap().damaged.is_empty());
    assert_eq!(states(&main_of(&van)), states(&main_of(&fleet.depot)));
}
