//! The only depot is backed up, revokes a stolen van, and is restored. The thief calls first.
#![allow(clippy::unwrap_used)]

mod support;

use std::fs;
use std::path::{Path, PathBuf};

use larchdb::bundle::{Bundle, Scope};
use larchdb::sync::Node;
use larchdb::{Error, Refusal, Replica, Role};
use support::members::*;
use support::*;

struct Theft {
    stolen: Replica,
    /// The one van that has heard of the revocation.
    witness: Replica,
    unaware: Replica,
    /// Where the depot was.
    place: PathBuf,
    backup: PathBuf,
    dir: tempfile::TempDir,
}

/// A backup that is `carried_off` is not where it was made when the van is revoked.
fn theft(carried_off: bool, before_backup: impl FnOnce(&Fleet)) -> Theft {
    let fleet = Fleet::with_keys(1);
    let [stolen, witness, unaware] = ["stolen", "witness", "unaware"].map(|name| fleet.van(name));
    before_backup(&fleet);
    let made = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
    let backup = if carried_off { made.with_file_name("in-the-safe") } else { made.clone() };
    fs::rename(made, &backup).unwrap();
    fleet.depot.revoke("stolen").unwrap();
    fleet.sync(&witness);
    home(&stolen).put("forged", "thief").unwrap();
    Theft { stolen, witness, unaware, place: fleet.depot.dir().into(), backup, dir: fleet.dir }
}

impl Theft {
    fn restore_to(&self, place: &Path) -> (Replica, Served) {
        fs::remove_dir_all(&self.place).ok();
        copy_dir(&self.backup, place);
        let depot = Replica::open(place).unwrap();
        home(&depot).put("secret", "new").unwrap();
        let served = serve(&depot, &[]);
        (depot, served)
    }

    fn restore_on_a_new_disk(&self) -> (Replica, Served) {
        fs::remove_file(record_beside(&self.place)).unwrap();
        self.restore_to(&self.place)
    }

    fn assert_thief_is_out(&self, depot: &Replica, served: &Served) {
        assert!(matches!(self.stolen.sync(&served.address), Err(Error::Refused(Refusal::Revoked { .. }))));
        assert_eq!([text(&main_of(depot), "forged"), text(&main_of(&self.stolen), "secret")], [None, None]);
    }
}

fn is_held_off<T>(outcome: larchdb::Result<T>) -> bool {
    matches!(outcome, Err(Error::Peer(reason)) if reason.contains("members --confirm"))
}

fn is_unconfirmed(depot: &Replica) -> bool {
    let health = Node::brief(depot, std::sync::Arc::new(drop)).unwrap().health().unwrap();
    let is_warned = depot.membership().unwrap().warnings.iter().any(|it| it.contains("members --confirm"));
    assert_eq!(health.problems().contains(&"unconfirmed"), is_warned);
    is_warned
}

#[test]
fn the_record_beside_it_keeps_the_thief_out_and_no_van_waits() {
    for place in ["depot-1", "elsewhere"] {
        let theft = theft(true, |_| ());
        let (depot, served) = theft.restore_to(&theft.dir.path().join(place));
        theft.assert_thief_is_out(&depot, &served);
        theft.unaware.sync(&served.address).unwrap();
        assert!(!is_unconfirmed(&depot));
    }
}

#[test]
fn also_when_its_files_are_rolled_back_in_place() {
    let fleet = Fleet::with_keys(1);
    let stolen = fleet.van("stolen");
    let (Fleet { depot, served, dir }, place) = (fleet, stolen.dir().with_file_name("depot-1"));
    drop(served);
    copy_dir(&place, &dir.path().join("snapshot"));
    depot.revoke("stolen").unwrap();
    drop(depot);
    roll_back(&place, &dir.path().join("snapshot"));
    let served = serve(&Replica::open(&place).unwrap(), &[]);
    assert!(matches!(stolen.sync(&served.address), Err(Error::Refused(Refusal::Revoked { .. }))));
}

#[test]
fn a_backup_that_was_in_reach_has_the_revocation_though_the_disk_is_lost() {
    let theft = theft(false, |_| ());
    let (depot, served) = theft.restore_on_a_new_disk();
    theft.assert_thief_is_out(&depot, &served);
}

#[test]
fn with_neither_no_van_gets_in_until_all_have_called() {
    let theft = theft(true, |_| ());
    let (depot, served) = theft.restore_on_a_new_disk();
    for van in [&theft.stolen, &theft.unaware, &theft.stolen] {
        assert!(is_held_off(van.sync(&served.address)));
    }
    drop(served);
    let served = serve(&Replica::open(depot.dir()).unwrap(), &[]);
    assert!(is_held_off(depot.sync(&serve(&theft.stolen, &[]).address)) && is_unconfirmed(&depot));

    theft.witness.sync(&served.address).unwrap();
    theft.unaware.sync(&served.address).unwrap();
    theft.assert_thief_is_out(&depot, &served);
    assert!(!is_unconfirmed(&depot));
}

#[test]
fn nor_by_bundle() {
    let theft = theft(true, |_| ());
    let (depot, served) = theft.restore_on_a_new_disk();
    let reply = |file: &[u8]| depot.write_bundle(&Scope::Reply(Box::new(Bundle::read(file)?)), Vec::new());
    let [stolen, unaware, witness] =
        [&theft.stolen, &theft.unaware, &theft.witness].map(|van| bundle(van, Scope::Commits));
    for file in [&stolen, &unaware] {
        assert!(is_held_off(depot.apply_bundle(&file[..])) && is_held_off(reply(file)));
    }
    for file in [&witness, &unaware] {
        depot.apply_bundle(&file[..]).and_then(|_| reply(file)).unwrap();
    }
    theft.assert_thief_is_out(&depot, &served);
}

