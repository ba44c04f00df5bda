//! Commits that read their old values together each get their own, on the leading depot and on the one that replays it.
#![allow(clippy::unwrap_used)]

use larchdb::{Edit, Role};

use crate::support::*;

const KEYS: usize = 3000;
const VANS: usize = 10;

#[test]
fn whatever_each_was_made_on() {
    let fleet = Fleet::with_keys(KEYS).without_review();
    let follower = fleet.join("depot-2", Role::Depot);
    let mut expected = states(&main_of(&fleet.depot));
    let mut note = |edit: &Edit| match &edit.value {
        None => drop(expected.remove(&edit.key)),
        value => drop(expected.insert(edit.key.clone(), vec![value.clone()])),
    };
    let vans = Vec::from_iter((0..VANS).map(|number| {
        // Each van's mainline has one more key at its front, so no rank means the same to two of them.
        let first = Edit::put(format!("!{number}"), "first");
        note(&first);
        commit_edit(&home(&fleet.depot), first);
        fleet.depot.integrate().unwrap();
        let van = fleet.van(&format!("van-{number}"));
        // The afternoon edits the morning's work, so it comes with corrections to its base.
        for time in ["morning", "afternoon"] {
            let edit = |at: usize| match (at / VANS % 20, time) {
                (0, _) => Edit::put(format!("{}+", key(at)), format!("new in the {time}")),
                (1, "morning") | (2, "afternoon") => Edit::delete(key(at)),
                _ => Edit::put(key(at), format!("{at} in the {time}")),
            };
            home(&van).save((number..KEYS).step_by(VANS).map(edit).inspect(&mut note)).unwrap();
            home(&van).commit(time).unwrap();
        }
        van
    }));
    let _served =
        Vec::from_iter(vans.iter().chain([&follower]).map(|it| serve(it, &[&fleet.served.address])));
    for depot in [&fleet.depot, &follower] {
        eventually("every day is merged", || states(&main_of(depot)) == expected);
    }
}
