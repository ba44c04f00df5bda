//! Stolen depots and vans, with every replica on its own disk and hearing of the theft at its own time.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::bundle::{Bundle, Scope};
use larchdb::sync::CloneOptions;
use larchdb::{Environment, Error, Refusal, Replica, Role};
use support::members::*;
use support::*;

fn is_revoked(result: larchdb::Result<impl Sized>) -> bool {
    matches!(result, Err(Error::Refused(Refusal::Revoked { .. })))
}

fn answer(from: &Replica, to: &Replica) -> Vec<u8> {
    bundle(from, Scope::Reply(Box::new(Bundle::read(&bundle(to, Scope::Commits)[..]).unwrap())))
}

fn on_main(replica: &Replica) -> [String; 2] {
    [1, 2].map(|n| text(&main_of(replica), &key(n)).unwrap())
}

#[test]
fn a_stolen_founder_that_strikes_back_stays_out_and_the_recovery_key_settles_it() {
    let fleet = Fleet::with_keys(10);
    let (d1, d2) = (&fleet.depot, fleet.join("d2", Role::Depot));
    let (v1, v2) = (fleet.van("v1"), fleet.van("v2"));
    fleet.sync(&d2);
    let (at_d2, at_v2) = (serve(&d2, &[]), serve(&v2, &[]));
    d2.revoke("depot-1").unwrap();
    v2.sync(&at_d2.address).unwrap();

    d1.revoke("d2").unwrap();
    home(d1).put(key(1), "thief").unwrap();
    fleet.sync(&v1);
    v1.sync(&at_v2.address).unwrap();
    assert_eq!([out(&v1), out(&v2)], [["d2", "depot-1"], ["d2", "depot-1"]]);
    assert!(is_revoked(v2.sync(&fleet.served.address)) && is_revoked(v2.sync(&at_d2.address)));
    assert_eq!(on_main(&v2), ["value 1", "value 2"]);

    // The depot has not even heard the thief's answer. One van hears the ruling by link, and one by bundle.
    d2.recover(&recovery_key(d1), &[]).unwrap();
    v2.sync(&at_d2.address).unwrap();
    home(&v1).put(key(2), "honest").unwrap();
    let carried = bundle(&v1, Scope::Commits);
    d2.apply_bundle(&carried[..]).unwrap();
    v1.apply_bundle(&answer(&d2, &v1)[..]).unwrap();
    assert_eq!([out(&v1), out(&v2), out(&d2)], [["depot-1"]; 3]);

    // That van worked on the thief's mainline, so its work waits until the thief's commit is written off.
    d2.write_off(&d2.status().unwrap().waiting[0].needs).unwrap();
    v1.sync(&at_d2.address).unwrap();
    assert_eq!(on_main(&v1), ["value 1", "honest"]);
    assert_eq!(home(&v1).snapshot().unwrap().root(), main_of(&d2).root());
    assert!(is_revoked(v1.sync(&fleet.served.address)));
}

#[test]
fn a_van_on_a_thiefs_mainline_says_so_at_its_first_sync_though_it_has_saved_nothing() {
    let fleet = Fleet::with_keys(10);
    let (thief, van) = (fleet.join("d2", Role::Depot), fleet.van("v1"));
    fleet.sync(&thief);
    fleet.depot.revoke("d2").unwrap();
    home(&thief).put(key(1), "thief").unwrap();
    van.sync(&serve(&thief, &[]).address).unwrap();
    assert_eq!(on_main(&van), ["thief", "value 2"]);

    home(&fleet.depot).put(key(2), "honest").unwrap();
    assert_eq!(fleet.sync(&van).commits_stuck, 1);
    fleet.depot.write_off(&fleet.depot.status().unwrap().waiting[0].needs).unwrap();
    assert_eq!(fleet.sync(&van).commits_stuck, 0);
    assert_eq!(on_main(&van), ["value 1", "honest"]);
}

