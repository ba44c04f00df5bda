//! The uploads and relays of docs/evidence/night-costs.md that once cost the most, on small stores.
#![allow(clippy::unwrap_used)]

use crate::support;
use crate::weighing;

use larch_workload::{Kind, Workload};
use larchdb::{Edit, Role};
use support::*;
use weighing::{Weight, collect, commits, fleet_of, records, work_a_day};

#[track_caller]
fn assert_within(times: f64, weight: Weight) {
    assert!(weight.ratio() <= times, "{:.3} times direct: {weight:?}", weight.ratio());
}

#[test]
fn a_van_that_reverts_its_own_wipe_sends_no_values() {
    assert_within(0.01, commits::revert(Workload::new(Kind::Opaque, 10_000, 1)));
    assert_within(0.01, commits::revert(Workload::new(Kind::Large, 2400, 1)));
}

/// In the larger store the commits are bulk ones.
#[test]
fn a_van_that_wipes_and_reverts_before_it_calls_sends_no_values() {
    for keys in [10_000, 220_000] {
        let workload = Workload::new(Kind::Tiny, keys, 1);
        let fleet = fleet_of(workload);
        let (van, whole) = (fleet.van("van-1"), main_of(&fleet.depot).root());
        home(&van).save(workload.records(0..keys / 2).map(|(key, _)| Edit::delete(key))).unwrap();
        let wipe = home(&van).commit("").unwrap().unwrap();
        home(&van).revert(&wipe.to_string()).unwrap();
        let sent = fleet.sync(&van).traffic.sent;
        assert!(sent < 5000, "{sent} bytes for {keys} keys");
        assert_eq!((main_of(&fleet.depot).root(), van.status().unwrap().inbox.len()), (whole, 0));
    }
}

/// Half of the values are again what they were before the first sweep, and the rest have been replaced since.
#[test]
fn a_small_edit_that_happens_to_restore_some_values_travels_as_patches() {
    let workload = Workload::new(Kind::Opaque, 4000, 1);
    let fleet = fleet_of(workload);
    let van = fleet.van("van-1");
    let sweep = || {
        let entries = home(&van)
            .snapshot()
            .unwrap()
            .range(larchdb::KeyRange::ALL)
            .map(Result::unwrap)
            .collect::<Vec<_>>();
        let flip =
            |(key, value): (_, larchdb::Bytes)| Edit::put(key, [&[value[0] ^ 1], &value[1..]].concat());
        home(&van).save(entries.into_iter().map(flip)).unwrap();
        fleet.sync(&van).traffic.sent
    };
    let first = sweep();
    work_a_day(&van, workload, 0, 2000);
    fleet.sync(&van);
    let second = sweep();
    assert!(second < 2 * first, "{second} bytes after {first}");
}

/// In the larger store the commit is a bulk one. A second depot gets it from the first.
#[test]
fn overwritten_values_that_a_van_restores_travel_by_reference_beside_its_other_work() {
    for keys in [10_000, 110_000] {
        let workload = Workload::new(Kind::Tiny, keys, 2);
        let fleet = fleet_of(workload).without_review();
        let (van, second) = (fleet.van("van-1"), fleet.join("depot-2", Role::Depot));
        let mut random = larch_workload::Random::new(3);
        let spoil = |edit: Edit| Edit::put(edit.key, random.bits().to_le_bytes().to_vec());
        home(&van).save(records(workload).map(spoil)).unwrap();
        let spoiling = fleet.sync(&van).traffic.sent;
        fleet.sync(&second);
        second.integrate().unwrap();
        [&van, &fleet.depot, &second].into_iter().for_each(collect);

        home(&van).save(records(workload)).unwrap();
        work_a_day(&van, workload, 0, 50);
        let root = home(&van).snapshot().unwrap().root();
        for bytes in [fleet.sync(&van).traffic.sent, fleet.sync(&second).traffic.received] {
            assert!(bytes < spoiling / 8, "{bytes} bytes to undo {spoiling}");
        }
        assert_eq!(second.integrate().unwrap().main.root(), root);
    }
}

#[test]
fn random_keys_are_not_spelt_out_for_a_depot_that_has_dropped_the_vans_mainline() {
    assert_within(1.3, commits::late_upload(Workload::new(Kind::RandomKeys, 50_000, 3)));
}

#[test]
fn a_day_that_is_relayed_over_links_that_drop_is_sent_once_on_each_hop() {
    for hop in commits::through_neighbours(Workload::new(Kind::Opaque, 100_000, 4), true) {
        assert_within(1.2, hop);
    }
}

#[test]
fn one_more_revocation_does_not_bring_the_others_again() {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    let bytes_to_hear_of = |numbers: std::ops::Range<u32>| {
        numbers
            .map(|number| fleet.van(&format!("lost-{number}")))
            .for_each(|it| fleet.depot.revoke(it.name()).unwrap());
        let traffic = fleet.sync(&van).traffic;
        traffic.sent + traffic.received
    };
    let (first, many, last) = (bytes_to_hear_of(0..1), bytes_to_hear_of(1..60), bytes_to_hear_of(60..61));
    assert!(many > first + 59 * 64 && last < first + (many - first) / 10, "{first}, {many} and {last} bytes");
    assert_eq!(van.members().unwrap().iter().filter(|it| it.revoked).count(), 61);
}
