//! Two decisions can each leave harmless work, and together uncover a slip.
#![allow(clippy::unwrap_used)]

use larchdb::{CommitId, PolicyChange, Rejecting, Replica, Reverting, Role};

use crate::review::a_decision_takes_back_just_what_was_meant::{commit, held, send, with_policy};
use crate::review::a_slip_waits_for_an_operator::{delete, edit, fewest_keys, van_with_a_calendar};
use crate::support::*;

/// Both depots hold one commit, which wipes 60 keys and then fills each half of them again.
fn refilled_wipe() -> (Fleet, Replica, CommitId) {
    let fleet = with_policy(PolicyChange { deletes: Some(40), edits: Some(40), ..PolicyChange::default() });
    let ((van, _), second) = (van_with_a_calendar(&fleet), fleet.join("depot-2", Role::Depot));
    delete(&van, 0..60);
    edit(&van, 0..30, "wrong");
    edit(&van, 30..60, "wrong too");
    let slip = commit(&van);
    [&fleet.depot, &second].into_iter().for_each(|depot| send(&van, depot));
    (fleet, second, slip)
}

fn reject(depot: &Replica, slip: CommitId, saves: &str) {
    let which = Rejecting { saves: Some(saves.parse().unwrap()), ..Rejecting::default() };
    depot.review().reject_some(slip, &which).unwrap();
}

/// The commits that the depot's warnings ask to have accepted.
fn warned_of(depot: &Replica) -> Vec<CommitId> {
    let warnings = depot.membership().unwrap().warnings;
    let named = warnings.iter().filter_map(|it| it.split_once("`larch accept ")?.1.split_once('`'));
    named.map(|(id, _)| id.parse().unwrap()).collect()
}

fn meet(fleet: &Fleet, second: &Replica) {
    (0..2).for_each(|_| drop(fleet.sync(second)));
}

#[test]
fn a_wipe_beneath_both_stays_held_if_neither_depot_has_merged_the_work() {
    let (fleet, second, slip) = refilled_wipe();
    reject(&fleet.depot, slip, "1");
    reject(&second, slip, "2");
    meet(&fleet, &second);
    for depot in [&fleet.depot, &second] {
        assert_eq!((held(depot), fewest_keys(depot), warned_of(depot)), (vec![slip], 100, vec![]));
    }
}

#[test]
fn every_depot_names_a_wipe_that_comes_to_light_too_late_to_be_held() {
    for (first_rejects, second_rejects, second_accepts) in
        [(true, "2", true), (true, "2", false), (false, "1-2", false)]
    {
        let (fleet, second, slip) = refilled_wipe();
        if first_rejects {
            reject(&fleet.depot, slip, "1");
        }
        fleet.depot.accept(&[slip]).unwrap();
        reject(&second, slip, second_rejects);
        if second_accepts {
            second.accept(&[slip]).unwrap();
        }
        meet(&fleet, &second);
        let warned = warned_of(&fleet.depot);
        assert_eq!(
            (warned.len(), warned_of(&second)),
            (1, warned.clone()),
            "{second_rejects} {second_accepts}"
        );

        let wipe = Reverting { commit: Some(slip.short()), saves: "0".parse().ok(), ..Reverting::default() };
        home(&second).revert_some(&wipe).unwrap();
        second.accept(&warned).unwrap();
        meet(&fleet, &second);
        for depot in [&fleet.depot, &second] {
            assert_eq!((main_of(depot).len(), warned_of(depot)), (100, vec![]));
        }
    }
}

#[test]
fn decisions_that_uncover_nothing_new_are_no_cause_for_a_warning() {
    for saves in [["1-2", "1-2"], ["1", "1"], ["0-1", "0-2"]] {
        let (fleet, second, slip) = refilled_wipe();
        for (depot, saves) in [&fleet.depot, &second].into_iter().zip(saves) {
            reject(depot, slip, saves);
            depot.accept(&[slip]).unwrap();
        }
        meet(&fleet, &second);
        assert_eq!([&fleet.depot, &second].map(warned_of), [[], []], "{saves:?}");
    }
}

/// Each depot has merged half of the wipe, and could keep out the other half only by refusing the other's mainline.
#[test]
#[should_panic(expected = "the wipe has merged")]
fn a_wipe_beneath_two_rejections_that_have_both_merged_reaches_no_mainline() {
    let (fleet, second, slip) = refilled_wipe();
    for (depot, saves) in [(&fleet.depot, "1"), (&second, "2")] {
        reject(depot, slip, saves);
        depot.accept(&[slip]).unwrap();
    }
    meet(&fleet, &second);
    assert!(fewest_keys(&fleet.depot) >= 70, "the wipe has merged");
}

/// Both depots hold what one rejection has left of two commits.
fn two_rests() -> (Fleet, Replica, [CommitId; 2]) {
    let fleet = with_policy(PolicyChange { deletes: Some(10), ..PolicyChange::default() });
    let ((van, _), second) = (van_with_a_calendar(&fleet), fleet.join("depot-2", Role::Depot));
    let commits = [0, 1].map(|part| {
        delete(&van, 20 * part..20 * part + 20);
        delete(&van, 90 + part..91 + part);
        commit(&van)
    });
    send(&van, &fleet.depot);
    fleet.depot.review().reject_some(commits[0], &Rejecting::default()).unwrap();
    meet(&fleet, &second);
    assert_eq!([&fleet.depot, &second].map(held), [commits; 2]);
    (fleet, second, commits)
}

#[test]
fn acceptances_at_two_depots_add_up() {
    let (fleet, second, commits) = two_rests();
    fleet.depot.accept(&commits[..1]).unwrap();
    second.accept(&commits[1..]).unwrap();
    meet(&fleet, &second);
    for depot in [&fleet.depot, &second] {
        depot.integrate().unwrap();
        assert_eq!((held(depot), fewest_keys(depot), warned_of(depot)), (vec![], 98, vec![]));
    }
}
