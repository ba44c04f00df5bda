//! A crew may give its commit any message, even one that Larch gives its own.
#![allow(clippy::unwrap_used)]

use larchdb::{CommitId, Edit, Replica};

use crate::support::*;

fn commit_saying(van: &Replica, edit: Edit, message: &str) -> CommitId {
    home(van).save([edit]).unwrap();
    home(van).commit(message).unwrap().unwrap()
}

#[test]
fn only_a_real_revert_stops_a_van_from_reverting() {
    let fleet = Fleet::with_keys(3);
    let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
    let [named, reverted] = [0, 1].map(|n| commit_edit(&home(&van), Edit::put(key(n), "wrong")).short());
    fleet.sync(&van);
    fleet.sync(&other);
    commit_saying(&other, Edit::put(key(2), "unrelated"), &format!("Revert {named}"));
    fleet.sync(&other);
    home(&fleet.depot).revert(&reverted).unwrap();
    fleet.sync(&van);

    assert!(home(&van).revert(&reverted).unwrap_err().to_string().contains("has been taken back already"));
    home(&van).revert(&named).unwrap();
    fleet.sync(&van);
    assert_eq!(text(&main_of(&fleet.depot), &key(0)).unwrap(), "value 0");
}

#[test]
fn a_revert_does_not_reach_a_commit_that_only_sounds_like_a_stand_in() {
    for reverts_the_first in [true, false] {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van-1");
        let trial = van.create_branch("trial", "main").unwrap();
        let first = commit_edit(&trial, Edit::put(key(0), "same"));
        let message = format!("Edits that were saved again after damage to {}", first.short());
        let second = commit_saying(&van, Edit::put(key(0), "same"), &message);
        home(&van).merge("trial").unwrap();
        fleet.sync(&van);

        home(&fleet.depot).revert(&if reverts_the_first { first } else { second }.short()).unwrap();
        fleet.depot.integrate().unwrap();
        assert_eq!(text(&main_of(&fleet.depot), &key(0)).unwrap(), "same");
    }
}

#[test]
fn a_message_cannot_pass_for_word_of_an_import() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    home(&van).put(key(0), "new").unwrap();
    let refusal = home(&van).commit("Mill Lane\0imports 1234").unwrap_err();
    assert!(refusal.to_string().contains("NUL"), "{refusal}");
    assert!(home(&van).commit("Mill Lane").is_ok());
}
