//! A refresh removes no work that only the file has, and a filtered layer deletes nothing unasked.
#![allow(clippy::unwrap_used)]

use larchdb::files::{Extent, IfStale, ImportOptions};
use larchdb::{Choice, Coverage, Edit, KeyRange};

use crate::devices::a_device_holds_only_its_ranges::device;
use crate::devices::a_devices_commit_keeps_one_id::ROUTES;
use crate::files::a_file_replaces_only_what_its_writer_saw::{export, fleet_with, read};
use crate::files::a_working_copy_saves_just_its_edits::{Work, counts, lot, lots_in, six_lots};
use crate::support::*;

#[test]
fn a_lost_vans_work_is_refused_and_then_saved_as_sides() {
    for (is_committed, has_more_edits) in itertools::iproduct!([true, false], [true, false]) {
        let fleet = fleet_with(["a", "b", "c", "d", "e"]);
        let work = Work::of(&fleet.van("van-1"), &Extent::default());
        work.set("a", "owner", "Buyer").erase("b").draw("x").checkin();
        is_committed.then(|| work.branch.commit("").unwrap());
        work.checkin();
        home(&fleet.depot).put("d", lot("d", "Wen", "wood")).unwrap();

        let work = Work { branch: home(&fleet.van("van-2")), ..work };
        has_more_edits.then(|| work.set("a", "use", "farm").set("c", "use", "farm"));
        let mut due = lots_in(&work);
        work.is_refused("shows work on \"a\", \"b\", \"x\" that");
        assert_eq!(work.force().joined, ["a", "b", "x"]);
        work.branch.resolve(KeyRange::ALL, &Choice::Author("van-2".into())).unwrap();
        work.checkin();
        due.get_mut("d").unwrap()[0] = "Wen".into();
        assert_eq!(lots_in(&work), due);
    }
}

#[test]
fn so_is_work_that_a_checkout_showed_if_the_van_is_cloned_again() {
    let fleet = fleet_with(["a", "b"]);
    let lost = fleet.van("van-1");
    home(&lost).put("a", lot("a", "Buyer", "wood")).unwrap();
    let work = Work::of(&lost, &Extent::default());
    fleet.depot.revoke("van-1").unwrap();
    let van = fleet.van_at("van-1", Default::default(), &fleet.dir.path().join("again"));
    home(&van).put("b", lot("b", "Wen", "wood")).unwrap();
    Work { branch: home(&van), ..work }.is_refused("shows work on \"a\" that");
}

#[test]
fn work_that_was_undone_leaves_the_file() {
    for is_committed in [true, false] {
        let fleet = fleet_with(["a", "b"]);
        let work = Work::of(&fleet.van("van-1"), &Extent::default());
        work.set("a", "owner", "Typo").checkin();
        is_committed.then(|| work.branch.commit("").unwrap());
        work.branch.undo().unwrap();
        assert_eq!(counts(&work.checkin()), [0, 0, 0, 1]);
    }
}

#[test]
fn a_device_that_is_current_refreshes_a_depots_file() {
    let fleet = fleet_with(["a", "b"]);
    fleet.depot.integrate().unwrap();
    let work = Work::of(&fleet.depot, &Extent { range: ("a".."c").into(), ..Extent::default() });
    home(&fleet.depot).put("a", lot("a", "Wen", "wood")).unwrap();
    fleet.depot.integrate().unwrap();
    let tablet = device(&fleet, "tablet", &Coverage::from(KeyRange::from("a".."c")));
    assert_eq!(counts(&Work { branch: home(&tablet), ..work }.checkin()), [0, 0, 0, 1]);
}

#[test]
fn a_layer_that_was_read_through_a_filter_deletes_nothing_unasked() {
    let (_dir, work) = six_lots();
    work.write(work.copied("frame").erase("c").erase("e")).is_refused("without 2 of its features");
    assert_eq!(counts(&work.force()), [0, 0, 2, 0]);
    assert_eq!(counts(&work.write(work.copied("frame").erase("a")).confirm_deleting("a")), [0, 0, 1, 0]);
}