#[test]
fn a_record_that_is_an_old_copy_or_damaged_is_not_taken_for_complete() {
    for is_copy in [false, true] {
        let mut old = Vec::new();
        let theft = theft(true, |fleet| old = fs::read(record_beside(fleet.depot.dir())).unwrap());
        let record = record_beside(&theft.place);
        if is_copy {
            fs::rename(&record, theft.dir.path().join("lost")).unwrap();
            fs::write(&record, old).unwrap();
        } else {
            let mut bytes = fs::read(&record).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(&record, bytes).unwrap();
        }
        // The second restore finds the record that the first began.
        for _ in 0..2 {
            let (_depot, served) = theft.restore_to(&theft.place);
            assert!(is_held_off(theft.stolen.sync(&served.address)));
        }
    }
}

#[test]
fn an_operator_ends_the_hold_and_no_new_member_does() {
    let theft = theft(true, |_| ());
    let (depot, served) = theft.restore_on_a_new_disk();
    let fleet = Fleet { depot: depot.clone(), served, dir: tempfile::tempdir().unwrap() };
    for (name, role) in [("van", Role::Van), ("depot", Role::Depot)] {
        let (invitation, dir) = (depot.invite(name, role).unwrap(), fleet.dir.path().join(name));
        assert!(is_held_off(Replica::clone_from(
            &fleet.served.address,
            dir,
            &invitation,
            Default::default()
        )));
    }
    assert!(is_unconfirmed(&depot));
    depot.revoke("stolen").unwrap();
    depot.confirm_members().unwrap();
    fleet.sync(&theft.unaware);
    theft.assert_thief_is_out(&depot, &fleet.served);
}

#[test]
fn another_depot_ends_it_unless_it_is_under_one_itself() {
    let mut other = None;
    let theft = theft(true, |fleet| other = Some(fleet.join("d2", Role::Depot)));
    let other = other.unwrap();
    let restored_too = other.back_up(theft.dir.path().join("d2-backup")).unwrap();
    let (depot, served) = theft.restore_on_a_new_disk();
    fs::remove_file(record_beside(other.dir())).unwrap();
    restored_too.sync(&served.address).unwrap();
    assert!(is_unconfirmed(&depot));

    theft.witness.sync(&serve(&other, &[]).address).unwrap();
    other.sync(&served.address).unwrap();
    assert!(!is_unconfirmed(&depot));
    theft.assert_thief_is_out(&depot, &served);
}

#[test]
fn a_copy_that_is_tried_out_elsewhere_revokes_nobody_at_its_original() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("v1");
    let trial = fleet.depot.back_up(fleet.dir.path().join("trial")).unwrap();
    trial.revoke("v1").unwrap();
    trial.rekey().unwrap();
    drop(fleet.served);
    van.sync(&serve(&Replica::open(fleet.depot.dir()).unwrap(), &[]).address).unwrap();
}

#[test]
fn a_record_is_out_of_date_once_a_copy_elsewhere_has_revoked() {
    let theft = theft(true, |_| ());
    let (moved, _) = theft.restore_to(&theft.dir.path().join("second"));
    moved.revoke("unaware").unwrap();
    let (_depot, served) = theft.restore_to(&theft.dir.path().join("third"));
    assert!(is_held_off(theft.unaware.sync(&served.address)));
}

#[test]
fn a_backup_that_was_once_used_in_place_still_misses_its_originals_record() {
    let theft = theft(true, |_| ());
    bundle(&Replica::open(&theft.backup).unwrap(), Scope::Whole);
    Replica::open(&theft.place).unwrap().revoke("unaware").unwrap();
    let (_depot, served) = theft.restore_on_a_new_disk();
    assert!(is_held_off(theft.unaware.sync(&served.address)));
}

#[test]
fn a_trial_in_its_place_that_took_a_new_key_and_ruled_does_not_shut_it_out() {
    let theft = theft(true, |_| ());
    let key = recovery_key(&Replica::open(&theft.place).unwrap());
    for _ in 0..2 {
        let (depot, _) = theft.restore_to(&theft.place);
        depot.rekey().unwrap().recover(&key, &[]).unwrap();
    }
    let (_depot, served) = theft.restore_to(&theft.place);
    theft.unaware.sync(&served.address).unwrap();
}

#[test]
fn a_backup_lists_the_revocations_that_it_was_told_of_and_passes_them_to_its_own() {
    let theft = theft(false, |_| ());
    fs::remove_file(record_beside(&theft.place)).unwrap();
    let second = Replica::open(&theft.backup).unwrap().back_up(theft.dir.path().join("second")).unwrap();
    assert_eq!(out(&second), ["stolen"]);
}

#[test]
fn repeating_a_forgotten_revocation_spares_the_replacement_and_repeating_a_known_one_does_not() {
    for is_known in [false, true] {
        let theft = theft(true, |_| ());
        let depot = Replica::open(&theft.place).unwrap();
        let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
        let new = fleet.van("stolen");
        drop((fleet.served, fleet.depot));
        let (depot, served) =
            if is_known { theft.restore_to(&theft.place) } else { theft.restore_on_a_new_disk() };
        // Or the repeat would be the very same fact.
        depot.revoke("unaware").unwrap();
        depot.revoke("stolen").unwrap();
        depot.confirm_members().unwrap();
        assert_eq!(new.sync(&served.address).is_err(), is_known);
    }
}
