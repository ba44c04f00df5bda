//! A key's history of any length can be read, here or from a peer.
#![allow(clippy::unwrap_used)]

use crate::support;

use itertools::Itertools;
use larchdb::{Hash, KeyWrite, Replica, Result};
use support::*;

fn commit_all(replica: &Replica, key: &str, values: impl Iterator<Item = Vec<u8>>) {
    for value in values {
        home(replica).put(key, value).unwrap();
        home(replica).commit("").unwrap();
    }
}

fn hashes(writes: impl Iterator<Item = Result<KeyWrite>>) -> Vec<Hash> {
    writes.map(|write| Hash::of(write.unwrap().update.new.value().unwrap())).collect()
}

#[test]
fn one_that_is_larger_than_any_message_comes_whole_from_a_peer() {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    // A write holds the old value and the new. Two of these are each too large for one message.
    let sizes = [1 << 20; 8].into_iter().chain([41 << 20; 3]).chain([10]);
    let values = || sizes.clone().zip(0..).map(|(size, byte)| vec![byte; size]);
    commit_all(&fleet.depot, "k", values());

    let expected = values().map(|value| Hash::of(&value)).collect_vec().into_iter().rev().collect_vec();
    assert_eq!(hashes(van.writes_from(&fleet.served.address, "k").unwrap()), expected);
    let error = main_of(&fleet.depot).history("k").unwrap_err();
    assert!(error.to_string().contains("read it a write at a time"));
}

#[test]
fn writes_that_lie_far_apart_are_found_in_order_and_a_reader_can_stop_or_go_on() {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    for round in 0..3u8 {
        commit_all(&fleet.depot, "rare", [vec![round]].into_iter());
        commit_all(&fleet.depot, "busy", (0..140).map(|n| [round, n].repeat(10_000)));
    }
    fleet.sync(&van);
    let (main, address) = (main_of(&fleet.depot), &fleet.served.address);

    let rare = [2, 1, 0].map(|round| Hash::of(&[round]));
    assert_eq!(hashes(van.writes_from(address, "rare").unwrap()), rare);
    let newest = van.writes_from(address, "rare").unwrap().next().unwrap().unwrap();
    assert_eq!(hashes(main.writes("rare", Some(newest.entry.id)).unwrap()), rare[1..]);
    let busy = hashes(van.writes_from(address, "busy").unwrap());
    assert_eq!((busy.len(), &busy), (420, &hashes(main.writes("busy", None).unwrap())));
    assert_eq!(main_of(&fleet.van("van-2")).history("busy").unwrap().commits_not_here, 424);
}

#[test]
fn a_history_that_is_cut_short_ends_with_an_error() {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    commit_all(&fleet.depot, "k", (0..20).map(|byte| vec![byte; 1 << 20]));
    let mut writes = van.writes_from(&fleet.served.address, "k").unwrap();
    writes.next().unwrap().unwrap();
    drop(fleet.served);
    assert!(writes.last().unwrap().is_err());
}
