//! The saves that a slip replaced outlast its rejection, however it was made and however full the van's disk is.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use larch_store::MemoryDisk;
use larchdb::{Environment, PolicyChange, Replica, Settings, Snapshot};

use crate::a_decision_takes_back_just_what_was_meant::{commit, held, reject};
use crate::a_slip_waits_for_an_operator::{delete, edit};
use crate::support::*;

const KEYS: usize = 400;

/// It holds over 40 deletions or 300 edits. The van's clock stands still.
fn fleet_with_a_van(disk: &MemoryDisk) -> (Fleet, Replica) {
    let (fleet, now) = (Fleet::with_keys(KEYS), (Environment::default().clock)());
    let limits = PolicyChange { deletes: Some(40), edits: Some(300), ..PolicyChange::default() };
    fleet.depot.review().set_policy(limits).unwrap();
    let environment =
        Environment { disk: Arc::new(disk.clone()), clock: Arc::new(move || now), ..Environment::default() };
    let van = fleet.van_at("van", environment, "/van".as_ref());
    (fleet, van)
}

fn meadows(version: &Snapshot) -> usize {
    states(version).values().filter(|sides| **sides == [Some("meadow".into())]).count()
}

/// Rejects all that is held, and tells the van. Gives how many keys mainline then has, and how many are meadows.
fn after_rejection(fleet: &Fleet, van: &Replica) -> (usize, usize) {
    fleet.sync(van);
    assert_eq!(reject(&fleet.depot).still_held, 0);
    fleet.sync(van);
    let main = main_of(&fleet.depot);
    assert_eq!((home(van).snapshot().unwrap().root(), main.conflict_count()), (main.root(), 0));
    (main.len() as usize, meadows(&main))
}

/// The most meadows under any tag of which the crew is told.
fn tagged_meadows(van: &Replica) -> usize {
    let (told, tags) = (van.status().unwrap().taken_back.pop().unwrap().message, van.tags().unwrap());
    assert!(tags.iter().all(|tag| told.contains(tag)), "{told}");
    van.gc().unwrap();
    tags.iter().map(|tag| meadows(&van.snapshot(tag).unwrap())).max().unwrap_or(0)
}

#[test]
fn a_wipe_of_the_days_edits_and_new_keys() {
    // Deleting a new key by itself may have been meant.
    for (is_committed, is_one_save, tagged) in [(false, true, 0), (false, false, 10), (true, true, 0)] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        edit(&van, 390..410, "typo");
        edit(&van, 390..410, "meadow");
        if is_committed {
            commit(&van);
        }
        match is_one_save {
            true => delete(&van, 300..410),
            false => (300..410).for_each(|n| delete(&van, n..n + 1)),
        }
        assert_eq!(
            after_rejection(&fleet, &van),
            (410 - tagged, 20 - tagged),
            "{is_committed}, {is_one_save}"
        );
        assert_eq!(tagged_meadows(&van), tagged);
    }
}

#[test]
fn a_small_wipe_beyond_the_days_limit() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    delete(&van, KEYS - 39..KEYS);
    fleet.sync(&van);
    edit(&van, 0..2, "meadow");
    (0..3).for_each(|n| delete(&van, n..n + 1));
    assert_eq!(after_rejection(&fleet, &van), (KEYS - 39, 2));
}

#[test]
fn a_wipe_whose_start_has_left_the_log_of_moves() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    edit(&van, 0..3, "meadow");
    delete(&van, 0..2);
    (0..1600).for_each(|n| drop(home(&van).put("counter", n.to_string()).unwrap()));
    delete(&van, 2..50);
    assert!(van.status().unwrap().inbox.is_empty());
    assert_eq!((after_rejection(&fleet, &van), van.tags().unwrap()), ((KEYS + 1, 3), vec![]));
}

#[test]
fn a_slip_that_overwrote_its_keys_any_number_of_times() {
    for passes in [1, 2, 3, 9] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        edit(&van, 0..3, "meadow");
        delete(&van, 3..5);
        (0..passes).for_each(|pass| edit(&van, 0..KEYS, ["blank", "void"][pass % 2]));
        assert_eq!((after_rejection(&fleet, &van), tagged_meadows(&van)), ((KEYS, 0), 3), "{passes}");
        let deleted = van.tags().unwrap().into_iter().find(|tag| tag.ends_with("-deleted")).unwrap();
        assert_eq!(van.snapshot(&deleted).unwrap().len(), 2);
    }
}

#[test]
fn saves_make_one_commit_and_no_draft_reaches_mainline() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    edit(&van, 399..401, "meadow");
    edit(&van, 399..400, "value 399");
    delete(&van, 400..401);
    edit(&van, 0..350, "blank");
    let id = commit(&van);
    assert_eq!(Vec::from_iter(van.status().unwrap().inbox.iter().map(|it| it.id)), [id]);
    assert_eq!(after_rejection(&fleet, &van), (KEYS, 0));
}

#[test]
fn nothing_returns_over_later_work_or_after_the_crew_took_it_back() {
    for (case, returned) in [("undone", 0), ("reverted", 0), ("saved over", 2), ("edited elsewhere", 2)] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        edit(&van, 0..3, "meadow");
        delete(&van, 0..50);
        let wipe = fleet.sync(&van).held[0].commit;
        reject(&fleet.depot);
        match case {
            "undone" => (0..2).for_each(|_| drop(home(&van).undo().unwrap())),
            "reverted" => drop(home(&van).revert(&wipe.short()).unwrap()),
            "saved over" => edit(&van, 0..1, "later"),
            _ => edit(&fleet.depot, 0..1, "later"),
        }
        fleet.sync(&van);
        assert_eq!(
            (meadows(&home(&van).snapshot().unwrap()), tagged_meadows(&van)),
            (returned, 3 - returned),
            "{case}"
        );
    }
}