#[test]
fn a_van_that_a_retired_depot_revoked_is_out_wherever_that_is_heard_and_is_reported_until_revoked_again() {
    let fleet = Fleet::with_keys(10);
    let (retired, early, van) =
        (fleet.join("d2", Role::Depot), fleet.join("d3", Role::Depot), fleet.van("v1"));
    fleet.sync(&retired);
    retired.revoke("v1").unwrap();
    early.apply_bundle(&bundle(&retired, Scope::Commits)[..]).unwrap();
    fleet.depot.revoke("d2").unwrap();
    home(&van).put(key(1), "before the word came").unwrap();
    fleet.sync(&van);
    fleet.sync(&early);
    assert_eq!([out(&early), out(&fleet.depot)], [["d2", "v1"]; 2]);
    assert!(is_revoked(van.sync(&fleet.served.address)));
    early.integrate().unwrap();
    assert_eq!(on_main(&early), ["before the word came", "value 2"]);

    let complaints = |depot: &Replica| {
        let health = larchdb::sync::Node::brief(depot, std::sync::Arc::new(drop)).unwrap().health().unwrap();
        let warnings = depot.membership().unwrap().warnings;
        (health.problems().contains(&"disputed"), warnings.iter().any(|it| it.contains("v1 is shut out")))
    };
    assert_eq!([&early, &fleet.depot].map(complaints), [(true, true); 2]);
    early.revoke("v1").unwrap();
    fleet.sync(&early);
    assert_eq!([out(&early), out(&fleet.depot)], [["d2", "v1"]; 2]);
    assert_eq!([&early, &fleet.depot].map(complaints), [(false, false); 2]);
}

#[test]
fn an_invitation_dies_with_a_revocation_of_its_name_made_anywhere_and_by_any_means() {
    let fleet = Fleet::with_keys(1);
    let (by_name, by_key, d2) = (fleet.van("v1"), fleet.van("v2"), fleet.join("d2", Role::Depot));
    let invite = |van: &Replica| fleet.depot.invite_keeping_old_key(van.name(), Role::Van).unwrap();
    let invited = [&by_name, &by_key].map(|van| (van, invite(van)));
    d2.revoke("v1").unwrap();
    fleet.sync(&d2);
    let listed = fleet.depot.members().unwrap().into_iter().find(|it| it.name == "v2").unwrap();
    fleet.depot.revoke(&listed.key).unwrap();

    for (van, invitation) in invited {
        let refused = van.rekey_from(&fleet.served.address, &invitation);
        assert!(matches!(refused, Err(Error::Refused(Refusal::InvitationLapsed))));
        van.rekey_from(&fleet.served.address, &invite(van)).unwrap();
    }
}

#[test]
fn revoking_a_name_covers_a_key_that_it_took_elsewhere_and_not_the_van_that_replaces_it() {
    for has_heard_of_retirement in [false, true] {
        let fleet = Fleet::with_keys(1);
        let (van, gossip) = (fleet.van("v1"), fleet.van("gossip"));
        let (d2, d3) = (fleet.join("d2", Role::Depot), fleet.join("d3", Role::Depot));
        let (at_d2, at_d3) = (serve(&d2, &[]), serve(&d3, &[]));
        let invitation = fleet.depot.invite_keeping_old_key("v1", Role::Van).unwrap();
        let stolen = van.rekey_from(&fleet.served.address, &invitation).unwrap();
        if has_heard_of_retirement {
            fleet.sync(&gossip);
            gossip.sync(&at_d2.address).unwrap();
        }
        d2.revoke("v1").unwrap();
        let (invitation, dir) = (d2.invite("v1", Role::Van).unwrap(), fleet.dir.path().join("new"));
        let new = Replica::clone_from(&at_d2.address, dir, &invitation, CloneOptions::default()).unwrap();

        // The new van itself brings the word to both of the other depots.
        new.sync(&at_d3.address).unwrap();
        fleet.sync(&new);
        [&d2, &d3].into_iter().for_each(|depot| drop(fleet.sync(depot)));
        for depot in [&fleet.served, &at_d2, &at_d3] {
            assert!(is_revoked(stolen.sync(&depot.address)));
            new.sync(&depot.address).unwrap();
        }
    }
}

