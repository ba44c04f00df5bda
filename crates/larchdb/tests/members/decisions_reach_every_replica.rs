//! No clone, restore or failing volume lets in what an operator had decided to keep out.
#![allow(clippy::unwrap_used)]

use std::fs;

use larchdb::bundle::Scope;
use larchdb::{Edit, Error, PolicyChange, Replica, Role};

use crate::support::members::bundle;
use crate::support::photos::{attach, file_of, has, read};
use crate::support::*;

fn hold(depot: &Replica, name: &str) {
    depot.review().set_policy(PolicyChange { hold: vec![name.into()], ..Default::default() }).unwrap();
}

fn with_clock_moved(replica: &Replica, seconds: i64) -> Replica {
    let real = larchdb::Environment::default();
    let clock = std::sync::Arc::new(move || (real.clock)().saturating_add_signed(seconds));
    Replica::open_in(larchdb::Environment { clock, ..Default::default() }, replica.dir()).unwrap()
}

fn is_purged<T>(outcome: larchdb::Result<T>) -> bool {
    matches!(outcome, Err(Error::Purged { .. }))
}

#[test]
fn a_clone_has_its_sources_purges() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let photo = attach(&van, "photo", 1);
    fleet.sync(&van);
    fleet.depot.attachments().purge(&photo).unwrap();
    let (second, late) = (fleet.join("depot-2", Role::Depot), fleet.van("late"));
    assert!(is_purged(read(&late, &photo, None)));

    second.revoke("depot-1").unwrap();
    van.sync(&serve(&second, &[]).address).unwrap();
    assert!(is_purged(read(&second, &photo, None)) && !has(&van, &photo));
}

#[test]
fn a_link_that_is_no_sync_passes_purges_on() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let [photo, other] = [attach(&van, "photo", 1), attach(&fleet.depot, "other", 2)];
    fleet.sync(&van);
    fleet.depot.attachments().purge(&photo).unwrap();
    read(&van, &other, Some(&fleet.served.address)).unwrap();
    assert!(!file_of(&van, &photo).exists());
}

#[test]
fn a_purge_holds_although_its_file_cannot_be_removed() {
    let fleet = Fleet::with_keys(1);
    let (photo, second) = (attach(&fleet.depot, "photo", 1), fleet.join("depot-2", Role::Depot));
    fleet.sync(&second);
    // Removing a folder as a file fails, even for root.
    let obstacle = second.dir().join("attachments/partial").join(photo.id.to_string());
    fs::create_dir_all(&obstacle).unwrap();
    fleet.depot.attachments().purge(&photo).unwrap();
    assert!(second.sync(&fleet.served.address).is_err());
    assert!(is_purged(read(&second, &photo, None)));

    fs::remove_dir(obstacle).unwrap();
    fleet.sync(&second);
    assert!(!file_of(&second, &photo).exists());
}

#[test]
fn a_restored_depot_holds_what_it_held() {
    let fleet = Fleet::with_keys(1);
    let contractor = fleet.van("contractor");
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
    hold(&fleet.depot, "contractor");
    let commit = commit_edit(&home(&contractor), Edit::put("lot", "unreviewed"));
    let (Fleet { depot, served, dir: _dir }, place) = (fleet, backup.with_file_name("depot-1"));
    drop((served, depot));
    fs::remove_dir_all(&place).unwrap();
    copy_dir(&backup, &place);

    let depot = Replica::open(place).unwrap();
    depot.apply_bundle(&bundle(&contractor, Scope::Commits)[..]).unwrap();
    assert_eq!(text(&main_of(&depot), "lot"), None);
    assert_eq!(depot.review().holds().unwrap()[0].commit, commit);
}

