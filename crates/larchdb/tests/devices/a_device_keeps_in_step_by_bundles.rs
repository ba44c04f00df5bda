//! A device's bundle has its commits, and the reply has its ranges and nothing else.
#![allow(clippy::unwrap_used)]

use larchdb::bundle::{Applied, Bundle, Scope};
use larchdb::sync::CloneOptions;
use larchdb::{Access, ErrorKind, Replica, Result};

use crate::devices::a_device_holds_only_its_ranges::{assert_is_a_slice, device, keys};
use crate::support::*;

pub fn file(maker: &Replica, scope: Scope) -> Result<Vec<u8>> {
    let mut file = Vec::new();
    maker.write_bundle(&scope, &mut file).map(|_| file)
}

pub fn answer(server: &Replica, request: &[u8]) -> Result<Vec<u8>> {
    server.apply_bundle(request)?;
    file(server, Scope::Reply(Box::new(Bundle::read(request)?)))
}

pub fn round(device: &Replica, server: &Replica) -> Applied {
    device.apply_bundle(&answer(server, &file(device, Scope::Commits).unwrap()).unwrap()[..]).unwrap()
}

fn value(replica: &Replica, number: usize) -> String {
    text(&main_of(replica), &key(number)).unwrap()
}

#[test]
fn a_round_carries_work_both_ways_and_changes_its_ranges() {
    let fleet = Fleet::with_keys(20_000);
    let tablet = device(&fleet, "tablet", &keys(0..10_000));
    home(&tablet).put(key(1), "tablet's").unwrap();
    home(&fleet.depot).put(key(2), "depot's").unwrap();
    home(&fleet.depot).put(key(15_000), noise(1, 100_000)).unwrap();
    let reply = answer(&fleet.depot, &file(&tablet, Scope::Commits).unwrap()).unwrap();
    assert!(reply.len() < 3000, "{}", reply.len());
    let applied = [(); 2].map(|()| tablet.apply_bundle(&reply[..]).unwrap());
    assert_eq!(applied.map(|it| (it.commits_gained, it.commits_stuck)), [(2, 0), (0, 0)]);
    assert_eq!([value(&fleet.depot, 1), value(&tablet, 2)], ["tablet's", "depot's"]);
    assert_eq!(home(&tablet).snapshot().unwrap().root(), main_of(&tablet).root());

    home(&tablet).put(key(3), "in a dropped range").unwrap();
    tablet.scope().set(&keys(12_000..12_100)).unwrap();
    (0..2).for_each(|_| assert_eq!(round(&tablet, &fleet.depot).commits_stuck, 0));
    assert_eq!((main_of(&tablet).len(), value(&fleet.depot, 3)), (100, "in a dropped range".into()));
    assert_is_a_slice(&tablet, &fleet.depot);
    assert_eq!(tablet.apply_bundle(&reply[..]).unwrap_err().kind(), ErrorKind::Invalid);
}

#[test]
fn a_reply_to_an_earlier_bundle_knows_of_later_commits() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    let [first, second] = ["first", "second"].map(|value| {
        home(&tablet).put(key(1), value).unwrap();
        file(&tablet, Scope::Commits).unwrap()
    });
    fleet.depot.apply_bundle(&second[..]).unwrap();
    home(&fleet.depot).put(key(1), "corrected").unwrap();
    tablet.apply_bundle(&answer(&fleet.depot, &first).unwrap()[..]).unwrap();
    let branch = home(&tablet).snapshot().unwrap();
    assert_eq!((text(&branch, &key(1)).unwrap(), branch.conflict_count()), ("corrected".into(), 0));
}

#[test]
fn a_van_carries_its_commits_and_proves_its_slice() {
    let fleet = Fleet::with_keys(100);
    let (tablet, van) = (device(&fleet, "tablet", &keys(0..10)), fleet.van("van"));
    home(&tablet).put(key(1), "by van").unwrap();
    assert_eq!(round(&tablet, &van).commits_stuck, 0);
    fleet.sync(&van);
    round(&tablet, &van);
    assert_eq!(value(&tablet, 1), "by van");
    assert_is_a_slice(&tablet, &fleet.depot);
}

#[test]
fn a_bundle_that_is_misdelivered_or_damaged_changes_nothing() {
    let fleet = Fleet::with_keys(100);
    let [tablet, other] = ["tablet", "other"].map(|name| device(&fleet, name, &keys(0..10)));
    let van = fleet.van("van");
    home(&fleet.depot).put(key(1), "new").unwrap();
    let request = file(&tablet, Scope::Commits).unwrap();
    let (reply, whole) = (answer(&fleet.depot, &request).unwrap(), file(&fleet.depot, Scope::Whole).unwrap());
    let cut = reply[..reply.len() - 1].to_vec();
    for (replica, file) in
        [(&other, &reply), (&van, &reply), (&other, &request), (&tablet, &whole), (&tablet, &cut)]
    {
        assert_eq!(replica.apply_bundle(&file[..]).unwrap_err().kind(), ErrorKind::Invalid);
        assert_eq!(value(replica, 1), "value 1");
    }
    assert_eq!(file(&tablet, Scope::Whole).unwrap_err().kind(), ErrorKind::Invalid);
}