fn rekey(member: &Replica, depot: &Replica, served: &Served) -> Replica {
    let invitation = depot.invite_keeping_old_key(member.name(), member.role()).unwrap();
    member.rekey_from(&served.address, &invitation).unwrap()
}

fn tell(from: &Replica, to: &Replica) {
    to.apply_bundle(&bundle(from, Scope::Commits)[..]).unwrap();
}

/// A van, a second depot, and a third that is stolen. All know each other.
fn with_a_thief() -> (Fleet, [Replica; 3]) {
    let fleet = Fleet::with_keys(1);
    let (van, d2, thief) = (fleet.van("v1"), fleet.join("d2", Role::Depot), fleet.join("thief", Role::Depot));
    fleet.sync(&d2);
    (fleet, [van, d2, thief])
}

#[test]
fn an_heir_that_is_out_on_a_thiefs_word_is_reported_and_its_own_ruling_lets_it_in() {
    let (fleet, [_, d2, thief]) = with_a_thief();
    let d2 = rekey(&d2, &fleet.depot, &fleet.served);
    thief.revoke("d2").unwrap();
    fleet.sync(&thief);
    fleet.depot.revoke("thief").unwrap();
    assert!(is_revoked(d2.sync(&fleet.served.address)));

    d2.revoke("thief").unwrap();
    d2.recover(&recovery_key(&fleet.depot), &[]).unwrap();
    fleet.sync(&d2);

    let (fleet, [van, _, thief]) = with_a_thief();
    let gossip = fleet.van("gossip");
    rekey(&van, &fleet.depot, &fleet.served);
    fleet.depot.revoke("thief").unwrap();
    thief.revoke("v1").unwrap();
    tell(&thief, &gossip);
    fleet.sync(&gossip);
    let warnings = fleet.depot.membership().unwrap().warnings;
    assert!(warnings.iter().any(|it| it.contains("v1 is shut out on the word of thief")), "{warnings:?}");
}

#[test]
fn an_heirs_revocation_spares_the_invitation_for_its_replacement() {
    let (fleet, [van, d2, _]) = with_a_thief();
    rekey(&van, &fleet.depot, &fleet.served);
    d2.revoke("v1").unwrap();
    let (invitation, dir) = (d2.invite("v1", Role::Van).unwrap(), fleet.dir.path().join("new"));
    (0..2).for_each(|_| _ = fleet.sync(&d2));
    Replica::clone_from(&serve(&d2, &[]).address, dir, &invitation, CloneOptions::default()).unwrap();
}

#[test]
fn a_ruling_keeps_the_vans_of_its_depots_earlier_key_and_not_the_heir_of_a_revoked_van() {
    let (fleet, [van, d2, thief]) = with_a_thief();
    let (invitation, dir) = (d2.invite("own", Role::Van).unwrap(), fleet.dir.path().join("own"));
    let own =
        Replica::clone_from(&serve(&d2, &[]).address, dir, &invitation, CloneOptions::default()).unwrap();
    let stolen = rekey(&van, &d2, &serve(&d2, &[]));
    let d2 = d2.rekey().unwrap();
    thief.revoke("d2").unwrap();
    tell(&thief, &d2);
    fleet.depot.revoke("v1").unwrap();
    fleet.depot.revoke("thief").unwrap();
    tell(&fleet.depot, &d2);

    d2.recover(&recovery_key(&fleet.depot), &[]).unwrap();
    let served = serve(&d2, &[]);
    own.sync(&served.address).unwrap();
    assert!(is_revoked(stolen.sync(&served.address)));
}

