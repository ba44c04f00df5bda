//! A van in between, a second link or a busy office changes nothing about a device's saves and waits.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use larchdb::bundle::Scope;
use larchdb::{Access, Edit, Goal, Replica, Role};

use crate::devices::a_device_holds_only_its_ranges::{device, keys};
use crate::devices::a_device_keeps_in_step_by_bundles::{file, round};
use crate::devices::a_devices_commit_keeps_one_id::{ROUTES, back_up, sides};
use crate::support::*;

#[test]
fn a_restored_device_gets_from_a_depot_the_commits_that_a_van_could_not_give() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        let (tablet, van) = (device(&fleet, "tablet", &keys(0..10)), fleet.van("van"));
        let [restored_depot, restored] = [&fleet.depot, &tablet].map(|it| back_up(&fleet, it));
        for value in ["first", "saved"] {
            home(&tablet).put(key(1), value).unwrap();
            fleet.sync(&tablet);
        }
        fleet.sync(&van);
        van.give_up_all_copies().unwrap();
        sync(&restored, &van);
        assert_eq!(sides(&restored, 1), ["saved"]);
        drop(fleet.served);
        assert!(!sync(&restored, &fleet.depot));
        restored.gc().unwrap();

        assert!(!sync(&restored, &restored_depot));
        assert_eq!([sides(&restored_depot, 1), sides(&restored, 1)], [["saved"], ["saved"]]);
    }
}

#[test]
fn a_devices_lost_commit_comes_back_through_a_van() {
    for is_served in [true, false] {
        let fleet = Fleet::with_keys(100);
        let (tablet, van) = (device(&fleet, "tablet", &keys(0..10)), fleet.van("van"));
        let restored = back_up(&fleet, &fleet.depot);
        for value in ["first", "saved"] {
            home(&tablet).put(key(1), value).unwrap();
            fleet.sync(&tablet);
        }
        fleet.sync(&van);
        van.give_up_all_copies().unwrap();
        // It keeps its port, which the others would try.
        fleet.depot.pause().unwrap();
        commit_edit(&home(&van), Edit::put(key(2), "built on it"));

        let depot = serve(&restored, &[]);
        let relay = serve(&van, &[&depot.address]);
        let _served = is_served.then(|| serve(&tablet, &[&relay.address]));
        eventually("all the work merges", || {
            if !is_served {
                tablet.sync(&relay.address).unwrap();
            }
            [sides(&restored, 1), sides(&restored, 2)] == [["saved"], ["built on it"]]
        });
    }
}

#[test]
fn a_device_is_not_current_while_a_transaction_holds_back_the_depots_saves() {
    // The second save is outside the device's ranges, so its merging is no news to the device.
    for number in [1, 50] {
        let fleet = Fleet::with_keys(100);
        let tablet = device(&fleet, "tablet", &keys(0..10));
        let (office, address) = (fleet.depot.clone(), &fleet.served.address);
        home(&office).put(key(number), "office").unwrap();
        let mut begun = None;
        home(&office)
            .transaction(|_| {
                let waiting = || {
                    let served = serve(&tablet, &[address]);
                    let [current, delivered] =
                        [Goal::Current, Goal::Delivered].map(|it| tablet.start_wait(it).unwrap());
                    eventually("a round has ended", || delivered.at_most(Duration::ZERO).unwrap());
                    if current.at_most(Duration::from_secs(1)).unwrap() {
                        assert_eq!(text(&main_of(&office), &key(number)).unwrap(), "office");
                    }
                    (current, served)
                };
                begun = Some(std::thread::scope(|scope| scope.spawn(waiting).join().unwrap()));
                Ok::<_, larchdb::Error>(())
            })
            .unwrap();
        let (wait, _served) = begun.unwrap();
        eventually("the wait ends", || wait.at_most(Duration::ZERO).unwrap());
        assert_eq!(text(&main_of(&office), &key(number)).unwrap(), "office");
        assert_eq!(sides(&tablet, 1), sides(&office, 1));
    }
}

#[test]
fn a_limited_devices_wait_ends_through_a_van_whose_depot_never_had_its_mainline() {
    let fleet = Fleet::with_keys(100);
    let access = Access { only: Some(keys(0..10)), ..Access::default() };
    let (invitation, dir) =
        (fleet.depot.invite_limited("acme", &access).unwrap(), fleet.dir.path().join("acme"));
    let member = Replica::clone_from(&fleet.served.address, dir, &invitation, Default::default()).unwrap();
    let (van, second) = (fleet.van("van"), fleet.join("depot-2", Role::Depot));
    home(&fleet.depot).put(key(0), "apart").unwrap();
    [&member, &van].into_iter().for_each(|it| _ = fleet.sync(it));
    for depot in [&fleet.depot, &second] {
        home(depot).put(depot.name(), "apart").unwrap();
        depot.integrate().unwrap();
    }
    fleet.sync(&second);
    second.integrate().unwrap();
    fleet.depot.pause().unwrap();

    commit_edit(&home(&member), Edit::put(key(1), "saved"));
    let depot = serve(&second, &[]);
    let relay = serve(&van, &[&depot.address]);
    let _served = serve(&member, &[&relay.address]);
    let wait = member.start_wait(Goal::Delivered).unwrap();
    eventually("the wait ends", || wait.at_most(Duration::ZERO).unwrap());
    eventually("the work merges", || sides(&second, 1) == ["saved"]);
}

