//! A rejection or a revert takes back all that the operator meant and nothing else, and review goes by what work does.
#![allow(clippy::unwrap_used)]

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use larchdb::bundle::Scope;
use larchdb::{
    CommitId, Edit, Environment, KeyRange, PolicyChange, Rejected, Rejecting, Replica, Reverting, Role,
};

use crate::review::a_slip_waits_for_an_operator::{
    delete, edit, fewest_keys, round, van_with_a_calendar, yard,
};
use crate::support::members::bundle;
use crate::support::*;

const KEYS: usize = 100;

pub fn with_policy(change: PolicyChange) -> Fleet {
    let fleet = Fleet::with_keys(KEYS);
    fleet.depot.review().set_policy(change).unwrap();
    fleet
}

/// It holds over 40 deletions in a day. The van's clock stands still, on the day that the function is told.
pub fn wary_fleet() -> (Fleet, Replica, impl Fn(usize)) {
    let fleet = with_policy(PolicyChange { deletes: Some(40), ..PolicyChange::default() });
    let (van, begin_day) = van_with_a_calendar(&fleet);
    (fleet, van, begin_day)
}

pub fn holding(member: &str) -> PolicyChange {
    PolicyChange { hold: vec![member.into()], ..PolicyChange::default() }
}

pub fn commit(van: &Replica) -> CommitId {
    home(van).commit("").unwrap().unwrap()
}

/// The van hears nothing back.
pub fn send(van: &Replica, depot: &Replica) {
    depot.apply_bundle(&bundle(van, Scope::Commits)[..]).unwrap();
    depot.integrate().unwrap();
}

pub fn held(depot: &Replica) -> Vec<CommitId> {
    depot.review().held().unwrap().iter().map(|it| it.hold.commit).collect()
}

pub fn reject(depot: &Replica) -> Rejected {
    depot.review().reject(held(depot)[0], KeyRange::ALL, "a slip").unwrap()
}

/// A plain rejection must not drop the values, so the operator names their saves.
pub fn reject_saves(depot: &Replica, saves: &str) -> Rejected {
    let which =
        Rejecting { saves: Some(saves.parse().unwrap()), why: "a slip".into(), ..Rejecting::default() };
    depot.review().reject_some(held(depot)[0], &which).unwrap()
}

pub fn range(numbers: Range<usize>) -> KeyRange {
    KeyRange::within(None, Some(key(numbers.start).into()), Some(key(numbers.end).into()))
}

/// How many keys mainline has, and how many of them have `value`.
fn counts(depot: &Replica, value: &str) -> (usize, usize) {
    let all = states(&depot.integrate().unwrap().main);
    (all.len(), all.values().filter(|sides| **sides == [Some(value.to_owned().into())]).count())
}

fn by_the_van_since(since: u64) -> Reverting {
    Reverting { author: Some("van".into()), since: Some(since), ..Reverting::default() }
}

fn time_of(replica: &Replica, id: CommitId) -> u64 {
    replica.show(&id.to_string()).unwrap().entry.summary.time
}

fn newest(replica: &Replica) -> CommitId {
    home(replica).snapshot().unwrap().log().unwrap().next().unwrap().unwrap().id
}

#[test]
fn a_held_member_cannot_put_back_work_that_was_accepted() {
    let fleet = with_policy(holding("van"));
    let van = fleet.van("van");
    edit(&van, 100..103, "surveyed");
    send(&van, &fleet.depot);
    fleet.depot.accept(&held(&fleet.depot)).unwrap();
    delete(&van, 100..103);
    send(&van, &fleet.depot);
    assert_eq!(counts(&fleet.depot, "surveyed"), (103, 3));
    assert_eq!((reject(&fleet.depot).still_held, counts(&fleet.depot, "surveyed")), (0, (103, 3)));
}