#[test]
fn a_thiefs_hidden_van_outlasts_neither_his_new_key_nor_a_new_recovery_key() {
    for by_ruling in [false, true] {
        let (fleet, [van, _, thief]) = with_a_thief();
        let (invitation, dir) = (thief.invite("puppet", Role::Van).unwrap(), fleet.dir.path().join("puppet"));
        let puppet =
            Replica::clone_from(&serve(&thief, &[]).address, dir, &invitation, CloneOptions::default());
        let (puppet, thief) = (puppet.unwrap(), thief.rekey().unwrap());
        tell(&thief, &van);
        fleet.sync(&van);
        fleet.depot.revoke(&if by_ruling { thief.key().to_string() } else { "thief".into() }).unwrap();
        if by_ruling {
            fleet.depot.recover(&recovery_key(&fleet.depot), &[]).unwrap();
            fleet.depot.create_recovery_key(fleet.dir.path().join("second"), true).unwrap();
            fleet.depot.recover(&recovery_key(&fleet.depot), &[]).unwrap();
        }
        assert!(matches!(
            puppet.sync(&fleet.served.address),
            Err(Error::Refused(Refusal::IssuerRevoked { .. }))
        ));
    }
}

#[test]
fn a_seed_from_a_revoked_depot_gives_no_mainline() {
    let fleet = Fleet::with_keys(10);
    let thief = fleet.join("d2", Role::Depot);
    fleet.depot.revoke("d2").unwrap();
    home(&thief).put(key(1), "thief").unwrap();
    let file = fleet.dir.path().join("seed");
    std::fs::write(&file, bundle(&thief, Scope::Whole)).unwrap();

    for (role, kind) in [(Role::Van, "van"), (Role::Depot, "depot")] {
        for (seed, form) in [(file.clone(), "bundle"), (thief.dir().into(), "directory")] {
            let name = format!("{kind}-{form}");
            let (invitation, dir) = (fleet.depot.invite(&name, role).unwrap(), fleet.dir.path().join(name));
            let options = CloneOptions { seed: Some(seed), observer: None };
            let new = Replica::clone_from(&fleet.served.address, dir, &invitation, options).unwrap();
            assert_eq!(on_main(&new), ["value 1", "value 2"]);
            assert_eq!(fleet.sync(&new).commits_stuck, 0);
        }
    }
}

#[test]
fn a_new_recovery_keys_ruling_outranks_whatever_the_stolen_one_ruled() {
    let fleet = Fleet::with_keys(1);
    let (thief, van) = (fleet.join("d2", Role::Depot), fleet.van("v1"));
    fleet.sync(&thief);
    let hurried = Environment { clock: std::sync::Arc::new(|| u64::MAX), ..Environment::default() };
    let ruling_thief = Replica::open_in(hurried, thief.dir()).unwrap();
    ruling_thief.revoke("depot-1").unwrap();
    ruling_thief.recover(&recovery_key(&fleet.depot), &[]).unwrap();
    van.sync(&serve(&thief, &[]).address).unwrap();

    let trusted = fleet.depot.create_recovery_key(fleet.dir.path().join("second"), true).unwrap();
    fleet.depot.revoke("d2").unwrap();
    fleet.depot.recover(&recovery_key(&fleet.depot), &[]).unwrap();
    van.trust_recovery_key(trusted, true).unwrap();
    fleet.sync(&van);
    assert_eq!(out(&van), ["d2"]);
}

#[test]
fn a_van_that_missed_a_ruling_gets_it_although_the_recovery_key_has_been_replaced() {
    for reinstated in [&[][..], &["d2"]] {
        let (fleet, [van, _, thief]) = with_a_thief();
        ["depot-1"].iter().chain(reinstated).for_each(|name| thief.revoke(name).unwrap());
        fleet.depot.apply_bundle(&bundle(&thief, Scope::Commits)[..]).unwrap();
        fleet.depot.revoke("thief").unwrap();
        fleet.depot.recover(&recovery_key(&fleet.depot), reinstated).unwrap();
        let trusted = fleet.depot.create_recovery_key(fleet.dir.path().join("second"), true).unwrap();
        let is_warned =
            || fleet.depot.membership().unwrap().warnings.iter().any(|it| it.contains("ruling in force"));
        assert_eq!((is_warned(), out(&fleet.depot)), (!reinstated.is_empty(), vec!["thief".to_owned()]));
        if is_warned() {
            fleet.depot.recover(&recovery_key(&fleet.depot), reinstated).unwrap();
        }
        van.trust_recovery_key(trusted, true).unwrap();
        fleet.sync(&van);
        assert!(out(&van) == ["thief"] && !is_warned());
    }
}

