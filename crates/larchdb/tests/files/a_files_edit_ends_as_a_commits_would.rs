//! A file's edit ends the same way, whether other work reaches the van before the file is saved or after.
#![allow(clippy::unwrap_used)]

use std::cell::OnceCell;
use std::fs::File;

use itertools::Itertools;
use larchdb::files::{self, ExportOptions, Extent, Format, IfStale, ImportOptions};
use larchdb::{Branch, Edit, KeyRange, LINEAGE_SUFFIX, Replica, State};

use crate::files::a_file_replaces_only_what_its_writer_saw::{export, fleet_with, read};
use crate::files::a_working_copy_saves_just_its_edits::{Work, cells, copy, lot, six_lots};
use crate::support::*;

/// Each lot lies at its own `x`. Without an outline, a field says where.
fn lot_at(key: &str, x: u32, has_outline: bool) -> String {
    let placed = lot(key, "Ines", "wood").replace("1.50", &x.to_string());
    match has_outline {
        true => placed,
        false => format!(
            r#"{{"geometry":null,"properties":{{"at":{x},"lot":"{key}","owner":"Ines","use":"wood"}},"type":"Feature"}}"#
        ),
    }
}

/// A crew's edit of lot `a`.
#[derive(Clone, Copy, Debug)]
enum Own {
    Sets(&'static str, &'static str),
    Deletes,
    Sql(&'static str),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Checkin,
    Import,
}

/// The fleet, once it has the crew's edit and the office's `other` work.
fn race(
    way: Way,
    has_outlines: bool,
    syncs_first: bool,
    own: Own,
    other: impl Fn(&Branch),
) -> (Fleet, Replica) {
    race_fleet(way, has_outlines, syncs_first, own, |fleet| other(&home(&fleet.depot)))
}

fn race_fleet(
    way: Way,
    has_outlines: bool,
    syncs_first: bool,
    own: Own,
    other: impl Fn(&Fleet),
) -> (Fleet, Replica) {
    let fleet = Fleet::with_keys(0).without_review();
    let lots = ["a", "b", "c", "d"].into_iter().zip(1..);
    home(&fleet.depot).save(lots.map(|(key, x)| Edit::put(key, lot_at(key, x, has_outlines)))).unwrap();
    let van = fleet.van("van-1");
    let (work, exported) = (Work::of(&van, &Extent::default()), export(&van, None));
    other(&fleet);
    syncs_first.then(|| fleet.sync(&van));
    if way == Way::Checkin {
        match own {
            Own::Sets(field, text) => work.set("a", field, text),
            Own::Deletes => work.erase("a"),
            Own::Sql(statement) => work.sql(&statement.replace("COPY;", &copy("a", "x"))),
        }
        .checkin();
    } else {
        let (first, rest) = exported.split_once('\n').unwrap();
        let edited = match own {
            Own::Sets(field, text) => first.replace(if field == "use" { "wood" } else { "Ines" }, text),
            _ => String::new(),
        };
        home(&van).import_file(read(&van, &format!("{edited}\n{rest}"), "lot"), true, || Ok(())).unwrap();
    }
    fleet.sync(&van);
    (fleet, van)
}

fn every_way() -> impl Iterator<Item = (Way, bool, bool)> {
    itertools::iproduct!([Way::Checkin, Way::Import], [true, false], [true, false])
}

fn state_of_a(fleet: &Fleet) -> State {
    main_of(&fleet.depot).state("a").unwrap()
}

fn sets_every_lot(from: &'static str, to: &'static str) -> impl Fn(&Branch) {
    move |main| {
        main.commit("").unwrap();
        let old = main.snapshot().unwrap();
        let slip = |key| Edit::put(key, text(&old, key).unwrap().replace(from, to));
        main.save(["a", "b", "c", "d"].map(slip)).unwrap();
        main.commit("slip").unwrap();
    }
}

fn revert_the_slip(fleet: &Fleet) -> [String; 2] {
    let main = main_of(&fleet.depot);
    let slip = main.log().unwrap().map(Result::unwrap).find(|entry| entry.summary.message == "slip").unwrap();
    home(&fleet.depot).revert(&slip.id.short()).unwrap();
    let State::Settled(Some(value)) = state_of_a(fleet) else { panic!("{:?}", state_of_a(fleet)) };
    cells(&value)
}

#[test]
fn a_sale_stays_with_its_land_when_numbers_are_swapped() {
    for (way, has_outlines, syncs_first) in every_way() {
        let swapped = [("a", lot_at("a", 2, has_outlines)), ("b", lot_at("b", 1, has_outlines))];
        let swap = |main: &Branch| drop(main.supersede(["a", "b"], swapped.clone()).unwrap());
        let (fleet, _van) = race(way, has_outlines, syncs_first, Own::Sets("owner", "Omar"), swap);
        let sides = [lot_at("a", 1, has_outlines).replace("Ines", "Omar"), lot_at("a", 2, has_outlines)];
        assert_eq!(
            states(&main_of(&fleet.depot))[&b"a"[..]],
            sides.map(|side| Some(side.into())),
            "{way:?} {has_outlines} {syncs_first}"
        );
    }
}

#[test]
fn a_sale_does_not_pass_to_a_lot_that_was_drawn_under_its_number() {
    for (way, _, syncs_first) in every_way().filter(|it| it.1) {
        let redraw = |main: &Branch| drop(main.put("a", lot_at("a", 9, true)).unwrap());
        let (fleet, _van) = race(way, true, syncs_first, Own::Sets("owner", "Omar"), redraw);
        assert!(state_of_a(&fleet).is_conflict(), "{way:?} {syncs_first}");
    }
}

#[test]
fn a_deletion_conflicts_with_a_renumbering() {
    for (way, has_outlines, syncs_first) in every_way() {
        let renumber =
            |main: &Branch| drop(main.supersede(["a"], [("x", lot_at("x", 1, has_outlines))]).unwrap());
        let (fleet, _van) = race(way, has_outlines, syncs_first, Own::Deletes, renumber);
        assert_eq!(
            states(&main_of(&fleet.depot))[&b"a"[..]],
            [None, Some(lot_at("a", 1, has_outlines).into())],
            "{way:?} {has_outlines} {syncs_first}"
        );
        let State::Conflict(sides) = state_of_a(&fleet) else { unreachable!() };
        assert_eq!(
            [&sides[0].authors, &sides[1].authors],
            [&["van-1"], &["depot-1"]],
            "{way:?} {syncs_first}"
        );
    }
}

#[test]
fn two_plain_deletions_agree() {
    for (way, has_outlines, syncs_first) in every_way() {
        let (fleet, _van) = race(way, has_outlines, syncs_first, Own::Deletes, |main| drop(main.delete("a")));
        assert_eq!(state_of_a(&fleet), State::Settled(None));
    }
}

#[test]
fn other_land_under_the_old_number_conflicts_with_a_sale() {
    let split = "COPY; UPDATE work SET at = 7, larch_parents = 'a' WHERE lot IN ('a', 'x')";
    let redraw = "DELETE FROM work WHERE lot = 'a';
        INSERT INTO work (geom, lot, owner, use) SELECT geom, 'a', owner, use FROM work WHERE lot = 'b'";
    for ((statement, has_outlines), syncs_first) in
        [(split, false), (redraw, true)].into_iter().cartesian_product([true, false])
    {
        let sell = |main: &Branch| drop(main.put("a", lot_at("a", 1, has_outlines).replace("Ines", "Omar")));
        let (fleet, _van) = race(Way::Checkin, has_outlines, syncs_first, Own::Sql(statement), sell);
        assert!(state_of_a(&fleet).is_conflict(), "{statement} {syncs_first}");
    }
}

#[test]
fn an_edit_that_agreed_with_a_slip_outlasts_its_revert() {
    for (way, has_outlines, syncs_first) in every_way() {
        let slip = sets_every_lot("wood", "farm");
        let (fleet, _van) = race(way, has_outlines, syncs_first, Own::Sets("use", "farm"), slip);
        assert_eq!(revert_the_slip(&fleet), ["Ines", "farm"], "{way:?} {syncs_first}");
    }
}

#[test]
fn so_does_one_in_a_file_that_has_been_imported_before() {
    let [pond, shop, farm] = ["pond", "shop", "farm"].map(|usage| ("wood", usage));
    for earlier in [&[("Ines", "Omar")][..], &[pond], &[pond, shop], &[farm, shop]] {
        let fleet = Fleet::with_keys(0).without_review();
        home(&fleet.depot)
            .save(["a", "b", "c", "d"].map(|it| Edit::put(it, lot(it, "Ines", "wood"))))
            .unwrap();
        let van = fleet.van("van-1");
        let exported = export(&van, None);
        let import = |rows: &str| {
            let options = ImportOptions { if_stale: IfStale::KeepMine, ..ImportOptions::default() };
            home(&van).import_with(read(&van, rows, "lot"), &options, || Ok(())).unwrap();
            fleet.sync(&van);
        };
        earlier.iter().for_each(|(old, new)| import(&exported.replacen(old, new, 1)));
        let owner = if earlier[0].1 == "Omar" { "Omar" } else { "Ines" };
        let slip = commit_edit(&home(&fleet.depot), Edit::put("a", lot("a", owner, "farm")));
        fleet.sync(&van);

        let rows = exported.replacen("Ines", owner, 1).replacen("wood", "farm", 1);
        import(&rows);
        let merged = main_of(&fleet.depot).log().unwrap().count();
        import(&rows);
        assert_eq!(main_of(&fleet.depot).log().unwrap().count(), merged, "{earlier:?}");
        home(&fleet.depot).revert(&slip.short()).unwrap();
        fleet.sync(&van);
        assert_eq!(state_of_a(&fleet), State::Settled(Some(lot("a", owner, "farm").into())), "{earlier:?}");
    }
}

#[test]
fn so_does_one_in_a_dump_that_another_van_has_made_and_imported_too() {
    let fleet = Fleet::with_keys(0).without_review();
    home(&fleet.depot).put("a", "wood").unwrap();
    let vans = ["van-1", "van-2"].map(|name| fleet.van(name));
    let dumps = vans.each_ref().map(|van| {
        let options = ExportOptions { format: Format::JsonLines, range: KeyRange::ALL, name: None };
        let mut dump = Vec::new();
        van.export("main", &options, &mut dump, drop).unwrap();
        String::from_utf8(dump).unwrap().replace("wood", "farm")
    });
    assert_eq!(dumps[0], dumps[1]);
    let commits = [0, 1].map(|at| {
        fleet.sync(&vans[at]);
        let file = files::read(dumps[at].as_bytes(), &Default::default(), vans[at].dir()).unwrap();
        home(&vans[at]).import_file(file, false, || Ok(())).unwrap();
        let commit = home(&vans[at]).commit("").unwrap();
        fleet.sync(&vans[at]);
        commit
    });
    home(&fleet.depot).revert(&commits[0].unwrap().short()).unwrap();
    assert_eq!(state_of_a(&fleet), State::Settled(Some("farm".into())));
}

#[test]
fn so_does_one_that_equals_a_side_of_a_conflict() {
    for (way, own) in
        itertools::iproduct!([Way::Checkin, Way::Import], [Own::Deletes, Own::Sets("use", "farm")])
    {
        let edited =
            matches!(own, Own::Sets(..)).then(|| lot_at("a", 1, true).replace("wood", "farm").into());
        let slip = OnceCell::new();
        let (fleet, _van) = race_fleet(way, true, true, own, |fleet| {
            let rival = fleet.van("van-2");
            home(&rival).put("a", lot_at("a", 1, true).replace("wood", "pond")).unwrap();
            slip.set(commit_edit(&home(&fleet.depot), Edit { key: "a".into(), value: edited.clone() }))
                .unwrap();
            fleet.sync(&rival);
        });
        assert_eq!(state_of_a(&fleet).values().count(), 2);
        home(&fleet.depot).revert(&slip.get().unwrap().short()).unwrap();
        assert!(state_of_a(&fleet).holds(&edited), "{way:?} {own:?}");
    }
}

#[test]
fn a_row_that_agrees_with_a_record_in_another_order_is_not_called_stale() {
    let fleet = Fleet::with_keys(0);
    let main = home(&fleet.depot);
    main.put("1", r#"{"lot":"1","owner":"Ines"}"#).unwrap();
    let (options, mut table) =
        (ExportOptions { format: Format::Csv, range: KeyRange::ALL, name: None }, Vec::new());
    fleet.depot.export("main", &options, &mut table, drop).unwrap();
    main.put("1", r#"{"owner":"Omar","lot":"1"}"#).unwrap();
    let edited = String::from_utf8(table).unwrap().replace("Ines", "Omar");
    let imported = main.import_file(read(&fleet.depot, &edited, "lot"), false, || Ok(())).unwrap();
    assert_eq!((imported.counts.stale, imported.notes), (0, Vec::new()));
}

#[test]
fn a_copy_whose_cell_was_declined_does_not_make_the_first_file_write_again() {
    let fleet = fleet_with(["a", "b"]);
    let (main, exported) = (home(&fleet.depot), export(&fleet.depot, None));
    let import = |rows: &str| {
        let options = ImportOptions { if_stale: IfStale::Merge, ..ImportOptions::default() };
        main.import_with(read(&fleet.depot, rows, "lot"), &options, || Ok(())).unwrap();
        main.commit("").unwrap()
    };
    main.commit("").unwrap();
    let edited = exported.replacen("Ines", "Typo", 1);
    let first = import(&edited).unwrap();
    import(&exported);
    import(&edited);
    main.revert(&first.short()).unwrap();
    assert_eq!(state_of_a(&fleet), State::Settled(Some(lot("a", "Ines", "wood").into())));
}

#[test]
fn an_edit_keeps_no_slip_alive_that_its_file_never_showed() {
    for (way, has_outlines, syncs_first) in every_way() {
        let slip = sets_every_lot("Ines", "Slip");
        let (fleet, _van) = race(way, has_outlines, syncs_first, Own::Sets("use", "farm"), slip);
        assert_eq!(revert_the_slip(&fleet), ["Ines", "farm"], "{way:?} {syncs_first}");
    }
}

#[test]
fn an_undo_takes_back_the_edits_that_agreed_too() {
    let fleet = Fleet::with_keys(0).without_review();
    home(&fleet.depot)
        .save(["a", "b", "c", "d"].map(|key| Edit::put(key, lot(key, "Ines", "wood"))))
        .unwrap();
    let van = fleet.van("van-1");
    let work = Work::of(&van, &Extent::default());
    sets_every_lot("wood", "farm")(&home(&fleet.depot));
    fleet.sync(&van);
    let before = states(&work.branch.snapshot().unwrap());
    work.set("a", "use", "farm").set("b", "owner", "Omar").checkin();
    assert_eq!(states(&work.branch.undo().unwrap()), before);
    fleet.sync(&van);
    assert_eq!(revert_the_slip(&fleet), ["Ines", "wood"]);
    assert_eq!(text(&main_of(&fleet.depot), "b"), Some(lot("b", "Ines", "wood")));
}

#[test]
fn an_unsaved_sale_does_not_pass_to_the_lot_that_a_refresh_puts_in_its_row() {
    for has_outlines in [true, false] {
        let (fleet, lots) = (Fleet::with_keys(0), |at: [u32; 2]| [("a", at[0]), ("b", at[1])]);
        let records = |at| lots(at).map(|(key, x)| (key, lot_at(key, x, has_outlines)));
        home(&fleet.depot).save(records([1, 2]).map(|(key, value)| Edit::put(key, value))).unwrap();
        let work = Work::of(&fleet.depot, &Extent::default());
        let _editor = File::open(&work.path).unwrap();
        work.branch.supersede(["a", "b"], records([2, 1])).unwrap();
        work.checkin();
        assert_eq!(work.set("a", "owner", "Omar").checkin().joined, ["a"]);
    }
}

#[test]
fn a_correction_of_work_that_the_replica_lacks_is_not_dropped() {
    let fleet = fleet_with(["a", "b"]);
    let van = fleet.van("van-1");
    home(&van).put("a", lot("a", "Slip", "wood")).unwrap();
    let corrected = export(&van, None).replace("Slip", "Ines");
    let import = |if_stale| {
        let options = ImportOptions { if_stale, ..ImportOptions::default() };
        home(&fleet.depot).import_with(read(&fleet.depot, &corrected, "lot"), &options, || Ok(()))
    };
    assert!(import(IfStale::MergeIfSure).unwrap_err().to_string().contains("cannot find the record"));
    import(IfStale::KeepMine).unwrap();
    fleet.sync(&van);
    assert_eq!(
        states(&main_of(&fleet.depot))[&b"a"[..]],
        ["Ines", "Slip"].map(|it| Some(lot("a", it, "wood").into()))
    );
}

#[test]
fn an_imported_edit_that_the_file_takes_back_is_in_doubt_on_another_replica() {
    for (if_stale, due) in [(IfStale::Merge, "Typo"), (IfStale::KeepMine, "Ines")] {
        let fleet = fleet_with(["a", "b"]);
        let (van, exported) = (fleet.van("van-1"), export(&fleet.depot, None));
        let import = |replica: &Replica, text: &str, if_stale| {
            let options = ImportOptions { if_stale, ..ImportOptions::default() };
            home(replica).import_with(read(replica, text, "lot"), &options, || Ok(()))
        };
        import(&fleet.depot, &exported.replacen("Ines", "Typo", 1), IfStale::MergeIfSure).unwrap();
        home(&fleet.depot).put("b", lot("b", "Wen", "wood")).unwrap();
        fleet.sync(&van);
        let refusal = import(&van, &exported, IfStale::MergeIfSure).unwrap_err().to_string();
        assert!(refusal.contains("another copy, for \"a\"\n"), "{refusal}");
        let saved = import(&van, &exported, if_stale).unwrap().saved;
        assert_eq!(
            [text(&saved, "a"), text(&saved, "b")],
            [Some(lot("a", due, "wood")), Some(lot("b", "Wen", "wood"))]
        );
    }
}

#[test]
fn a_renumbering_is_recorded_though_a_new_lot_takes_the_old_number() {
    let (_dir, work) = six_lots();
    let other = work.copied("other");
    work.set("a", "lot", "x").sql("INSERT INTO work (lot, owner, use) VALUES ('a', 'Wen', 'pond')").checkin();
    let lineage = work.branch.snapshot().unwrap().get(format!("a{LINEAGE_SUFFIX}")).unwrap().unwrap();
    assert!(str::from_utf8(&lineage).unwrap().contains(r#""x":"#));
    assert_eq!(other.set("a", "owner", "Omar").checkin().joined[0], "a");
}

#[test]
fn a_row_with_fewer_columns_disputes_only_unseen_work_on_those() {
    for (unsent, sides) in [(lot("a", "Ines", "shop"), 1), (lot("a", "Slip", "wood"), 2)] {
        let fleet = fleet_with(["a", "b"]);
        let van = fleet.van("van-1");
        home(&van).put("a", &unsent).unwrap();
        let rows = export(&van, None)
            .replace("Slip", "Ines")
            .replace("shop", "wood")
            .replace(r#","use":"wood""#, "");
        home(&fleet.depot).import_file(read(&fleet.depot, &rows, "lot"), false, || Ok(())).unwrap();
        fleet.sync(&van);
        let state = state_of_a(&fleet);
        assert!(state.values().count() == sides && state.holds(&Some(unsent.into())), "{state:?}");
    }
}
