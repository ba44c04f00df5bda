//! A guarded merge or revert changes nothing if it is refused, and otherwise gives the version that it made.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::ErrorKind;
use support::{Fleet, home, main_of, serve};

#[test]
fn a_refused_merge_leaves_its_source_uncommitted() {
    let dir = tempfile::tempdir().unwrap();
    let depot = larchdb::Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let side = depot.create_branch("side", "main").unwrap();
    let stale = home(&depot).expecting(side.put("a", "1").unwrap().stamp());
    assert_eq!(stale.merge("side").unwrap_err().kind(), ErrorKind::HeadMoved);
    assert!(side.commit("my own message").unwrap().is_some());
}

#[test]
fn the_version_returned_holds_no_work_that_merged_afterwards() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    let (main, served) = (home(&depot), serve(&van, &[]));
    let side = depot.create_branch("side", "main").unwrap();
    side.put("ours", "1").unwrap();
    let ours = side.commit("").unwrap().unwrap().to_string();
    for key in ["during the merge", "during the revert"] {
        home(&van).put(key, "1").unwrap();
        let theirs = home(&van).commit("").unwrap().unwrap();
        // The sync of a depot that seems to be served leaves commits in its inbox.
        let as_if_served = depot.lock_for_serving().unwrap();
        depot.sync(&served.address).unwrap();
        drop(as_if_served);
        assert!(depot.status().unwrap().inbox.iter().any(|entry| entry.id == theirs));
        let guarded = main.expecting(main_of(&depot).stamp());
        let made = if key.ends_with("merge") { guarded.merge("side") } else { guarded.revert(&ours) };
        assert!(!made.unwrap().contains(key).unwrap() && main_of(&depot).contains(key).unwrap());
    }
}
