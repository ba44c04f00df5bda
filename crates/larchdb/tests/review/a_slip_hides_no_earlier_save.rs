//! The saves that a slip replaced outlast its rejection, however it was made and however full the van's disk is.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use itertools::Itertools;
use larch_store::MemoryDisk;
use larchdb::{Environment, FieldCounts, PolicyChange, Rejecting, Replica, Role, Settings, Snapshot};

use crate::devices::a_device_holds_only_its_ranges::{device, keys};
use crate::review::a_decision_takes_back_just_what_was_meant::{commit, held, holding, reject, reject_saves};
use crate::review::a_slip_waits_for_an_operator::{delete, edit};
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

/// How many keys mainline has once all that is held is rejected, and how many are meadows. The van has no part in that.
fn after_rejection(fleet: &Fleet, van: &Replica) -> (usize, usize) {
    after(fleet, van, |depot| drop(reject(depot)))
}

/// The same, if the operator takes the deletions of every save.
fn after_all_deletions(fleet: &Fleet, van: &Replica) -> (usize, usize) {
    let all = Rejecting { only_deletions: true, ..Rejecting::default() };
    after(fleet, van, |depot| drop(depot.review().reject_some(held(depot)[0], &all).unwrap()))
}

fn accept(depot: &Replica) {
    depot.accept(&held(depot)).unwrap();
}

/// The same, if the operator makes other decisions.
fn after(fleet: &Fleet, van: &Replica, decide: impl Fn(&Replica)) -> (usize, usize) {
    fleet.sync(van);
    decide(&fleet.depot);
    assert_eq!(held(&fleet.depot), []);
    let main = main_of(&fleet.depot);
    fleet.sync(van);
    assert_eq!((home(van).snapshot().unwrap().root(), main.conflict_count()), (main.root(), 0));
    (main.len() as usize, meadows(&main))
}

#[test]
fn a_wipe_of_the_days_edits_and_new_keys() {
    for (is_committed, is_one_save) in [(false, true), (false, false), (true, true), (true, false)] {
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
        assert_eq!(after_rejection(&fleet, &van), (410, 20), "{is_committed}, {is_one_save}");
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
    assert_eq!((after_all_deletions(&fleet, &van), van.tags().unwrap()), ((KEYS + 1, 3), vec![]));
}

#[test]
fn a_slip_that_overwrote_its_keys_any_number_of_times() {
    for passes in [1, 2, 3, 9] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        edit(&van, 0..3, "meadow");
        delete(&van, 3..5);
        (0..passes).for_each(|pass| edit(&van, 0..KEYS, ["blank", "void"][pass % 2]));
        let decide = |depot: &Replica| drop(reject_saves(depot, &format!("2-{}", passes + 1)));
        assert_eq!(after(&fleet, &van, decide), (KEYS - 2, 3), "{passes}");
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
    assert_eq!(after(&fleet, &van, |depot| drop(reject_saves(depot, "3"))), (KEYS, 0));
}

#[test]
fn nothing_returns_over_later_work_or_after_the_crew_took_it_back() {
    for (case, returned) in [("undone", 0), ("reverted", 0), ("saved over", 2), ("deleted elsewhere", 2)] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        edit(&van, 0..3, "meadow");
        delete(&van, 0..50);
        let wipe = fleet.sync(&van).held[0].commit;
        reject(&fleet.depot);
        match case {
            "undone" => (0..2).for_each(|_| drop(home(&van).undo().unwrap())),
            "reverted" => drop(home(&van).revert(&wipe.short()).unwrap()),
            "saved over" => edit(&van, 0..1, "later"),
            _ => delete(&fleet.depot, 0..1),
        }
        fleet.sync(&van);
        fleet.depot.accept(&held(&fleet.depot)).unwrap();
        let main = main_of(&fleet.depot);
        assert_eq!((meadows(&main), main.conflict_count()), (returned, 0), "{case}");
    }
}

#[test]
fn a_returned_save_conflicts_with_an_edit_that_had_not_seen_it() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    edit(&van, 0..3, "meadow");
    delete(&van, 0..50);
    fleet.sync(&van);
    edit(&fleet.depot, 0..1, "unheard");
    reject(&fleet.depot);
    edit(&fleet.depot, 1..2, "later");
    fleet.sync(&van);
    let found = states(&main_of(&van));
    let sides = |n| found[key(n).as_bytes()].iter().flatten().cloned().collect::<Vec<_>>();
    assert_eq!([0, 1, 2].map(sides), [&["meadow", "unheard"][..], &["later"], &["meadow"]]);
}

