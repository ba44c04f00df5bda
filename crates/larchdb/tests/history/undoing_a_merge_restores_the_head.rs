//! Undoing a merge leaves a branch as if it had never merged, so it can take nothing from anybody.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::bundle::Scope;
use larchdb::{Branch, ErrorKind, Replica, State};
use support::*;

fn settled(value: &str) -> State {
    State::Settled(Some(value.to_owned().into()))
}

/// A van that has merged its branch `t`, which sets key 1 to B.
fn merged_draft(fleet: &Fleet, name: &str) -> Replica {
    let van = fleet.van(name);
    van.create_branch("t", "main").unwrap().put(key(1), "B").unwrap();
    home(&van).merge("t").unwrap();
    van
}

fn assert_refused(branch: &Branch, words: &str) {
    let before = branch.snapshot().unwrap().origin();
    let error = branch.undo().unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Invalid);
    assert!(error.to_string().contains(words), "{error}");
    assert_eq!(branch.snapshot().unwrap().origin(), before);
}

#[test]
fn another_crews_work_survives() {
    let fleet = Fleet::with_keys(3);
    let (ours, theirs) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&theirs).put(key(1), "B").unwrap();
    ours.sync(&serve(&theirs, &[]).address).unwrap();
    let before = home(&ours).snapshot().unwrap().origin();
    assert_eq!(text(&home(&ours).merge("crew/van-2").unwrap(), &key(1)).unwrap(), "B");
    ours.gc().unwrap();
    assert_eq!(home(&ours).undo().unwrap().origin(), before);

    fleet.sync(&ours);
    fleet.sync(&theirs);
    assert_eq!(main_of(&fleet.depot).state(key(1)).unwrap(), settled("B"));
}

#[test]
fn so_does_mainlines_and_the_branchs_own() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van-1");
    home(&van).put(key(2), "sent").unwrap();
    let draft = van.create_branch("t", van.default_branch()).unwrap();
    home(&fleet.depot).put(key(1), "B").unwrap();
    fleet.sync(&van);
    let before = draft.snapshot().unwrap().origin();
    draft.merge("main").unwrap();
    van.gc().unwrap();
    assert_eq!(draft.undo().unwrap().origin(), before);

    draft.put(key(0), "drafted").unwrap();
    home(&van).merge("t").unwrap();
    fleet.sync(&van);
    let states = [0, 1, 2].map(|n| main_of(&fleet.depot).state(key(n)).unwrap());
    assert_eq!(states, ["drafted", "B", "sent"].map(settled));
}

#[test]
fn the_work_stays_local_until_it_is_merged_again() {
    let fleet = Fleet::with_keys(3);
    let van = merged_draft(&fleet, "van-1");
    home(&van).put(key(2), "later").unwrap();
    home(&van).undo().unwrap();
    home(&van).undo().unwrap();
    fleet.sync(&van);
    assert_eq!(main_of(&fleet.depot).state(key(1)).unwrap(), settled("value 1"));

    assert_eq!(text(&home(&van).merge("t").unwrap(), &key(1)).unwrap(), "B");
    fleet.sync(&van);
    assert_eq!(main_of(&fleet.depot).state(key(1)).unwrap(), settled("B"));
}

#[test]
fn it_is_refused_once_the_commits_have_left() {
    let fleet = Fleet::with_keys(3);
    let (by_link, by_bundle) = (merged_draft(&fleet, "van-1"), merged_draft(&fleet, "van-2"));
    by_link.sync(&serve(&fleet.van("van-3"), &[]).address).unwrap();
    assert_refused(&home(&by_link), "sent");
    by_bundle.write_bundle(&Scope::Commits, std::io::sink()).unwrap();
    assert_refused(&home(&by_bundle), "sent");
}

#[test]
fn or_the_branch_has_committed_or_moved() {
    let fleet = Fleet::with_keys(3);
    let (committed, moved) = (merged_draft(&fleet, "van-1"), merged_draft(&fleet, "van-2"));
    home(&committed).put(key(2), "later").unwrap();
    home(&committed).commit("").unwrap();
    home(&committed).undo().unwrap();
    assert_refused(&home(&committed), "committed");

    home(&fleet.depot).put(key(0), "news").unwrap();
    let mut bundle = Vec::new();
    fleet.depot.write_bundle(&Scope::Whole, &mut bundle).unwrap();
    moved.apply_bundle(&bundle[..]).unwrap();
    assert_refused(&home(&moved), "another mainline");
}

#[test]
fn or_the_replica_is_a_copy_whose_original_may_have_sent_them() {
    let fleet = Fleet::with_keys(3);
    let van = merged_draft(&fleet, "van-1");
    assert_refused(&home(&van.back_up(fleet.dir.path().join("backup")).unwrap()), "sent");
    assert_refused(&home(&van), "sent");
}

#[test]
fn an_undone_save_that_was_sealed_gives_way_to_another_crews_write() {
    let fleet = Fleet::with_keys(3);
    let (ours, theirs) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&ours).put(key(1), "typo").unwrap();
    home(&ours).commit("").unwrap();
    home(&theirs).put(key(1), "B").unwrap();
    fleet.sync(&theirs);
    let mut bundle = Vec::new();
    theirs.write_bundle(&Scope::Whole, &mut bundle).unwrap();
    ours.apply_bundle(&bundle[..]).unwrap();
    assert_eq!(home(&ours).undo().unwrap().state(key(1)).unwrap(), settled("B"));
    fleet.sync(&ours);
    assert_eq!(main_of(&fleet.depot).state(key(1)).unwrap(), settled("B"));
}
