//! Every depot may be restored at once, so a van keeps what was written on depots, however many of them have it.
#![allow(clippy::unwrap_used)]

use larch_store::MemoryDisk;
use larchdb::{Edit, MissingCopies, Replica, Role, Settings};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::photos::round;
use crate::support::*;

fn missing(van: &Replica) -> MissingCopies {
    van.status().unwrap().missing_copies
}

/// Afterwards each knows that the other has its mainline.
fn level(depot: &Replica, other: &Replica) {
    for _ in 0..2 {
        round(depot, other);
        round(other, depot);
    }
}

fn meet(caller: &Replica, depot: &Replica, is_by_link: bool) {
    if is_by_link {
        caller.sync(&serve(depot, &[]).address).unwrap();
    } else {
        round(caller, depot);
    }
}

fn unserved(fleet: Fleet) -> (Replica, tempfile::TempDir) {
    (fleet.depot, fleet.dir)
}

#[test]
fn a_save_that_two_depots_had_comes_back_when_both_are_lost() {
    for (is_by_link, is_from_author) in [(true, true), (true, false), (false, true), (false, false)] {
        let fleet = Fleet::with_keys(3);
        let (other, van) = (fleet.join("depot-2", Role::Depot), fleet.van("van"));
        let (author, dir) = unserved(fleet);
        let restored = author.back_up(dir.path().join("backup")).unwrap();
        commit_edit(&home(&author), Edit::put("office", "work"));
        level(&author, &other);
        meet(&van, if is_from_author { &author } else { &other }, is_by_link);
        assert_eq!(missing(&van), MissingCopies::default());
        van.gc().unwrap();

        (0..2).for_each(|_| meet(&van, &restored, is_by_link));
        assert_eq!(text(&main_of(&restored), "office").unwrap(), "work", "{is_by_link} {is_from_author}");
    }
}

#[test]
fn a_served_van_takes_its_copies_from_a_depot_that_did_not_make_them() {
    let fleet = Fleet::with_keys(3);
    let (other, van) = (fleet.join("depot-2", Role::Depot), fleet.van("van"));
    let restored = other.back_up(fleet.dir.path().join("backup")).unwrap();
    commit_edit(&home(&other), Edit::put("office", "work"));
    level(&other, &fleet.depot);
    let served = serve(&van, &[&fleet.served.address]);
    eventually("the van had its copy", || {
        text(&main_of(&van), "office").is_some() && missing(&van).awaited == 0
    });
    drop(served);
    meet(&van, &restored, true);
    assert_eq!(text(&main_of(&restored), "office").unwrap(), "work");
}

#[test]
fn a_copy_stays_awaited_while_the_depot_in_reach_lacks_it() {
    let fleet = Fleet::with_keys(3);
    let other = fleet.join("depot-2", Role::Depot);
    let [van, neighbour] = ["van", "neighbour"].map(|name| fleet.van(name));
    commit_edit(&home(&other), Edit::put("office", "work"));
    meet(&neighbour, &other, true);
    meet(&van, &neighbour, true);
    fleet.sync(&van);
    assert_eq!(missing(&van).awaited, 1);
    level(&other, &fleet.depot);
    fleet.sync(&van);
    assert_eq!(missing(&van), MissingCopies::default());
}

#[test]
fn status_counts_what_a_van_has_left_to_the_depots() {
    let fleet = Fleet::with_keys(3);
    let other = fleet.join("depot-2", Role::Depot);
    let [van, neighbour] = ["van", "neighbour"].map(|name| fleet.van(name));
    for meeting in [&fleet.depot, &neighbour] {
        commit_edit(&home(&other), Edit::put("office", meeting.name().to_owned()));
        level(&other, &fleet.depot);
        round(&neighbour, &other);
        round(&van, meeting);
    }
    assert_eq!(missing(&van), MissingCopies { awaited: 1, given_up: 0, left_to_depots: 0 });
    van.set_settings(&Settings { change_days: 0, ..van.settings().unwrap() }).unwrap();
    van.gc().unwrap();
    assert_eq!(missing(&van), MissingCopies { awaited: 0, given_up: 0, left_to_depots: 2 });
}

#[test]
fn old_copies_that_two_depots_have_make_way_for_new_ones() {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let (other, van) = (fleet.join("depot-2", Role::Depot), fleet.van_on("van", &disk));
    let (depot, _dir) = unserved(fleet);
    van.set_settings(&Settings { version_days: 0, ..van.settings().unwrap() }).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (60 << 20)));
    for day in 0..40 {
        commit_edit(&home(&depot), Edit::put("plan", noise(day, 1 << 20)));
        round(&van, &depot);
        van.gc().unwrap();
        round(&van, &depot);
        assert_eq!(missing(&van).awaited, 0, "on day {day}");
        level(&depot, &other);
    }
    assert!(missing(&van).left_to_depots > 0 && missing(&van).given_up == 0, "{:?}", missing(&van));
}

/// The oracle is what users saw: a save that a van showed after it had met a depot must outlive all the depots.
#[test]
fn whatever_a_van_had_from_a_depot_outlives_every_depot_in_random_histories() {
    for seed in 0..8 {
        let (mut random, fleet) = (StdRng::seed_from_u64(seed), Fleet::with_keys(3));
        let [second, third] = ["depot-2", "depot-3"].map(|name| fleet.join(name, Role::Depot));
        let vans = ["van-1", "van-2"].map(|name| fleet.van(name));
        let (first, dir) = unserved(fleet);
        let restored = first.back_up(dir.path().join("backup")).unwrap();
        let (depots, mut saved, mut shown) = ([first, second, third], Vec::new(), Vec::new());
        for step in 0..24 {
            let at = random.random_range(0..3);
            match random.random_range(0..3) {
                0 => {
                    saved.push(format!("save {step}"));
                    commit_edit(&home(&depots[at]), Edit::put(format!("save {step}"), "work"));
                }
                1 => level(&depots[at], &depots[(at + 1) % 3]),
                _ => {
                    let (van, is_by_link) = (&vans[random.random_range(0..2)], random.random());
                    (0..2).for_each(|_| meet(van, &depots[at], is_by_link));
                    shown.extend(saved.iter().filter(|key| text(&main_of(van), key).is_some()).cloned());
                }
            }
        }
        for van in vans.iter().cycle().take(6) {
            meet(van, &restored, true);
        }
        shown.retain(|key| text(&main_of(&restored), key).is_none());
        assert!(shown.is_empty(), "seed {seed} lost {shown:?}");
    }
}