#[test]
fn of_two_rejections_the_earlier_state_stands_whatever_values_recur() {
    let values = ["value 0", "meadow", "blank"];
    for saved in (0..4).map(|_| values).multi_cartesian_product().filter(|it| it[0] == "meadow") {
        let saved = saved.into_iter().dedup().collect_vec();
        for (early, late) in (1..saved.len()).tuple_combinations() {
            let fleet = Fleet::with_keys(2);
            fleet.depot.review().set_policy(holding("van")).unwrap();
            let (second, van) = (fleet.join("depot-2", Role::Depot), fleet.van("van"));
            saved.iter().for_each(|value| edit(&van, 0..1, value));
            edit(&van, 1..2, "note");
            let slip = fleet.sync(&van).held[0].commit;
            fleet.sync(&second);
            for (depot, first) in [(&fleet.depot, early), (&second, late)] {
                let saves = Some(format!("{first}-{}", saved.len() - 1).parse().unwrap());
                depot.review().reject_some(slip, &Rejecting { saves, ..Rejecting::default() }).unwrap();
                depot.accept(&[slip]).unwrap();
                assert_eq!(states(&main_of(depot))[key(0).as_bytes()], [Some(saved[first - 1].into())]);
            }
            fleet.sync(&second);
            let found = &states(&main_of(&fleet.depot))[key(0).as_bytes()];
            assert_eq!(*found, [Some(saved[early - 1].into())], "{saved:?} from {early} and {late}");
        }
    }
}

#[test]
fn a_pick_of_a_rejected_overwrite_replaces_the_save_that_stayed() {
    for (is_device, is_on_van) in [(false, false), (false, true), (true, true)] {
        let fleet = Fleet::with_keys(2);
        fleet.depot.review().set_policy(holding("van")).unwrap();
        let van = if is_device { device(&fleet, "van", &keys(0..1)) } else { fleet.van("van") };
        ["meadow", "blank"].iter().for_each(|value| edit(&van, 0..1, value));
        let (slip, review) = (fleet.sync(&van).held[0].commit, fleet.depot.review());
        review.reject_some(slip, &Rejecting { saves: "1".parse().ok(), ..Rejecting::default() }).unwrap();
        review.set_policy(PolicyChange { release: vec!["van".into()], ..PolicyChange::default() }).unwrap();
        fleet.sync(&van);
        home(if is_on_van { &van } else { &fleet.depot }).cherry_pick(&slip.short()).unwrap();
        fleet.sync(&van);
        assert_eq!(states(&main_of(&fleet.depot))[key(0).as_bytes()], [Some("blank".into())]);
    }
}