#[test]
fn an_operators_revert_cancels_a_crews_put_backs_and_reverts() {
    for is_revert in [false, true] {
        let (fleet, van, begin_day) = wary_fleet();
        edit(&van, 100..110, "surveyed");
        let survey = commit(&van);
        send(&van, &fleet.depot);
        begin_day(1);
        match is_revert {
            true => drop(home(&van).revert(&survey.short()).unwrap()),
            false => delete(&van, 95..110),
        }
        fleet.sync(&van);
        let which = by_the_van_since(time_of(&van, survey) + 1);
        let reverted = home(&fleet.depot).revert_some(&which).unwrap();
        assert_eq!((reverted.keys, reverted.kept_withdrawals), (if is_revert { 10 } else { 15 }, vec![]));
        assert_eq!(counts(&fleet.depot, "surveyed"), (110, 10));
        assert!(home(&fleet.depot).revert_some(&which).unwrap_err().to_string().contains("already"));
        delete(&van, 0..1);
        assert!(fleet.sync(&van).held.is_empty());
        let told = van.status().unwrap().taken_back;
        assert!(!told.is_empty() && told.iter().all(|it| !it.is_rejection));
    }
}

#[test]
fn a_write_over_a_cancelled_put_back_conflicts_with_what_returns_in_either_order() {
    for is_revert_first in [false, true] {
        let (fleet, van, _) = wary_fleet();
        edit(&van, 100..101, "surveyed");
        commit(&van);
        delete(&van, 100..101);
        let put_back = commit(&van);
        fleet.sync(&van);
        let other = fleet.van("other");
        edit(&other, 100..101, "later");
        if !is_revert_first {
            fleet.sync(&other);
        }
        home(&fleet.depot).revert(&put_back.short()).unwrap();
        fleet.sync(&other);
        let sides = &states(&main_of(&other))[key(100).as_bytes()];
        assert_eq!(*sides, [Some("later".into()), Some("surveyed".into())]);
    }
}

#[test]
fn a_rejected_wipe_leaves_no_hole_where_a_parcel_was_split() {
    for wiped in [&["east", "west"][..], &["east"]] {
        let (fleet, van, _) = wary_fleet();
        home(&van).supersede([key(7).as_str()], [("east", "half"), ("west", "half")]).unwrap();
        home(&van)
            .save((0..KEYS).map(key).chain(wiped.iter().map(|it| it.to_string())).map(Edit::delete))
            .unwrap();
        fleet.sync(&van);
        assert_eq!(reject(&fleet.depot).still_held, 0);
        fleet.sync(&van);
        let found = [&key(7), "east", "west"].map(|key| text(&main_of(&fleet.depot), key).is_some());
        assert_eq!(found, [false, true, true]);
    }
}

#[test]
fn a_revert_by_date_takes_only_that_dates_saves() {
    let (fleet, van, begin_day) = wary_fleet();
    for day in 0..3 {
        begin_day(day);
        edit(&van, day..day + 1, "meadow");
    }
    let last_day = time_of(&van, commit(&van));
    fleet.sync(&van);
    assert_eq!(home(&fleet.depot).revert_some(&by_the_van_since(last_day)).unwrap().keys, 1);
    assert_eq!(counts(&fleet.depot, "meadow"), (KEYS, 2));
}

