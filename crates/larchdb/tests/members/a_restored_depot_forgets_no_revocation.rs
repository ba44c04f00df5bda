//! The only depot is backed up, revokes a stolen van, and is restored. The thief calls first.
#![allow(clippy::unwrap_used)]

use crate::support;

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

fn theft(before_backup: impl FnOnce(&Fleet)) -> Theft {
    let fleet = Fleet::with_keys(1);
    let [stolen, witness, unaware] = ["stolen", "witness", "unaware"].map(|name| fleet.van(name));
    before_backup(&fleet);
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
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
        let theft = theft(|_| ());
        let (depot, served) = theft.restore_to(&theft.dir.path().join(place));
        theft.assert_thief_is_out(&depot, &served);
        theft.unaware.sync(&served.address).unwrap();
        assert!(!is_unconfirmed(&depot));
    }
}

#[test]
fn a_new_depot_has_its_record_before_it_ever_serves() {
    let fleet = Fleet::with_keys(1);
    let founder = Replica::init(fleet.dir.path().join("founder"), "founder").unwrap();
    for depot in [founder, fleet.join("depot-2", Role::Depot)] {
        let [beside, on_a_new_disk] = ["beside", "far"].map(|it| depot.dir().with_extension(it));
        copy_dir(depot.dir(), &beside);
        copy_dir(depot.dir(), &on_a_new_disk);
        assert!(!is_unconfirmed(&Replica::open(beside).unwrap()));
        fs::remove_file(record_beside(depot.dir())).unwrap();
        assert!(is_unconfirmed(&Replica::open(on_a_new_disk).unwrap()));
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
fn nor_does_it_merge_the_thiefs_commit_before_it_is_served() {
    let fleet = Fleet::with_keys(1);
    let (stolen, lost) = (fleet.van("stolen"), fleet.van("lost"));
    let first = fleet.depot.back_up(fleet.dir.path().join("first")).unwrap();
    home(&lost).put("lost", "work").unwrap();
    let missing = home(&lost).commit("").unwrap().unwrap();
    fleet.sync(&lost);
    fleet.sync(&stolen);
    home(&stolen).put("forged", "thief").unwrap();
    assert_eq!(first.apply_bundle(&bundle(&stolen, Scope::Commits)[..]).unwrap().commits_stuck, 1);
    let second = first.back_up(fleet.dir.path().join("second")).unwrap();
    first.revoke("stolen").unwrap();
    second.write_off(&[missing]).unwrap();
    assert_eq!(text(&main_of(&second), "forged"), None);
}

#[test]
fn without_it_nobody_gets_in_until_the_operator_confirms() {
    let theft = theft(|_| ());
    let (depot, served) = theft.restore_on_a_new_disk();
    for van in [&theft.stolen, &theft.unaware, &theft.stolen] {
        assert!(is_held_off(van.sync(&served.address)));
    }
    drop(served);
    let served = serve(&Replica::open(depot.dir()).unwrap(), &[]);
    assert!(is_held_off(depot.sync(&serve(&theft.stolen, &[]).address)) && is_unconfirmed(&depot));

    // A van that joined after the backup may know more than all of these.
    assert!(is_held_off(theft.witness.sync(&served.address)));
    assert_eq!(out(&depot), ["stolen"]);
    depot.confirm_members().unwrap();
    theft.unaware.sync(&served.address).unwrap();
    theft.assert_thief_is_out(&depot, &served);
    assert!(!is_unconfirmed(&depot));
}

#[test]
fn nor_by_bundle() {
    let theft = theft(|_| ());
    let (depot, served) = theft.restore_on_a_new_disk();
    let reply = |file: &[u8]| depot.write_bundle(&Scope::Reply(Box::new(Bundle::read(file)?)), Vec::new());
    let [stolen, unaware, witness] =
        [&theft.stolen, &theft.unaware, &theft.witness].map(|van| bundle(van, Scope::Commits));
    for file in [&stolen, &unaware, &witness] {
        assert!(is_held_off(reply(file)) && is_held_off(depot.apply_bundle(&file[..])));
    }
    depot.confirm_members().unwrap();
    for file in [&witness, &unaware] {
        depot.apply_bundle(&file[..]).and_then(|_| reply(file)).unwrap();
    }
    theft.assert_thief_is_out(&depot, &served);
}

#[test]
fn nor_a_van_that_joined_after_a_backup_which_lists_none() {
    let fleet = Fleet::with_keys(1);
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap();
    let van = fleet.van("later");
    fs::remove_file(record_beside(fleet.depot.dir())).unwrap();
    let served = serve(&backup, &[]);
    assert!(is_held_off(van.sync(&served.address)) && is_held_off(van.sync(&served.address)));
    // It has called, so the operator can name it.
    backup.revoke("later").unwrap();
}

#[test]
fn a_record_that_is_an_old_copy_or_damaged_is_not_taken_for_complete() {
    for is_copy in [false, true] {
        let mut old = Vec::new();
        let theft = theft(|fleet| old = fs::read(record_beside(fleet.depot.dir())).unwrap());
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
    let theft = theft(|_| ());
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
fn nor_does_another_depot_since_it_may_be_stolen_or_not_have_heard() {
    let mut other = None;
    let theft = theft(|fleet| other = Some(fleet.join("d2", Role::Depot)));
    let other = other.unwrap();
    home(&other).put("forged", "thief").unwrap();
    let (depot, served) = theft.restore_on_a_new_disk();
    assert!(is_held_off(other.sync(&served.address)));
    assert!(is_held_off(depot.sync(&serve(&other, &[]).address)));
    assert!(is_held_off(depot.apply_bundle(&bundle(&other, Scope::Commits)[..])));
    assert!(is_held_off(theft.stolen.sync(&served.address)) && is_unconfirmed(&depot));
    assert_eq!([text(&main_of(&depot), "forged"), text(&main_of(&other), "secret")], [None, None]);
}

#[test]
fn a_copy_that_is_tried_out_elsewhere_revokes_nobody_at_its_original_or_in_its_backups() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("v1");
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap();
    let trial = fleet.depot.back_up(fleet.dir.path().join("trial")).unwrap();
    trial.revoke("v1").unwrap();
    trial.rekey().unwrap();
    drop(fleet.served);
    assert_eq!(out(&backup), [""; 0]);
    van.sync(&serve(&Replica::open(fleet.depot.dir()).unwrap(), &[]).address).unwrap();
}

#[test]
fn a_record_is_out_of_date_once_a_copy_elsewhere_has_revoked() {
    let theft = theft(|_| ());
    let (moved, _) = theft.restore_to(&theft.dir.path().join("second"));
    moved.revoke("unaware").unwrap();
    let (_depot, served) = theft.restore_to(&theft.dir.path().join("third"));
    assert!(is_held_off(theft.unaware.sync(&served.address)));
}

#[test]
fn a_backup_that_was_once_used_in_place_still_misses_its_originals_record() {
    let theft = theft(|_| ());
    bundle(&Replica::open(&theft.backup).unwrap(), Scope::Whole);
    Replica::open(&theft.place).unwrap().revoke("unaware").unwrap();
    let (_depot, served) = theft.restore_on_a_new_disk();
    assert!(is_held_off(theft.unaware.sync(&served.address)));
}

#[test]
fn a_trial_in_its_place_that_took_a_new_key_and_ruled_does_not_shut_it_out() {
    let theft = theft(|_| ());
    let key = recovery_key(&Replica::open(&theft.place).unwrap());
    for _ in 0..2 {
        let (depot, _) = theft.restore_to(&theft.place);
        depot.rekey().unwrap().recover(&key, &[]).unwrap();
    }
    let (_depot, served) = theft.restore_to(&theft.place);
    theft.unaware.sync(&served.address).unwrap();
}

#[test]
fn nor_its_later_keys_nor_the_vans_that_the_trial_had_not_heard_of() {
    for (trial_rekeys, rekeys_first) in [(true, false), (true, true), (false, true)] {
        let fleet = Fleet::with_keys(1);
        let (other, key) = (fleet.join("d2", Role::Depot), recovery_key(&fleet.depot));
        let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
        let (late, far) = (fleet.van("late"), fleet.dir.path().join("far"));
        let invitation = other.invite("far", Role::Van).unwrap();
        let far = Replica::clone_from(&serve(&other, &[]).address, far, &invitation, Default::default());
        fleet.sync(&other);
        fleet.depot.revoke("d2").unwrap();
        let Fleet { depot, served, dir: _dir } = fleet;
        let place = depot.dir().to_owned();
        drop(served);
        drop(if rekeys_first { depot.rekey().unwrap() } else { depot.clone() });
        drop(depot);

        try_out(&backup, &place, |trial| {
            let trial = if trial_rekeys { trial.rekey().unwrap() } else { trial.clone() };
            trial.recover(&key, &[]).unwrap();
        });

        let served = serve(&Replica::open(&place).unwrap().rekey().unwrap(), &[]);
        for van in [late, far.unwrap()] {
            van.sync(&served.address).unwrap();
        }
    }
}

/// Puts a copy of the `backup` in the depot's `place` for as long as `rehearse` runs.
fn try_out(backup: &Path, place: &Path, rehearse: impl FnOnce(&Replica)) {
    let aside = place.with_file_name("aside");
    fs::rename(place, &aside).unwrap();
    copy_dir(backup, place);
    rehearse(&Replica::open(place).unwrap());
    fs::remove_dir_all(place).unwrap();
    fs::rename(&aside, place).unwrap();
}

#[test]
fn a_trials_ruling_lets_no_thief_in_at_the_real_depot_nor_after_a_later_restore() {
    for is_restored in [false, true] {
        let theft = theft(|fleet| drop(fleet.van("spare")));
        let key = recovery_key(&Replica::open(&theft.place).unwrap());
        try_out(&theft.backup, &theft.place, |trial| {
            trial.revoke("spare").unwrap();
            trial.recover(&key, &["stolen"]).unwrap();
        });
        if is_restored {
            fs::remove_dir_all(&theft.place).unwrap();
            copy_dir(&theft.backup, &theft.place);
        }
        let depot = Replica::open(&theft.place).unwrap();
        assert_eq!(out(&depot), ["spare", "stolen"]);
        assert!(depot.membership().unwrap().warnings.concat().contains("members --confirm"));
        assert!(is_held_off(theft.unaware.sync(&serve(&depot, &[]).address)));
        depot.confirm_members().unwrap();

        let depot = Replica::open(&theft.place).unwrap();
        let served = serve(&depot, &[]);
        theft.unaware.sync(&served.address).unwrap();
        theft.assert_thief_is_out(&depot, &served);
        assert!(!is_unconfirmed(&depot));
    }
}

#[test]
fn a_ruling_by_a_restore_that_was_served_is_not_passed_over_either() {
    let theft = theft(|_| ());
    let key = recovery_key(&Replica::open(&theft.place).unwrap());
    {
        let (depot, served) = theft.restore_to(&theft.place);
        depot.revoke("unaware").unwrap();
        depot.recover(&key, &["unaware"]).unwrap();
        theft.witness.sync(&served.address).unwrap();
    }
    let (depot, served) = theft.restore_to(&theft.place);
    assert_eq!(out(&depot), ["stolen", "unaware"]);
    assert!(is_held_off(theft.witness.sync(&served.address)));
    depot.confirm_members().unwrap();
    theft.unaware.sync(&served.address).unwrap();
    theft.assert_thief_is_out(&depot, &served);
}

#[test]
fn a_ruling_comes_back_with_the_revocation_that_it_undid() {
    let theft = theft(|_| ());
    let depot = Replica::open(&theft.place).unwrap();
    depot.revoke("unaware").unwrap();
    depot.recover(&recovery_key(&depot), &["unaware"]).unwrap();
    drop(depot);
    let (depot, served) = theft.restore_to(&theft.place);
    theft.unaware.sync(&served.address).unwrap();
    theft.assert_thief_is_out(&depot, &served);
}

#[test]
fn it_is_not_doubted_for_having_been_copied_by_a_trial() {
    let theft = theft(|_| ());
    let depot = Replica::open(&theft.place).unwrap();
    depot.recover(&recovery_key(&depot), &[]).unwrap();
    drop(depot);
    let elsewhere = theft.dir.path().join("elsewhere");
    drop(theft.restore_to(&elsewhere));
    fs::remove_dir_all(&elsewhere).unwrap();
    let (depot, served) = theft.restore_to(&elsewhere);
    theft.unaware.sync(&served.address).unwrap();
    theft.assert_thief_is_out(&depot, &served);
}

#[test]
fn a_ruling_comes_back_that_ended_a_stolen_depots_shield() {
    for is_revoked_before_the_backup in [false, true] {
        let fleet = Fleet::with_keys(1);
        let [honest, stolen] = ["honest", "stolen"].map(|name| fleet.join(name, Role::Depot));
        let (van, key) = (fleet.van("v1"), recovery_key(&fleet.depot));
        fleet.sync(&honest);
        stolen.revoke("honest").unwrap();
        stolen.recover(&key, &[]).unwrap();
        fleet.sync(&stolen);
        honest.revoke("stolen").unwrap();
        if is_revoked_before_the_backup {
            van.sync(&serve(&honest, &[]).address).unwrap();
            fleet.sync(&van);
        }
        let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap();
        fleet.depot.recover(&key, &["honest"]).unwrap();
        fleet.sync(&honest);
        assert_eq!([out(&fleet.depot), out(&backup)], [["stolen"]; 2]);
    }
}

#[test]
fn status_tells_of_the_hold_before_anything_has_written_to_the_copy() {
    let theft = theft(|_| ());
    let warnings = || Replica::open(&theft.backup).unwrap().membership().unwrap().warnings.concat();
    assert!(!warnings().contains("members --confirm"));
    fs::remove_file(record_beside(&theft.place)).unwrap();
    assert!(warnings().contains("members --confirm"));
}

#[test]
fn a_backup_of_a_backup_still_reads_the_depots_record() {
    let theft = theft(|_| ());
    let second = Replica::open(&theft.backup).unwrap().back_up(theft.dir.path().join("second")).unwrap();
    assert_eq!(out(&second), ["stolen"]);
}

#[test]
fn repeating_a_revocation_covers_a_replacement_until_it_takes_a_new_key() {
    for is_known in [false, true] {
        let theft = theft(|_| ());
        let depot = Replica::open(&theft.place).unwrap();
        let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
        let new = fleet.van("stolen");
        drop((fleet.served, fleet.depot));
        let (depot, served) =
            if is_known { theft.restore_to(&theft.place) } else { theft.restore_on_a_new_disk() };
        depot.revoke("stolen").unwrap();
        depot.confirm_members().unwrap();
        home(&new).put("honest", "work").unwrap();
        assert!(matches!(new.sync(&served.address), Err(Error::Refused(Refusal::Revoked { .. }))));
        assert_eq!(text(&main_of(&depot), "honest"), None);

        let invitation = depot.invite_keeping_old_key("stolen", Role::Van).unwrap();
        new.rekey_from(&served.address, &invitation).unwrap().sync(&served.address).unwrap();
        assert_eq!(text(&main_of(&depot), "honest").as_deref(), Some("work"));
    }
}

#[test]
fn a_replaced_recovery_key_is_not_trusted_again() {
    let theft = theft(|_| ());
    let new = Replica::open(&theft.place)
        .unwrap()
        .create_recovery_key(theft.dir.path().join("new.key"), true)
        .unwrap();
    let (depot, served) = theft.restore_to(&theft.place);
    theft.unaware.sync(&served.address).unwrap();
    assert_eq!(depot.membership().unwrap().recovery_key, Some(new));
}