#[test]
fn no_second_slip_merges_with_a_rejection() {
    for case in [
        "overwritten and wiped",
        "wiped beside an overwrite",
        "repaired",
        "a little repaired",
        "repaired singly",
    ] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        edit(&fleet.depot, KEYS..1000, "old");
        fleet.sync(&van);
        edit(&van, 999..1000, "meadow");

        match case {
            "overwritten and wiped" => edit(&van, 0..310, "wrong"),
            "wiped beside an overwrite" => {
                delete(&van, 400..690);
                (0..2).for_each(|n| edit(&van, 1000 + n..1001 + n, "note"));
            }
            "repaired" => ["wrong", "old"].iter().for_each(|it| edit(&van, 400..710, it)),
            "a little repaired" => ["wrong", "old"].iter().for_each(|it| edit(&van, 400..450, it)),
            _ => {
                edit(&van, 400..710, "wrong");
                (400..710).for_each(|n| edit(&van, n..n + 1, "old"));
            }
        }
        match case {
            "overwritten and wiped" => delete(&van, 0..310),
            "wiped beside an overwrite" => edit(&van, 0..KEYS, "blank"),
            "repaired singly" => (0..310).for_each(|n| edit(&van, n..n + 1, "blank")),
            _ => edit(&van, 0..310, "blank"),
        }
        let notes = if case == "wiped beside an overwrite" { 2 } else { 0 };
        let decide = |depot: &Replica| {
            let (first, second) = match case {
                "overwritten and wiped" => ("2", Some("1")),
                "wiped beside an overwrite" => ("4", Some("1")),
                "repaired singly" => ("312-621", None),
                _ => ("3", None),
            };
            assert_eq!(reject_saves(depot, first).still_held, u64::from(second.is_some()), "{case}");
            second.into_iter().for_each(|saves| drop(reject_saves(depot, saves)));
        };
        assert_eq!(after(&fleet, &van, decide), (1000 + notes, 1), "{case}");
        let found = states(&main_of(&fleet.depot)).into_values().flatten().flatten().collect_vec();
        assert!(!found.iter().any(|it| it == "wrong" || it == "blank"), "{case}");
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
    assert_eq!(after_all_deletions(&fleet, &van), (KEYS, 3));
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
fn the_operator_sees_the_proposal_and_can_name_another_span() {
    for (saves, still_held, left) in
        [("2", 1, (KEYS, 0)), ("1-2", 0, (KEYS + 1, 3)), ("0-3", 0, (KEYS, 0)), ("3", 1, (KEYS, 0))]
    {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        edit(&van, 0..3, "meadow");
        delete(&van, 399..400);
        delete(&van, 0..50);
        edit(&van, 900..901, "note");
        let (slip, review) = (fleet.sync(&van).held[0].commit, fleet.depot.review());
        let proposal = review.held().unwrap().remove(0).proposal.unwrap();
        assert_eq!((proposal.saves.to_string(), proposal.save_count), ("2".into(), 4));
        assert_eq!(proposal.goes, FieldCounts { deleted: 50, ..FieldCounts::default() });
        assert_eq!(proposal.stays, FieldCounts { added: 1, deleted: 1, changed: 3 });
        let trial = review.reject_some(slip, &Rejecting { dry_run: true, ..Rejecting::default() }).unwrap();
        assert_eq!(
            (trial.rejection, trial.divisions, held(&fleet.depot)),
            (None, vec![proposal], vec![slip])
        );
        let naming = |saves: &str| Rejecting { saves: Some(saves.parse().unwrap()), ..Rejecting::default() };
        assert!(review.reject_some(slip, &naming("2-4")).unwrap_err().to_string().contains("no save 4"));
        assert_eq!(review.reject_some(slip, &naming(saves)).unwrap().still_held, still_held, "{saves}");
        let main = main_of(&fleet.depot);
        assert_eq!((main.len() as usize, meadows(&main)), left, "{saves}");
    }
}

#[test]
fn overwrites_in_no_order_are_rejected_only_by_a_named_span() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    edit(&van, 398..399, "meadow");
    (0..310).map(|n| n * 7 % 310).for_each(|n| edit(&van, n..n + 1, "blank"));
    edit(&van, 390..391, "meadow");
    let (slip, review) = (fleet.sync(&van).held[0].commit, fleet.depot.review());
    assert_eq!(review.held().unwrap()[0].proposal, None);
    let refusal = review.reject_some(slip, &Rejecting::default()).unwrap_err().to_string();
    assert!(refusal.contains("--saves 0-311"), "{refusal}");
    assert_eq!(fleet.depot.status().unwrap().inbox.len(), 1);

    let named = Rejecting { saves: "1-310".parse().ok(), ..Rejecting::default() };
    assert!(!review.reject_some(slip, &named).unwrap().divisions[0].is_in_doubt);
    fleet.depot.accept(&[slip]).unwrap();
    let values = states(&main_of(&fleet.depot)).into_values().flatten().flatten().counts();
    assert_eq!((values.get(&b"meadow"[..]), values.get(&b"blank"[..])), (Some(&2), None));
}

#[test]
fn a_deletion_beside_a_wipe_waits_for_a_decision_of_its_own() {
    for case in ["before", "after", "in a later commit"] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        let mut saves = [0..50, 300..301];
        saves.rotate_left(usize::from(case == "before"));
        for keys in saves {
            delete(&van, keys);
            if case == "in a later commit" {
                commit(&van);
            }
        }
        let wipe = fleet.sync(&van).held[0].commit;
        let rejected = reject(&fleet.depot);
        assert_eq!((rejected.keys, rejected.divisions[0].is_in_doubt, rejected.still_held), (50, false, 1));
        assert_eq!(fleet.depot.review().reject(wipe, larchdb::KeyRange::ALL, "").unwrap().rejection, None);
        assert!(text(&main_of(&fleet.depot), &key(300)).is_some(), "{case}");
        accept(&fleet.depot);
        assert_eq!(
            [0, 300].map(|n| text(&main_of(&fleet.depot), &key(n)).is_some()),
            [true, false],
            "{case}"
        );
    }
}

