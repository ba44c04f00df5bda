//! Strangers, and members that overstep, are refused with the reason.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::sync::CloneOptions;
use larchdb::{Error, Refusal, Replica, Role};
use support::*;

fn refusal<T: std::fmt::Debug>(result: larchdb::Result<T>) -> Refusal {
    match result {
        Err(Error::Refused(refusal)) => refusal,
        other => panic!("not refused: {other:?}"),
    }
}

#[test]
fn a_replica_of_another_fleet_is_refused() {
    let (ours, theirs) = (Fleet::with_keys(1), Fleet::with_keys(1));
    assert_eq!(refusal(theirs.van("van-1").sync(&ours.served.address)), Refusal::OtherFleet);
}

#[test]
fn an_invitation_works_once_and_its_failed_clone_answers_no_reads() {
    let fleet = Fleet::with_keys(1);
    let invitation = fleet.depot.invite("van-1", Role::Van).unwrap();
    let clone = |dir| {
        Replica::clone_from(
            &fleet.served.address,
            fleet.dir.path().join(dir),
            &invitation,
            CloneOptions::default(),
        )
    };
    clone("first").unwrap();
    assert_eq!(refusal(clone("second")), Refusal::InvitationUsed);
    assert!(matches!(Replica::open(fleet.dir.path().join("second")), Err(Error::UnfinishedClone(_))));
}

#[test]
fn a_revoked_van_is_shut_out_everywhere_and_its_accepted_work_stays() {
    let fleet = Fleet::with_keys(10);
    let (stolen, other) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&stolen).put(key(1), "accepted").unwrap();
    fleet.sync(&stolen);
    fleet.depot.revoke("van-1").unwrap();
    fleet.sync(&other);
    home(&stolen).put(key(2), "too late").unwrap();

    for address in [&fleet.served.address, &serve(&other, &[]).address] {
        assert_eq!(refusal(stolen.sync(address)), Refusal::Revoked { name: "van-1".into() });
    }
    assert_eq!([1, 2].map(|n| text(&main_of(&other), &key(n)).unwrap()), ["accepted", "value 2"]);
}

#[test]
fn a_revoked_vans_work_is_not_let_in_by_a_van_that_had_not_heard() {
    let fleet = Fleet::with_keys(10);
    let (stolen, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
    fleet.depot.revoke("van-1").unwrap();
    home(&stolen).put(key(1), "smuggled").unwrap();
    stolen.sync(&serve(&carrier, &[]).address).unwrap();
    home(&carrier).put(key(2), "honest").unwrap();

    assert!(fleet.sync(&carrier).is_same_mainline);
    assert_eq!([1, 2].map(|n| text(&main_of(&carrier), &key(n)).unwrap()), ["value 1", "honest"]);
}

#[test]
fn a_van_cannot_move_main_or_another_crews_branch() {
    let van = Fleet::with_keys(1).van("van-1");
    for branch in ["main", "crew/van-2"] {
        assert_eq!(
            refusal(van.branch(branch)),
            Refusal::NotOwner { name: "van-1".into(), branch: branch.into() }
        );
    }
    assert_eq!(refusal(van.integrate()), Refusal::NotADepot { name: "van-1".into() });
}

#[test]
fn the_fleet_admits_vans_after_its_founder_is_lost_and_retired() {
    let fleet = Fleet::with_keys(10);
    let (second, old_van) = (fleet.join("depot-2", Role::Depot), fleet.van("van-1"));
    fleet.sync(&second);
    let fleet = Fleet { served: serve(&second, &[]), depot: second, dir: fleet.dir };
    fleet.depot.revoke("depot-1").unwrap();

    let new_van = fleet.van("van-2");
    home(&old_van).put(key(1), "still a member").unwrap();
    fleet.sync(&old_van);
    fleet.sync(&new_van);
    assert_eq!(text(&main_of(&new_van), &key(1)).unwrap(), "still a member");
}

#[test]
fn a_restored_depot_does_not_honour_an_invitation_again() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let invitation = fleet.depot.invite("van-1", Role::Van).unwrap();
    let path = |name| fleet.dir.path().join(name);
    let clone =
        |address, name| Replica::clone_from(address, path(name), &invitation, CloneOptions::default());
    copy_dir(fleet.depot.dir(), &path("copy"));
    clone(&fleet.served.address, "van-1").unwrap();
    fleet.sync(&second);

    let restored = serve(&Replica::open(path("copy")).unwrap(), &[]);
    second.sync(&restored.address).unwrap();
    assert_eq!(refusal(clone(&restored.address, "stranger")), Refusal::InvitationLapsed);
}

