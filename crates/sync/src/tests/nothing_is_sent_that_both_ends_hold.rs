//! Old commits and restored records stay off the wire.

use super::support::*;
use crate::bundle::Scope;
use crate::{Edit, Replica, ReviewPolicy};

const WIPED: usize = 2000;

fn bytes_of_a_sync(fleet: &Fleet, van: &Replica) -> u64 {
    let traffic = fleet.sync(van).traffic;
    traffic.sent + traffic.received
}

fn fleet_with_records() -> Fleet {
    let fleet = Fleet::with_keys(0);
    home(&fleet.depot).save((0..5 * WIPED).map(|n| Edit::put(key(n), noise(n, 100)))).unwrap();
    fleet
}

/// Gives the commit's id.
fn wipe(depot: &Replica) -> String {
    home(depot).save((1..WIPED).map(|n| Edit::delete(key(n)))).unwrap();
    commit_edit(&home(depot), Edit::delete(key(0))).to_string()
}

#[test]
fn a_van_that_missed_a_wipe_and_its_revert_takes_its_copies_of_them_by_reference() {
    let fleet = fleet_with_records();
    let [van, other] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let wipe = wipe(&fleet.depot);
    fleet.sync(&other);
    home(&fleet.depot).revert(&wipe).unwrap();
    fleet.sync(&other);
    home(&other).put(key(4 * WIPED), "orchard").unwrap();
    fleet.sync(&other);
    let bytes = bytes_of_a_sync(&fleet, &van);
    assert!(bytes < 10 * WIPED as u64, "{bytes}");
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_vans_bundle_does_not_carry_what_a_revert_restores() {
    let fleet = fleet_with_records();
    let [ahead, behind] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let wipe = wipe(&fleet.depot);
    fleet.sync(&ahead);
    home(&ahead).save((0..100).map(|n| Edit::put(key(4 * WIPED + n), noise(n, 100)))).unwrap();
    [&ahead, &behind].iter().for_each(|van| drop(fleet.sync(van)));
    home(&fleet.depot).revert(&wipe).unwrap();
    fleet.sync(&ahead);
    let (request, mut reply) = (behind.write_bundle(&Scope::Commits, Vec::new()).unwrap(), Vec::new());
    ahead.write_bundle(&Scope::Reply(request.into()), &mut reply).unwrap();
    assert!(reply.len() < 20 * WIPED, "{}", reply.len());
    behind.apply_bundle(&reply[..]).unwrap();
    assert_eq!(main_of(&behind).root(), main_of(&fleet.depot).root());
}

fn hold_the_work_of(fleet: &Fleet, members: impl IntoIterator<Item = String>) {
    let policy = ReviewPolicy { members: members.into_iter().collect(), ..Default::default() };
    fleet.depot.review().set_policy(policy).unwrap();
}

#[test]
fn a_van_that_carries_a_held_commit_does_not_offer_its_merged_ones_again() {
    let fleet = Fleet::with_keys(1);
    let [van, other] = ["van-1", "van-2"].map(|name| fleet.van(name));
    (0..200).for_each(|n| _ = commit_edit(&home(&van), Edit::put(key(n), "surveyed")));
    fleet.sync(&van);
    hold_the_work_of(&fleet, ["van-2".into()]);
    home(&other).put("lot", "meadow").unwrap();
    other.sync(&serve(&van, &[]).address).unwrap();
    fleet.sync(&van);
    let bytes = bytes_of_a_sync(&fleet, &van);
    assert!(bytes < 5000, "{bytes}");
}

#[test]
fn a_van_hears_first_of_the_holds_on_what_it_carries() {
    let fleet = Fleet::with_keys(1);
    let crews = Vec::from_iter((0..17).map(|number| fleet.van(&format!("crew-{number}"))));
    let carrier = fleet.van("carrier");
    hold_the_work_of(&fleet, crews.iter().map(|it| it.name().into()));
    for crew in &crews[1..] {
        home(crew).put(crew.name(), "surveyed").unwrap();
        fleet.sync(crew);
    }
    // This makes the last crew's commit the highest.
    home(&fleet.depot).put("lot", "wood").unwrap();
    fleet.sync(&crews[0]);
    home(&crews[0]).put("mine", "surveyed").unwrap();
    crews[0].sync(&serve(&carrier, &[]).address).unwrap();
    (0..2).for_each(|_| drop(fleet.sync(&carrier)));
    crews[0].sync(&serve(&carrier, &[]).address).unwrap();
    assert_eq!(crews[0].review().holds().unwrap().len(), 1);
}
