//! A fleet of Larch 0.1 has had a depot replaced and another stolen, as `history.sh` beside the stored replicas tells.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::path::PathBuf;
use std::sync::Arc;

use larchdb::http::Token;
use larchdb::sync::CloneOptions;
use larchdb::{Environment, Replica, Role};
use support::members::*;
use support::*;

/// Soon after the replicas were made, so that their certificates never expire.
const NOW: u64 = 1_800_000_000;

fn stored(name: &str) -> PathBuf {
    frozen::fixture("..").join("thefts-under-0.1").join(name)
}

fn open(dir: &std::path::Path) -> Replica {
    Replica::open_in(environment(), dir).unwrap()
}

fn environment() -> Environment {
    Environment { clock: Arc::new(|| NOW), ..Environment::default() }
}

fn upgraded<const N: usize>(names: [&str; N]) -> (tempfile::TempDir, [Replica; N]) {
    let dir = tempfile::tempdir().unwrap();
    let replicas = names.map(|name| {
        copy_dir(&stored(name), &dir.path().join(name));
        frozen::upgrade_in_place(environment(), &dir.path().join(name));
        open(&dir.path().join(name))
    });
    (dir, replicas)
}

#[test]
fn a_thiefs_answer_that_was_void_stays_void_for_old_members_and_new() {
    let (dir, [d1, d2, van]) = upgraded(["d1", "d2", "van"]);
    assert_eq!([out(&d1), out(&van)], [["d2", "thief"]; 2]);
    let served = serve(&d1, &[]);
    let invitation = d1.invite("new", Role::Van).unwrap();
    let new =
        Replica::clone_from(&served.address, dir.path().join("new"), &invitation, CloneOptions::default());
    for member in [&van, &d2, &new.unwrap()] {
        member.sync(&served.address).unwrap();
        assert_eq!(out(&open(member.dir())), ["d2", "thief"]);
    }
    assert_eq!(out(&open(d1.dir())), ["d2", "thief"]);
    assert_eq!(text(&main_of(&d1), "day").unwrap(), "van");
}

#[test]
fn nor_does_a_bundle_of_0_1_bring_it_to_life() {
    let (_dir, [d2]) = upgraded(["d2"]);
    d2.apply_bundle(std::fs::File::open(stored("van.bundle")).unwrap()).unwrap();
    assert_eq!(out(&d2), ["d2", "thief"]);
}

#[test]
fn seniority_shields_nobody_from_a_later_revocation() {
    let (_dir, [d1, d3, van]) = upgraded(["d1", "d3", "van"]);
    d1.revoke("d3").unwrap();
    d3.revoke("d1").unwrap();
    van.sync(&serve(&d3, &[]).address).unwrap();
    assert!(out(&van).contains(&"d1".into()));
}

#[test]
fn a_late_commit_of_the_depot_that_it_replaced_shows_no_restore() {
    let (dir, [d2, d3]) = upgraded(["d2", "d3"]);
    let (token, invitation) = (Token::load(&d2).unwrap().full(), d2.invite("new", Role::Van).unwrap());
    d2.sync(&serve(&d3, &[]).address).unwrap();
    d2.integrate().unwrap();
    home(&d2).put("next", "work").unwrap();
    assert_eq!(text(&main_of(&d2), "late").unwrap(), "work");
    assert_eq!(Token::load(&d2).unwrap().full(), token);
    let (served, place) = (serve(&d2, &[]), dir.path().join("new"));
    Replica::clone_from(&served.address, place, &invitation, CloneOptions::default()).unwrap();
}

#[test]
fn a_commit_with_its_own_key_still_shows_one() {
    let ((_one, [original, d3]), (_other, [copy])) = (upgraded(["d2", "d3"]), upgraded(["d2"]));
    let (token, served) = (Token::load(&copy).unwrap().full(), serve(&d3, &[]));
    home(&original).put("next", "work").unwrap();
    original.sync(&served.address).unwrap();
    copy.sync(&served.address).unwrap();
    assert_ne!(Token::load(&copy).unwrap().full(), token);
}

#[test]
fn a_late_commit_of_the_van_that_it_replaced_shows_no_restore() {
    let dir = tempfile::tempdir().unwrap();
    copy_dir(&frozen::fixture("..").join("replaced-van-under-0.1"), &dir.path().join("fleet"));
    frozen::upgrade_in_place(environment(), &dir.path().join("fleet/d1"));
    let [depot, van] = ["d1", "van"].map(|name| open(&dir.path().join("fleet").join(name)));
    let token = Token::load(&van).unwrap().full();
    van.sync(&serve(&depot, &[]).address).unwrap();
    assert_eq!(text(&main_of(&van), "late").unwrap(), "work");
    assert_eq!(Token::load(&van).unwrap().full(), token, "it takes itself for a copy");
}

