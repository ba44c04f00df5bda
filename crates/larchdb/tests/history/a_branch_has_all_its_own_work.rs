//! A branch shows the work that is its own, all of it and no other.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::sync::Arc;

use larchdb::bundle::Scope;
use larchdb::{Edit, Environment, Error, KeyRange, Replica, Role};
use support::*;

fn carry(from: &Replica, scope: &Scope, to: &Replica) {
    let mut bundle = Vec::new();
    from.write_bundle(scope, &mut bundle).unwrap();
    to.apply_bundle(&bundle[..]).unwrap();
}

fn with_clock(replica: &Replica, now: u64) -> Replica {
    Replica::open_in(Environment { clock: Arc::new(move || now), ..Environment::default() }, replica.dir())
        .unwrap()
}

fn now() -> u64 {
    (Environment::default().clock)()
}

#[test]
fn a_van_shows_its_unsent_save_though_a_depot_has_written_it_off() {
    let fleet = Fleet::with_keys(1);
    let (van, other, lost) = (fleet.van("van-1"), fleet.van("van-2"), fleet.join("depot-2", Role::Depot));
    [&van, &other].into_iter().for_each(|van| drop(fleet.sync(van)));
    // The other van's work rests on the commit, by way of a depot that is never heard of again.
    let unsent = commit_edit(&home(&van), Edit::put(key(0), "new"));
    carry(&van, &Scope::Commits, &lost);
    carry(&lost, &Scope::Whole, &other);
    home(&other).put("later", "work").unwrap();
    carry(&other, &Scope::Commits, &fleet.depot);
    fleet.depot.write_off(&[unsent]).unwrap();

    carry(&fleet.depot, &Scope::Whole, &van);
    assert_eq!(text(&main_of(&van), "later").unwrap(), "work");
    assert_eq!(text(&home(&van).snapshot().unwrap(), &key(0)).unwrap(), "new");
    home(&van).put(key(0), "newer").unwrap();
    fleet.sync(&van);
    let branch = home(&van).snapshot().unwrap();
    assert_eq!((text(&branch, &key(0)).unwrap(), branch.conflict_count()), ("newer".into(), 0));
    assert_eq!(branch.root(), main_of(&fleet.depot).root());
}

#[test]
fn so_it_does_a_save_that_had_merged_and_it_tags_the_mainline_that_had_it() {
    let fleet = Fleet::with_keys(1);
    let (van, other, lost) = (fleet.van("van-1"), fleet.van("van-2"), fleet.join("depot-2", Role::Depot));
    [&van, &other].into_iter().for_each(|van| drop(fleet.sync(van)));
    let delivered = commit_edit(&home(&van), Edit::put(key(0), "new"));
    carry(&van, &Scope::Commits, &lost);
    [&van, &other].into_iter().for_each(|van| carry(&lost, &Scope::Whole, van));
    home(&other).put("later", "work").unwrap();
    carry(&other, &Scope::Commits, &fleet.depot);
    fleet.depot.write_off(&[delivered]).unwrap();

    carry(&fleet.depot, &Scope::Whole, &van);
    assert_eq!(text(&main_of(&van), &key(0)).unwrap(), "value 0");
    assert_eq!(text(&home(&van).snapshot().unwrap(), &key(0)).unwrap(), "new");
    assert_eq!(text(&van.snapshot(&van.tags().unwrap()[0]).unwrap(), &key(0)).unwrap(), "new");
    home(&van).put(key(0), "newer").unwrap();
    fleet.sync(&van);
    let branch = home(&van).snapshot().unwrap();
    assert_eq!((text(&branch, &key(0)).unwrap(), branch.conflict_count()), ("newer".into(), 0));
    assert_eq!(branch.root(), main_of(&fleet.depot).root());
}

#[test]
fn a_commit_that_a_branch_lists_and_mainline_has_written_off_is_called_so() {
    let fleet = Fleet::with_keys(1);
    let (van, other, lost) = (fleet.van("van-1"), fleet.van("van-2"), fleet.join("depot-2", Role::Depot));
    [&van, &other].into_iter().for_each(|van| drop(fleet.sync(van)));
    let gone = commit_edit(&home(&other), Edit::put(key(0), "new"));
    carry(&other, &Scope::Commits, &lost);
    carry(&lost, &Scope::Whole, &van);
    let draft = van.create_branch("draft", "main").unwrap();
    home(&van).put("later", "work").unwrap();
    carry(&van, &Scope::Commits, &fleet.depot);
    fleet.depot.write_off(&[gone]).unwrap();
    carry(&fleet.depot, &Scope::Whole, &van);

    assert_eq!(draft.snapshot().unwrap().log().unwrap().next().unwrap().unwrap().id, gone);
    for refusal in [draft.revert(&gone.short()), draft.cherry_pick(&gone.short())] {
        assert!(matches!(refusal, Err(Error::NotRetained(what)) if what.contains("written off")));
    }
    assert!(matches!(van.show(&format!("{}-000000000000", gone.height)), Err(Error::NotFound { .. })));
}