#[test]
fn a_revert_by_time_names_the_commits_that_it_cannot_place() {
    let (fleet, now) = (Fleet::with_keys(0), (Environment::default().clock)());
    let (time, slow) = (Arc::new(AtomicU64::new(now)), (now / 86_400 - 3) * 86_400);
    let shown = time.clone();
    let van = fleet
        .van_in("van", Environment { clock: Arc::new(move || shown.load(SeqCst)), ..Default::default() });
    for n in 0..2 {
        time.store(slow + 100 * n as u64, SeqCst);
        edit(&van, n..n + 1, "meadow");
    }
    let id = commit(&van).short();
    time.store(now, SeqCst);
    fleet.sync(&van);
    for (since, words) in [(slow + 50, "cannot be divided"), (now - 3600, "clock dates them outside")] {
        let refusal = home(&fleet.depot).revert_some(&by_the_van_since(since)).unwrap_err().to_string();
        assert!(refusal.contains(&id) && refusal.contains(words), "{refusal}");
    }
    // Work that had seen a commit of the depot's is later than that.
    edit(&fleet.depot, 2..3, "orchard");
    fleet.sync(&van);
    time.store(slow, SeqCst);
    edit(&van, 2..3, "meadow");
    let later = commit(&van);
    time.store(now, SeqCst);
    fleet.sync(&van);
    let reverted = home(&fleet.depot).revert_some(&by_the_van_since(now - 3600)).unwrap();
    assert_eq!((reverted.commits, reverted.dated_outside.len()), (vec![later], 1));
}

#[test]
fn a_reverted_value_stays_out_when_an_earlier_revert_of_it_is_rejected() {
    let (fleet, van, _) = wary_fleet();
    edit(&van, 0..2, "typo");
    let slip = commit(&van).short();
    fleet.sync(&van);
    fleet.depot.review().set_policy(holding("van")).unwrap();
    let second = fleet.join("depot-2", Role::Depot);
    let part = Reverting { commit: Some(slip.clone()), range: range(0..1), ..Reverting::default() };
    home(&van).revert_some(&part).unwrap();
    [&fleet.depot, &second].into_iter().for_each(|depot| send(&van, depot));
    reject_saves(&second, "0");
    fleet.depot.accept(&held(&fleet.depot)).unwrap();
    home(&fleet.depot).revert(&slip).unwrap();
    fleet.sync(&second);
    assert_eq!(counts(&fleet.depot, "typo"), (KEYS, 0));
}

#[test]
fn a_revert_of_deletions_counts_and_is_rejected_whole() {
    let (fleet, van, begin_day) = wary_fleet();
    delete(&van, 0..30);
    let work = commit(&van);
    fleet.sync(&van);
    fleet.depot.review().set_policy(PolicyChange { edits: Some(20), ..PolicyChange::default() }).unwrap();
    begin_day(1);
    home(&van).revert(&work.short()).unwrap();
    fleet.sync(&van);
    assert_eq!((reject_saves(&fleet.depot, "0").keys, main_of(&fleet.depot).len()), (30, 70));
}

#[test]
fn a_crew_frees_its_own_slip_and_it_counts_no_more() {
    for is_undone in [true, false] {
        let (fleet, van, _) = wary_fleet();
        edit(&van, 0..50, "meadow");
        if !is_undone {
            // A revert takes all of its commit's saves.
            commit(&van);
        }
        delete(&van, 0..90);
        let slip = fleet.sync(&van).held[0].commit;
        if is_undone {
            home(&van).undo().unwrap();
        }
        delete(&van, 99..100);
        if !is_undone {
            home(&van).revert(&slip.short()).unwrap();
        }
        assert!(fleet.sync(&van).held.is_empty());
        delete(&van, 98..99);
        assert!(fleet.sync(&van).held.is_empty());
        assert_eq!((counts(&fleet.depot, "meadow"), fewest_keys(&fleet.depot)), ((98, 50), 98));
    }
}

#[test]
fn local_branches_count_towards_the_dates_of_their_saves() {
    for is_one_day in [true, false] {
        let (fleet, van, begin_day) = wary_fleet();
        let names = if is_one_day { ["a", "b", "c"] } else { ["a"; 3] };
        for (n, name) in names.into_iter().enumerate() {
            begin_day(if is_one_day { 0 } else { n });
            let job = van.branch(name).or_else(|_| van.create_branch(name, "main")).unwrap();
            job.save((30 * n..30 * (n + 1)).map(|n| Edit::delete(key(n)))).unwrap();
        }
        names.into_iter().for_each(|name| drop(home(&van).merge(name).unwrap()));
        fleet.sync(&van);
        assert_eq!(counts(&fleet.depot, "").0, if is_one_day { 70 } else { 10 });
    }
}

