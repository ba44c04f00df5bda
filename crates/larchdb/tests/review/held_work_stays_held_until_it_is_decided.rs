//! No acceptance of other work, change of policy, revocation or write-off lets held work into mainline.
#![allow(clippy::unwrap_used)]

use larchdb::{CommitId, PolicyChange, Replica, ReviewPolicy, Role};

use crate::devices::a_device_holds_only_its_ranges::{device, keys};
use crate::review::a_decision_takes_back_just_what_was_meant::{
    commit, held, holding, range, reject, send, wary_fleet, with_policy,
};
use crate::review::a_slip_waits_for_an_operator::{delete, edit, fewest_keys, round};
use crate::support::*;

/// A fleet, its second depot, and a wipe that both depots hold.
fn held_at_two_depots() -> (Fleet, Replica, CommitId) {
    let (fleet, van, _) = wary_fleet();
    let second = fleet.join("depot-2", Role::Depot);
    delete(&van, 0..100);
    let wipe = commit(&van);
    [&fleet.depot, &second].into_iter().for_each(|depot| send(&van, depot));
    (fleet, second, wipe)
}

#[test]
fn an_acceptance_covers_only_the_commits_that_it_names() {
    let fleet = with_policy(holding("van"));
    let van = fleet.van("van");
    let [first, _, last] = [0, 1, 2].map(|n| {
        edit(&van, n..n + 1, "meadow");
        commit(&van)
    });
    delete(&van, 0..100);
    let wipe = commit(&van);
    send(&van, &fleet.depot);
    fleet.depot.accept(&fleet.depot.review().commits(&format!("{first}..{last}")).unwrap()).unwrap();
    assert_eq!((held(&fleet.depot), fewest_keys(&fleet.depot)), (vec![wipe], 100));
}

#[test]
fn accepting_a_commit_lets_in_no_later_one_that_its_rejection_spans() {
    let (fleet, van, _) = wary_fleet();
    let [first, second] = [0..50, 50..100].map(|keys| {
        delete(&van, keys);
        commit(&van)
    });
    send(&van, &fleet.depot);
    fleet.depot.review().reject(first, range(5..55), "").unwrap();
    fleet.depot.accept(&[first]).unwrap();
    assert_eq!((held(&fleet.depot), main_of(&fleet.depot).len()), (vec![second], 100));
    fleet.depot.accept(&[second]).unwrap();
    assert_eq!((held(&fleet.depot), text(&main_of(&fleet.depot), &key(5)).is_some()), (vec![], true));
}

#[test]
fn lifting_a_bar_leaves_a_wipe_held() {
    let (fleet, _, wipe) = held_at_two_depots();
    fleet.depot.revoke("van").unwrap();
    fleet.depot.integrate().unwrap();
    fleet.depot.accept(&[wipe]).unwrap();
    assert_eq!((reject(&fleet.depot).keys, fewest_keys(&fleet.depot)), (100, 100));
}

#[test]
fn a_van_does_not_vouch_for_what_a_revoked_depot_merged() {
    for is_rejected in [false, true] {
        let (fleet, stolen, wipe) = held_at_two_depots();
        let carrier = fleet.van("carrier");
        fleet.depot.revoke("depot-2").unwrap();
        let rejection = is_rejected.then(|| reject(&stolen).rejection.unwrap());
        stolen.accept(&[wipe]).unwrap();
        round(&carrier, &stolen);
        edit(&carrier, 200..201, "paved");
        fleet.sync(&carrier);
        fleet.depot.write_off(rejection.as_slice()).unwrap();
        assert_eq!((held(&fleet.depot), fewest_keys(&fleet.depot)), (vec![wipe], 100));
    }
}

#[test]
fn vans_bring_an_acceptance_back_to_a_restored_depot_though_another_has_been_revoked() {
    let (fleet, van, _) = wary_fleet();
    let (_, other) = (fleet.join("depot-2", Role::Depot), fleet.van("other"));
    fleet.depot.revoke("depot-2").unwrap();
    let restored = fleet.depot.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
    let wipes = [0..45, 45..90].map(|keys| {
        delete(&van, keys);
        commit(&van)
    });
    fleet.sync(&van);
    fleet.depot.accept(&wipes).unwrap();
    [&van, &other].into_iter().for_each(|it| drop(fleet.sync(it)));
    edit(&other, 200..201, "meadow");

    restored.confirm_members().unwrap();
    let fleet = Fleet { served: serve(&restored, &[]), depot: restored, dir: fleet.dir };
    [&other, &van, &other].into_iter().for_each(|it| drop(fleet.sync(it)));
    assert_eq!((held(&fleet.depot), main_of(&fleet.depot).len()), (vec![], 11));
    assert!(fleet.depot.membership().unwrap().warnings.iter().all(|it| !it.contains("larch accept")));
}

#[test]
fn no_depot_warns_of_a_commit_that_was_accepted_before_its_hold_was_heard_of() {
    let (fleet, van, _) = wary_fleet();
    let second = fleet.join("depot-2", Role::Depot);
    let wipes = [0..45, 45..90].map(|keys| {
        delete(&van, keys);
        commit(&van)
    });
    [&fleet.depot, &second].into_iter().for_each(|depot| send(&van, depot));
    second.accept(&wipes[..1]).unwrap();
    fleet.depot.accept(&wipes).unwrap();
    (0..2).for_each(|_| drop(fleet.sync(&second)));
    for depot in [&fleet.depot, &second] {
        let warnings = depot.membership().unwrap().warnings;
        assert!(
            held(depot).is_empty() && warnings.iter().all(|it| !it.contains("larch accept")),
            "{warnings:?}"
        );
    }
}

