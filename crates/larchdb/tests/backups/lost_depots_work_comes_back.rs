//! Vans keep what only one depot has, whatever any clock says, and give it back when that depot's disk is lost.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::sync::Arc;

use larchdb::bundle::{Bundle, Scope};
use larchdb::sync::Node;
use larchdb::{Edit, Environment, Replica, Role};
use support::*;

/// Far apart, so that their keys cost bytes.
fn scattered(count: usize, value: &str) -> impl Iterator<Item = Edit> {
    (0..count)
        .map(move |n| Edit::put(key(n * 7), format!("{value} {:x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15))))
}

fn backup_of(fleet: &Fleet) -> Replica {
    fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap()
}

#[test]
fn a_depots_own_writes_come_back_from_a_van_that_saw_them() {
    for (office_edits, crew_edits) in [(1, 0), (2000, 0), (2000, 1), (3, 2000)] {
        let fleet = Fleet::with_keys(15_000);
        let van = fleet.van("van-1");
        let restored = backup_of(&fleet);
        home(&fleet.depot).save(scattered(office_edits, "office")).unwrap();
        home(&fleet.depot).commit("").unwrap();
        home(&fleet.depot).save([Edit::delete(key(1)), Edit::put("added", "office")]).unwrap();
        home(&van).save(scattered(crew_edits, "crew")).unwrap();
        fleet.sync(&van);
        van.gc().unwrap();

        let expected = states(&home(&van).put("later", "crew").unwrap());
        let synced = van.sync(&serve(&restored, &[]).address).unwrap();
        assert_eq!((synced.commits_stuck, synced.is_same_mainline), (0, true));
        assert_eq!(states(&main_of(&restored)), expected);
    }
}

#[test]
fn they_come_back_through_any_van_and_after_the_lost_depot_is_retired() {
    for is_retired in [false, true] {
        let fleet = Fleet::with_keys(3);
        let (keeper, relayed) = (fleet.van("van-1"), fleet.van("van-2"));
        let second = fleet.join("depot-2", Role::Depot);
        home(&fleet.depot).put(key(1), "office").unwrap();
        fleet.sync(&keeper);
        relayed.sync(&serve(&keeper, &[]).address).unwrap();
        home(&relayed).put(key(2), "crew").unwrap();
        if is_retired {
            second.revoke("depot-1").unwrap();
        }

        let served = serve(&second, &[]);
        assert_eq!(relayed.sync(&served.address).unwrap().commits_stuck, 1);
        keeper.sync(&served.address).unwrap();
        // Only an operator can tell a lost depot's commit from a stolen one's.
        let barred = second.membership().unwrap().barred;
        assert_eq!(barred.len(), usize::from(is_retired));
        if is_retired {
            second.accept(&[barred[0].id]).unwrap();
            keeper.sync(&served.address).unwrap();
        }
        assert_eq!(relayed.sync(&served.address).unwrap().commits_stuck, 0);
        assert_eq!([1, 2].map(|n| text(&main_of(&second), &key(n)).unwrap()), ["office", "crew"]);
    }
}

#[test]
fn bundles_do_the_same() {
    for (is_whole, edits) in [(true, 3), (false, 2000)] {
        let fleet = Fleet::with_keys(15_000);
        let (van, restored) = (fleet.van("van-1"), backup_of(&fleet));
        let carry = |from: &Replica, scope, to: &Replica| {
            let mut bundle = Vec::new();
            let made = from.write_bundle(&scope, &mut bundle).unwrap();
            to.apply_bundle(&bundle[..]).unwrap();
            Scope::Reply(Box::new(made))
        };
        home(&fleet.depot).save(scattered(edits, "office")).unwrap();
        let reply = carry(&van, Scope::Commits, &fleet.depot);
        carry(&fleet.depot, if is_whole { Scope::Whole } else { reply }, &van);

        let expected = states(&home(&van).put("later", "crew").unwrap());
        carry(&van, carry(&restored, Scope::Commits, &van), &restored);
        assert_eq!(states(&main_of(&restored)), expected);
    }
}

#[test]
fn a_serving_van_gives_them_to_a_depot_that_was_away() {
    let fleet = Fleet::with_keys(3);
    let (van, second) = (fleet.van("van-1"), fleet.join("depot-2", Role::Depot));
    let linked = serve(&van, &[&fleet.served.address]);
    let commit = commit_edit(&home(&fleet.depot), larchdb::Edit::put(key(1), "office")).to_string();
    eventually("the van keeps the commit", || {
        van.show(&commit).is_ok_and(|it| it.updates(larchdb::KeyRange::ALL).is_ok())
    });
    drop(linked);

    let served = serve(&second, &[]);
    let _linked = serve(&van, &[&served.address]);
    eventually("the second depot has it", || text(&main_of(&second), &key(1)).unwrap() == "office");
}

#[test]
fn keeping_them_does_not_send_their_values_twice() {
    let received = |from_office: bool| {
        let fleet = Fleet::with_keys(70_000);
        let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
        home(if from_office { &fleet.depot } else { &other }).save(scattered(10_000, "new")).unwrap();
        fleet.sync(&other);
        fleet.sync(&van).traffic.received
    };
    let (kept, not_kept) = (received(true), received(false));
    println!("{kept} bytes with the commit kept, and {not_kept} without");
    assert!(kept < not_kept * 103 / 100);
}

#[test]
fn no_clock_shortens_the_keeping_of_a_day() {
    const IN_2099: u64 = 4_071_000_000;
    for (saves_at, collects_at) in [(Some(0), None), (None, Some(IN_2099)), (Some(0), Some(IN_2099))] {
        let fleet = Fleet::with_keys(3);
        let van = fleet.van("van-1");
        let at = |time: Option<u64>| {
            let clock = time.map_or(Environment::default().clock, |time| Arc::new(move || time));
            Replica::open_in(Environment { clock, ..Environment::default() }, van.dir()).unwrap()
        };
        let (restored, saving) = (backup_of(&fleet), at(saves_at));
        home(&fleet.depot).put(key(0), "office").unwrap();
        home(&saving).put(key(1), "the day").unwrap();
        saving.create_branch("draft", "main").unwrap().put(key(2), "drafted").unwrap();
        let draft = saving.delete_branch("draft").unwrap().origin().commits[0].to_string();
        // The second sync hears that the depot has the day.
        (0..2).for_each(|_| drop(fleet.sync(&saving)));
        home(&saving).put("typo", "x").unwrap();
        at(collects_at).gc().unwrap();

        assert!(text(&home(&van).undo().unwrap(), "typo").is_none());
        home(&van).merge(&draft).unwrap();
        assert_eq!(van.sync(&serve(&restored, &[]).address).unwrap().commits_stuck, 0);
        let values = [0, 1, 2].map(|n| text(&main_of(&restored), &key(n)).unwrap());
        assert_eq!(values, ["office", "the day", "drafted"]);
    }
}

#[test]
fn work_that_waits_is_reported_and_a_write_off_leaves_the_values_on_the_van() {
    let fleet = Fleet::with_keys(3);
    let second = fleet.join("depot-2", Role::Depot);
    // A clone brings a van mainline's values, but no commits to keep.
    home(&fleet.depot).put(key(1), "office").unwrap();
    let van = fleet.van("van-1");
    home(&van).put(key(2), "crew").unwrap();

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let served = serve(&second, &[]);
    assert_eq!(van.sync(&served.address).unwrap().commits_stuck, 1);
    let linked = Node::new(&van, Arc::new(drop)).unwrap();
    let options = larchdb::sync::ServeOptions { peers: vec![served.address.clone()], ..Default::default() };
    let serving = linked.clone();
    runtime.spawn(async move { serving.serve(&options).await.unwrap() });
    eventually("the van is unhealthy", || linked.health().unwrap().problems() == ["waiting"]);

    second.write_off(&second.status().unwrap().waiting[0].needs).unwrap();
    eventually("the van is healthy", || linked.health().unwrap().problems().is_empty());
    drop(runtime);
    let synced = van.sync(&served.address).unwrap();
    assert_eq!((synced.commits_stuck, synced.write_off_tags.len()), (0, 1));
    assert_eq!(text(&main_of(&van), &key(1)).unwrap(), "value 1");
    assert_eq!(text(&van.snapshot(&synced.write_off_tags[0]).unwrap(), &key(1)).unwrap(), "office");
}

#[test]
fn depots_agree_after_one_wrote_off_what_the_other_has() {
    for round in 0..12 {
        let fleet = Fleet::with_keys(3);
        let (lost, survivor) = (fleet.van("van-1"), fleet.van("van-2"));
        let second = fleet.join("depot-2", Role::Depot);
        home(&lost).put(key(1), "lost").unwrap();
        fleet.sync(&lost);
        fleet.sync(&survivor);
        home(&survivor).put(key(2), "built on it").unwrap();
        let served = serve(&second, &[]);
        survivor.sync(&served.address).unwrap();
        second.write_off(&second.status().unwrap().waiting[0].needs).unwrap();

        let (caller, address) =
            [(&second, &fleet.served.address), (&fleet.depot, &served.address)][round % 2];
        caller.sync(address).unwrap();
        eventually("both have all", || {
            main_of(&second).origin().mainline == main_of(&fleet.depot).origin().mainline
        });
        assert_eq!([1, 2].map(|n| text(&main_of(&second), &key(n)).unwrap()), ["lost", "built on it"]);
    }
}

#[test]
fn a_van_is_not_stranded_by_a_lost_depot_that_wrote_off_its_commit() {
    let bundle = |from: &Replica, scope| {
        let mut bytes = Vec::new();
        from.write_bundle(&scope, &mut bytes).unwrap();
        bytes
    };
    let round = |van: &Replica, depot: &Replica| {
        let out = bundle(van, Scope::Commits);
        depot.apply_bundle(&out[..]).unwrap();
        van.apply_bundle(&bundle(depot, Scope::Reply(Bundle::read(&out[..]).unwrap().into()))[..]).unwrap();
    };
    let fleet = Fleet::with_keys(3);
    let depot = fleet.depot.clone();
    let [van, other, relay] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    let hasty = fleet.join("depot-2", Role::Depot);
    let day = commit_edit(&home(&van), Edit::put("day", "work"));
    fleet.sync(&van);
    fleet.sync(&other);
    drop(fleet.served);
    home(&other).put("later", "work").unwrap();
    hasty.apply_bundle(&bundle(&other, Scope::Commits)[..]).unwrap();
    hasty.write_off(&[day]).unwrap();
    // A relay passes on mainline without the write-off's commit, which is then lost.
    relay.apply_bundle(&bundle(&hasty, Scope::Whole)[..]).unwrap();
    van.apply_bundle(&bundle(&relay, Scope::Whole)[..]).unwrap();
    assert_eq!(text(&main_of(&van), "day"), None);

    home(&van).put("next day", "work").unwrap();
    for _ in 0..3 {
        round(&van, &depot);
        round(&other, &depot);
        assert_eq!(text(&home(&van).snapshot().unwrap(), "day").unwrap(), "work");
    }
    let lost = Vec::from_iter(depot.status().unwrap().waiting.into_iter().flat_map(|it| it.needs));
    assert!(!lost.is_empty(), "the depot has not heard what it lacks");
    depot.write_off(&lost).unwrap();
    round(&van, &depot);
    assert_eq!(main_of(&van).origin(), main_of(&depot).origin());
    let branch = home(&van).snapshot().unwrap();
    assert_eq!((branch.len(), branch.conflict_count(), branch.root()), (6, 0, main_of(&depot).root()));
}