#[test]
fn a_wipe_is_rejected_range_by_range_and_never_said_to_be_when_it_has_merged() {
    for is_accepted in [false, true] {
        let (fleet, van, _) = wary_fleet();
        delete(&van, 0..60);
        let (wipe, review) = (fleet.sync(&van).held[0].commit, fleet.depot.review());
        assert_eq!(review.reject(wipe, range(0..30), "").unwrap().still_held, 1);
        assert_eq!(review.reject(wipe, range(0..30), "").unwrap().rejection, None);
        assert_eq!(review.held().unwrap()[0].keys.deleted, 30);
        if is_accepted {
            fleet.depot.accept(&[wipe]).unwrap();
        }
        assert_eq!(review.reject(wipe, range(30..60), "").is_err(), is_accepted);
        assert_eq!(main_of(&fleet.depot).len(), if is_accepted { 70 } else { 100 });
    }
}

#[test]
fn the_part_of_a_wipe_after_midnight_waits_for_a_decision_of_its_own() {
    let (fleet, van, begin_day) = wary_fleet();
    delete(&van, 0..60);
    commit(&van);
    begin_day(1);
    delete(&van, 60..90);
    edit(&van, 99..100, "good");
    fleet.sync(&van);
    assert_eq!((reject(&fleet.depot).still_held, counts(&fleet.depot, "good")), (1, (KEYS, 0)));
    assert_eq!((reject(&fleet.depot).still_held, counts(&fleet.depot, "good")), (0, (KEYS, 1)));
}

#[test]
fn accepting_the_rest_of_a_wipe_waits_for_a_retired_depots_rejection() {
    let (fleet, van, _) = wary_fleet();
    let retired = fleet.join("depot-2", Role::Depot);
    delete(&van, 0..KEYS);
    let wipe = commit(&van);
    send(&van, &retired);
    let rejection = retired.review().reject(wipe, range(0..50), "").unwrap().rejection.unwrap();
    fleet.sync(&retired);
    fleet.depot.revoke("depot-2").unwrap();
    fleet.depot.integrate().unwrap();
    assert!(fleet.depot.accept(&[wipe]).unwrap_err().to_string().contains(&rejection.to_string()));
    fleet.depot.accept(&[rejection, wipe]).unwrap();
    assert_eq!((counts(&fleet.depot, "").0, fewest_keys(&fleet.depot)), (50, 50));
}

#[test]
fn the_default_limits_release_no_member_and_one_key_can_be_reverted() {
    let (scratch, _server, sync) = yard();
    scratch.ok("-C van delete a1");
    scratch.ok("-C van put a10 corrected");
    scratch.ok(&sync);
    scratch.ok("revert --author van --key a1");
    assert_eq!(scratch.ok("scan --keys --prefix a1"), "a1\na10");
    scratch.ok("policy --hold-member van");
    assert_eq!(scratch.json("policy --default")[0]["hold_members"][0], "van");
}

#[test]
fn a_rejected_renumbering_doubles_no_record() {
    let (fleet, van, _) = wary_fleet();
    let moved = (0..50).flat_map(|n| [Edit::delete(key(n)), Edit::put(key(500 + n), format!("value {n}"))]);
    home(&van).save(moved.chain([Edit::put("note", "good")])).unwrap();
    fleet.sync(&van);
    let Rejected { keys, may_have_copies, .. } = reject(&fleet.depot);
    assert_eq!((keys, &may_have_copies, counts(&fleet.depot, "good")), (50, &held(&fleet.depot), (KEYS, 0)));
    let copies =
        Rejecting { saves: "0".parse().ok(), except: ["note".into()].into(), ..Rejecting::default() };
    fleet.depot.review().reject_some(may_have_copies[0], &copies).unwrap();
    fleet.depot.accept(&may_have_copies).unwrap();
    assert_eq!(counts(&fleet.depot, "good"), (KEYS + 1, 1));
}