#[test]
fn a_new_van_heeds_the_ruling_of_a_recovery_key_that_has_been_replaced() {
    let fleet = Fleet::with_keys(1);
    let thief = fleet.join("d2", Role::Depot);
    thief.revoke("depot-1").unwrap();
    fleet.depot.apply_bundle(&bundle(&thief, Scope::Commits)[..]).unwrap();
    fleet.depot.revoke("d2").unwrap();
    fleet.depot.recover(&recovery_key(&fleet.depot), &[]).unwrap();
    fleet.depot.create_recovery_key(fleet.dir.path().join("second"), true).unwrap();
    assert_eq!(out(&fleet.van("new")), ["d2"]);
}

#[test]
fn a_depot_that_was_struck_first_must_revoke_the_thief_before_it_rules() {
    let fleet = Fleet::with_keys(1);
    let (thief, van) = (fleet.join("d2", Role::Depot), fleet.van("v1"));
    fleet.sync(&thief);
    thief.revoke("depot-1").unwrap();
    let word = bundle(&thief, Scope::Commits);
    van.apply_bundle(&word[..]).unwrap();
    fleet.depot.apply_bundle(&word[..]).unwrap();
    assert!(fleet.depot.membership().unwrap().shut_out.unwrap().contains("larch recover"));

    let key = recovery_key(&fleet.depot);
    assert!(fleet.depot.recover(&key, &[]).unwrap_err().to_string().contains("larch revoke d2"));
    fleet.depot.revoke("d2").unwrap();
    assert_eq!(fleet.depot.recover(&key, &[]).unwrap().reinstated, ["depot-1"]);
    fleet.sync(&van);
    assert_eq!([out(&van), out(&fleet.van("new"))], [["d2"]; 2]);
    assert_eq!(fleet.depot.membership().unwrap().shut_out, None);
}

#[test]
fn a_fleet_with_no_recovery_key_gets_one_from_all_its_depots_and_not_from_a_thief() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init_in(Environment::default(), &dir.path().join("depot-1"), "depot-1").unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    let (d2, van, fooled) = (fleet.join("d2", Role::Depot), fleet.van("v1"), fleet.van("v2"));
    let trusted = |replica: &Replica| replica.membership().unwrap().recovery_key;

    fleet.sync(&d2);
    let thief = d2.back_up(fleet.dir.path().join("stolen")).unwrap();
    thief.revoke("depot-1").unwrap();
    thief.create_recovery_key(fleet.dir.path().join("thiefs"), false).unwrap();
    fooled.sync(&serve(&thief, &[]).address).unwrap();
    assert_eq!(trusted(&fooled), None);

    let key = fleet.depot.create_recovery_key(fleet.dir.path().join("key"), false).unwrap();
    fleet.sync(&van);
    assert_eq!(trusted(&van), None);
    d2.trust_recovery_key(key, false).unwrap();
    fleet.sync(&d2);
    fleet.sync(&van);
    assert_eq!([trusted(&van), trusted(&fleet.van("v3"))], [Some(key); 2]);
    assert!(van.trust_recovery_key(trusted(&thief).unwrap(), false).is_err());
}

