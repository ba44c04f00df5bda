//! Crews' work reaches mainline, and mainline reaches every van.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::{Choice, Edit, KeyRange, Role, Side, State};
use support::*;

#[test]
fn edits_reach_every_van_and_collisions_are_reported_everywhere() {
    let fleet = Fleet::with_keys(20_000);
    let (one, two) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&one).save([Edit::put(key(1), "one"), Edit::put(key(5), "from one"), Edit::delete(key(9))]).unwrap();
    home(&two).save([Edit::put(key(2), "two"), Edit::put(key(5), "from two")]).unwrap();
    for van in [&one, &two, &one] {
        assert!(fleet.sync(van).is_same_mainline);
    }

    let side = |value: &'static str, author: &str| (Some(value.into()), vec![author.to_owned()]);
    for snapshot in [main_of(&fleet.depot), main_of(&one), main_of(&two), home(&one).snapshot().unwrap()] {
        assert_eq!(snapshot.root(), main_of(&fleet.depot).root());
        assert_eq!(
            [1, 2, 9].map(|n| text(&snapshot, &key(n))),
            [Some("one".into()), Some("two".into()), None]
        );
        let State::Conflict(sides) = snapshot.state(key(5)).unwrap() else { panic!("no conflict") };
        assert_eq!(
            Vec::from_iter(sides.into_iter().map(|Side { value, authors, .. }| (value, authors))),
            [side("from one", "van-1"), side("from two", "van-2")]
        );
    }

    assert_eq!(home(&two).resolve(KeyRange::ALL, &Choice::Provisional).unwrap().0, 1);
    fleet.sync(&two);
    fleet.sync(&one);
    assert_eq!(main_of(&one).state(key(5)).unwrap(), State::Settled(Some("from two".into())));
}

#[test]
fn a_sync_with_nothing_to_do_is_small() {
    let fleet = Fleet::with_keys(1000);
    let traffic = fleet.sync(&fleet.van("van-1")).traffic;
    assert!(traffic.sent + traffic.received < 4000, "{traffic:?}");
}

#[test]
fn bulk_loads_travel_both_ways() {
    let fleet = Fleet::with_keys(120_000).without_review();
    let (one, two) = (fleet.van("van-1"), fleet.van("van-2"));
    let edition =
        home(&one).replace((0..150_000).map(|n| Ok(Edit::put(key(n), format!("new {n}"))))).unwrap();
    fleet.sync(&one);
    fleet.sync(&two);
    assert_eq!(main_of(&two).root(), edition.root());
    assert_eq!(main_of(&fleet.join("depot-2", Role::Depot)).root(), edition.root());
}

#[test]
fn serving_replicas_converge_unattended_through_depots_and_relays() {
    let fleet = Fleet::with_keys(5000);
    let second = fleet.join("depot-2", Role::Depot);
    let vans = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    for (n, replica) in vans.iter().chain([&second]).enumerate() {
        home(replica).put(key(n), replica.name()).unwrap();
    }
    let at_second = serve(&second, &[&fleet.served.address]);
    let _at_first = serve(&vans[0], &[&fleet.served.address]);
    let relay = serve(&vans[1], &[&at_second.address]);
    let _out_of_reach = serve(&vans[2], &[&relay.address]);

    let expected = ["van-1", "van-2", "van-3", "depot-2"].map(|name| Some(name.to_owned()));
    for replica in vans.iter().chain([&second, &fleet.depot]) {
        eventually("everyone has all the work", || {
            [0, 1, 2, 3].map(|n| text(&main_of(replica), &key(n))) == expected
        });
    }
}

#[test]
fn vans_merge_each_other_with_no_depot_in_reach() {
    let fleet = Fleet::with_keys(100);
    let (one, two) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&one).put(key(1), "seen by two").unwrap();
    two.sync(&serve(&one, &[]).address).unwrap();
    assert_eq!(text(&home(&two).merge("crew/van-1").unwrap(), &key(1)).unwrap(), "seen by two");
    home(&two).put(key(1), "replaced by two").unwrap();

    fleet.sync(&two);
    assert_eq!(main_of(&fleet.depot).state(key(1)).unwrap(), State::Settled(Some("replaced by two".into())));
}

