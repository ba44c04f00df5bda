//! What a depot's key signed is neither obeyed nor dropped in silence, once that key is out.
#![allow(clippy::unwrap_used)]

use larchdb::{PolicyChange, Replica, ReviewPolicy, Role};

use crate::support::photos::{attach, read};
use crate::support::*;

fn doubts(depot: &Replica) -> usize {
    depot.membership().unwrap().warnings.iter().filter(|it| it.contains("--dismiss")).count()
}

/// With the record that lies beside its original, a restored depot would have lost no decision.
fn on_a_new_disk(fleet: &Fleet, backup: &std::path::Path, environment: larchdb::Environment) -> Replica {
    std::fs::remove_file(members::record_beside(fleet.depot.dir())).unwrap();
    Replica::open_in(environment, backup).unwrap()
}

#[test]
fn a_restored_depot_stays_on_the_safe_side_until_its_operator_decides() {
    let fleet = Fleet::with_keys(1);
    let (van, photo) = (fleet.van("van"), attach(&fleet.depot, "photo", 1));
    fleet.sync(&van);
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
    read(&van, &photo, Some(&fleet.served.address)).unwrap();
    fleet.depot.attachments().purge(&photo).unwrap();
    let mut policy = ReviewPolicy::default();
    policy.members.insert("van".into());
    fleet.depot.review().set_policy(policy).unwrap();
    fleet.sync(&van);
    home(&van).put("day", "unreviewed").unwrap();

    let depot = on_a_new_disk(&fleet, &backup, Default::default()).rekey().unwrap();
    depot.confirm_members().unwrap();
    let served = serve(&depot, &[]);
    let after_a_sync = || {
        van.sync(&served.address).unwrap();
        (doubts(&depot), read(&depot, &photo, None).is_ok(), text(&main_of(&depot), "day").is_some())
    };
    assert_eq!(after_a_sync(), (2, false, false));
    depot.dismiss_doubted_words().unwrap();
    assert_eq!(after_a_sync(), (0, true, true));
}

#[test]
fn neither_a_new_choice_nor_a_new_depot_frees_what_a_lost_policy_holds() {
    for has_new_key in [false, true] {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van");
        let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
        fleet.depot.review().set_policy(holding("van")).unwrap();
        fleet.sync(&van);
        home(&van).put("day", "unreviewed").unwrap();

        let real = larchdb::Environment::default();
        let clock = std::sync::Arc::new(move || (real.clock)() + 60);
        let depot = on_a_new_disk(&fleet, &backup, larchdb::Environment { clock, ..Default::default() });
        let depot = if has_new_key { depot.rekey().unwrap() } else { depot };
        depot.confirm_members().unwrap();
        depot.review().set_policy(holding("another")).unwrap();
        let fleet = Fleet { served: serve(&depot, &[]), depot, dir: fleet.dir };
        fleet.sync(&van);
        let second = fleet.join("second", Role::Depot);
        van.sync(&serve(&second, &[]).address).unwrap();
        for depot in [&fleet.depot, &second] {
            assert_eq!((doubts(depot), text(&main_of(depot), "day")), (usize::from(has_new_key), None));
            assert_eq!(depot.review().policy().unwrap().members, ["another".into(), "van".into()].into());
        }
    }
}

fn holding(name: &str) -> PolicyChange {
    PolicyChange { hold: vec![name.into()], ..Default::default() }
}

#[test]
fn a_dismissal_replaces_no_other_depots_choice() {
    let fleet = Fleet::with_keys(1);
    let (van, [other, stolen]) =
        (fleet.van("van"), ["other", "stolen"].map(|name| fleet.join(name, Role::Depot)));
    other.review().set_policy(holding("van")).unwrap();
    stolen.sync(&serve(&other, &[]).address).unwrap();
    stolen.review().set_policy(ReviewPolicy::OFF).unwrap();
    van.sync(&serve(&stolen, &[]).address).unwrap();
    fleet.depot.revoke("stolen").unwrap();
    fleet.sync(&van);
    fleet.depot.dismiss_doubted_words().unwrap();
    fleet.sync(&other);
    assert!(other.review().policy().unwrap().members.contains("van"));
}

#[test]
fn a_restored_depots_choice_frees_no_work_at_another() {
    let fleet = Fleet::with_keys(1);
    let other = fleet.join("other", Role::Depot);
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
    fleet.depot.review().set_policy(holding("van")).unwrap();
    fleet.sync(&other);
    let real = larchdb::Environment::default();
    let clock = std::sync::Arc::new(move || (real.clock)() + 60);
    let depot = on_a_new_disk(&fleet, &backup, larchdb::Environment { clock, ..Default::default() });
    depot.confirm_members().unwrap();
    depot.review().set_policy(holding("another")).unwrap();
    other.sync(&serve(&depot, &[]).address).unwrap();
    assert!(other.review().policy().unwrap().members.contains("van"), "the lost hold is dropped");
}