/// A van that has merged the work of `stolen`, and saved after it.
fn built_on_stolen_work(fleet: &Fleet) -> Replica {
    let (stolen, van) = (fleet.van("stolen"), fleet.van("van"));
    home(&stolen).put(key(1), "thief").unwrap();
    van.apply_bundle(&bundle(&stolen, Scope::Commits)[..]).unwrap();
    home(&van).merge("crew/stolen").unwrap();
    home(&van).put(key(2), "honest").unwrap();
    van
}

#[test]
fn a_revoked_commit_waits_with_its_descendants_until_an_operator_decides() {
    for (by_bundle, accepts) in [(false, false), (false, true), (true, false), (true, true)] {
        let fleet = Fleet::with_keys(10);
        let van = built_on_stolen_work(&fleet);
        let exchange = || match by_bundle {
            false => drop(fleet.sync(&van)),
            true => {
                fleet.depot.apply_bundle(&bundle(&van, Scope::Commits)[..]).unwrap();
                van.apply_bundle(&answer(&fleet.depot, &van)[..]).unwrap();
            }
        };
        fleet.depot.revoke("stolen").unwrap();
        exchange();
        exchange();
        assert_eq!(on_main(&fleet.depot), ["value 1", "value 2"]);
        let [barred] = &fleet.depot.membership().unwrap().barred[..] else { panic!("one is barred") };
        assert_eq!(barred.author, "stolen");

        if accepts { fleet.depot.accept(&[barred.id]) } else { fleet.depot.write_off(&[barred.id]) }.unwrap();
        exchange();
        exchange();
        assert_eq!(on_main(&van), [if accepts { "thief" } else { "value 1" }, "honest"]);
        assert_eq!(home(&van).snapshot().unwrap().root(), main_of(&fleet.depot).root());
        assert!(fleet.depot.membership().unwrap().barred.is_empty());
        assert!(van.status().unwrap().inbox.is_empty());
    }
}

#[test]
fn a_decision_that_another_depot_has_made_meanwhile_is_no_error() {
    for accepts in [true, false] {
        let fleet = Fleet::with_keys(10);
        let (van, second) = (built_on_stolen_work(&fleet), fleet.join("d2", Role::Depot));
        for depot in [&fleet.depot, &second] {
            depot.revoke("stolen").unwrap();
            depot.apply_bundle(&bundle(&van, Scope::Commits)[..]).unwrap();
        }
        let id = second.membership().unwrap().barred[0].id;
        let decide = |depot: &Replica| if accepts { depot.accept(&[id]) } else { depot.write_off(&[id]) };
        decide(&fleet.depot).unwrap();
        second.apply_bundle(&answer(&fleet.depot, &second)[..]).unwrap();

        assert_eq!(decide(&second).unwrap().commits, 0);
        assert_eq!(on_main(&second), [if accepts { "thief" } else { "value 1" }, "honest"]);
        if accepts {
            assert!(second.write_off(&[id]).unwrap_err().to_string().contains("has merged already"));
        }
        let unsent = commit_edit(&home(&van), larchdb::Edit::put("unsent", "work"));
        assert!(second.accept(&[unsent]).unwrap_err().to_string().contains("is not one that"));
    }
}

#[test]
fn depots_agree_when_one_merged_the_commit_before_it_heard() {
    for by_bundle in [false, true] {
        let fleet = Fleet::with_keys(10);
        let (unaware, van) = (fleet.join("d2", Role::Depot), built_on_stolen_work(&fleet));
        fleet.depot.revoke("stolen").unwrap();
        van.sync(&serve(&unaware, &[]).address).unwrap();
        fleet.sync(&van);
        assert_eq!(on_main(&fleet.depot), ["value 1", "value 2"]);

        if by_bundle {
            fleet.depot.apply_bundle(&answer(&unaware, &fleet.depot)[..]).unwrap();
        } else {
            fleet.sync(&unaware);
        }
        eventually("the depots agree", || main_of(&fleet.depot).root() == main_of(&unaware).root());
        assert_eq!(on_main(&fleet.depot), ["thief", "honest"]);
    }
}