#[test]
fn members_that_two_depots_hold_apart_are_all_held() {
    let (fleet, now) = (Fleet::with_keys(1), (Environment::default().clock)());
    let at = |name: &str, time: u64| {
        drop(fleet.join(name, Role::Depot));
        let environment = Environment { clock: Arc::new(move || time), ..Environment::default() };
        Replica::open_in(environment, &fleet.dir.path().join(name)).unwrap()
    };
    let (earlier, later) = (at("depot-2", now), at("depot-3", now + 3));
    (0..10).for_each(|n| drop(earlier.review().set_policy(holding(&format!("van-{n}"))).unwrap()));
    let mut chosen = later.review().set_policy(holding("suspect")).unwrap();
    chosen.members.extend((0..10).map(|n| format!("van-{n}")));
    round(&earlier, &later);
    assert_eq!([earlier, later].map(|it| it.review().policy().unwrap()), [chosen.clone(), chosen]);
}

#[test]
fn the_first_crew_of_an_empty_fleet_hears_of_a_rejection() {
    let fleet = Fleet::with_keys(0);
    fleet.depot.review().set_policy(holding("van")).unwrap();
    let van = fleet.van("van");
    edit(&van, 0..1, "meadow");
    fleet.sync(&van);
    reject_saves(&fleet.depot, "0");
    fleet.sync(&van);
    assert!(van.status().unwrap().taken_back[0].is_rejection);
}

#[test]
fn another_crews_edit_of_rejected_work_is_held() {
    let fleet = Fleet::with_keys(KEYS);
    let [van, other] = ["van", "other"].map(|name| fleet.van(name));
    fleet.depot.review().set_policy(holding("van")).unwrap();
    edit(&van, 0..1, "ocean");
    round(&van, &other);
    home(&other).merge("crew/van").unwrap();
    edit(&other, 0..1, "ocean, fenced");
    send(&other, &fleet.depot);
    reject_saves(&fleet.depot, "0");
    assert_eq!((held(&fleet.depot), counts(&fleet.depot, "value 0").1), (vec![newest(&other)], 1));
    assert_eq!((reject_saves(&fleet.depot, "0").still_held, counts(&fleet.depot, "value 0").1), (0, 1));
}

#[test]
fn a_pick_of_a_rejected_commit_repeats_only_what_was_rejected() {
    let (fleet, van, _) = wary_fleet();
    home(&van).save((0..50).map(|n| Edit::delete(key(n))).chain([Edit::put("note", "good")])).unwrap();
    let slip = fleet.sync(&van).held[0].commit;
    reject(&fleet.depot);
    fleet.sync(&van);
    let trial = van.create_branch("trial", "main").unwrap();
    assert_eq!(trial.cherry_pick(&slip.short()).unwrap().len(), 51);
    home(&fleet.depot).delete("note").unwrap();
    fleet.depot.integrate().unwrap();
    fleet.sync(&van);
    match home(&van).cherry_pick(&slip.short()) {
        Ok(picked) => assert_eq!(picked.len(), 50),
        // A van need not have the rejection itself.
        Err(refusal) => assert!(refusal.to_string().contains("on a depot"), "{refusal}"),
    }
    let picked = home(&fleet.depot).cherry_pick(&slip.short()).unwrap();
    assert_eq!((text(&picked, "note"), picked.len()), (None, 50));
}

#[test]
fn a_slip_and_the_saves_that_it_replaced_are_undone_one_by_one() {
    let (fleet, van, _) = wary_fleet();
    let mut roots = vec![home(&van).snapshot().unwrap().root()];
    for save in [Edit::put(key(1), "meadow")].into_iter().chain((0..20).map(|n| Edit::delete(key(n)))) {
        roots.push(home(&van).save([save]).unwrap().root());
    }
    commit(&van);
    roots.iter().rev().skip(1).for_each(|root| assert_eq!(home(&van).undo().unwrap().root(), *root));
    fleet.sync(&van);
    assert_eq!(main_of(&fleet.depot).root(), roots[0]);
}

