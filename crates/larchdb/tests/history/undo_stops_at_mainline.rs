//! Undo takes back a replica's own recent work, and never what the whole fleet has.
#![allow(clippy::unwrap_used)]

use larchdb::{Branch, ErrorKind, Replica};

fn depot() -> (tempfile::TempDir, Replica, Branch) {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let main = depot.branch("main").unwrap();
    (dir, depot, main)
}

fn assert_refused(branch: &Branch, commit: &str) {
    let before = branch.snapshot().unwrap().root();
    let error = branch.undo().unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Invalid);
    assert!(error.to_string().contains(&format!("revert {commit}")), "{error}");
    assert_eq!(branch.snapshot().unwrap().root(), before);
}

#[test]
fn newer_saves_and_commits_are_undone_but_no_more() {
    let (_dir, depot, main) = depot();
    let founded = main.put("a", "1").unwrap().root();
    let founding = main.commit("").unwrap().unwrap().short();
    depot.integrate().unwrap();
    assert_refused(&main, &founding);

    main.put("b", "1").unwrap();
    main.commit("").unwrap();
    main.put("c", "1").unwrap();
    depot.gc().unwrap();
    main.undo().unwrap();
    assert_eq!(main.undo().unwrap().root(), founded);
    assert_refused(&main, &founding);
    assert!(main.revert(&founding).unwrap().is_empty());
}

#[test]
fn a_commit_that_was_partly_undone_keeps_its_other_saves() {
    let (_dir, depot, main) = depot();
    main.put("a", "1").unwrap();
    main.put("b", "1").unwrap();
    let commit = main.commit("").unwrap().unwrap().short();
    main.undo().unwrap();
    depot.integrate().unwrap();
    assert_refused(&main, &commit);
}

#[test]
fn a_merge_into_mainline_stays_and_the_local_branch_is_free() {
    let (_dir, depot, main) = depot();
    let side = depot.create_branch("side", "main").unwrap();
    side.put("a", "1").unwrap();
    let commit = side.commit("").unwrap().unwrap().short();
    main.merge("side").unwrap();
    assert_refused(&main, &commit);
    assert!(side.undo().unwrap().is_empty());
}

#[test]
fn collection_frees_the_moves_that_undo_cannot_reach() {
    let (_dir, depot, main) = depot();
    let side = depot.create_branch("side", "main").unwrap();
    side.put("kept", "1").unwrap();
    (0..100).for_each(|n| drop(main.put("a", n.to_string()).unwrap()));
    let commit = main.commit("").unwrap().unwrap().short();
    let with_undo = depot.gc().unwrap().live_nodes;
    depot.integrate().unwrap();
    main.put("b", "1").unwrap();
    assert!(depot.gc().unwrap().live_nodes + 100 < with_undo);
    main.undo().unwrap();
    assert_refused(&main, &commit);
    assert!(side.undo().unwrap().is_empty());
}