#[test]
fn an_accepted_wipe_returns_nothing() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    edit(&van, 0..3, "meadow");
    delete(&van, 0..50);
    fleet.sync(&van);
    fleet.depot.accept(&held(&fleet.depot)).unwrap();
    delete(&van, 50..100);
    assert_eq!((after_rejection(&fleet, &van), van.tags().unwrap()), ((KEYS - 50, 0), vec![]));
}

#[test]
fn a_collection_that_keeps_nothing_for_undo() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    edit(&van, 0..3, "meadow");
    for keys in [0..2, 2..50] {
        delete(&van, keys);
        van.gc().unwrap();
    }
    assert_eq!(after_rejection(&fleet, &van), (KEYS, 3));
}

#[test]
fn a_full_disk() {
    for (free, meadows) in [(0, 3), (40 << 10, 3), (8 << 20, 3), (0, 250)] {
        let disk = MemoryDisk::new();
        let (fleet, van) = fleet_with_a_van(&disk);
        edit(&van, 0..meadows, "meadow");
        delete(&van, 0..KEYS);
        van.gc().unwrap();
        disk.set_capacity(Some(disk.used_bytes() + free));
        van.gc().unwrap();
        van.write_bundle(&larchdb::bundle::Scope::Commits, std::io::sink()).unwrap();
        disk.set_capacity(None);
        assert_eq!(after_rejection(&fleet, &van), (KEYS, meadows), "{free}");
    }
}

#[test]
fn the_operator_and_the_crew_are_told_of_a_slip_that_may_hide_saves() {
    for is_full in [false, true] {
        let disk = MemoryDisk::new();
        let (fleet, van) = fleet_with_a_van(&disk);
        home(&van).save((0..KEYS).map(|n| larchdb::Edit::put(key(n), noise(n, 1500)))).unwrap();
        delete(&van, 0..KEYS);
        edit(&van, 900..901, "later");
        disk.set_capacity(is_full.then(|| disk.used_bytes()));
        van.write_bundle(&larchdb::bundle::Scope::Commits, std::io::sink()).unwrap();
        disk.set_capacity(None);
        fleet.sync(&van);
        let before = fleet.depot.review().held().unwrap()[0].may_hide_saves;
        if is_full {
            // The crew is told to undo it, so no collection may stop that.
            van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
            van.gc().unwrap();
            (0..2).for_each(|_| drop(home(&van).undo().unwrap()));
        }
        let after = reject(&fleet.depot).may_hide_saves;
        fleet.sync(&van);
        let crew = van.status().unwrap().taken_back[0].message.contains("are gone too");
        assert_eq!([before, after, crew], [is_full; 3]);
    }
}

#[test]
fn work_on_other_keys_stops_no_save_from_returning() {
    for case in ["own deletion", "own undo", "another's deletion"] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        edit(&van, 398..402, "meadow");
        delete(&van, 350..402);
        edit(&van, 900..901, "note");
        fleet.sync(&van);
        match case {
            "own deletion" => delete(&van, 900..901),
            "own undo" => drop(home(&van).undo().unwrap()),
            _ => delete(&fleet.depot, 360..361),
        }
        assert_eq!(after_rejection(&fleet, &van).1, 4, "{case}");
    }
}

#[test]
fn a_pick_of_the_wipe_deletes_the_returned_saves_too() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    edit(&van, 398..402, "meadow");
    delete(&van, 350..402);
    let wipe = commit(&van).short();
    assert_eq!(after_rejection(&fleet, &van), (402, 4));
    let picked = home(&fleet.depot).cherry_pick(&wipe).unwrap();
    assert_eq!((picked.len(), picked.conflict_count()), (350, 0));
}

#[test]
fn a_slip_that_overwrote_key_by_key() {
    // The second is longer than the log of moves.
    for saves in [310, 1100] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        (0..3).rev().for_each(|n| edit(&van, n..n + 1, "meadow"));
        (0..saves).for_each(|n| edit(&van, n..n + 1, "blank"));
        assert_eq!((after_rejection(&fleet, &van).1, tagged_meadows(&van)), (0, 3), "{saves}");
    }
}

#[test]
fn no_piece_of_a_wiped_split_returns_alone() {
    for is_deleted_first in [false, true] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        let (parent, other) = (key(399), key(400));
        home(&van).supersede([parent.as_str()], [(parent.clone(), "meadow"), (other, "meadow")]).unwrap();
        if is_deleted_first {
            delete(&van, 399..401);
        }
        delete(&van, 350..401);
        assert_eq!((after_rejection(&fleet, &van), tagged_meadows(&van)), ((KEYS, 0), 2));
    }
}

#[test]
fn a_crew_that_reverts_its_wipe_finds_the_earlier_saves_under_a_tag() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    edit(&van, 0..3, "meadow");
    delete(&van, 0..50);
    let wipe = fleet.sync(&van).held[0].commit.short();
    home(&van).revert(&wipe).unwrap();
    assert_eq!(meadows(&van.snapshot(&format!("replaced-by-{wipe}")).unwrap()), 3);
}