#[test]
fn the_copies_of_a_renumbering_in_several_saves_stay_held_until_they_are_named() {
    for (moved, is_copied_first) in [(50, true), (50, false), (3, true)] {
        let fleet = with_policy(PolicyChange { deletes: Some(2), ..PolicyChange::default() });
        let (van, _) = van_with_a_calendar(&fleet);
        home(&van).put("first note", "good").unwrap();
        for copies in [is_copied_first, !is_copied_first] {
            let copy = |n: usize| Edit::put(key(500 + n), format!("value {n}"));
            home(&van).save((0..moved).map(|n| if copies { copy(n) } else { Edit::delete(key(n)) })).unwrap();
        }
        home(&van).put("last note", "good").unwrap();
        send(&van, &fleet.depot);
        assert_eq!((reject(&fleet.depot).keys, counts(&fleet.depot, "good")), (moved as u64, (KEYS, 0)));
        assert_eq!(reject_saves(&fleet.depot, "1-2").keys, moved as u64);
        fleet.depot.accept(&held(&fleet.depot)).unwrap();
        assert_eq!(counts(&fleet.depot, "good"), (KEYS + 2, 2));
    }
}

#[test]
fn reverting_a_repair_lets_in_nothing_that_review_would_have_held() {
    let most_edits = PolicyChange { edits: Some(40), ..PolicyChange::default() };
    let most_deletes = PolicyChange { deletes: Some(40), ..PolicyChange::default() };
    for (policy, is_wipe) in [(most_edits, false), (holding("van"), false), (most_deletes, true)] {
        let fleet = with_policy(policy);
        let (van, _) = van_with_a_calendar(&fleet);
        if is_wipe {
            delete(&van, 60..100);
            fleet.sync(&van);
            delete(&van, 0..30);
        } else {
            edit(&van, 0..50, "blank");
        }
        commit(&van);
        home(&van).undo().unwrap();
        let repair = newest(&van).short();
        send(&van, &fleet.depot);
        let refusal = home(&fleet.depot).revert(&repair).unwrap_err();
        assert!(refusal.to_string().contains("nobody has reviewed"), "{refusal}");
    }
}

#[test]
fn the_id_that_commit_gives_stands_for_all_of_its_saves() {
    for is_cleared_first in [true, false] {
        let fleet = Fleet::with_keys(300);
        let (van, _) = van_with_a_calendar(&fleet);
        let (before, trial) = (main_of(&van).root(), van.create_branch("trial", "main").unwrap());
        if is_cleared_first {
            delete(&van, 0..300)
        } else {
            edit(&van, 0..300, "wrong")
        }
        edit(&van, if is_cleared_first { 0..300 } else { 0..1 }, "new");
        let (id, saved) = (commit(&van).short(), home(&van).snapshot().unwrap().root());
        assert_eq!(trial.cherry_pick(&id).unwrap().root(), saved);
        fleet.sync(&van);
        assert_eq!(home(&fleet.depot).revert(&id).unwrap().root(), before);
    }
}

#[test]
fn a_correction_to_many_saves_commits_nothing() {
    let fleet = Fleet::with_keys(300);
    let (van, _) = van_with_a_calendar(&fleet);
    van.create_branch("trial", "main").unwrap().put("note", "trial").unwrap();
    home(&van).merge("trial").unwrap();
    edit(&van, 0..300, "wrong");
    edit(&van, 0..1, "new");
    (0..2).for_each(|_| drop(home(&van).undo().unwrap()));
    assert_eq!(home(&van).undo().unwrap().root(), main_of(&van).root());
}

