//! A member gets a new key, for whatever reason, and loses nothing.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::sync::Arc;

use larchdb::bundle::Scope;
use larchdb::sync::Node;
use larchdb::{Environment, Error, Refusal, Replica, Role};
use support::*;

const YEAR: u64 = 365 * 24 * 60 * 60;

fn years_on(replica: &Replica, years: u64) -> Replica {
    let clock = Environment::default().clock;
    let environment =
        Environment { clock: Arc::new(move || clock() + years * YEAR), ..Environment::default() };
    Replica::open_in(environment, replica.dir()).unwrap()
}

fn problems(replica: &Replica) -> Vec<&'static str> {
    Node::brief(replica, Arc::new(drop)).unwrap().health().unwrap().problems()
}

#[test]
fn a_van_keeps_its_unsent_work_drafts_and_tags_and_its_old_key_is_out() {
    for is_revoked_first in [false, true] {
        let fleet = Fleet::with_keys(10);
        let van = fleet.van("van-1");
        home(&van).put(key(1), "sealed").unwrap();
        home(&van).commit("").unwrap();
        van.tag("before", van.default_branch()).unwrap();
        van.create_branch("draft", van.default_branch()).unwrap();
        van.branch("draft").unwrap().put(key(2), "draft").unwrap();
        van.branch("draft").unwrap().commit("").unwrap();
        let copy = van.back_up(fleet.dir.path().join("copy")).unwrap();
        home(&van).put(key(3), "saved").unwrap();
        if is_revoked_first {
            fleet.depot.revoke("van-1").unwrap();
            assert!(van.sync(&fleet.served.address).unwrap_err().to_string().contains("larch rekey"));
            assert!(van.membership().unwrap().shut_out.is_some());
            assert_eq!(problems(&van), ["shut_out"]);
        }

        let invitation = fleet.depot.invite_keeping_old_key("van-1", Role::Van).unwrap();
        van.rekey_from(&fleet.served.address, &invitation).unwrap();
        let van = van.rekey_from(&fleet.served.address, &invitation).unwrap();
        home(&van).merge("draft").unwrap();
        fleet.sync(&van);
        let merged = [1, 2, 3].map(|n| text(&main_of(&fleet.depot), &key(n)).unwrap());
        assert_eq!(merged, ["sealed", "draft", "saved"]);
        assert_eq!(text(&van.snapshot("before").unwrap(), &key(1)).unwrap(), "sealed");
        assert!(van.membership().unwrap().shut_out.is_none() && problems(&van).is_empty());

        // What the old key signs from now on gets in neither by itself nor through the van that has its name.
        home(&copy).put(key(4), "thief").unwrap();
        assert!(matches!(copy.sync(&fleet.served.address), Err(Error::Refused(Refusal::Revoked { .. }))));
        let mut file = Vec::new();
        copy.write_bundle(&Scope::Commits, &mut file).unwrap();
        assert!(van.apply_bundle(&file[..]).is_err());
    }
}

#[test]
fn work_that_two_depots_had_comes_back_after_a_new_key_if_both_lose_it() {
    let fleet = Fleet::with_keys(10);
    let (second, van) = (fleet.join("depot-2", Role::Depot), fleet.van("van-1"));
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap();
    let linked = serve(&second, &[&fleet.served.address]);
    home(&van).put(key(1), "on both").unwrap();
    fleet.sync(&van);
    eventually("the second depot has it", || main_of(&second).root() == main_of(&van).root());
    // The first depot then says that two have it.
    (0..3).for_each(|_| _ = fleet.sync(&van));
    let invitation = fleet.depot.invite_keeping_old_key("van-1", Role::Van).unwrap();
    let van = van.rekey_from(&fleet.served.address, &invitation).unwrap();
    drop((linked, fleet.served));

    let restored = serve(&backup, &[]);
    (0..2).for_each(|_| _ = van.sync(&restored.address).unwrap());
    assert_eq!(text(&main_of(&backup), &key(1)).unwrap(), "on both");
}

#[test]
fn a_depot_replaces_its_own_key_and_keeps_its_members() {
    let fleet = Fleet::with_keys(10);
    let (van, second) = (fleet.van("van-1"), fleet.join("depot-2", Role::Depot));
    assert!(fleet.depot.rekey().unwrap_err().to_string().contains("being served"));
    let Fleet { depot, served, dir } = fleet;
    drop(served);
    let copy = depot.back_up(dir.path().join("copy")).unwrap();
    home(&depot).put(key(1), "unmerged").unwrap();
    home(&depot).commit("").unwrap();

    let depot = depot.rekey().unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    for replica in [&van, &second, &fleet.van("van-2")] {
        fleet.sync(replica);
        second.integrate().unwrap();
        assert_eq!(text(&main_of(replica), &key(1)).unwrap(), "unmerged");
    }
    assert!(matches!(van.sync(&serve(&copy, &[]).address), Err(Error::Refused(Refusal::Revoked { .. }))));
}

#[test]
fn a_depots_backup_with_its_old_key_says_how_to_take_the_fleet_back() {
    let fleet = Fleet::with_keys(1);
    let (van, key) = (fleet.van("van-1"), members::recovery_key(&fleet.depot));
    let restored = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap();
    drop(fleet.served);
    van.sync(&serve(&fleet.depot.rekey().unwrap(), &[]).address).unwrap();
    restored.sync(&serve(&van, &[]).address).unwrap_err();
    assert!(restored.membership().unwrap().shut_out.unwrap().contains("run `larch rekey` here first"));
    assert!(restored.recover(&key, &[]).is_err_and(|it| it.to_string().contains("run `larch rekey`")));

    let restored = restored.rekey().unwrap();
    restored.recover(&key, &[]).unwrap();
    restored.confirm_members().unwrap();
    van.sync(&serve(&restored, &[]).address).unwrap();
}

