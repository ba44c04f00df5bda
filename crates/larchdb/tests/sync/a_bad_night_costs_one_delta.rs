//! However a van came to be behind, it downloads little more than one delta of what it has to learn.
//! Every replica keeps no old version that it is free to drop, as at full size.
#![allow(clippy::unwrap_used)]

use crate::support;
use crate::weighing;

use larch_workload::{Kind, Workload};
use larchdb::bundle::{Bundle, Scope};
use larchdb::{Edit, Replica, Settings};
use support::*;
use weighing::steps::{self, publish};
use weighing::*;

/// Greetings, a route and the ledger's new entries.
const HANDSHAKE: u64 = 6000;

fn parcels(keys: u64) -> Workload {
    Workload::new(Kind::Scattered, keys, 1)
}

#[track_caller]
fn assert_within(times: f64, weight: Weight) {
    assert!(weight.bytes <= (weight.direct as f64 * times) as u64 + HANDSHAKE, "{weight:?}");
    assert!(weight.peak_mib <= 1024, "{weight:?}");
}

#[test]
fn a_field_of_every_record_is_rewritten_and_collected_while_the_depot_does_not_serve() {
    let stamp = |_: &[u8], value: &[u8]| Some([b"{\"crs\":4326,", &value[1..]].concat());
    assert_within(1.2, steps::rewrite(parcels(120_000), stamp));
}

#[test]
fn a_van_is_away_for_60_nights() {
    assert_within(1.2, steps::away(parcels(250_000), [60])[0]);
}

/// Each night's step would cost it twice what they hold together, and the depot has dropped its mainline.
#[test]
fn a_van_is_away_for_40_nights_of_very_short_edits() {
    assert_within(1.2, steps::away(Workload::new(Kind::Short, 100_000, 1), [40])[0]);
}

#[test]
fn a_van_is_not_told_its_whole_route_again_after_each_cut() {
    let fleet = Fleet::with_keys(10);
    let (van, crew) = (fleet.van("van-1"), fleet.van("van-2"));
    for step in 0..60 {
        home(&crew)
            .save([Edit::put(key(step), noise(step as u64, if step == 0 { 300_000 } else { 10 }))])
            .unwrap();
        fleet.sync(&crew);
        collect(&fleet.depot);
    }
    // That has room for one record of a piece, but not beside a list of sixty steps.
    let mut weight = Weight::default();
    while !weighing::sync_for(&van, &fleet.served, 24_000, &mut weight) {
        assert!(weight.bytes < 600_000, "{weight:?}");
    }
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}

#[test]
#[ignore = "takes minutes"]
fn a_van_is_away_for_300_nights() {
    assert_within(1.8, steps::away(parcels(250_000), [300])[0]);
}

#[test]
fn a_van_changes_depot_after_a_split() {
    for kind in [Kind::Scattered, Kind::RandomKeys, Kind::Text, Kind::Wkb, Kind::Tiny] {
        assert_within(1.2, steps::split(Workload::new(kind, 50_000, 1)));
    }
}

#[test]
fn a_van_is_answered_by_bundle_across_a_split() {
    let by_bundle = |van: &Replica, depot: &Replica, _: &Served| {
        let (before, [mut request, mut reply]) = (Yardstick::at(&main_of(van)), [Vec::new(), Vec::new()]);
        van.write_bundle(&Scope::Commits, &mut request).unwrap();
        depot.write_bundle(&Scope::Reply(Bundle::read(&request[..]).unwrap().into()), &mut reply).unwrap();
        van.apply_bundle(&reply[..]).unwrap();
        assert_eq!(main_of(van).root(), main_of(depot).root());
        let bytes = (request.len() + reply.len()) as u64;
        Weight { bytes, direct: before.direct_bytes(&main_of(van)), ..Weight::default() }
    };
    assert_within(1.2, steps::after_a_split(parcels(50_000), by_bundle));
}

#[test]
fn a_wipe_and_its_revert_cost_only_the_work_around_them() {
    let [taken, missed] = steps::wipe_and_revert(parcels(120_000), |fleet, unlinked, taken| {
        let request = unlinked.write_bundle(&Scope::Commits, Vec::new()).unwrap();
        let mut reply = Vec::new();
        fleet.depot.write_bundle(&Scope::Reply(request.into()), &mut reply).unwrap();
        assert!((reply.len() as u64) < taken.direct / 100, "a bundle of {} bytes", reply.len());
        unlinked.apply_bundle(&reply[..]).unwrap();
        assert_eq!(main_of(unlinked).root(), main_of(&fleet.depot).root());
    });
    assert!(taken.bytes < taken.direct / 100, "{taken:?}");
    assert_within(1.2, missed);
}