#[test]
fn an_eased_policy_does_not_overtake_a_rejection() {
    for is_rejected in [false, true] {
        let (fleet, second, wipe) = held_at_two_depots();
        let carrier = fleet.van("carrier");
        _ = is_rejected.then(|| reject(&fleet.depot));
        fleet.depot.review().set_policy(ReviewPolicy::OFF).unwrap();
        fleet.sync(&carrier);
        send(&carrier, &second);
        assert_eq!((second.review().policy().unwrap().is_off(), held(&second)), (true, vec![wipe]));
        let unrelated = larchdb::PolicyChange { hold: vec!["carrier".into()], ..Default::default() };
        second.review().set_policy(unrelated).unwrap();
        second.integrate().unwrap();
        assert_eq!(held(&second), [wipe]);
        fleet.sync(&second);
        second.integrate().unwrap();
        assert_eq!((held(&second), fewest_keys(&second)), (vec![], if is_rejected { 100 } else { 0 }));
    }
}

#[test]
fn a_device_brings_the_policy_to_a_depot_that_lacks_it() {
    let fleet = Fleet::with_keys(10);
    let (behind, tablet) = (fleet.join("depot-2", Role::Depot), device(&fleet, "acme", &keys(0..5)));
    fleet.depot.review().set_policy(holding("acme")).unwrap();
    edit(&tablet, 0..1, "slip");
    round(&tablet, &fleet.depot);
    send(&tablet, &behind);
    assert_eq!(held(&behind).len(), 1);
}

#[test]
fn a_wipe_that_comes_after_an_eased_policy_still_waits_for_its_rejection() {
    for is_rejected in [false, true] {
        let fleet = with_policy(PolicyChange { deletes: Some(40), ..PolicyChange::default() });
        let van = fleet.van("van");
        let (second, carrier) = (fleet.join("depot-2", Role::Depot), fleet.van("carrier"));
        delete(&van, 0..100);
        send(&van, &fleet.depot);
        _ = is_rejected.then(|| reject(&fleet.depot));
        fleet.depot.review().set_policy(ReviewPolicy::OFF).unwrap();
        fleet.sync(&carrier);
        [&carrier, &van].into_iter().for_each(|it| send(it, &second));
        assert_eq!(
            (second.review().policy().unwrap().is_off(), held(&second).len()),
            (true, usize::from(is_rejected))
        );
        fleet.sync(&second);
        second.integrate().unwrap();
        assert_eq!((held(&second), fewest_keys(&second)), (vec![], if is_rejected { 100 } else { 0 }));
    }
}

#[test]
fn a_van_that_meets_only_vans_hears_of_the_policy() {
    let fleet = Fleet::with_keys(1);
    let [near, far] = ["near", "far"].map(|name| fleet.van(name));
    let chosen = fleet.depot.review().set_policy(holding("acme")).unwrap();
    fleet.sync(&near);
    far.sync(&serve(&near, &[]).address).unwrap();
    assert_eq!(far.review().policy().unwrap(), chosen);
}

#[test]
fn reverting_the_edits_beneath_a_wipe_does_not_free_it() {
    let (fleet, van, _) = wary_fleet();
    edit(&van, 0..100, "surveyed");
    let survey = commit(&van);
    fleet.sync(&van);
    delete(&van, 0..100);
    let wipe = commit(&van);
    home(&van).revert(&survey.short()).unwrap();
    send(&van, &fleet.depot);
    assert_eq!((held(&fleet.depot), fewest_keys(&fleet.depot)), (vec![wipe], 100));
}

#[test]
fn a_hold_binds_a_depot_that_eased_the_policy_without_knowing_of_it() {
    let (fleet, van, _) = wary_fleet();
    let second = fleet.join("depot-2", Role::Depot);
    delete(&van, 0..100);
    let wipe = commit(&van);
    send(&van, &fleet.depot);
    second.review().set_policy(ReviewPolicy::OFF).unwrap();
    fleet.sync(&second);
    for depot in [&fleet.depot, &second] {
        depot.integrate().unwrap();
        assert_eq!((held(depot), fewest_keys(depot)), (vec![wipe], 100));
    }
    second.review().set_policy(ReviewPolicy::OFF).unwrap();
    fleet.sync(&second);
    assert_eq!((held(&fleet.depot), fewest_keys(&fleet.depot), late_holds(&fleet.depot)), (vec![], 0, 0));
}

fn late_holds(depot: &Replica) -> usize {
    depot.membership().unwrap().warnings.iter().filter(|it| it.contains("had already merged it")).count()
}

#[test]
fn a_late_hold_lists_the_merged_commit_until_an_operator_accepts_it() {
    let fleet = Fleet::with_keys(100);
    let (van, unaware) = (fleet.van("van"), fleet.join("depot-2", Role::Depot));
    fleet.depot.review().set_policy(PolicyChange { deletes: Some(40), ..PolicyChange::default() }).unwrap();
    delete(&van, 0..100);
    let wipe = commit(&van);
    [&unaware, &fleet.depot].into_iter().for_each(|depot| send(&van, depot));
    assert_eq!(held(&fleet.depot), [wipe]);
    fleet.sync(&unaware);
    fleet.sync(&unaware);
    for depot in [&fleet.depot, &unaware] {
        assert_eq!((held(depot), fewest_keys(depot), late_holds(depot)), (vec![], 0, 1));
    }
    unaware.accept(&[wipe]).unwrap();
    fleet.sync(&unaware);
    assert_eq!([&fleet.depot, &unaware].map(late_holds), [0, 0]);
}

#[test]
fn an_acceptance_at_another_depot_is_no_late_hold() {
    let (fleet, second, wipe) = held_at_two_depots();
    second.accept(&[wipe]).unwrap();
    fleet.sync(&second);
    assert_eq!((held(&fleet.depot), late_holds(&fleet.depot)), (vec![], 0));
}