#[test]
fn a_van_drops_a_dismissed_policy() {
    let fleet = Fleet::with_keys(1);
    let (van, stolen) = (fleet.van("van"), fleet.join("stolen", Role::Depot));
    fleet.join("third", Role::Depot);
    stolen.review().set_policy(ReviewPolicy { edits: Some(0), ..ReviewPolicy::OFF }).unwrap();
    van.sync(&serve(&stolen, &[]).address).unwrap();
    fleet.depot.revoke("stolen").unwrap();
    fleet.sync(&van);
    fleet.depot.dismiss_doubted_words().unwrap();
    fleet.sync(&van);
    assert_eq!(van.review().policy().unwrap(), ReviewPolicy::default());
}

#[test]
fn a_van_merges_by_field_only_on_the_word_of_a_depot_that_is_in() {
    for is_honest in [false, true] {
        let fleet = Fleet::with_keys(1);
        let (van, other) = (fleet.van("van"), fleet.join("other", Role::Depot));
        other.set_merges_fields(true).unwrap();
        if is_honest {
            fleet.sync(&other);
        }
        fleet.depot.revoke("other").unwrap();
        van.sync(&serve(&other, &[]).address).unwrap();
        assert!(van.merges_fields().unwrap());
        fleet.sync(&van);
        assert_eq!(
            (van.merges_fields().unwrap(), doubts(&fleet.depot)),
            (is_honest, usize::from(!is_honest))
        );
    }
}

#[test]
fn a_van_goes_on_merging_by_field_when_its_depot_changes_keys() {
    let fleet = Fleet::with_keys(1);
    let (van, other) = (fleet.van("van"), fleet.join("other", Role::Depot));
    let elder = fleet.join("elder", Role::Depot);
    elder.set_merges_fields(true).unwrap();
    van.sync(&serve(&elder, &[]).address).unwrap();
    let served = serve(&other, &[]);
    elder.rekey().unwrap().sync(&served.address).unwrap();
    van.sync(&served.address).unwrap();
    assert!(van.merges_fields().unwrap());
}

#[test]
fn a_thiefs_later_policy_frees_nothing_and_is_never_signed() {
    let holding = ReviewPolicy { members: ["contractor".into()].into(), ..ReviewPolicy::default() };
    for thiefs in [ReviewPolicy::OFF, ReviewPolicy { edits: Some(0), ..holding.clone() }] {
        let fleet = Fleet::with_keys(1);
        let (van, contractor) = (fleet.van("van"), fleet.van("contractor"));
        let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
        for (policy, carrier) in [(&holding, &contractor), (&thiefs, &van)] {
            fleet.depot.review().set_policy(policy.clone()).unwrap();
            fleet.sync(carrier);
        }
        home(&contractor).put("day", "unreviewed").unwrap();

        let depot = on_a_new_disk(&fleet, &backup, Default::default()).rekey().unwrap();
        depot.confirm_members().unwrap();
        let served = serve(&depot, &[]);
        contractor.sync(&served.address).unwrap();
        van.sync(&served.address).unwrap();
        assert_eq!(text(&depot.integrate().unwrap().main, "day"), None);

        let repeat = PolicyChange { hold: vec!["contractor".into()], ..PolicyChange::default() };
        depot.review().set_policy(repeat).unwrap();
        assert_eq!(doubts(&depot), 1);
        depot.dismiss_doubted_words().unwrap();
        assert_eq!(depot.review().policy().unwrap(), holding);
    }
}

#[test]
fn a_van_stops_merging_by_field_once_that_word_is_dismissed() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
    fleet.depot.set_merges_fields(true).unwrap();
    van.sync(&fleet.served.address).unwrap();
    let depot = on_a_new_disk(&fleet, &backup, Default::default()).rekey().unwrap();
    depot.confirm_members().unwrap();
    let served = serve(&depot, &[]);
    van.sync(&served.address).unwrap();
    assert_eq!(doubts(&depot), 1);
    depot.dismiss_doubted_words().unwrap();
    van.sync(&served.address).unwrap();
    assert!(!van.merges_fields().unwrap());
}

#[test]
fn a_doubted_word_is_only_on_its_depot() {
    let fleet = Fleet::with_keys(1);
    let (van, [lost, heir]) = (fleet.van("van"), ["lost", "heir"].map(|name| fleet.join(name, Role::Depot)));
    lost.set_merges_fields(true).unwrap();
    van.sync(&serve(&lost, &[]).address).unwrap();
    fleet.depot.revoke("lost").unwrap();
    fleet.sync(&van);
    drop(fleet.served);
    let left = || fleet.depot.sync(&serve(&heir, &[]).address).unwrap().unconfirmed;
    assert!(!left().is_empty() && left().except_local().is_empty());
    fleet.depot.dismiss_doubted_words().unwrap();
    assert!(left().is_empty());
}
