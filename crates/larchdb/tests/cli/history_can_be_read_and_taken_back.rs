//! Commits, branches, tags and conflicts through the program.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;
use serde_json::json;

#[test]
fn old_versions_stay_readable() {
    let larch = Scratch::with_depot();
    larch.ok("put a 1");
    let first = larch.ok("commit -m first");
    assert_eq!(larch.ok("commit"), "");
    larch.ok("tag before");
    larch.ok("put a 2");
    let second = larch.ok("commit -m second");
    assert_eq!(
        [larch.ok(&format!("get a {first}")), larch.ok("get a before"), larch.ok("get a")],
        ["1", "1", "2"]
    );
    let log = larch.json("log");
    assert_eq!(log.iter().map(|entry| &entry["message"]).collect::<Vec<_>>(), ["second", "first"]);
    let history = larch.json("history a");
    assert_eq!(
        [&history[0]["commit"], &history[0]["author"], &history[0]["old"]],
        [&second[..], "depot-1", "1"]
    );
    assert!(larch.ok("show before").ends_with("first\n+ a\t1"));
    assert!(larch.ok("show").ends_with("second\n~ a\n    1 -> 2"));
}

#[test]
fn work_can_be_undone_reverted_and_picked() {
    let larch = Scratch::with_depot();
    let start = larch.ok("put a 1");
    larch.ok("branch side");
    larch.ok("put a 2");
    assert!(larch.ok("undo").starts_with("Took back a change to 1 key."));
    assert_eq!(larch.ok("root"), start);
    larch.ok("put b 3 -b side");
    let commit = larch.ok("commit -b side");
    larch.ok(&format!("cherry-pick {commit}"));
    assert_eq!(larch.ok("root"), larch.ok("root side"));
    larch.exits(4, &format!("revert {commit}"));
    let pick = larch.ok("commit");
    larch.ok(&format!("revert {pick}"));
    assert_eq!(larch.ok("root"), start);
    larch.ok("branch -d side");
    assert_eq!(larch.json("branch").len(), 1);
}

fn conflicted() -> Scratch {
    let larch = Scratch::with_depot();
    for key in ["a", "b1", "b2", "c"] {
        larch.ok(&format!("put {key} base"));
    }
    for (branch, value) in [("left", "L"), ("right", "R")] {
        larch.ok(&format!("branch {branch}"));
        for key in ["a", "b1", "b2"] {
            larch.ok(&format!("put {key} {value} -b {branch}"));
        }
    }
    larch.ok("merge left");
    assert_eq!(larch.json("merge right")[0]["conflicts"], 3);
    larch
}

#[test]
fn every_read_of_a_conflicted_key_says_so() {
    let larch = conflicted();
    let (value, note) = larch.exits(0, "get a");
    assert!(value == "R" && note.contains("in conflict"), "{value} {note}");
    assert_eq!(larch.json("get a")[0]["conflict"], true);
    assert_eq!(larch.ok("scan --from b2"), "b2\tR\t(conflict)\nc\tbase");
    assert_eq!(larch.ok("scan -r --keys"), "c\nb2\t(conflict)\nb1\t(conflict)\na\t(conflict)");
    assert!(larch.exits(0, "export").1.contains("provisional"));
    assert_eq!(larch.exits(0, "export --prefix c").1, "");
    let commit = |side: usize| larch.json("conflicts --origins")[0]["sides"][side]["commits"][0].clone();
    let time =
        |side| larch.json(&format!("show {}", commit(side).as_str().unwrap()))[0]["time"].as_u64().unwrap();
    assert!(larch.json("log").iter().any(|line| line["commit"] == commit(0)), "ids have one form");
    let sides = json!([
        {"value": "L", "authors": ["depot-1"], "time": time(0)},
        {"value": "R", "authors": ["depot-1"], "time": time(1)},
    ]);
    assert_eq!(larch.json("conflicts")[0], json!({"key": "a", "sides": sides}));
}

#[test]
fn conflicts_are_resolved_singly_and_in_bulk() {
    let larch = conflicted();
    larch.fails(4, "resolve a --side 3", "side 2");
    larch.fails(3, "resolve c --side 1", "not in conflict");
    larch.fails(2, "resolve --provisional", "--all");
    larch.ok("resolve a --side 1");
    assert_eq!(larch.json("resolve --prefix b --provisional")[0]["resolved"], 2);
    assert_eq!(larch.ok("scan"), "a\tL\nb1\tR\nb2\tR\nc\tbase");
}