#[test]
fn a_restored_depot_voids_its_invitations_and_says_what_it_may_have_missed() {
    for is_raw in [false, true] {
        let fleet = Fleet::with_keys(1);
        let path = |name| fleet.dir.path().join(name);
        let cancelled = fleet.depot.invite("van-1", Role::Van).unwrap();
        if is_raw {
            copy_dir(fleet.depot.dir(), &path("copy"));
        } else {
            fleet.depot.back_up(path("copy")).unwrap();
        }
        fleet.depot.revoke("van-1").unwrap();

        let restored = Replica::open(path("copy")).unwrap();
        let warns = |it: &Replica| it.membership().unwrap().warnings.concat().contains("missed revocations");
        assert!(warns(&restored) && !warns(&fleet.depot));
        let (fresh, served) = (restored.invite("van-2", Role::Van).unwrap(), serve(&restored, &[]));
        let clone = |name, it| Replica::clone_from(&served.address, path(name), it, CloneOptions::default());
        assert_eq!(refusal(clone("van-1", &cancelled)), Refusal::InvitationLapsed);
        clone("van-2", &fresh).unwrap();
    }
}

#[test]
fn an_invitation_lapses_once_another_depot_has_given_its_name_away() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let (spare, at_second) = (second.invite("van-1", Role::Van).unwrap(), serve(&second, &[]));
    fleet.van("van-1");
    fleet.sync(&second);
    let dir = fleet.dir.path().join("stranger");
    let cloned = Replica::clone_from(&at_second.address, dir, &spare, CloneOptions::default());
    assert_eq!(refusal(cloned), Refusal::InvitationLapsed);
}

#[test]
fn a_fleet_of_format_1_gets_a_recovery_key() {
    let frozen::Thawed { depot, van, dir } = frozen::thaw();
    let key = depot.create_recovery_key(dir.path().join("key"), false).unwrap();
    assert_eq!(van.membership().unwrap().recovery_key, None);
    van.sync(&serve(&depot, &[]).address).unwrap();
    assert_eq!(van.membership().unwrap().recovery_key, Some(key));
}

#[test]
fn an_invitation_lapses_after_a_month() {
    let fleet = Fleet::with_keys(1);
    let long_ago = larchdb::Environment { clock: std::sync::Arc::new(|| 1 << 30), ..Default::default() };
    let invitation =
        Replica::open_in(long_ago, fleet.depot.dir()).unwrap().invite("van-1", Role::Van).unwrap();
    let dir = fleet.dir.path().join("van-1");
    let cloned = Replica::clone_from(&fleet.served.address, dir, &invitation, CloneOptions::default());
    assert_eq!(refusal(cloned), Refusal::InvitationLapsed);
}

#[test]
fn a_lost_van_must_be_revoked_before_its_name_is_invited_again() {
    let fleet = Fleet::with_keys(1);
    fleet.van("van-1");
    assert_eq!(refusal(fleet.depot.invite("van-1", Role::Van)), Refusal::NameTaken { name: "van-1".into() });
    fleet.depot.revoke("van-1").unwrap();
    let (invitation, dir) = (fleet.depot.invite("van-1", Role::Van).unwrap(), fleet.dir.path().join("new"));
    Replica::clone_from(&fleet.served.address, dir, &invitation, CloneOptions::default()).unwrap();
}

#[test]
fn a_finished_clone_can_be_run_again_but_not_with_another_invitation() {
    let fleet = Fleet::with_keys(1);
    let dir = fleet.dir.path().join("van");
    let clone =
        |invitation| Replica::clone_from(&fleet.served.address, &dir, invitation, CloneOptions::default());
    let first = fleet.depot.invite("van-1", Role::Van).unwrap();
    home(&clone(&first).unwrap()).put("saved", "since").unwrap();
    assert_eq!(home(&clone(&first).unwrap()).snapshot().unwrap().get("saved").unwrap().unwrap(), "since");

    fleet.depot.revoke("van-1").unwrap();
    let second = fleet.depot.invite("van-1", Role::Van).unwrap();
    assert_eq!(clone(&second).unwrap_err().kind(), larchdb::ErrorKind::Invalid);
}