#[test]
fn work_between_a_wipe_and_its_revert_comes_once_and_as_patches() {
    let workload = parcels(40_000);
    let fleet = fleet_of(workload).without_review();
    let [van, cut_off, crew, witness] = ["van-1", "van-2", "van-3", "van-4"].map(|name| fleet.van(name));
    let evening = Yardstick::at(&main_of(&van));
    work_a_day(&crew, workload, 0, 20_000);
    let day = evening.direct_bytes(&home(&crew).snapshot().unwrap());
    let wipe = home(&witness).replace([]).and_then(|_| home(&witness).commit("")).unwrap().unwrap();
    for van in [&witness, &van, &cut_off] {
        fleet.sync(van);
        collect(van);
    }

    // Each edit is to a record that mainline no longer has, and makes a conflict.
    fleet.sync(&crew);
    collect(&fleet.depot);
    let edited = catch_up(&van, &fleet.served);
    assert!(edited.bytes < day * 3 / 2, "{edited:?} for a day of {day}");
    let mut weight = Weight::default();
    while !sync_for(&cut_off, &fleet.served, 150_000, &mut weight) {
        assert!(weight.bytes < 2 * edited.bytes);
        collect(&cut_off);
    }
    assert_eq!(main_of(&cut_off).stamp(), main_of(&van).stamp());

    home(&fleet.depot).revert(&wipe.to_string()).unwrap();
    publish(&fleet, &witness);
    let reverted = catch_up(&van, &fleet.served);
    assert!(reverted.bytes < day / 3, "{reverted:?} for a day of {day}");
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_van_works_out_the_step_that_holds_only_its_own_day() {
    let workload = parcels(50_000);
    let fleet = fleet_of(workload);
    let [van, behind] = ["van-1", "van-2"].map(|name| fleet.van(name));
    work_a_day(&van, workload, 0, 3000);
    assert_within(1.0, catch_up(&van, &fleet.served));
    // It has the depot's bytes for that step all the same, and can pass them on.
    collect(&van);
    assert_within(1.2, catch_up(&behind, &serve(&van, &[])));
}

#[test]
fn a_download_is_cut_every_200_kb() {
    assert_within(1.15, steps::cut(Workload::new(Kind::Opaque, 30_000, 1)));
}

#[test]
fn a_serving_van_gets_overwritten_values_back_by_reference() {
    let workload = parcels(120_000);
    let fleet = fleet_of(workload);
    let (van, witness) = (fleet.van("van-1"), fleet.van("van-2"));
    let served = serve(&van, &[&fleet.served.address]);
    let has_followed = || main_of(&van).root() == main_of(&fleet.depot).root();
    let whole = main_of(&van).root();
    home(&fleet.depot).save(records(workload).map(|edit| Edit::put(edit.key, "oops"))).unwrap();
    publish(&fleet, &witness);
    eventually("the van takes the mistake", has_followed);
    collect(&van);
    home(&fleet.depot).save(records(workload)).unwrap();
    publish(&fleet, &witness);
    eventually("the van takes the revert", has_followed);
    assert_eq!(main_of(&van).root(), whole);

    drop(fleet.served);
    let received = served.events.iter().find_map(|event| match event {
        larchdb::sync::Event::Disconnected { received, .. } => Some(received),
        _ => None,
    });
    assert!(received.unwrap() < 40_000, "{received:?} bytes");
}

#[test]
fn the_version_before_a_loss_goes_when_no_changes_are_to_be_kept() {
    let fleet = fleet_of(parcels(20_000));
    let van = fleet.van("van-1");
    let before = main_of(&van).origin().mainline.to_string();
    home(&fleet.depot).replace([]).unwrap();
    publish(&fleet, &van);
    collect(&van);
    assert_eq!(van.snapshot(&before).unwrap().len(), 20_000);
    van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    van.gc().unwrap();
    assert!(van.snapshot(&before).is_err());
}

fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    use rand::{RngCore, SeedableRng};
    let mut value = vec![0; bytes];
    rand_chacha::ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut value);
    value
}

#[test]
fn a_download_that_is_cut_again_and_again_resumes_while_mainline_moves() {
    let fleet = Fleet::with_keys(1000);
    let (van, crew) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&crew).save((0..4).map(|n| Edit::put(key(n), noise(n as u64, 2_000_000)))).unwrap();
    fleet.sync(&crew);
    let mut weight = Weight { direct: 8_000_000, ..Weight::default() };
    for cut in 0.. {
        assert!(cut < 20, "unfinished after {weight:?}");
        if sync_for(&van, &fleet.served, 1_000_000, &mut weight) {
            break;
        }
        home(&crew).put(key(10 + cut), "moved").unwrap();
        fleet.sync(&crew);
        // The depot still has the van's mainline, so it could offer a direct step instead.
        collect(&van);
    }
    assert_within(1.15, weight);
}