#[test]
fn a_limited_member_gets_its_slice_from_a_depot_and_none_from_a_van() {
    let fleet = Fleet::with_keys(100);
    let access = Access { only: Some(keys(0..10)), ..Access::default() };
    let (invitation, dir) =
        (fleet.depot.invite_limited("acme", &access).unwrap(), fleet.dir.path().join("acme"));
    let acme = Replica::clone_from(&fleet.served.address, dir, &invitation, CloneOptions::default()).unwrap();
    home(&fleet.depot).put(key(1), "new").unwrap();
    let van = fleet.van("van");
    assert_eq!(round(&acme, &van).bundle.slice_of, None);
    round(&acme, &fleet.depot);
    assert_eq!((value(&acme, 1), main_of(&acme).len()), ("new".into(), 10));
}

#[test]
fn rounds_by_file_bring_its_work_back_to_a_restored_depot() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    let restored = fleet.depot.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
    home(&tablet).put(key(1), "the device's").unwrap();
    round(&tablet, &fleet.depot);
    let stuck = [(); 3].map(|()| round(&tablet, &restored).commits_stuck);
    assert!(stuck[0] > 0, "it was not told");
    assert_eq!(stuck[2], 0, "its work is stuck");
    assert_eq!(value(&restored, 1), "the device's");
}

#[test]
fn a_save_that_was_offered_to_two_depots_still_shows_after_a_round() {
    let fleet = Fleet::with_keys(100);
    let (tablet, second) =
        (device(&fleet, "tablet", &keys(0..200)), fleet.join("depot-2", larchdb::Role::Depot));
    home(&fleet.depot).put(key(0), "only on the first depot").unwrap();
    fleet.sync(&tablet);
    home(&tablet).put(key(150), "saved").unwrap();
    fleet.depot.apply_bundle(&file(&tablet, Scope::Commits).unwrap()[..]).unwrap();
    tablet.sync(&serve(&second, &[]).address).unwrap();
    second.apply_bundle(&file(&fleet.depot, Scope::Commits).unwrap()[..]).unwrap();
    round(&tablet, &second);
    assert_eq!(value(&tablet, 0), "only on the first depot");
    assert_eq!(text(&home(&tablet).snapshot().unwrap(), &key(150)).unwrap(), "saved");
}

#[test]
fn its_bundles_reach_a_depot_that_merged_apart_from_the_last() {
    let fleet = Fleet::with_keys(100);
    let (tablet, second) =
        (device(&fleet, "tablet", &keys(0..10)), fleet.join("depot-2", larchdb::Role::Depot));
    for (depot, number) in [(&fleet.depot, 1), (&second, 2)] {
        home(depot).put(key(number), "apart").unwrap();
        depot.integrate().unwrap();
    }
    round(&tablet, &second);
    fleet
        .depot
        .apply_bundle(&answer(&second, &file(&fleet.depot, Scope::Commits).unwrap()).unwrap()[..])
        .unwrap();
    home(&tablet).put(key(2), "corrected").unwrap();
    assert_eq!(round(&tablet, &fleet.depot).commits_stuck, 1);
    fleet
        .depot
        .apply_bundle(&answer(&second, &file(&fleet.depot, Scope::Commits).unwrap()).unwrap()[..])
        .unwrap();
    assert_eq!(round(&tablet, &fleet.depot).commits_stuck, 0);
    assert_eq!([value(&tablet, 1), value(&fleet.depot, 2)], ["apart", "corrected"]);
    assert_eq!(main_of(&fleet.depot).conflict_count(), 0);
}

#[test]
fn a_restored_depot_gets_back_all_its_commits_in_the_second_round() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..100));
    let restored = fleet.depot.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
    (0..70).for_each(|it| _ = commit_edit(&home(&tablet), larchdb::Edit::put(key(it), "the device's")));
    round(&tablet, &fleet.depot);
    for is_last in [false, true] {
        assert_eq!(round(&tablet, &restored).commits_stuck == 0, is_last);
        assert_eq!(home(&tablet).snapshot().unwrap().root(), main_of(&fleet.depot).root());
    }
    assert_eq!(main_of(&restored).root(), main_of(&fleet.depot).root());
}
