//! A GIS program knows rows by number and columns by place, and keeps edits in memory or in a `-wal` file.
#![allow(clippy::unwrap_used)]

use std::fs::File;

use larchdb::Edit;
use larchdb::files::{self, Extent, ReadOptions};
use rusqlite::Connection;

use crate::files::a_working_copy_saves_just_its_edits::{Work, copy, depot_with, lot, six_lots};
use crate::support::*;

fn clash(work: &Work, key: &str) {
    work.branch.put(key, lot(key, "Wen", "wood")).unwrap();
    assert_eq!(work.set(key, "owner", "Omar").checkin().joined, [key]);
}

#[test]
fn an_edit_that_may_have_been_unsaved_replaces_no_work_that_arrived_meanwhile() {
    let (_dir, work) = six_lots();
    let editor = File::open(&work.path).unwrap();
    work.branch.save(["b", "c", "d", "e"].map(|key| Edit::put(key, lot(key, "Wen", "wood")))).unwrap();
    assert_eq!([work.checkin().refreshed, work.set("a", "use", "farm").checkin().changed], [4, 1]);
    work.set("b", "owner", "Omar").set("c", "use", "farm").erase("d");
    drop(editor);
    let done = work.checkin();
    assert_eq!((done.saved.conflict_count(), done.joined), (2, vec!["b".into(), "d".into()]));
    assert_eq!(text(&work.set("e", "owner", "Omar").checkin().saved, "e"), Some(lot("e", "Omar", "wood")));
}

#[test]
fn a_deleted_feature_keeps_its_row_for_an_unsaved_edit() {
    let (_dir, work) = six_lots();
    let editor = File::open(&work.path).unwrap();
    work.branch.save(["b", "c"].map(Edit::delete)).unwrap();
    assert!(work.checkin().notes.concat().contains("has deleted \"b\", \"c\""));
    assert_eq!(work.set("b", "owner", "Omar").checkin().joined, ["b"]);
    drop(editor);
    assert_eq!(work.checkin().refreshed, 1);
}

#[test]
fn the_pieces_that_a_crew_chose_against_leave_its_open_file() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    let (main, other) = (home(&depot), depot.create_branch("other", "main").unwrap());
    main.supersede(["a"], [("x", lot("x", "Ines", "wood"))]).unwrap();
    other.supersede(["a"], [("y", lot("y", "Ines", "wood"))]).unwrap();
    main.merge("other").unwrap();
    let work = Work::of(&depot, &Extent::default());
    let _editor = File::open(&work.path).unwrap();
    work.sql("UPDATE larch_conflicts SET larch_keep = larch_note LIKE '%x'").checkin();
    assert_eq!(work.texts("SELECT lot FROM work"), ["x"]);
}

#[test]
fn rows_and_columns_keep_their_places() {
    let (_dir, work) = six_lots();
    work.sql("ALTER TABLE work ADD note TEXT")
        .draw("z")
        .draw("y")
        .set("c", "lot", "x")
        .set("a", "note", "dog");
    let places = || {
        ["SELECT name FROM pragma_table_info('work')", "SELECT fid || lot FROM work"]
            .map(|query| work.texts(query))
    };
    let [mut columns, mut rows] = places();
    work.branch.put("g", lot("g", "Wen", "wood").replace("use", "area")).unwrap();
    work.checkin();
    columns.push("area".into());
    rows.push("9g".into());
    assert_eq!(places(), [columns, rows]);
}

#[test]
fn a_sides_number_is_never_given_to_another() {
    let (_dir, work) = six_lots();
    clash(&work, "d");
    let tick = format!(
        "UPDATE larch_conflicts SET larch_keep = 1 WHERE fid = {}",
        work.texts("SELECT fid || '' FROM larch_conflicts")[0]
    );
    clash(&work, "b");
    for resolved in [1, 0] {
        assert_eq!(work.sql(&tick).checkin().resolved, resolved);
        assert_eq!(work.texts("SELECT DISTINCT larch_key FROM larch_conflicts"), ["b"]);
    }
}

