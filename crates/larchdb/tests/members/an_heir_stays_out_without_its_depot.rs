//! A member takes a new key at a depot that is lost before any other has heard. It is stolen, and its name is revoked.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::bundle::{Bundle, Scope};
use larchdb::sync::CloneOptions;
use larchdb::{Error, Refusal, Replica, Role};
use support::members::*;
use support::*;

fn is_refused<T>(outcome: larchdb::Result<T>) -> bool {
    matches!(outcome, Err(Error::Refused(Refusal::Revoked { .. } | Refusal::IssuerRevoked { .. })))
}

fn admit(fleet: &Fleet, depot: &Replica, name: &str, role: Role) -> Replica {
    let (invitation, dir) = (depot.invite(name, role).unwrap(), fleet.dir.path().join(format!("new-{name}")));
    let served = (depot.key() != fleet.depot.key()).then(|| serve(depot, &[]));
    Replica::clone_from(
        &served.as_ref().unwrap_or(&fleet.served).address,
        dir,
        &invitation,
        CloneOptions::default(),
    )
    .unwrap()
}

/// The stolen member, whose name the fleet's depot has revoked.
fn heir(fleet: &Fleet, role: Role) -> Replica {
    let (member, lost) = (fleet.join("stolen", role), fleet.join("lost", Role::Depot));
    let invitation = lost.invite_keeping_old_key("stolen", role).unwrap();
    let heir = member.rekey_from(&serve(&lost, &[]).address, &invitation).unwrap();
    fleet.depot.revoke("stolen").unwrap();
    home(&heir).put("forged", "thief").unwrap();
    heir
}

#[test]
fn it_gets_in_by_no_link_bundle_or_carrier() {
    for role in [Role::Van, Role::Depot] {
        for way in ["link", "bundle", "reply", "van", "carrier"] {
            let fleet = Fleet::with_keys(1);
            let (van, heir) = (fleet.van("van"), heir(&fleet, role));
            home(&fleet.depot).put("secret", "new").unwrap();
            let file = bundle(&heir, Scope::Commits);
            match way {
                "link" => assert!(is_refused(heir.sync(&fleet.served.address))),
                "bundle" => assert!(is_refused(fleet.depot.apply_bundle(&file[..]))),
                "reply" => {
                    let scope = Scope::Reply(Box::new(Bundle::read(&file[..]).unwrap()));
                    assert!(is_refused(fleet.depot.write_bundle(&scope, Vec::new())));
                }
                "van" => {
                    fleet.sync(&van);
                    assert!(is_refused(heir.sync(&serve(&van, &[]).address)));
                }
                _ => drop((van.apply_bundle(&file[..]).unwrap(), fleet.sync(&van))),
            }
            fleet.depot.integrate().unwrap();
            let leaked = [text(&main_of(&fleet.depot), "forged"), text(&main_of(&heir), "secret")];
            assert_eq!(leaked, [None, None], "a {role}, by {way}");
        }
    }
}

#[test]
fn nor_does_a_depot_that_it_admits_though_that_revokes_it_and_vouches_for_its_next_key() {
    for takes_a_key in [false, true] {
        let fleet = Fleet::with_keys(1);
        let (van, mut heir) = (fleet.van("van"), heir(&fleet, Role::Depot));
        let puppet = admit(&fleet, &heir, "puppet", Role::Depot);
        if takes_a_key {
            fleet.sync(&van);
            puppet.apply_bundle(&bundle(&van, Scope::Commits)[..]).unwrap();
            let invitation = puppet.invite_keeping_old_key("stolen", Role::Depot).unwrap();
            heir.rekey_from(&serve(&puppet, &[]).address, &invitation).ok();
            heir = Replica::open(heir.dir()).unwrap();
        }
        assert!(is_refused(puppet.sync(&fleet.served.address)));
        assert!(is_refused(heir.sync(&fleet.served.address)));
    }
}

#[test]
fn a_replacement_gets_in_though_its_depot_is_lost_and_also_with_its_later_keys() {
    for role in [Role::Van, Role::Depot] {
        let fleet = Fleet::with_keys(1);
        let (_old, van, lost) = (fleet.join("m", role), fleet.van("van"), fleet.join("lost", Role::Depot));
        fleet.depot.revoke("m").unwrap();
        fleet.sync(&lost);
        fleet.sync(&van);
        let mut new = admit(&fleet, &lost, "m", role);
        if role == Role::Depot {
            new = new.rekey().unwrap().rekey().unwrap();
        }
        home(&new).put("day", "work").unwrap();
        new.sync(&serve(&van, &[]).address).unwrap();
        fleet.sync(&van);
        fleet.sync(&new);
        assert_eq!(text(&main_of(&fleet.depot), "day").unwrap(), "work");
    }
}

#[test]
fn a_ruling_that_names_it_lets_it_in_at_depots_that_join_later_too() {
    let fleet = Fleet::with_keys(1);
    let heir = heir(&fleet, Role::Van);
    assert!(is_refused(heir.sync(&fleet.served.address)));
    fleet.depot.recover(&recovery_key(&fleet.depot), &[&heir.key().to_string()]).unwrap();
    fleet.sync(&heir);
    heir.sync(&serve(&fleet.join("later", Role::Depot), &[]).address).unwrap();
    heir.sync(&serve(&fleet.van("van"), &[]).address).unwrap();
}

#[test]
fn a_replacement_may_take_its_next_key_at_a_depot_that_has_not_heard() {
    for role in [Role::Van, Role::Depot] {
        let fleet = Fleet::with_keys(1);
        let (_old, unaware) = (fleet.join("m", role), fleet.join("unaware", Role::Depot));
        fleet.depot.revoke("m").unwrap();
        let (new, served) = (admit(&fleet, &fleet.depot, "m", role), serve(&unaware, &[]));
        let new =
            new.rekey_from(&served.address, &unaware.invite_keeping_old_key("m", role).unwrap()).unwrap();
        fleet.sync(&unaware);
        fleet.sync(&new);
        new.sync(&served.address).unwrap();
    }
}

#[test]
fn a_replacements_bundle_is_answered_by_a_van_that_has_heard_only_of_the_revocation() {
    let fleet = Fleet::with_keys(1);
    let (_old, van) = (fleet.van("m"), fleet.van("van"));
    fleet.depot.revoke("m").unwrap();
    fleet.sync(&van);
    let new = admit(&fleet, &fleet.depot, "m", Role::Van);
    let request = Bundle::read(&bundle(&new, Scope::Commits)[..]).unwrap();
    van.write_bundle(&Scope::Reply(Box::new(request)), Vec::new()).unwrap();
}