#[test]
fn a_commit_that_was_waiting_already_is_barred_by_the_revocation() {
    let fleet = Fleet::with_keys(10);
    let (stolen, first, d2) = (fleet.van("stolen"), fleet.van("first"), fleet.join("d2", Role::Depot));
    home(&first).put(key(2), "honest").unwrap();
    first.sync(&serve(&d2, &[]).address).unwrap();
    stolen.apply_bundle(&answer(&d2, &stolen)[..]).unwrap();
    home(&stolen).put(key(1), "thief").unwrap();
    fleet.depot.apply_bundle(&bundle(&stolen, Scope::Commits)[..]).unwrap();
    assert_eq!(fleet.depot.status().unwrap().waiting.len(), 1);

    fleet.depot.revoke("stolen").unwrap();
    fleet.sync(&d2);
    fleet.depot.integrate().unwrap();
    assert_eq!(on_main(&fleet.depot), ["value 1", "honest"]);
    assert!(fleet.depot.status().unwrap().inbox.is_empty());

    // Nothing waits for it, but the depot had taken it, so an operator has the last word.
    let [barred] = &fleet.depot.membership().unwrap().barred[..] else { panic!("one is barred") };
    fleet.depot.write_off(&[barred.id]).unwrap();
    assert!(fleet.depot.membership().unwrap().barred.is_empty());
    assert_eq!(on_main(&fleet.depot), ["value 1", "honest"]);
}

#[test]
fn a_barred_commit_comes_over_a_standing_link_once_its_author_is_reinstated() {
    let fleet = Fleet::with_keys(10);
    let van = built_on_stolen_work(&fleet);
    fleet.depot.revoke("stolen").unwrap();
    let _linked = serve(&van, &[&fleet.served.address]);
    eventually("a commit is barred", || !fleet.depot.membership().unwrap().barred.is_empty());
    fleet.depot.recover(&recovery_key(&fleet.depot), &["stolen"]).unwrap();
    eventually("both commits merge", || on_main(&fleet.depot) == ["thief", "honest"]);
}

#[test]
fn a_revoked_carriers_bundle_merges_nothing_and_the_crew_still_delivers_its_own() {
    let fleet = Fleet::with_keys(10);
    let (carrier, crew) = (fleet.van("carrier"), fleet.van("crew"));
    home(&carrier).put(key(1), "thief").unwrap();
    home(&crew).put(key(2), "honest").unwrap();
    tell(&crew, &carrier);
    fleet.depot.revoke("carrier").unwrap();
    assert!(is_revoked(fleet.depot.apply_bundle(&bundle(&carrier, Scope::Commits)[..])));
    assert_eq!(on_main(&fleet.depot), ["value 1", "value 2"]);
    assert!(fleet.depot.status().unwrap().inbox.is_empty());
    assert_eq!(fleet.depot.membership().unwrap().barred.len(), 1);
    fleet.sync(&crew);
    assert_eq!(on_main(&fleet.depot), ["value 1", "honest"]);
}

#[test]
fn a_commit_that_was_accepted_before_it_could_merge_stays_accepted_when_the_depot_takes_a_new_key() {
    let fleet = Fleet::with_keys(10);
    let (stolen, first, d2) = (fleet.van("stolen"), fleet.van("first"), fleet.join("d2", Role::Depot));
    home(&first).put(key(2), "honest").unwrap();
    first.sync(&serve(&d2, &[]).address).unwrap();
    stolen.apply_bundle(&answer(&d2, &stolen)[..]).unwrap();
    home(&stolen).put(key(1), "accepted").unwrap();
    tell(&stolen, &fleet.depot);
    fleet.depot.revoke("stolen").unwrap();
    fleet.depot.accept(&[fleet.depot.membership().unwrap().barred[0].id]).unwrap();

    drop(fleet.served);
    let depot = fleet.depot.rekey().unwrap();
    depot.sync(&serve(&d2, &[]).address).unwrap();
    depot.integrate().unwrap();
    assert_eq!(on_main(&depot), ["accepted", "honest"]);
}