#[test]
fn a_van_catches_up_when_no_delta_and_no_shared_version_is_left() {
    let fleet = Fleet::with_keys(5000);
    let (away, busy) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&away).put(key(7), "from away").unwrap();
    for night in 0..3 {
        home(&busy)
            .save((0..50).map(|n| Edit::put(key(n * 90 + night + 10), format!("night {night}"))))
            .unwrap();
        fleet.sync(&busy);
    }
    fleet.depot.set_settings(&larchdb::Settings { version_days: 0, change_days: 0 }).unwrap();
    fleet.depot.gc().unwrap();
    for parcel in std::fs::read_dir(fleet.depot.dir().join("parcels/whole")).unwrap() {
        std::fs::remove_file(parcel.unwrap().path()).unwrap();
    }

    assert!(fleet.sync(&away).is_same_mainline);
    assert_eq!(text(&main_of(&away), &key(7)).unwrap(), "from away");
    assert_eq!(text(&main_of(&away), &key(12)).unwrap(), "night 2");
}

#[test]
fn a_new_depot_does_not_fetch_the_founding_import_a_second_time() {
    let fleet = Fleet::with_keys(120_000);
    let cost = |name, role| {
        fleet.join(name, role);
        let sent = |event| {
            if let larchdb::sync::Event::Disconnected { sent, .. } = event { Some(sent) } else { None }
        };
        fleet.served.events.iter().find_map(sent).unwrap()
    };
    assert!(cost("depot-2", Role::Depot) < cost("van-1", Role::Van) + 10_000);
}

#[test]
fn a_clone_seeded_from_a_local_import_fetches_only_what_differs() {
    let (fleet, import) = (Fleet::with_keys(100_000), Fleet::with_keys(99_990));
    let options = larchdb::sync::CloneOptions { seed: Some(import.depot.dir().into()), observer: None };
    let invitation = fleet.depot.invite("van-1", Role::Van).unwrap();
    let van = larchdb::Replica::clone_from(
        &fleet.served.address,
        fleet.dir.path().join("van"),
        &invitation,
        options,
    );
    assert_eq!(main_of(&van.unwrap()).origin(), main_of(&fleet.depot).origin());

    let sent =
        |event| if let larchdb::sync::Event::Disconnected { sent, .. } = event { Some(sent) } else { None };
    assert!(fleet.served.events.iter().find_map(sent).unwrap() < 10_000);
}

#[test]
fn a_van_does_not_download_its_own_day_yet_can_relay_it() {
    let fleet = Fleet::with_keys(20_000);
    let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&van)
        .save((0..1000).map(|n| Edit::put(key(n * 20), larchdb::Hash::of(key(n).as_bytes()).0.to_vec())))
        .unwrap();
    let own = fleet.sync(&van).traffic;
    assert!(own.sent > 32_000 && own.received < 3000, "{own:?}");

    let relayed = other.sync(&serve(&van, &[]).address).unwrap();
    assert!(relayed.is_same_mainline && relayed.traffic.received < 40_000, "{relayed:?}");
}

#[test]
fn the_sides_of_conflicts_do_not_travel_whole() {
    let fleet = Fleet::with_keys(0);
    let noise = |n: usize| larchdb::Hash::of(&n.to_le_bytes()).to_string();
    let record = |n: usize, by: &str| (0..16).map(|part| noise(n * 16 + part)).collect::<String>() + " " + by;
    let write = |replica: &larchdb::Replica, by: &str| {
        home(replica).resolving().save((0..100).map(|n| Edit::put(key(n), record(n, by)))).unwrap()
    };
    write(&fleet.depot, "nobody");
    fleet.depot.integrate().unwrap();
    let vans = ["van-1", "van-2", "van-3", "van-4"].map(|name| fleet.van(name));
    vans[..3].iter().for_each(|van| drop(write(van, van.name())));
    vans[..3].iter().for_each(|van| drop(fleet.sync(van)));
    // One side of each conflict would take 50 KB.
    let learning = fleet.sync(&vans[3]).traffic;
    assert!(learning.received < 20_000, "{learning:?}");
    assert_eq!(main_of(&vans[3]).conflicts(KeyRange::ALL).count(), 100);

    write(&vans[3], "the last");
    let overwriting = fleet.sync(&vans[3]).traffic;
    assert!(overwriting.sent < 15_000, "{overwriting:?}");
    assert_eq!(main_of(&fleet.depot).conflicts(KeyRange::ALL).count(), 0);
}