#[test]
fn every_difference_is_saved_or_refused() {
    for (statement, cause) in [
        ("ALTER TABLE work ADD Larch_trees INTEGER", "may not be called \"Larch_trees\""),
        ("UPDATE work SET larch_row = 'locked gate' WHERE lot = 'a'", "\"locked gate\""),
        ("UPDATE larch_conflicts SET use = 'farm'", "was edited in the layer larch_conflicts"),
        ("UPDATE larch_conflicts SET geom = NULL", "was edited in the layer larch_conflicts"),
        ("INSERT INTO larch_conflicts (lot) VALUES ('x')", "was added in the layer larch_conflicts"),
        ("ALTER TABLE larch_conflicts ADD note TEXT", "\"note\" was added"),
    ] {
        let (_dir, work) = six_lots();
        clash(&work, "b");
        work.sql(statement).is_refused(cause);
    }
    let (_dir, depot) = depot_with([
        ("a".into(), lot("a", "Ines", "wood").replace("\"wood\"", "2138")),
        ("b".into(), lot("b", "Ines", "wood")),
    ]);
    let done = Work::of(&depot, &Extent::default()).set("a", "use", "02138").checkin();
    assert_eq!(text(&done.saved, "a"), Some(lot("a", "Ines", "02138")));
}

#[test]
fn a_wal_file_is_never_overlooked() {
    let (dir, work) = six_lots();
    let editor = Connection::open(&work.path).unwrap();
    editor.execute_batch("PRAGMA journal_mode = WAL; DELETE FROM work WHERE lot = 'a'").unwrap();
    work.is_refused("this program has the GeoPackage open");
    let options =
        ReadOptions { key: Some("lot".into()), layer: Some("work".into()), ..ReadOptions::default() };
    let streamed = files::read(File::open(&work.path).unwrap(), &options, dir.path());
    assert!(streamed.err().unwrap().to_string().contains("WAL mode"));
    drop(editor);
    assert_eq!(work.checkin().deleted, 1);
}

#[test]
fn a_file_in_wal_mode_is_read_where_nothing_can_be_made_beside_it() {
    let (dir, work) = six_lots();
    // No longer name is allowed, which stops root as a read-only disk would.
    let path = dir.path().join("?".repeat(255));
    std::fs::rename(&work.sql("PRAGMA journal_mode = WAL").path, &path).unwrap();
    let options =
        ReadOptions { key: Some("lot".into()), layer: Some("work".into()), ..ReadOptions::default() };
    assert_eq!(
        files::read_at(Some(&path), File::open(&path).unwrap(), &options, dir.path()).unwrap().rows,
        6
    );
}

#[test]
fn a_copy_that_shares_an_unsaved_edit_proves_nothing() {
    let (_dir, work) = six_lots();
    let _editor = File::open(&work.path).unwrap();
    work.branch.put("b", lot("b", "Wen", "wood")).unwrap();
    work.checkin();
    assert_eq!(work.set("b", "owner", "Omar").sql(&copy("b", "x")).checkin().joined, ["b"]);
    work.sql("UPDATE larch_conflicts SET larch_keep = owner = 'Wen'");
    let done = work.set("b", "owner", "Ada").checkin();
    assert_eq!((done.saved.conflict_count(), done.notes), (0, vec![]));
}

#[test]
fn renumbered_rows_keep_their_places_beside_a_new_column() {
    let (_dir, work) = six_lots();
    work.sql("ALTER TABLE work ADD note TEXT; UPDATE work SET lot = iif(fid = 1, 'b', 'a') WHERE fid < 3")
        .checkin();
    assert_eq!(work.texts("SELECT lot FROM work ORDER BY fid LIMIT 2"), ["b", "a"]);
}

#[test]
fn columns_change_only_once_the_file_is_closed() {
    let with_area = |key: &str, area| lot(key, "Ines", "wood").replace("\"wood\"", area);
    let (_dir, depot) = depot_with([("a".into(), with_area("a", "3"))]);
    let work = Work::of(&depot, &Extent::default());
    let editor = File::open(&work.path).unwrap();
    work.branch.put("b", with_area("b", "3.75")).unwrap();
    work.branch.put("c", with_area("c", "3").replace("use", "zone")).unwrap();
    let done = work.checkin();
    assert!(
        done.refreshed == 0 && done.notes.concat().contains("\"b\", \"c\" needs other columns"),
        "{done:?}"
    );
    drop(editor);
    assert_eq!(work.checkin().refreshed, 2);
}
