//! A crew that has not heard of an operator's revert enters the deleted records anew, and so replaces those that came back.
#![allow(clippy::unwrap_used)]

use larchdb::{CommitId, Replica, Role};

use crate::review::a_decision_names_its_writes::strict_fleet;
use crate::review::a_decision_takes_back_just_what_was_meant::{held, send};
use crate::review::a_slip_waits_for_an_operator::{delete, edit};
use crate::support::*;

/// The limit is 40 edits, and the van has a mainline that lacks 50 keys.
fn wiped() -> (Fleet, Replica, CommitId) {
    let (fleet, van) = strict_fleet();
    delete(&van, 0..50);
    let wipe = fleet.sync(&van).held[0].commit;
    fleet.depot.accept(&[wipe]).unwrap();
    fleet.sync(&van);
    (fleet, van, wipe)
}

fn revert(depot: &Replica, wipe: CommitId) {
    home(depot).revert(&wipe.to_string()).unwrap();
    depot.integrate().unwrap();
}

#[test]
fn records_that_are_entered_anew_count_as_overwrites_once_their_wipe_is_reverted() {
    for (is_reverted, refilled, is_held) in [(true, 50, true), (true, 40, false), (false, 50, false)] {
        let (fleet, van, wipe) = wiped();
        is_reverted.then(|| revert(&fleet.depot, wipe));
        edit(&van, 0..refilled, "entered anew");
        edit(&van, 200..300, "new");
        assert_eq!(!fleet.sync(&van).held.is_empty(), is_held, "{is_reverted} {refilled}");
    }
}

#[test]
fn they_do_on_a_depot_that_was_cloned_after_the_revert() {
    let (fleet, van, wipe) = wiped();
    revert(&fleet.depot, wipe);
    let second = fleet.join("depot-2", Role::Depot);
    fleet.sync(&second);
    edit(&van, 0..50, "entered anew");
    send(&van, &second);
    assert_eq!(held(&second).len(), 1);
}

#[test]
fn the_parts_of_a_refill_count_together_and_with_the_days_other_edits() {
    for (second_part, hears_between, is_held) in
        [(25..50, false, true), (25..40, false, false), (60..80, true, true), (60..75, true, false)]
    {
        let (fleet, van, wipe) = wiped();
        revert(&fleet.depot, wipe);
        edit(&van, 0..25, "entered anew");
        edit(&van, 200..300, "new");
        send(&van, &fleet.depot);
        assert_eq!(held(&fleet.depot), []);
        hears_between.then(|| fleet.sync(&van));
        edit(&van, second_part.clone(), "entered anew");
        send(&van, &fleet.depot);
        assert_eq!(!held(&fleet.depot).is_empty(), is_held, "{second_part:?}");
    }
}

#[test]
fn the_commit_that_first_added_the_records_is_no_refill() {
    let (fleet, van) = strict_fleet();
    edit(&van, 200..250, "surveyed");
    fleet.sync(&van);
    let other = fleet.van("other");
    delete(&other, 200..250);
    let wipe = fleet.sync(&other).held[0].commit;
    fleet.depot.accept(&[wipe]).unwrap();
    revert(&fleet.depot, wipe);
    fleet.sync(&van);
    edit(&van, 200..201, "corrected");
    assert_eq!(fleet.sync(&van).held, []);
}