#[test]
fn its_first_read_or_save_goes_by_the_decisions_since_its_backup() {
    for first in ["policy", "setting", "save"] {
        let fleet = Fleet::with_keys(1);
        fleet.depot.set_merges_fields(true).unwrap();
        home(&fleet.depot).put("lot", r#"{"owner":"Ola","use":"wood"}"#).unwrap();
        let van = fleet.van("van");
        home(&van).put("lot", r#"{"owner":"Ola","use":"orchard"}"#).unwrap();
        let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
        hold(&fleet.depot, "contractor");
        fleet.depot.set_merges_fields(false).unwrap();
        let (Fleet { depot, served, dir: _dir }, place) = (fleet, backup.with_file_name("depot-1"));
        drop((served, depot));
        fs::remove_dir_all(&place).unwrap();
        copy_dir(&backup, &place);

        let depot = Replica::open(place).unwrap();
        match first {
            "policy" => assert!(depot.review().policy().unwrap().members.contains("contractor")),
            "setting" => assert!(!depot.merges_fields().unwrap()),
            _ => {}
        }
        commit_edit(&home(&depot), Edit::put("lot", r#"{"owner":"Ines","use":"wood"}"#));
        depot.apply_bundle(&bundle(&van, Scope::Commits)[..]).unwrap();
        assert_eq!(depot.integrate().unwrap().main.conflict_count(), 1, "{first}");
        assert!(Replica::open(backup).is_ok_and(|it| it.merges_fields().unwrap() && it.is_backup().unwrap()));
    }
}

#[test]
fn a_held_members_commit_is_named_if_it_merged_elsewhere_with_no_decision() {
    for is_accepted in [false, true] {
        let fleet = Fleet::with_keys(1);
        let (van, second) = (fleet.van("van"), fleet.join("depot-2", Role::Depot));
        hold(&fleet.depot, "van");
        if is_accepted {
            fleet.sync(&second);
        }
        let commit = commit_edit(&home(&van), Edit::put("lot", "unreviewed"));
        let day = bundle(&van, Scope::Commits);
        for depot in [&fleet.depot, &second] {
            depot.apply_bundle(&day[..]).unwrap();
        }
        if is_accepted {
            second.accept(&[commit]).unwrap();
        }
        fleet.sync(&second);
        eventually("it merged", || text(&main_of(&fleet.depot), "lot").is_some());
        let warnings = fleet.depot.membership().unwrap().warnings;
        assert_eq!(warnings.iter().any(|it| it.contains(&commit.short())), !is_accepted);
    }
}

#[test]
fn a_revoked_members_commit_is_named_if_it_merged_elsewhere() {
    let fleet = Fleet::with_keys(1);
    let (van, second) = (fleet.van("van"), fleet.join("depot-2", Role::Depot));
    fleet.depot.revoke("van").unwrap();
    let commit = commit_edit(&home(&van), Edit::put("lot", "false"));
    second.apply_bundle(&bundle(&van, Scope::Commits)[..]).unwrap();
    fleet.sync(&second);
    eventually("it merged", || text(&main_of(&fleet.depot), "lot").is_some());
    let is_named =
        || fleet.depot.membership().unwrap().warnings.iter().any(|it| it.contains(&commit.short()));
    assert!(is_named());
    fleet.depot.accept(&[commit]).unwrap();
    assert!(!is_named());
}

#[test]
fn cancelling_a_names_invitations_cancels_another_depots_too() {
    for has_joined in [false, true] {
        let fleet = Fleet::with_keys(1);
        let second = fleet.join("depot-2", Role::Depot);
        let mislaid = fleet.depot.invite("van", Role::Van).unwrap();
        let join = || {
            Replica::clone_from(
                &fleet.served.address,
                fleet.dir.path().join("stranger"),
                &mislaid,
                Default::default(),
            )
        };
        let stranger = has_joined.then(|| join().unwrap());
        second.invite("van", Role::Van).unwrap();
        with_clock_moved(&second, 60).revoke("van").unwrap();
        fleet.sync(&second);
        let refused =
            stranger.map_or_else(|| join().map(drop), |it| it.sync(&fleet.served.address).map(drop));
        assert!(matches!(refused, Err(Error::Refused(_))));
        fleet.sync(&second);
        fleet.sync(&fleet.van("van"));
    }
}

#[test]
fn a_trial_of_a_backup_tells_the_fleet_nothing_when_it_reads_from_a_depot() {
    let fleet = Fleet::with_keys(1);
    let (van, second) = (fleet.van("van"), fleet.join("depot-2", Role::Depot));
    let photo = attach(&fleet.depot, "photo", 1);
    fleet.sync(&second);
    let trial = fleet.depot.back_up(fleet.dir.path().join("trial")).unwrap();
    trial.revoke("van").unwrap();
    trial.attachments().purge(&photo).unwrap();
    let other = attach(&second, "other", 2);
    commit_edit(&home(&trial), Edit::put("lot", "trial"));
    let served = serve(&second, &[]);
    trial.history_from(&served.address, key(0)).unwrap();
    read(&trial, &other, Some(&served.address)).unwrap();
    trial.repair(&served.address).unwrap();
    van.sync(&served.address).unwrap();
    assert!(has(&second, &photo) && text(&main_of(&second), "lot").is_none());
}

#[test]
fn a_new_key_answers_for_a_deleted_branchs_work() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let commit =
        commit_edit(&van.create_branch("trial", van.default_branch()).unwrap(), Edit::put("lot", "meadow"));
    van.delete_branch("trial").unwrap();
    let invitation = fleet.depot.invite_keeping_old_key("van", Role::Van).unwrap();
    let van = van.rekey_from(&fleet.served.address, &invitation).unwrap();
    home(&van).merge(&commit.to_string()).unwrap();
    fleet.sync(&van);
    assert_eq!(text(&main_of(&fleet.depot), "lot").as_deref(), Some("meadow"));
}

#[test]
fn an_invitation_from_after_a_cancellation_stays_good() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    second.invite("van", Role::Van).unwrap();
    with_clock_moved(&second, -60).revoke("van").unwrap();
    let van = fleet.van("van");
    fleet.sync(&second);
    fleet.sync(&van);
    assert!(members::out(&fleet.depot).is_empty());
}

#[test]
fn a_barred_commit_that_an_operator_accepts_elsewhere_brings_no_warning() {
    let fleet = Fleet::with_keys(1);
    let (van, second) = (fleet.van("van"), fleet.join("depot-2", Role::Depot));
    fleet.depot.revoke("van").unwrap();
    fleet.sync(&second);
    let commit = commit_edit(&home(&van), Edit::put("lot", "honest"));
    second.apply_bundle(&bundle(&van, Scope::Commits)[..]).unwrap_err();
    second.accept(&[commit]).unwrap();
    fleet.sync(&second);
    eventually("it merged", || text(&main_of(&fleet.depot), "lot").is_some());
    assert!(!fleet.depot.membership().unwrap().warnings.iter().any(|it| it.contains(&commit.short())));
}

#[test]
fn a_restored_depot_changes_the_policy_that_it_last_had_and_needs_no_confirming() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
    hold(&fleet.depot, "contractor");
    let depot = Replica::open(backup).unwrap();
    hold(&depot, "another");
    assert_eq!(Vec::from_iter(depot.review().policy().unwrap().members), ["another", "contractor"]);
    van.sync(&serve(&depot, &[]).address).unwrap();
}

#[test]
fn a_trial_policy_beside_the_running_depot_does_not_hold_up_a_real_restore() {
    for is_running in [true, false] {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van");
        let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
        let (Fleet { depot, served, dir: _dir }, place) = (fleet, backup.with_file_name("depot-1"));
        let (served, trial) = (is_running.then_some(served), backup.with_file_name("trial"));
        copy_dir(&backup, &trial);
        hold(&Replica::open(trial).unwrap(), "van");
        drop((served, depot));
        fs::remove_dir_all(&place).unwrap();
        copy_dir(&backup, &place);

        // Beside a depot that has stopped, the copy may have been the real one.
        let synced = van.sync(&serve(&Replica::open(place).unwrap(), &[]).address);
        assert_eq!(synced.is_ok(), is_running, "{synced:?}");
    }
}