#[test]
fn no_merge_or_revert_hides_such_a_save() {
    for had_merged in [false, true] {
        let fleet = Fleet::with_keys(1);
        let (van, other, lost) = (fleet.van("van-1"), fleet.van("van-2"), fleet.join("depot-2", Role::Depot));
        let earlier = commit_edit(&home(&van), Edit::put("earlier", "x"));
        [&van, &other, &lost].into_iter().for_each(|van| drop(fleet.sync(van)));
        let own = commit_edit(&home(&van), Edit::put(key(0), "new"));
        carry(&van, &Scope::Commits, &lost);
        if had_merged {
            carry(&lost, &Scope::Whole, &van);
        }
        let draft = van.create_branch("draft", "crew/van-1").unwrap();
        carry(&lost, &Scope::Whole, &other);
        home(&other).put("later", "work").unwrap();
        carry(&other, &Scope::Commits, &fleet.depot);
        fleet.depot.write_off(&[own]).unwrap();
        carry(&fleet.depot, &Scope::Whole, &van);

        for (branch, source) in itertools::iproduct!([home(&van), draft], ["main", "crew/van-2"]) {
            assert!(matches!(branch.merge(source), Err(Error::WrittenOff(id)) if id == own));
        }
        let reverted = home(&van).revert(&earlier.short()).unwrap();
        assert_eq!([&key(0), "earlier"].map(|key| text(&reverted, key)), [Some("new".into()), None]);
        fleet.sync(&van);
        let merged = van.branch("draft").unwrap().merge("main").unwrap();
        assert_eq!([&key(0), "later"].map(|key| text(&merged, key).unwrap()), ["new", "work"]);
    }
}

#[test]
fn a_crews_branch_has_what_it_merged_from_a_local_one() {
    let fleet = Fleet::with_keys(1);
    let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
    van.create_branch("trial", "crew/van-1").unwrap().put(key(0), "tried").unwrap();
    home(&van).merge("trial").unwrap();
    carry(&van, &Scope::Commits, &other);
    assert_eq!(text(&home(&other).merge("crew/van-1").unwrap(), &key(0)).unwrap(), "tried");
}

#[test]
fn diff_lists_only_the_work_that_mainline_lacks() {
    let fleet = Fleet::with_keys(1);
    let (depot, main) = (&fleet.depot, home(&fleet.depot));
    let trial = depot.create_branch("trial", "main").unwrap();
    trial.put("merged", "1").unwrap();
    main.put("later", "2").unwrap();
    main.merge("trial").unwrap();
    let version = trial.put("unmerged", "3").unwrap();
    let base = version.without_unmerged_work().unwrap();
    assert_eq!(Vec::from_iter(base.diff(&version, KeyRange::ALL).map(|it| it.unwrap().key)), ["unmerged"]);
}

#[test]
fn the_later_choice_of_merging_by_field_wins() {
    let fleet = Fleet::with_keys(1);
    let cut_off = fleet.join("depot-2", Role::Depot);
    [true, false, true].into_iter().for_each(|choice| fleet.depot.set_merges_fields(choice).unwrap());
    with_clock(&cut_off, now() + 600).set_merges_fields(false).unwrap();
    fleet.sync(&cut_off);
    assert!(!cut_off.merges_fields().unwrap());
    eventually("the first depot hears of it", || !fleet.depot.merges_fields().unwrap());
}

#[test]
fn work_that_repeats_a_reverted_commit_at_once_is_a_new_commit() {
    let fleet = Fleet::with_keys(1);
    let van = with_clock(&fleet.van("van-1"), now());
    let merge_a_trial = || {
        let id = commit_edit(&van.create_branch("trial", "main").unwrap(), Edit::put("k", "B"));
        home(&van).merge("trial").unwrap();
        van.delete_branch("trial").unwrap();
        id
    };
    home(&van).revert(&merge_a_trial().short()).unwrap();
    merge_a_trial();
    assert_eq!(text(&home(&van).snapshot().unwrap(), "k").unwrap(), "B");
}

#[test]
fn a_write_off_takes_no_earlier_commit_of_a_crew_whose_branch_was_merged() {
    let fleet = Fleet::with_keys(1);
    let (van, other, lost) = (fleet.van("van-1"), fleet.van("van-2"), fleet.join("depot-2", Role::Depot));
    [&van, &other].into_iter().for_each(|van| drop(fleet.sync(van)));
    commit_edit(&home(&other), Edit::put("early", "surveyed"));
    let late = commit_edit(&home(&other), Edit::put("late", "surveyed"));
    carry(&other, &Scope::Commits, &van);
    home(&van).merge("crew/van-2").unwrap();
    carry(&other, &Scope::Commits, &lost);
    home(&other).put("later", "work").unwrap();
    carry(&lost, &Scope::Whole, &other);
    carry(&other, &Scope::Commits, &fleet.depot);
    fleet.depot.write_off(&[late]).unwrap();

    carry(&fleet.depot, &Scope::Whole, &van);
    assert_eq!(text(&main_of(&van), "early"), None);
    assert_eq!(text(&home(&van).snapshot().unwrap(), "early").unwrap(), "surveyed");
}