#[test]
fn an_earlier_releases_backup_serves_nobody_until_its_members_are_confirmed() {
    for is_new_disk in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let fleet = dir.path().join("fleet");
        copy_dir(&frozen::fixture("..").join("backup-of-format-2"), &fleet);
        let [original, stolen, honest] = ["d1", "stolen", "honest"].map(|name| open(&fleet.join(name)));
        // It was upgraded by copying its directory. In place nobody waits, as `format_2_still_opens` shows.
        let served = serve(&original, &[]);
        assert!(honest.sync(&served.address).is_err_and(|it| it.to_string().contains("members --confirm")));
        original.confirm_members().unwrap();
        honest.sync(&served.address).unwrap();
        drop(served);
        original.revoke("stolen").unwrap();
        drop(original);
        let place = fleet.join("d1");
        if is_new_disk {
            std::fs::remove_file(record_beside(&place)).unwrap();
        }
        // The second restore finds the record that the first began.
        for _ in 0..2 {
            std::fs::remove_dir_all(&place).unwrap();
            copy_dir(&fleet.join("backup"), &place);
            let restored = open(&place);
            assert!(restored.membership().unwrap().warnings.concat().contains("members --confirm"));
            assert!(stolen.sync(&serve(&restored, &[]).address).is_err());
        }
        let restored = open(&place);
        let served = serve(&restored, &[]);
        assert!(honest.sync(&served.address).is_err_and(|it| it.to_string().contains("members --confirm")));
        restored.revoke("stolen").unwrap();
        restored.confirm_members().unwrap();
        honest.sync(&served.address).unwrap();
        assert!(stolen.sync(&served.address).is_err());
    }
}

#[test]
fn so_does_a_hand_copy_of_an_upgraded_depot_that_has_yet_to_serve() {
    let dir = tempfile::tempdir().unwrap();
    let (fleet, copy) = (dir.path().join("fleet"), dir.path().join("copy"));
    copy_dir(&frozen::fixture("..").join("backup-of-format-2"), &fleet);
    let original = open(&fleet.join("d1"));
    copy_dir(original.dir(), &copy);
    original.revoke("stolen").unwrap();

    let [stolen, honest] = ["stolen", "honest"].map(|name| open(&fleet.join(name)));
    let restored = open(&copy);
    assert!(restored.membership().unwrap().warnings.concat().contains("members --confirm"));
    let served = serve(&restored, &[]);
    assert!(stolen.sync(&served.address).is_err_and(|it| it.to_string().contains("members --confirm")));
    restored.revoke("stolen").unwrap();
    restored.confirm_members().unwrap();
    honest.sync(&served.address).unwrap();
    assert!(stolen.sync(&served.address).is_err());
}

#[test]
fn a_copy_from_0_1_serves_nobody_until_its_members_are_confirmed() {
    let (dir, [van]) = upgraded(["van"]);
    copy_dir(&stored("d1"), &dir.path().join("d1"));
    let restored = open(&dir.path().join("d1"));
    let served = serve(&restored, &[]);
    assert!(van.sync(&served.address).is_err_and(|it| it.to_string().contains("members --confirm")));
    restored.confirm_members().unwrap();
    van.sync(&served.address).unwrap();
}

/// An image of a whole disk has its original's dates too, so it is not held.
#[test]
fn a_copy_from_0_1_shuts_a_revoked_van_out_once_it_has_met_another_depot() {
    let ((_lost, [original, other]), (_new, [restored, van])) =
        (upgraded(["d1", "d3"]), upgraded(["d1", "van"]));
    let served = serve(&other, &[]);
    original.revoke("van").unwrap();
    original.sync(&served.address).unwrap();
    restored.sync(&served.address).unwrap();
    assert!(van.sync(&serve(&restored, &[]).address).is_err_and(|it| it.to_string().contains("revoked")));
}

#[test]
fn a_copy_from_0_1_voids_its_token() {
    let dir = tempfile::tempdir().unwrap();
    let (place, token) = (dir.path().join("d2"), dir.path().join("d2/http-token"));
    copy_dir(&stored("d2"), &place);
    // As `cp -a` leaves a file: changed before it was made.
    std::fs::File::create(&token).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    open(&place);
    assert!(!token.exists());
}