#[test]
fn a_bundle_that_a_replaced_key_signed_is_refused_for_that_and_not_as_a_revoked_members() {
    fn is_replaced<T>(outcome: larchdb::Result<T>) -> bool {
        matches!(outcome, Err(Error::Refused(Refusal::KeyReplaced { .. })))
    }
    let fleet = Fleet::with_keys(10);
    let (van, other) = (fleet.van("v1"), fleet.van("v2"));
    let [of_van, relayed] = [Scope::Commits, Scope::Whole].map(|scope| bundle(&van, scope));
    let (of_depot, of_other) = (bundle(&fleet.depot, Scope::Whole), bundle(&other, Scope::Whole));
    let van = rekey(&van, &fleet.depot, &fleet.served);
    fleet.sync(&other);
    assert!(
        is_replaced(fleet.depot.apply_bundle(&of_van[..])) && is_replaced(other.apply_bundle(&relayed[..]))
    );
    let reply = Scope::Reply(Box::new(Bundle::read(&of_van[..]).unwrap()));
    assert!(is_replaced(fleet.depot.write_bundle(&reply, Vec::new())));

    drop(fleet.served);
    let depot = fleet.depot.rekey().unwrap();
    tell(&depot, &van);
    assert!(is_replaced(van.apply_bundle(&of_depot[..])) && is_replaced(van.apply_bundle(&of_other[..])));
    depot.revoke("v1").unwrap();
    assert!(is_revoked(depot.apply_bundle(&of_van[..])));
}

#[test]
fn the_members_that_are_in_on_a_revoked_depots_word_are_named_in_the_order_that_they_were_heard_of() {
    let (fleet, [_, _, thief]) = with_a_thief();
    let admit = |depot: &Replica, name: &str, role| {
        let invited = depot.invite(name, role).or_else(|_| depot.invite_keeping_old_key(name, role));
        let (invitation, dir) = (invited.unwrap(), tempfile::tempdir().unwrap());
        let new =
            Replica::clone_from(&serve(depot, &[]).address, dir.path(), &invitation, CloneOptions::default());
        (new.unwrap(), dir)
    };
    let puppet = admit(&thief, "puppet", Role::Depot);
    let namesake = admit(&puppet.0, "v1", Role::Van);
    fleet.sync(&puppet.0);
    let _unheard = admit(&thief, "unheard", Role::Van);
    fleet.depot.revoke("thief").unwrap();
    let named = Vec::from_iter(fleet.depot.admitted_through("thief").unwrap().into_iter().map(|it| it.key));
    assert_eq!(named, [puppet.0.key().to_string(), namesake.0.key().to_string()]);
}

#[test]
fn a_replacements_new_key_adopts_no_commit_of_the_stolen_van_that_it_replaced() {
    let fleet = Fleet::with_keys(10);
    let van = built_on_stolen_work(&fleet);
    fleet.depot.revoke("stolen").unwrap();
    let (invitation, dir) = (fleet.depot.invite("stolen", Role::Van).unwrap(), fleet.dir.path().join("new"));
    let new = Replica::clone_from(&fleet.served.address, dir, &invitation, CloneOptions::default()).unwrap();
    tell(&van, &new);
    home(&new).merge("crew/van").unwrap();
    rekey(&new, &fleet.depot, &fleet.served);
    assert_eq!(on_main(&fleet.depot), ["value 1", "value 2"]);
}

#[test]
fn a_new_key_waits_for_a_save_that_is_under_way() {
    let Fleet { depot, dir: _dir, .. } = { Fleet::with_keys(1) };
    let (started, has_started) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            home(&depot).transaction(|_| {
                started.send(()).ok();
                std::thread::sleep(std::time::Duration::from_millis(200));
                Ok::<_, Error>(())
            })
        });
        has_started.recv().unwrap();
        depot.rekey().unwrap();
    });
}