#[test]
fn a_wipe_in_small_batches_goes_whole_and_the_operator_is_told_of_the_doubt() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    for (batch, keys) in [0..5, 5..25, 30..40, 50..60, 70..73].into_iter().enumerate() {
        delete(&van, keys);
        home(&van).put("progress", batch.to_string()).unwrap();
    }
    assert_eq!(after(&fleet, &van, |depot| assert!(reject(depot).divisions[0].is_in_doubt)), (KEYS + 1, 0));
}

#[test]
fn a_later_deletion_of_a_key_that_the_span_had_edited_stays() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    let save = |deleted: usize, edited: std::ops::Range<usize>| {
        let edits = edited.map(|n| larchdb::Edit::put(key(n), "meadow"));
        home(&van).save(edits.chain([larchdb::Edit::delete(key(deleted))])).unwrap();
    };
    delete(&van, 0..50);
    save(300, 301..304);
    edit(&van, 200..201, "meadow");
    save(303, 310..315);
    let decide = |depot: &Replica| {
        let span = Rejecting { saves: "0-1".parse().ok(), only_deletions: true, ..Rejecting::default() };
        depot.review().reject_some(held(depot)[0], &span).unwrap();
        accept(depot);
    };
    assert_eq!(after(&fleet, &van, decide), (KEYS - 1, 2 + 1 + 5));
}

#[test]
fn a_renumbering_of_an_edited_record() {
    for ending in ["", ", renumbered"] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        edit(&van, 0..1, "meadow");
        for n in 0..50 {
            let value = text(&home(&van).snapshot().unwrap(), &key(n)).unwrap();
            home(&van).put(key(500 + n), format!("{value}{ending}")).unwrap();
            delete(&van, n..n + 1);
        }
        // The new keys only may be copies, so they go only by name.
        let by_name = |depot: &Replica| {
            let (slip, review) = (held(depot)[0], depot.review());
            let trial =
                review.reject_some(slip, &Rejecting { dry_run: true, ..Rejecting::default() }).unwrap();
            assert_eq!((trial.keys, trial.may_have_copies), (50, vec![slip]));
            review
                .reject_some(slip, &Rejecting { saves: "1-100".parse().ok(), ..Rejecting::default() })
                .unwrap();
        };
        assert_eq!(after(&fleet, &van, by_name), (KEYS, 1));
    }
}

#[test]
fn an_edit_of_what_the_slip_wrote_gets_a_decision_of_its_own() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    edit(&van, 0..3, "meadow");
    edit(&van, 0..KEYS, "blank");
    edit(&van, 0..1, "blank, fenced");
    fleet.sync(&van);
    let rejected = reject_saves(&fleet.depot, "1");
    assert_eq!((rejected.divisions[0].rewritten, rejected.still_held), (1, 1));
    assert_eq!(after(&fleet, &van, |depot| drop(reject_saves(depot, "2"))), (KEYS, 3));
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
        let decide = |depot: &Replica| {
            reject(depot);
            accept(depot);
        };
        assert_eq!(after(&fleet, &van, decide).1, 4, "{case}");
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
        assert_eq!(
            after(&fleet, &van, |depot| drop(reject_saves(depot, &format!("3-{}", saves + 2)))).1,
            3,
            "{saves}"
        );
    }
}

#[test]
fn no_piece_of_a_wiped_split_returns_alone() {
    for (is_deleted_first, pieces) in [(false, 2), (true, 0)] {
        let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
        let (parent, other) = (key(399), key(400));
        home(&van).supersede([parent.as_str()], [(parent.clone(), "meadow"), (other, "meadow")]).unwrap();
        if is_deleted_first {
            delete(&van, 399..401);
        }
        let before_the_wipe = home(&van).snapshot().unwrap().root();
        delete(&van, 350..401);
        let decide = |depot: &Replica| {
            assert_eq!(reject(depot).still_held, u64::from(is_deleted_first));
            accept(depot);
        };
        assert_eq!((after(&fleet, &van, decide).1, main_of(&fleet.depot).root()), (pieces, before_the_wipe));
    }
}

#[test]
fn the_saves_under_a_reverted_wipe_can_be_read_at_a_depot() {
    let (fleet, van) = fleet_with_a_van(&MemoryDisk::new());
    edit(&van, 0..3, "meadow");
    delete(&van, 0..50);
    let wipe = fleet.sync(&van).held[0].commit.short();
    home(&van).revert(&wipe).unwrap();
    fleet.sync(&van);
    let saves = fleet.depot.show(&wipe).unwrap().saves_to(key(0)).unwrap();
    assert_eq!(saves[0].1.new.value().unwrap(), "meadow");
}