#[test]
fn a_renumbering_in_several_commits_has_its_copies_named() {
    for (moved, is_copied_first) in [(50, true), (50, false), (3, true)] {
        let fleet = with_policy(PolicyChange { deletes: Some(2), ..PolicyChange::default() });
        let (van, _) = van_with_a_calendar(&fleet);
        for copies in [is_copied_first, !is_copied_first] {
            let copy = |n: usize| Edit::put(key(500 + n), format!("value {n}"));
            home(&van).save((0..moved).map(|n| if copies { copy(n) } else { Edit::delete(key(n)) })).unwrap();
            home(&van).put(format!("note {copies}"), "good").unwrap();
            commit(&van);
        }
        send(&van, &fleet.depot);
        let Rejected { keys, may_have_copies, .. } = reject(&fleet.depot);
        assert_eq!(keys, moved as u64);
        fleet.depot.accept(&held(&fleet.depot)).unwrap();
        for id in may_have_copies {
            let copies =
                Reverting { commit: Some(id.short()), range: range(500..600), ..Reverting::default() };
            _ = home(&fleet.depot).revert_some(&copies);
        }
        assert_eq!(counts(&fleet.depot, "good"), (KEYS + 2, 2));
        fleet.sync(&van);
        assert_eq!(home(&van).snapshot().unwrap().root(), main_of(&fleet.depot).root());
    }
}

#[test]
fn copies_are_named_though_they_changed_or_had_merged() {
    for has_merged in [false, true] {
        let (fleet, van, _) = wary_fleet();
        edit(&van, 500..550, "renumbered");
        let copier = has_merged.then(|| commit(&van));
        if has_merged {
            fleet.sync(&van);
        }
        delete(&van, 0..50);
        let slip = fleet.sync(&van).held[0].commit;
        assert_eq!(reject(&fleet.depot).may_have_copies, [copier.unwrap_or(slip)]);
    }
}

#[test]
fn copies_are_named_in_each_of_many_commits_and_a_few_notes_are_not() {
    for (copied, is_named) in [(10, true), (3, false)] {
        let (fleet, van, _) = wary_fleet();
        let copy =
            |n: usize| home(&van).put(key(500 + n), format!("value {n}")).map(|_| commit(&van)).unwrap();
        let mut copiers = Vec::from_iter((0..copied).map(copy));
        home(&van).put("note", "good").unwrap();
        fleet.sync(&van);
        delete(&van, 0..50);
        fleet.sync(&van);
        copiers.retain(|_| is_named);
        assert_eq!(reject(&fleet.depot).may_have_copies, copiers);
    }
}

#[test]
fn a_renumbering_with_lineage_goes_whole_and_only_with_a_later_edit_of_its_lot() {
    for is_edited in [false, true] {
        let (fleet, van, _) = wary_fleet();
        let before = main_of(&fleet.depot).root();
        for n in 0..50 {
            home(&van).supersede([key(n).as_str()], [(key(500 + n), "renumbered")]).unwrap();
        }
        if is_edited {
            edit(&van, 500..501, "sold");
        }
        let (slip, review) = (fleet.sync(&van).held[0].commit, fleet.depot.review());
        assert!(review.reject(slip, KeyRange::ALL, "").unwrap_err().to_string().contains("name the span"));
        if is_edited {
            let moves = Rejecting { saves: "0-49".parse().ok(), ..Rejecting::default() };
            assert!(review.reject_some(slip, &moves).unwrap_err().to_string().contains("--saves 0-50"));
        }
        assert_eq!(reject_saves(&fleet.depot, if is_edited { "0-50" } else { "0-49" }).still_held, 0);
        assert_eq!(fleet.depot.integrate().unwrap().main.root(), before);
    }
}

