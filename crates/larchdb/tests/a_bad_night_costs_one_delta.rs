//! However a van came to be behind, it downloads little more than one delta of what it has to learn.
//! Every replica keeps no old version that it is free to drop, as at full size.
#![allow(clippy::unwrap_used)]

mod support;

use std::io::{Read, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::spawn;

use larch_tree::{MemoryNodes, Tree};
use larch_workload::{Kind, Workload};
use larchdb::bundle::Scope;
use larchdb::{Edit, Environment, KeyRange, Replica, Role, Settings, Snapshot};
use support::*;

/// Greetings, a route and the ledger's new entries.
const HANDSHAKE: u64 = 6000;

fn fleet_of(kind: Kind, keys: u64) -> (Fleet, Workload) {
    let (dir, workload) = (tempfile::tempdir().unwrap(), Workload::new(kind, keys, 1));
    let depot = Replica::init(dir.path().join("depot-1"), "depot-1").unwrap();
    home(&depot).save(records(&workload)).unwrap();
    depot.integrate().unwrap();
    (Fleet { served: serve(&depot, &[]), depot, dir }, workload)
}

fn records(workload: &Workload) -> impl Iterator<Item = Edit> {
    workload.records(0..workload.keys).map(|(key, value)| Edit::put(key, value))
}

fn work_a_day(crew: &Replica, workload: &Workload, day: u64, edits: usize) {
    let seen = home(crew).snapshot().unwrap();
    let changes = workload.day(0, day, edits, |key| seen.get(key).unwrap().map(Vec::from));
    let edit = |it: larch_workload::Change| Edit { key: it.key.into(), value: it.new.map(Into::into) };
    home(crew).resolving().save(changes.into_iter().map(edit)).unwrap();
}

fn collect(replica: &Replica) {
    replica.set_settings(&Settings { version_days: 0, ..replica.settings().unwrap() }).unwrap();
    replica.gc().unwrap();
}

fn direct_bytes(old: &Snapshot, new: &Snapshot) -> u64 {
    let nodes = MemoryNodes::default();
    let [old, new] = [old, new].map(|snapshot| {
        let entries = snapshot.range(KeyRange::ALL).map(Result::unwrap);
        Tree::EMPTY.apply(&nodes, entries.map(|(key, value)| Ok(Edit { key, value: Some(value) }))).unwrap()
    });
    let changes = old.diff(&nodes, new, KeyRange::ALL);
    larch_delta::encode(&nodes, old, changes, larch_delta::Effort::Strong)
        .map(|it| it.unwrap().len() as u64)
        .sum()
}

/// Syncs, and returns the bytes that came down and those of one delta of what the van learnt.
fn catch_up(van: &Replica, depot: &Served) -> (u64, u64) {
    let before = home(van).snapshot().unwrap();
    let synced = van.sync(&depot.address).unwrap();
    assert!(synced.is_same_mainline);
    assert_eq!(van.status().unwrap().tree_comparisons, None);
    let (received, direct) = (synced.traffic.received, direct_bytes(&before, &main_of(van)));
    println!("MEASURED {}: {received} bytes for a delta of {direct}", std::thread::current().name().unwrap());
    (received, direct)
}

#[track_caller]
fn assert_within(times: f64, (received, direct): (u64, u64)) {
    assert!(
        received <= (direct as f64 * times) as u64 + HANDSHAKE,
        "{received} bytes for a delta of {direct}"
    );
}

fn wipe(replica: &Replica) {
    home(replica).replace([]).unwrap();
}

/// Has the depot merge and publish its own saves.
fn publish(fleet: &Fleet, witness: &Replica) {
    fleet.depot.integrate().unwrap();
    fleet.sync(witness);
    collect(&fleet.depot);
}

#[test]
fn a_field_of_every_record_is_rewritten_and_collected_while_the_depot_does_not_serve() {
    let (fleet, workload) = fleet_of(Kind::Scattered, 120_000);
    let van = fleet.van("van-1");
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    let stamped = workload
        .records(0..workload.keys)
        .map(|(key, value)| Edit::put(key, [b"{\"crs\":4326,", &value[1..]].concat()));
    home(&depot).save(stamped).unwrap();
    depot.integrate().unwrap();
    collect_days_later(&depot, 2);
    assert_within(1.2, catch_up(&van, &serve(&depot, &[])));
}

fn collect_days_later(replica: &Replica, days: u64) {
    let usual = Environment::default();
    let later = (usual.clock)() + days * 24 * 3600;
    collect(
        &Replica::open_in(Environment { clock: Arc::new(move || later), ..usual }, replica.dir()).unwrap(),
    );
}

fn away_for(nights: u64) -> (u64, u64) {
    let (fleet, workload) = fleet_of(Kind::Scattered, 250_000);
    let (away, busy) = (fleet.van("van-1"), fleet.van("van-2"));
    for night in 0..nights {
        work_a_day(&busy, &workload, night, 1000);
        fleet.sync(&busy);
        collect(&fleet.depot);
    }
    collect_days_later(&fleet.depot, nights);
    catch_up(&away, &fleet.served)
}

#[test]
fn a_van_is_away_for_60_nights() {
    assert_within(1.2, away_for(60));
}

#[test]
#[ignore = "takes minutes"]
fn a_van_is_away_for_300_nights() {
    assert_within(1.8, away_for(300));
}

#[test]
fn a_van_changes_depot_after_a_split() {
    for kind in [Kind::Scattered, Kind::RandomKeys, Kind::Text, Kind::Wkb, Kind::Tiny] {
        let (fleet, workload) = fleet_of(kind, 50_000);
        let other = fleet.join("depot-2", Role::Depot);
        let other_served = serve(&other, &[]);
        let vans = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
        let [mover, neighbour, stranger] = &vans;
        // Some keys are edited on both sides of the split, and some twice on one side.
        for day in 0..2 {
            work_a_day(neighbour, &workload, day, 1000);
            fleet.sync(neighbour);
            work_a_day(stranger, &workload, 10 + day, 3000);
            stranger.sync(&other_served.address).unwrap();
        }
        fleet.sync(mover);
        other.sync(&fleet.served.address).unwrap();
        stranger.sync(&other_served.address).unwrap();
        vans.iter().chain([&fleet.depot, &other]).for_each(collect);

        assert_within(1.2, catch_up(mover, &other_served));
        assert!(main_of(mover).conflict_count() > 0);
    }
}

#[test]
fn a_wipe_and_its_revert_cost_only_the_work_around_them() {
    let (fleet, workload) = fleet_of(Kind::Scattered, 120_000);
    let [away, took_it, crew, unlinked] = ["van-1", "van-2", "van-3", "van-4"].map(|name| fleet.van(name));
    work_a_day(&crew, &workload, 0, 2000);
    fleet.sync(&crew);
    let whole = Vec::from_iter(main_of(&crew).range(KeyRange::ALL).map(Result::unwrap));
    wipe(&fleet.depot);
    publish(&fleet, &crew);
    for van in [&took_it, &unlinked] {
        fleet.sync(van);
        collect(van);
    }
    assert_eq!(main_of(&took_it).len(), 0);
    home(&fleet.depot).save(whole.into_iter().map(|(key, value)| Edit::put(key, value))).unwrap();
    publish(&fleet, &crew);

    let (received, all_data) = catch_up(&took_it, &fleet.served);
    assert!(received < all_data / 100, "{received} of {all_data} bytes");
    let request = unlinked.write_bundle(&Scope::Commits, Vec::new()).unwrap();
    let mut reply = Vec::new();
    fleet.depot.write_bundle(&Scope::Reply(request.into()), &mut reply).unwrap();
    assert!((reply.len() as u64) < all_data / 100, "a bundle of {} bytes", reply.len());
    unlinked.apply_bundle(&reply[..]).unwrap();
    assert_eq!(main_of(&unlinked).root(), main_of(&fleet.depot).root());

    work_a_day(&crew, &workload, 1, 2000);
    fleet.sync(&crew);
    collect(&fleet.depot);
    assert_within(1.2, catch_up(&away, &fleet.served));
}

#[test]
fn a_serving_van_gets_overwritten_values_back_by_reference() {
    let (fleet, workload) = fleet_of(Kind::Scattered, 120_000);
    let (van, witness) = (fleet.van("van-1"), fleet.van("van-2"));
    let served = serve(&van, &[&fleet.served.address]);
    let has_followed = || main_of(&van).root() == main_of(&fleet.depot).root();
    let whole = main_of(&van).root();
    home(&fleet.depot).save(records(&workload).map(|edit| Edit::put(edit.key, "oops"))).unwrap();
    publish(&fleet, &witness);
    eventually("the van takes the mistake", has_followed);
    collect(&van);
    home(&fleet.depot).save(records(&workload)).unwrap();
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
    let (fleet, _) = fleet_of(Kind::Scattered, 20_000);
    let van = fleet.van("van-1");
    let before = main_of(&van).origin().mainline.to_string();
    wipe(&fleet.depot);
    publish(&fleet, &van);
    collect(&van);
    assert_eq!(van.snapshot(&before).unwrap().len(), 20_000);
    van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    van.gc().unwrap();
    assert!(van.snapshot(&before).is_err());
}

/// Syncs through a relay that hangs up after `bytes` have come down. True if the sync finished first.
fn sync_for(van: &Replica, depot: &Served, bytes: u64, received: &mut u64) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, far) = (listener.local_addr().unwrap(), TcpStream::connect(&depot.address).unwrap());
    let relay = spawn(move || {
        let (near, _) = listener.accept().unwrap();
        let (mut from, mut to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        let up = spawn(move || (copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
        let mut limited = far.take(bytes);
        copy(&mut limited, &mut &near).ok();
        near.shutdown(Shutdown::Write).ok();
        drop(up.join());
        bytes - limited.limit()
    });
    let is_done = van.sync(&address.to_string()).is_ok();
    *received += relay.join().unwrap();
    is_done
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
    let mut received = 0;
    for cut in 0.. {
        assert!(cut < 20, "unfinished after {received} bytes");
        if sync_for(&Replica::open(van.dir()).unwrap(), &fleet.served, 1_000_000, &mut received) {
            break;
        }
        home(&crew).put(key(10 + cut), "moved").unwrap();
        fleet.sync(&crew);
        // The depot still has the van's mainline, so it could offer a direct step instead.
        collect(&van);
    }
    println!("MEASURED cuts: {received}");
    assert_within(1.15, (received, 8_000_000));
}

#[test]
fn a_van_does_not_download_its_own_upload_when_another_crew_merges_first() {
    let (fleet, workload) = fleet_of(Kind::Scattered, 20_000);
    let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
    for night in 0..2 {
        work_a_day(&van, &workload, night, 500);
        home(&van).put(format!("survey/{night}"), noise(night, 10_000_000)).unwrap();
        work_a_day(&other, &workload, 10 + night, 2000);
        fleet.sync(&other);
        collect(&fleet.depot);
        // The other crew's day may come twice: once during the upload, and once in the step from this branch.
        let (received, _) = catch_up(&van, &fleet.served);
        assert!(received < 10_000_000 / 100, "{received} bytes");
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
    assert!(!sync_for(&van, &fleet.served, 500_000, &mut 0));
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
