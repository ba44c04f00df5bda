//! Nothing is broken in these fleets, and each once stalled for good.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::sync::mpsc;
use std::thread::spawn;

use larchdb::sync::CloneOptions;
use larchdb::{Edit, Error, Goal, Replica, Role, Settings};
use support::*;

#[test]
fn a_van_with_a_large_upload_gets_the_first_mainline_of_an_empty_fleet() {
    let fleet = Fleet::with_keys(0);
    let (first, second) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&first).put("a", "x").unwrap();
    second.sync(&serve(&first, &[]).address).unwrap();
    home(&second).save((0..1000).map(|n| Edit::put(key(n), noise(n, 300)))).unwrap();
    assert!(fleet.sync(&second).traffic.received < 100_000, "its own work came back");
    assert_eq!(main_of(&second).root(), main_of(&fleet.depot).root());
}

/// Runs `meanwhile` while a transaction is open on the default branch. If that hangs, the test fails.
fn beside_a_transaction(replica: &Replica, meanwhile: impl FnOnce() + Send + 'static) {
    let (start, started) = mpsc::channel();
    let work = spawn(move || started.recv().map(|()| meanwhile()));
    home(replica)
        .transaction(|entries| {
            entries.put("office", "note");
            start.send(()).unwrap();
            eventually("the work beside the transaction ended", || work.is_finished());
            Ok::<_, Error>(())
        })
        .unwrap();
    work.join().unwrap().unwrap();
}

#[test]
fn an_open_transaction_on_a_depot_holds_up_no_sync_wait_or_collection() {
    let fleet = Fleet::with_keys(10);
    let (caller, served) = (fleet.van("van-1"), fleet.van("van-2"));
    let _served = serve(&served, &[&fleet.served.address]);
    let (address, depot, van) = (fleet.served.address.clone(), fleet.depot.clone(), served.clone());
    beside_a_transaction(&fleet.depot, move || {
        home(&caller).put("field", "work").unwrap();
        assert_eq!(caller.sync(&address).unwrap().commits_waiting, 0);
        assert!(van.start_wait(Goal::Current).unwrap().at_most(std::time::Duration::from_secs(90)).unwrap());
        assert_eq!(text(&main_of(&van), "field").unwrap(), "work");
        depot.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
        depot.gc().unwrap();
    });
    eventually("the transaction reached the van", || text(&main_of(&served), "office").is_some());
    eventually("the depot's branch caught up", || text(&main_of(&fleet.depot), "field").is_some());
}

/// How many syncs it takes, when each is cut after so many bytes up and down.
fn tries_over_cuts(van: &Replica, address: &str, bytes: [u64; 2], mut between: impl FnMut(usize)) -> usize {
    let has_ended =
        |tries: &usize| van.sync(&cut_after(address, bytes)).inspect_err(|_| between(*tries)).is_ok();
    (1..=40).find(has_ended).expect("the sync never ended")
}

#[test]
fn a_cut_upload_resumes_while_mainline_moves() {
    for version_days in [7, 0] {
        let fleet = Fleet::with_keys(12_000);
        let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
        home(&van).save((0..1000).map(|n| Edit::put(key(n), noise(n, 2000)))).unwrap();
        home(&van).commit("").unwrap();
        let another_crew_works = |address: &str, n: usize| {
            home(&other).put(format!("{}-{n}", key(n * 7)), "new").unwrap();
            other.sync(address).unwrap();
        };
        (100..112).for_each(|n| another_crew_works(&fleet.served.address, n));
        // A new depot never had the mainline that the commit was made on.
        let depot = fleet.join("depot-2", Role::Depot);
        depot.set_settings(&Settings { version_days, ..depot.settings().unwrap() }).unwrap();
        let served = serve(&depot, &[]);
        let tries = tries_over_cuts(&van, &served.address, [700_000, u64::MAX], |n| {
            another_crew_works(&served.address, n);
            depot.gc().unwrap();
        });
        assert!(tries <= 12, "{tries} tries");
        assert_eq!(main_of(&depot).get(key(5)).unwrap().unwrap(), noise(5, 2000));
    }
}

#[test]
fn a_small_commit_crosses_a_link_that_is_cut_sooner() {
    let fleet = Fleet::with_keys(2000);
    let van = fleet.van("van-1");
    home(&van).save((0..20).map(|n| Edit::put(key(n), noise(n, 1000)))).unwrap();
    tries_over_cuts(&van, &fleet.served.address, [12_000, u64::MAX], drop);
    assert_eq!(main_of(&fleet.depot).root(), main_of(&van).root());
}

#[test]
fn trees_cross_a_fast_link_that_is_often_cut() {
    let fleet = Fleet::with_keys(0);
    let van = fleet.van("van-1");
    home(&fleet.depot).save((0..15_000).map(|n| Edit::put(key(n), noise(n, 100)))).unwrap();
    let tries = tries_over_cuts(&van, &fleet.served.address, [u64::MAX, 200_000], drop);
    assert!(tries <= 20, "{tries} tries for 1.5 MB");
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_depot_is_cloned_with_a_seed_that_is_ahead_of_its_source() {
    let fleet = Fleet::with_keys(100);
    let (van, apart) = (fleet.van("van-1"), fleet.join("depot-2", Role::Depot));
    home(&van).put(key(1), "ahead").unwrap();
    van.sync(&serve(&apart, &[]).address).unwrap();
    let invitation = fleet.depot.invite("depot-3", Role::Depot).unwrap();
    let options = CloneOptions { seed: Some(van.dir().into()), ..CloneOptions::default() };
    let dir = fleet.dir.path().join("depot-3");
    let cloned = Replica::clone_from(&fleet.served.address, dir, &invitation, options).unwrap();
    assert_eq!(main_of(&cloned).root(), main_of(&fleet.depot).root());
}
