//! A bundle has a bulk load as a difference from some mainline. Rounds of bundles find one that the recipient has.
#![allow(clippy::unwrap_used)]

use larchdb::bundle::{Bundle, Scope};
use larchdb::{Edit, Limits, Replica, Role, Settings};

use crate::support::members::bundle;
use crate::support::*;

fn round(near: &Replica, far: &Replica) {
    let out = bundle(near, Scope::Commits);
    far.apply_bundle(&out[..]).unwrap();
    near.apply_bundle(&bundle(far, Scope::Reply(Box::new(Bundle::read(&out[..]).unwrap())))[..]).unwrap();
}

/// A fleet in which a few hundred edits are a bulk load. Nothing is served, since only this thread has that limit.
fn fleet<const N: usize>(members: [(&str, Role); N]) -> (tempfile::TempDir, Replica, [Replica; N]) {
    let fleet = Fleet::with_keys(3);
    home(&fleet.depot).put("large", noise(1, 200_000)).unwrap();
    fleet.depot.integrate().unwrap();
    let members = members.map(|(name, role)| fleet.join(name, role));
    Limits { fewest_bulk_edits: 100, ..Limits::REAL }.simulate();
    (fleet.dir, fleet.depot, members)
}

fn load(replica: &Replica) {
    home(replica).save((0..300).map(|n| Edit::put(key(n), "loaded"))).unwrap();
}

fn is_loaded(depot: &Replica) -> bool {
    text(&main_of(depot), &key(299)).is_some()
}

fn advance(depot: &Replica, value: &str) {
    home(depot).put(depot.name(), value).unwrap();
    depot.integrate().unwrap();
}

fn drop_old_mainlines(replica: &Replica) {
    replica.set_settings(&Settings { version_days: 0, ..replica.settings().unwrap() }).unwrap();
    replica.gc().unwrap();
}

#[test]
fn a_restored_depot_gets_a_load_that_was_made_on_a_mainline_which_it_lost() {
    for is_carried in [false, true] {
        let (dir, depot, [van, carrier]) = fleet([("van", Role::Van), ("carrier", Role::Van)]);
        let restored = depot.back_up(dir.path().join("backup")).unwrap();
        advance(&depot, "lost");
        round(&van, &depot);
        round(&carrier, &depot);
        load(&van);
        round(&van, &carrier);

        let sender = if is_carried { &carrier } else { &van };
        round(sender, &restored);
        assert!(
            bundle(sender, Scope::Commits).len() < 100_000,
            "it goes against the mainline that both have"
        );
        round(sender, &restored);
        assert!(is_loaded(&restored));
        assert_eq!(main_of(sender).root(), main_of(&restored).root());
        assert_eq!(Bundle::read(&bundle(sender, Scope::Commits)[..]).unwrap().commits, 0);
    }
}

#[test]
fn a_restored_depot_gets_a_barred_load_for_its_operator_to_accept() {
    let (dir, depot, [van, carrier]) = fleet([("van", Role::Van), ("carrier", Role::Van)]);
    load(&van);
    round(&van, &carrier);
    depot.revoke("van").unwrap();
    let restored = depot.back_up(dir.path().join("backup")).unwrap();
    advance(&depot, "lost");
    round(&carrier, &depot);

    round(&carrier, &restored);
    let out = bundle(&carrier, Scope::Commits);
    assert_eq!(restored.apply_bundle(&out[..]).unwrap().commits_refused, 1);
    restored.accept(&[restored.membership().unwrap().barred[0].id]).unwrap();
    assert!(is_loaded(&restored));
}

#[test]
fn a_load_arrives_though_the_depot_then_drops_the_mainline_that_both_had() {
    let (dir, depot, [van]) = fleet([("van", Role::Van)]);
    let restored = depot.back_up(dir.path().join("backup")).unwrap();
    advance(&depot, "lost");
    round(&van, &depot);
    load(&van);

    round(&van, &restored);
    advance(&restored, "new");
    drop_old_mainlines(&restored);
    round(&van, &restored);
    round(&van, &restored);
    assert!(is_loaded(&restored));
}

#[test]
fn a_silent_depots_old_mainline_keeps_no_load_from_another_depot() {
    let (_dir, depot, [second, silent]) = fleet([("depot-2", Role::Depot), ("depot-3", Role::Depot)]);
    round(&depot, &silent);
    advance(&depot, "later");
    round(&depot, &second);
    drop_old_mainlines(&second);
    load(&depot);

    round(&depot, &second);
    assert!(!is_loaded(&second));
    round(&depot, &second);
    assert!(is_loaded(&second));
}

#[test]
fn a_load_gets_home_through_a_van_whose_mainline_has_forked() {
    let (dir, depot, [van, carrier]) = fleet([("van", Role::Van), ("carrier", Role::Van)]);
    let restored = depot.back_up(dir.path().join("backup")).unwrap();
    advance(&depot, "lost");
    round(&van, &depot);
    advance(&restored, "new");
    round(&carrier, &restored);
    load(&van);

    for _ in 0..2 {
        round(&van, &carrier);
        round(&carrier, &restored);
    }
    assert!(is_loaded(&restored));
}