#[test]
fn a_van_does_not_download_its_own_upload_when_another_crew_merges_first() {
    let workload = parcels(20_000);
    let fleet = fleet_of(workload);
    let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
    for night in 0..2 {
        work_a_day(&van, workload, night, 500);
        home(&van).put(format!("survey/{night}"), noise(night, 10_000_000)).unwrap();
        work_a_day(&other, workload, 10 + night, 2000);
        fleet.sync(&other);
        collect(&fleet.depot);
        // On the second night the van's branch has already met the other crew's day, and shows conflicts.
        let (mut request, mut reply) = (Vec::new(), Vec::new());
        if night == 1 {
            van.write_bundle(&Scope::Commits, &mut request).unwrap();
            fleet
                .depot
                .write_bundle(&Scope::Reply(Bundle::read(&request[..]).unwrap().into()), &mut reply)
                .unwrap();
            van.apply_bundle(&reply[..]).unwrap();
        }
        let received = reply.len() as u64 + catch_up(&van, &fleet.served).bytes;
        // The other crew's day is 30 KB, and must not come twice.
        assert!(received < 60_000, "{received} bytes");
        collect(&van);
    }
    assert!(main_of(&van).conflict_count() > 0);
    assert!(van.verify().unwrap().damaged.is_empty());
}

#[test]
fn a_download_is_given_up_when_its_values_have_been_deleted() {
    let fleet = Fleet::with_keys(1000);
    let (van, crew) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&crew).put("survey", noise(1, 4_000_000)).unwrap();
    fleet.sync(&crew);
    assert!(!sync_for(&van, &fleet.served, 500_000, &mut Weight::default()));
    home(&crew).delete("survey").unwrap();
    fleet.sync(&crew);
    assert_within(1.2, catch_up(&van, &fleet.served));
}

#[test]
fn a_van_that_must_compare_trees_says_why() {
    let fleet = Fleet::with_keys(5000);
    let (behind, ahead) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&ahead).put(key(1), "new").unwrap();
    fleet.sync(&ahead);
    for parcel in std::fs::read_dir(ahead.dir().join("parcels/whole")).unwrap() {
        std::fs::remove_file(parcel.unwrap().path()).unwrap();
    }
    assert!(behind.sync(&serve(&ahead, &[]).address).unwrap().is_same_mainline);
    let noted = behind.status().unwrap().tree_comparisons.unwrap();
    assert_eq!((&noted.peer[..], noted.reason), ("van-2", larchdb::sync::NoDelta::NoDepot));
    assert_eq!(Vec::from_iter(noted.counts), [(noted.reason, 1)]);
}

#[test]
fn a_van_gets_a_delta_from_a_mainline_whose_signer_has_a_new_key_or_is_revoked() {
    for is_revoked in [false, true] {
        let fleet = Fleet::with_keys(20_000);
        let (van, crew) = (fleet.van("van-1"), fleet.van("van-2"));
        home(&crew).save((0..100).map(|n| Edit::put(key(n * 200), "seen"))).unwrap();
        fleet.sync(&crew);
        let heir = is_revoked.then(|| fleet.join("depot-2", larchdb::Role::Depot));
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        let depot = heir.unwrap_or_else(|| depot.rekey().unwrap());
        if is_revoked {
            depot.revoke("depot-1").unwrap();
        }
        depot.set_settings(&Settings { version_days: 0, change_days: 45 }).unwrap();
        depot.gc().unwrap();

        let synced = van.sync(&serve(&depot, &[]).address).unwrap();
        assert_eq!(text(&main_of(&van), &key(200)).unwrap(), "seen");
        assert!(van.status().unwrap().tree_comparisons.is_none(), "{:?}", synced.traffic);
    }
}

#[test]
fn a_van_on_a_fork_does_not_trade_ledgers_at_each_step_of_its_depot() {
    let fleet = Fleet::with_keys(3);
    // The van's clock stands still, so it never asks for the fork to be mended.
    let now = (larchdb::Environment::default().clock)();
    let van = fleet.van_in(
        "van-1",
        larchdb::Environment { clock: std::sync::Arc::new(move || now), ..Default::default() },
    );
    let (crew, other) = (fleet.van("van-2"), fleet.join("depot-2", larchdb::Role::Depot));
    let work = |author: &Replica, commits: std::ops::Range<usize>| {
        commits.for_each(|n| _ = commit_edit(&home(author), Edit::put(key(n), "seen")));
    };
    work(&crew, 0..300);
    fleet.sync(&crew);
    fleet.sync(&van);
    work(&other, 300..610);
    // With no steps and no old mainlines, the depot has no chain to offer.
    other.write_bundle(&Scope::Commits, Vec::new()).unwrap();
    for replica in [&van, &other] {
        replica.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
        replica.gc().unwrap();
    }

    let to_van = other.sync(&serve(&van, &[]).address).unwrap().traffic.sent;
    let served = serve(&other, &[]);
    let [_, from_van] = [610, 611].map(|n| {
        work(&other, n..n + 1);
        van.sync(&served.address).unwrap().traffic.sent
    });
    assert_ne!(main_of(&van).root(), main_of(&other).root());
    assert!(to_van < HANDSHAKE && from_van < HANDSHAKE, "{to_van} bytes to the van, and {from_van} from it");
}