#[test]
fn a_pick_of_a_rejected_renumbering_leaves_every_record() {
    let (fleet, van, _) = wary_fleet();
    home(&van).save((0..50).map(|n| Edit::put(key(500 + n), format!("value {n}")))).unwrap();
    commit(&van);
    delete(&van, 0..50);
    let slip = fleet.sync(&van).held[0].commit;
    reject(&fleet.depot);
    assert_eq!(home(&fleet.depot).cherry_pick(&slip.short()).unwrap().len(), KEYS as u64);
}

#[test]
fn a_pick_repeats_what_was_reverted_beside_a_rejection() {
    let (fleet, van, _) = wary_fleet();
    edit(&van, 99..100, "good");
    delete(&van, 0..45);
    let slip = commit(&van).short();
    delete(&van, 45..90);
    fleet.sync(&van);
    reject(&fleet.depot);
    edit(&van, 98..99, "later");
    let later = commit(&van).short();
    fleet.sync(&van);
    for (replica, id, n, value) in [(&van, later, 98, "later"), (&fleet.depot, slip, 99, "good")] {
        home(replica).revert(&id).unwrap();
        assert_eq!(text(&home(replica).cherry_pick(&id).unwrap(), &key(n)).unwrap(), value);
    }
}

#[test]
fn a_policy_from_a_van_counts_for_older_work_that_no_depot_has_held() {
    for have_met in [false, true] {
        let (fleet, van, _) = wary_fleet();
        let (other, carrier) = (fleet.join("depot-2", Role::Depot), fleet.van("carrier"));
        delete(&van, 0..50);
        commit(&van);
        fleet.depot.review().set_policy(larchdb::ReviewPolicy::OFF).unwrap();
        fleet.sync(&carrier);
        carrier.sync(&serve(&other, &[]).address).unwrap();
        match have_met {
            true => drop(fleet.sync(&other)),
            false => drop(other.review().set_policy(holding("somebody")).unwrap()),
        }
        send(&van, &other);
        assert_eq!(held(&other), []);
    }
}

#[test]
fn every_replica_counts_what_mainline_did() {
    for case in ["undone", "rejected", "rejected twice", "accepted and rejected", "overwritten", "reverted"] {
        let (fleet, van, _) = wary_fleet();
        fleet.depot.review().set_policy(PolicyChange { edits: Some(50), ..PolicyChange::default() }).unwrap();
        let (second, other) = (fleet.join("depot-2", Role::Depot), fleet.van("other"));
        delete(&van, 0..3);
        fleet.sync(&van);
        edit(&van, if case == "undone" { 60..62 } else { 3..5 }, "meadow");
        if case == "overwritten" {
            edit(&van, 3..60, "blank")
        } else {
            delete(&van, 3..60)
        }
        let slip = fleet.sync(&van).held[0].commit;
        fleet.sync(&second);
        match case {
            "rejected twice" => drop(reject(&second)),
            "accepted and rejected" => drop(second.accept(&[slip]).unwrap()),
            _ => {}
        }
        if case == "undone" {
            drop(home(&van).undo().unwrap())
        } else if case == "overwritten" {
            drop(reject_saves(&fleet.depot, "1"))
        } else {
            drop(reject(&fleet.depot))
        }
        if case == "reverted" {
            home(&fleet.depot).revert(&slip.short()).unwrap();
        }
        [&van, &second, &van, &other].into_iter().for_each(|it| drop(fleet.sync(it)));
        let changed = if case == "reverted" { 0 } else { 2 };
        for replica in [&fleet.depot, &second, &van, &other] {
            let night = replica.status().unwrap().overnight.unwrap();
            let counts = larchdb::sync::Node::brief(replica, Arc::new(drop))
                .unwrap()
                .overview()
                .unwrap()
                .recent_counts;
            let found = [night.deleted, night.edits, counts.added, counts.deleted, counts.changed];
            assert_eq!(found, [3, 3 + changed, KEYS as u64, 3, changed], "{case}, on {}", replica.name());
        }
    }
}