#[test]
fn one_large_commit_may_be_delivered_on_several_links_at_once() {
    let fleet = Fleet::with_keys(100).without_review();
    let tablet = device(&fleet, "tablet", &keys(0..100));
    for day in 0..4 {
        home(&tablet).save((0..100).map(|it| Edit::put(key(it), noise(day * 100 + it, 1000)))).unwrap();
        home(&tablet).commit("").unwrap();
        std::thread::scope(|scope| {
            (0..6).for_each(|_| _ = scope.spawn(|| tablet.sync(&fleet.served.address).unwrap()))
        });
        assert_eq!(states(&main_of(&fleet.depot)), states(&home(&tablet).snapshot().unwrap()));
    }
}

fn two_backups(fleet: &Fleet) -> [Replica; 2] {
    ["once", "twice"].map(|name| fleet.depot.back_up_anywhere(fleet.dir.path().join(name)).unwrap())
}

#[test]
fn a_save_that_a_van_carries_waits_for_no_lost_footing() {
    for sync in ROUTES {
        let (fleet, by_link) = (Fleet::with_keys(100), ROUTES[0]);
        let [tablet, other] = ["tablet", "other"].map(|name| device(&fleet, name, &keys(0..10)));
        let (van, [once, twice]) = (fleet.van("van"), two_backups(&fleet));
        home(&other).put(key(0), "lost").unwrap();
        [&other, &van, &tablet].into_iter().for_each(|it| _ = fleet.sync(it));
        fleet.depot.pause().unwrap();
        home(&tablet).put(key(1), "footed").unwrap();
        assert!(!sync(&tablet, &once));
        by_link(&van, &once);
        home(&tablet).put(key(2), "carried").unwrap();
        assert!(!sync(&tablet, &van));

        by_link(&van, &twice);
        assert!(!sync(&other, &twice));
        eventually("the save merges", || !sync(&tablet, &twice));
        assert_eq!([sides(&twice, 1), sides(&twice, 2)], [["footed"], ["carried"]]);
    }
}

#[test]
fn a_restored_device_knows_what_its_footed_commits_had_seen() {
    for (sync, is_its_backups_mainline_lost) in itertools::iproduct!(ROUTES, [false, true]) {
        let fleet = Fleet::with_keys(100);
        let (tablet, [once, twice]) = (device(&fleet, "tablet", &keys(0..10)), two_backups(&fleet));
        let early = (!is_its_backups_mainline_lost).then(|| back_up(&fleet, &tablet));
        home(&fleet.depot).put(key(0), "lost").unwrap();
        fleet.sync(&tablet);
        let restored = early.unwrap_or_else(|| back_up(&fleet, &tablet));
        home(&tablet).put(key(1), "a typo").unwrap();
        fleet.sync(&tablet);
        home(&tablet).put(key(1), "right").unwrap();
        fleet.depot.pause().unwrap();

        assert!(!sync(&tablet, &once) && !sync(&restored, &once) && !sync(&restored, &twice));
        assert_eq!([sides(&twice, 1), sides(&restored, 1)], [["right"], ["right"]]);
    }
}

#[test]
fn a_van_that_is_behind_carries_a_lost_commit_that_nobody_seeks() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        let (tablet, van) = (device(&fleet, "tablet", &keys(0..10)), fleet.van("van"));
        let restored = back_up(&fleet, &fleet.depot);
        for value in ["first", "saved"] {
            home(&tablet).put(key(1), value).unwrap();
            fleet.sync(&tablet);
        }
        // The van cannot carry the last commit. That has merged, so it is no failure.
        for replica in [&fleet.depot, &tablet] {
            home(replica).put(key(2), replica.name()).unwrap();
            fleet.sync(&tablet);
        }
        fleet.depot.pause().unwrap();

        assert!(!sync(&tablet, &van) && !sync(&tablet, &van));
        restored.apply_bundle(&file(&van, Scope::Commits).unwrap()[..]).unwrap();
        assert_eq!(sides(&restored, 1), ["saved"]);
    }
}

#[test]
fn a_lost_commit_that_a_depot_seeks_comes_back_through_a_van_by_bundles() {
    let fleet = Fleet::with_keys(100);
    let (tablet, van) = (device(&fleet, "tablet", &keys(0..10)), fleet.van("van"));
    let restored = back_up(&fleet, &fleet.depot);
    for value in ["first", "saved"] {
        home(&tablet).put(key(1), value).unwrap();
        fleet.sync(&tablet);
    }
    fleet.sync(&van);
    van.give_up_all_copies().unwrap();
    commit_edit(&home(&van), Edit::put(key(2), "built on it"));

    assert!(round(&van, &restored).commits_stuck > 0);
    assert_eq!([(); 2].map(|()| round(&tablet, &van).commits_stuck), [1, 0]);
    round(&van, &restored);
    assert_eq!([sides(&restored, 1), sides(&restored, 2)], [["saved"], ["built on it"]]);
}

#[test]
fn a_wait_to_be_current_ends_through_a_van_while_mainline_keeps_moving() {
    let fleet = Fleet::with_keys(100).without_review();
    let (tablet, office) = (device(&fleet, "tablet", &keys(0..10)), &fleet.depot);
    let relay = serve(&fleet.van("van"), &[&fleet.served.address]);
    let _served = serve(&tablet, &[&relay.address]);
    let count = std::cell::Cell::new(0);
    for day in ["first", "second"] {
        home(office).put(key(1), day).unwrap();
        let wait = tablet.start_wait(Goal::Current).unwrap();
        eventually("the wait ends", || {
            home(office).put(key(2), count.replace(count.get() + 1).to_string()).unwrap();
            office.integrate().unwrap();
            wait.at_most(Duration::ZERO).unwrap()
        });
        assert_eq!(sides(&tablet, 1), [day]);
    }
}