#[test]
fn a_devices_export_deletes_no_key_that_it_never_held() {
    for if_stale in [IfStale::KeepMine, IfStale::Overwrite] {
        let fleet = fleet_with(["a", "b", "c", "x"]);
        let tablet = device(&fleet, "tablet", &Coverage::from(KeyRange::from("a".."d")));
        let options = ImportOptions { replace: Some(KeyRange::ALL), if_stale, ..ImportOptions::default() };
        let file = read(&fleet.depot, &export(&tablet, None), "lot");
        assert_eq!(home(&fleet.depot).import_with(file, &options, || Ok(())).unwrap().saved.len(), 4);
    }
}

#[test]
fn a_rewritten_layer_hides_no_edit_whatever_its_count_of_changes_to_tables() {
    let (_dir, work) = six_lots();
    let [count] = &work.texts("SELECT CAST(schema_version AS TEXT) FROM pragma_schema_version")[..] else {
        panic!()
    };
    work.sql("DROP TRIGGER larch_insert; DROP TRIGGER larch_update; DROP TRIGGER larch_delete");
    assert_eq!(
        work.set("a", "owner", "Omar").sql(&format!("PRAGMA schema_version = {count}")).checkin().changed,
        1
    );
}

#[test]
fn a_file_that_is_moved_leaves_a_trials_work_on_its_branch() {
    let (_dir, work) = six_lots();
    let depot = larchdb::Replica::open(work.path.parent().unwrap()).unwrap();
    let trial = Work { branch: depot.create_branch("trial", "main").unwrap(), ..work.copied("trial") };
    trial.set("a", "use", "risky").checkin();
    let done = Work { branch: work.branch, ..trial }.set("b", "use", "farm").force();
    assert_eq!((counts(&done), done.saved.conflict_count()), ([0, 1, 0, 1], 0));
}

#[test]
fn the_other_work_of_a_lost_van_is_kept_too() {
    let fleet = fleet_with(["a", "b", "c"]);
    let lost = fleet.van("van-1");
    let work = Work::of(&lost, &Extent::default());
    home(&fleet.depot).put("a", lot("a", "Wen", "wood")).unwrap();
    fleet.sync(&lost);
    assert_eq!(work.set("a", "owner", "Buyer").set("b", "owner", "Slip").checkin().joined, ["a"]);

    let tablet = device(&fleet, "tablet", &Coverage::from(KeyRange::from("c".."d")));
    Work { branch: home(&tablet), ..work.copied("tablet") }.is_refused("does not hold that key");
    let work = Work { branch: home(&fleet.depot), ..work };
    work.set("b", "owner", "Ines").is_refused("shows work on \"a\", \"b\" that");
    assert_eq!(work.force().joined, ["a"]);
    fleet.sync(&lost);
    assert_eq!(
        states(&main_of(&fleet.depot))[&b"b"[..]],
        ["Ines", "Slip"].map(|it| Some(lot("b", it, "wood").into()))
    );
}

#[test]
fn every_side_that_a_lost_van_had_is_kept() {
    for is_edited in [false, true] {
        let fleet = fleet_with(["a", "b"]);
        let lost = fleet.van("van-1");
        let work = Work::of(&lost, &Extent::default());
        home(&lost).put("a", lot("a", "Wen", "wood")).unwrap();
        work.set("a", "owner", "Ann").checkin();
        is_edited.then(|| work.set("a", "use", "farm"));
        let saved = Work { branch: home(&fleet.depot), ..work }.force().saved;
        let due = [("Ann", "wood"), ("Ines", "wood"), ("Wen", if is_edited { "farm" } else { "wood" })];
        assert_eq!(states(&saved)[&b"a"[..]], due.map(|(owner, usage)| Some(lot("a", owner, usage).into())));
    }
}