#[test]
fn an_invitation_from_before_a_depots_new_key_says_so() {
    let Fleet { depot, served, dir } = Fleet::with_keys(1);
    drop(served);
    let invitation = depot.invite("van-1", Role::Van).unwrap();
    let served = serve(&depot.rekey().unwrap(), &[]);
    let joined =
        Replica::clone_from(&served.address, dir.path().join("van"), &invitation, Default::default());
    assert!(joined.is_err_and(|it| it.to_string().contains("new key")));
}

#[test]
fn an_expired_van_gets_no_reply_and_its_carried_work_waits_for_its_new_key() {
    let fleet = Fleet::with_keys(10);
    let (expired, mut relay) = (fleet.van("expired"), fleet.van("relay"));
    let Fleet { mut depot, served, dir } = fleet;
    drop(served);
    for years in [2, 4, 6] {
        (depot, relay) = (years_on(&depot, years), years_on(&relay, years));
        relay.sync(&serve(&depot, &[]).address).unwrap();
    }
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };

    home(&expired).put(key(1), "late").unwrap();
    let request = expired.write_bundle(&Scope::Commits, Vec::new()).unwrap();
    let reply = fleet.depot.write_bundle(&Scope::Reply(Box::new(request)), Vec::new());
    assert!(reply.unwrap_err().to_string().contains("has expired"));
    expired.sync(&serve(&relay, &[]).address).unwrap();
    fleet.sync(&relay);
    assert_eq!(text(&main_of(&fleet.depot), &key(1)).unwrap(), "value 1");
    assert_eq!(fleet.depot.membership().unwrap().barred[0].author, "expired");

    let invitation = fleet.depot.invite_keeping_old_key("expired", Role::Van).unwrap();
    expired.rekey_from(&fleet.served.address, &invitation).unwrap();
    assert_eq!(text(&main_of(&fleet.depot), &key(1)).unwrap(), "late");
}

#[test]
fn an_expired_van_follows_the_errors_advice() {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    home(&van).put(key(1), "six years old").unwrap();
    home(&van).commit("").unwrap();
    let Fleet { depot, served, dir } = fleet;
    drop(served);
    let (depot, van) = (years_on(&depot, 6), years_on(&van, 6));
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };

    let advice = van.sync(&fleet.served.address).unwrap_err().to_string();
    assert!(advice.contains("has expired") && advice.contains("larch invite van-1 --rekey"), "{advice}");
    let invitation = fleet.depot.invite_keeping_old_key("van-1", Role::Van).unwrap();
    van.rekey_from(&fleet.served.address, &invitation).unwrap();
    assert_eq!(text(&main_of(&fleet.depot), &key(1)).unwrap(), "six years old");

    drop(fleet.served);
    assert_eq!(problems(&fleet.depot), ["clock"]);
    assert!(problems(&fleet.depot.rekey().unwrap()).is_empty());
}

#[test]
fn a_depot_that_renewed_itself_by_a_clock_that_was_ahead_is_healthy_once_that_is_set() {
    let fleet = Fleet::with_keys(10);
    let sibling = fleet.join("depot-2", Role::Depot);
    drop(fleet.served);
    let before = fleet.depot.members().unwrap();
    sibling.sync(&serve(&years_on(&fleet.depot, 2), &[]).address).unwrap();
    assert_ne!(fleet.depot.members().unwrap(), before, "nobody was renewed");
    assert_eq!([problems(&fleet.depot), problems(&sibling)], [[""; 0]; 2]);
}

#[test]
fn a_depot_whose_clock_is_in_2099_serves_its_vans_says_so_and_leaves_no_trace() {
    let fleet = Fleet::with_keys(10);
    let (van, members) = (fleet.van("van-1"), fleet.depot.members().unwrap());
    drop(fleet.served);
    let wrong = years_on(&fleet.depot, 72);
    home(&van).put(key(1), "still taken").unwrap();
    van.sync(&serve(&wrong, &[]).address).unwrap();

    assert_eq!(text(&main_of(&wrong), &key(1)).unwrap(), "still taken");
    assert_eq!(problems(&wrong), ["clock"]);
    assert_eq!(fleet.depot.members().unwrap(), members);
    assert!(problems(&fleet.depot).is_empty());
}

#[test]
fn a_van_whose_work_arrives_through_others_never_expires() {
    let fleet = Fleet::with_keys(1);
    let (mut far, mut relay) = (fleet.van("far"), fleet.van("relay"));
    let Fleet { mut depot, served, dir: _dir } = fleet;
    drop(served);
    for years in [2, 4, 6] {
        [depot, relay, far] = [&depot, &relay, &far].map(|it| years_on(it, years));
        home(&far).put("year", years.to_string()).unwrap();
        far.sync(&serve(&relay, &[]).address).unwrap();
        relay.sync(&serve(&depot, &[]).address).unwrap();
        assert_eq!(text(&main_of(&depot), "year"), Some(years.to_string()));
    }
    far.sync(&serve(&depot, &[]).address).unwrap();
}
