//! Neither `undo` nor its advice drops work that its user did not make.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use larchdb::{Edit, Replica};

use crate::cli_support::Scratch;
use crate::http_support::Served;
use crate::support::{Fleet, commit_edit, home, text};

#[test]
fn a_clerks_undo_spares_a_programs_write() {
    let scratch = Scratch::with_depot();
    let served = Served::of(Replica::open(scratch.path("depot")).unwrap(), tempfile::tempdir().unwrap());
    scratch.ok("branch office");
    scratch.ok("put lot typo -b office");
    served.client.send("PUT /v1/value?key=job&branch=office", &[], "taken").is(200);
    let office = served.replica.branch("office").unwrap();
    let insisting = format!("--expect {}", office.snapshot().unwrap().stamp());
    scratch.fails(4, "undo -b office", &insisting);
    assert!(office.undo().unwrap_err().to_string().contains("\"job\""));

    scratch.ok(&format!("undo -b office {insisting}"));
    served.client.call("POST /v1/undo?branch=office").is(400);
    scratch.ok("undo -b office");
    assert_eq!(["job", "lot"].map(|key| text(&office.snapshot().unwrap(), key)), [None, None]);
}

#[test]
fn the_advice_names_no_other_crews_commit() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let trial = van.create_branch("trial", "main").unwrap();
    let theirs = commit_edit(&home(&fleet.depot), Edit::put("k", "theirs"));
    fleet.sync(&van);
    trial.merge("main").unwrap();
    commit_edit(&trial, Edit::put("j", "slip"));
    trial.undo().unwrap();
    assert!(!trial.undo().unwrap_err().to_string().contains(&theirs.short()));
}

#[test]
fn the_advice_names_every_commit_of_a_merge() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let trial = van.create_branch("trial", "main").unwrap();
    let commits = ["a", "b", "c"].map(|key| commit_edit(&trial, Edit::put(key, "guess")));
    home(&van).merge("trial").unwrap();
    fleet.sync(&van);
    let refusal = home(&van).undo().unwrap_err().to_string();
    assert!(commits.iter().all(|id| refusal.contains(&id.short())), "{refusal}");
}