#[test]
fn a_device_that_cannot_tell_whether_a_row_has_merged_leaves_it_to_a_van() {
    for is_lost in [false, true] {
        let fleet = fleet_with(["a", "b"]);
        let van = fleet.van("van-1");
        commit_edit(&home(&van), Edit::put("a", lot("a", "Buyer", "wood")));
        let work = Work::of(&van, &Extent { range: ("a".."c").into(), ..Extent::default() });
        (!is_lost).then(|| fleet.sync(&van));
        commit_edit(&home(&fleet.depot), Edit::put("a", lot("a", "Wen", "wood")));
        let tablet = device(&fleet, "tablet", &Coverage::from(KeyRange::from("a".."c")));
        let work = Work { branch: home(&tablet), ..work };
        for usage in ["farm", "pond"] {
            let done = work.set("b", "use", usage).checkin();
            assert!(
                done.changed == 1 && done.notes.len() == 1 && done.notes[0].contains("cannot tell"),
                "{done:?}"
            );
            assert_eq!(lots_in(&work)["a"][0], "Buyer");
        }
        fleet.sync(&tablet);
        let work = Work { branch: home(&fleet.depot), ..work };
        if is_lost {
            work.is_refused("shows work on \"a\" that");
        } else {
            work.checkin();
            assert_eq!(lots_in(&work)["a"][0], "Wen");
        }
    }
}

#[test]
fn a_device_that_has_heard_of_a_check_in_knows_that_the_commits_beneath_it_have_merged() {
    let fleet = fleet_with(["a", "b", "c"]);
    let van = fleet.van("van-1");
    commit_edit(&home(&van), Edit::put("a", lot("a", "Buyer", "wood")));
    let work = Work::of(&van, &Extent { range: ("a".."d").into(), ..Extent::default() });
    work.set("b", "owner", "Buyer").checkin();
    fleet.sync(&van);
    home(&fleet.depot).save(["a", "b"].map(|key| Edit::put(key, lot(key, "Wen", "wood")))).unwrap();

    let tablet = device(&fleet, "tablet", &Coverage::from(KeyRange::from("a".."d")));
    let work = Work { branch: home(&tablet), ..work };
    assert_eq!(work.set("c", "use", "farm").checkin().notes, [""; 0]);
    assert!(["a", "b"].iter().all(|key| lots_in(&work)[*key][0] == "Wen"));
}

#[test]
fn a_restored_device_knows_its_own_merged_check_in() {
    let fleet = fleet_with(["a", "b", "c"]);
    let tablet = device(&fleet, "tablet", &Coverage::from(KeyRange::from("a".."d")));
    // One that has had only its first slice is told of every check-in.
    home(&fleet.depot).put("other", "news").unwrap();
    fleet.sync(&tablet);
    let restored = tablet.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
    let work = Work::of(&tablet, &Extent { range: ("a".."d").into(), ..Extent::default() });
    work.set("a", "owner", "Buyer").checkin();
    fleet.sync(&tablet);
    home(&fleet.depot).save(["a", "b"].map(|key| Edit::put(key, lot(key, "Wen", "wood")))).unwrap();
    fleet.sync(&restored);

    let work = Work { branch: home(&restored), ..work };
    assert_eq!(work.set("c", "use", "farm").checkin().notes, [""; 0]);
    assert!(["a", "b"].iter().all(|key| lots_in(&work)[*key][0] == "Wen"));
}

#[test]
fn nor_does_it_remove_a_check_in_that_a_restored_depot_has_lost() {
    let fleet = fleet_with(["a", "b"]);
    let van = fleet.van("van-1");
    let restored = fleet.depot.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
    let work = Work::of(&van, &Extent { range: ("a".."c").into(), ..Extent::default() });
    work.set("a", "owner", "Buyer").checkin();
    fleet.sync(&van);
    work.checkin();

    restored.confirm_members().unwrap();
    (0..3).for_each(|day| _ = commit_edit(&home(&restored), Edit::put("other", day.to_string())));
    let fleet = Fleet { served: serve(&restored, &[]), depot: restored, dir: fleet.dir };
    let tablet = device(&fleet, "tablet", &Coverage::from(KeyRange::from("a".."c")));
    let work = Work { branch: home(&tablet), ..work };
    work.checkin();
    assert_eq!(lots_in(&work)["a"][0], "Buyer");
}

#[test]
fn nor_one_that_it_had_heard_of_before_the_restore() {
    for (sync, is_refreshed_there, is_lost) in itertools::iproduct!(ROUTES, [false, true], [true, false]) {
        let fleet = fleet_with(["a", "b"]);
        let (van, range) = (fleet.van("van-1"), KeyRange::from("a".."c"));
        let tablet = device(&fleet, "tablet", &Coverage::from(range.clone()));
        let back_up = || fleet.depot.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
        let early = is_lost.then(back_up);
        let work = Work::of(&van, &Extent { range, ..Extent::default() });
        work.set("a", "owner", "Buyer").checkin();
        fleet.sync(&van);
        work.checkin();
        fleet.sync(&tablet);
        let work = Work { branch: home(&tablet), ..work };
        is_refreshed_there.then(|| work.checkin());
        let restored = early.unwrap_or_else(back_up);
        commit_edit(&home(&fleet.depot), Edit::put("other", "lost"));
        fleet.sync(&tablet);

        drop(fleet.served);
        restored.confirm_members().unwrap();
        for owner in ["Kofi", "Mara", "Wen"] {
            commit_edit(&home(&restored), Edit::put("b", lot("b", owner, "wood")));
        }
        restored.integrate().unwrap();
        (0..2).for_each(|_| _ = sync(&tablet, &restored));
        assert_eq!(text(&main_of(&tablet), "b"), Some(lot("b", "Wen", "wood")));
        work.checkin();
        assert_eq!(lots_in(&work)["a"][0], "Buyer");
        match is_lost {
            true => Work { branch: home(&restored), ..work }.is_refused("shows work on \"a\""),
            false => assert_eq!(lots_in(&work)["b"][0], "Wen"),
        }
    }
}

#[test]
fn nor_a_plain_save_that_a_restored_depot_has_lost() {
    for (sync, is_lost) in itertools::iproduct!(ROUTES, [true, false]) {
        let (fleet, range) = (fleet_with(["a", "b"]), KeyRange::from("a".."c"));
        let tablet = device(&fleet, "tablet", &Coverage::from(range.clone()));
        let back_up = || fleet.depot.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
        let early = is_lost.then(back_up);
        commit_edit(&home(&fleet.depot), Edit::put("a", lot("a", "Buyer", "wood")));
        fleet.depot.integrate().unwrap();
        (!is_lost).then(|| fleet.sync(&tablet));
        let work =
            Work { branch: home(&tablet), ..Work::of(&fleet.depot, &Extent { range, ..Extent::default() }) };
        let restored = early.unwrap_or_else(back_up);

        drop(fleet.served);
        restored.confirm_members().unwrap();
        for owner in ["Kofi", "Mara", "Wen"] {
            commit_edit(&home(&restored), Edit::put("b", lot("b", owner, "wood")));
        }
        restored.integrate().unwrap();
        (0..2).for_each(|_| _ = sync(&tablet, &restored));
        assert_eq!(text(&main_of(&tablet), "b"), Some(lot("b", "Wen", "wood")));
        work.checkin();
        assert_eq!(lots_in(&work)["a"][0], "Buyer");
        match is_lost {
            true => Work { branch: home(&restored), ..work }.is_refused("shows work on \"a\""),
            false => assert_eq!(lots_in(&work)["b"][0], "Wen"),
        }
    }
}
