//! Old frames, copies and exports change or delete a record only with proof that their writer saw it.
#![allow(clippy::unwrap_used)]

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larchdb::files::{
    self, CheckedIn, CheckinOptions, ExportOptions, Extent, Format, IfStale, Import, ImportOptions,
    ReadOptions,
};
use larchdb::{Edit, KeyRange, Replica};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::files::a_working_copy_saves_just_its_edits::{
    Work, cells, counts, depot_with, lot, lots_in, six_lots,
};
use crate::support::*;

impl Work {
    /// It also serves as a script's frame, whose rows are [written back](Work::write).
    pub fn copied(&self, name: &str) -> Work {
        let path = self.path.with_extension(name);
        std::fs::copy(&self.path, &path).unwrap();
        Work { branch: self.branch.clone(), path }
    }

    /// As geopandas does, which drops the table with its triggers.
    pub fn write(&self, frame: &Work) -> &Work {
        self.sql(&format!(
            "ATTACH '{}' AS frame; DROP TRIGGER IF EXISTS main.larch_delete; DELETE FROM main.work;
             INSERT INTO main.work SELECT * FROM frame.work",
            frame.path.display()
        ))
    }

    pub fn draw(&self, key: &str) -> &Work {
        self.sql(&format!("INSERT INTO work (lot, owner, use) VALUES ('{key}', 'Ines', 'wood')"))
    }

    pub fn set(&self, key: &str, field: &str, text: &str) -> &Work {
        self.sql(&format!("UPDATE work SET {field} = '{text}' WHERE lot = '{key}'"))
    }

    pub fn erase(&self, key: &str) -> &Work {
        self.sql(&format!("DELETE FROM work WHERE lot = '{key}'"))
    }

    pub fn force(&self) -> CheckedIn {
        self.try_checkin(CheckinOptions { force: true, dry_run: false }).unwrap()
    }

    /// Forces a check-in that is refused only because the rewritten layer lacks `key`.
    #[track_caller]
    pub fn confirm_deleting(&self, key: &str) -> CheckedIn {
        let refusal = self.try_checkin(CheckinOptions::default()).unwrap_err().to_string();
        assert!(
            refusal.contains(&format!("again without {key:?}")) && refusal.lines().count() == 1,
            "{refusal}"
        );
        self.force()
    }

    /// Leaves the branch and the file as a kill between the save and the refresh does.
    pub fn checkin_cut_short(&self) -> CheckedIn {
        self.sql("CREATE TRIGGER cut BEFORE UPDATE OF until ON gpkg_larch_bases BEGIN SELECT raise(FAIL, 'cut'); END");
        let done = self.force();
        self.sql("DROP TRIGGER cut");
        done
    }

    fn keys(&self) -> String {
        states(&self.branch.snapshot().unwrap()).keys().map(|key| String::from_utf8_lossy(key)).join(" ")
    }
}

pub fn fleet_with(keys: impl IntoIterator<Item = impl ToString>) -> Fleet {
    let (fleet, keys) = (Fleet::with_keys(0), keys.into_iter().map(|key| key.to_string()));
    home(&fleet.depot).save(keys.map(|key| Edit::put(key.clone(), lot(&key, "Ines", "wood")))).unwrap();
    fleet
}

#[test]
fn rows_of_unknown_age_are_refused_or_make_conflicts() {
    for labels in ["", "UPDATE work SET larch_row = NULL", "ALTER TABLE work DROP COLUMN larch_row"] {
        let (_dir, work) = six_lots();
        let frame = work.copied("frame");
        work.branch
            .save([
                Edit::put("b", lot("b", "Wen", "wood")),
                Edit::delete("d"),
                Edit::put("g", lot("g", "Wen", "wood")),
            ])
            .unwrap();
        work.checkin();
        if labels.is_empty() {
            std::fs::remove_file(&work.path).unwrap();
            files::checkout(&work.branch, &work.path, &Extent::default(), |_| ()).unwrap();
        }
        work.write(&frame).sql(labels).is_refused("how old the rows for \"b\", \"d\"");
        let done = work.force();
        assert_eq!(done.joined, ["b", "d", "g"][..if labels.is_empty() { 3 } else { 2 }]);
        assert_eq!(done.saved.conflict_count(), done.joined.len() as u64);
    }
}

#[test]
fn a_row_of_one_copy_is_not_taken_for_a_row_of_another() {
    let (_dir, work) = six_lots();
    let other = work.copied("copy");
    for (file, owner) in [(&other, "Omar"), (&work, "Wen")] {
        file.branch.put("b", lot("b", owner, "wood")).unwrap();
        file.checkin();
    }
    work.write(&other).is_refused("how old the rows for \"b\" are");
}

#[test]
fn a_frame_deletes_no_feature_that_it_never_had() {
    for keys in [&[][..], &["a", "b", "c", "d", "e", "f"]] {
        let (_dir, depot) = depot_with(keys.iter().map(|&key| (key.into(), lot(key, "Ines", "wood"))));
        let work = Work::of(&depot, &Extent { key: Some("lot".into()), ..Extent::default() });
        if keys.is_empty() {
            work.sql(
                &["lot", "owner", "use"].map(|name| format!("ALTER TABLE work ADD {name} TEXT;")).concat(),
            );
        }
        let frame = work.copied("frame");
        work.branch.put("cc", lot("cc", "Wen", "pond")).unwrap();
        work.checkin();
        frame.erase("a").erase("f").sql("INSERT INTO work (lot) VALUES ('x')");
        for (field, cell) in [("use", "farm"), ("owner", "Omar")] {
            let done = work.write(frame.set("x", field, cell)).force();
            assert!(done.joined.is_empty() && done.notes.concat().contains("\"cc\""), "{done:?}");
            assert_eq!(work.keys(), if keys.is_empty() { "cc x" } else { "b c cc d e x" });
            assert_eq!(work.texts(&format!("SELECT {field} FROM work WHERE lot = 'x'")), [cell]);
        }
    }
}

#[test]
fn a_frame_that_lacks_edits_made_in_place_keeps_both_sides() {
    let (_dir, work) = six_lots();
    let frame = work.copied("frame");
    work.set("b", "owner", "Wen").set("c", "owner", "Wen").erase("d").draw("g").checkin();
    let done = work.write(frame.set("c", "owner", "Omar")).checkin();
    assert_eq!(
        (done.saved.conflict_count(), &done.joined[..]),
        (4, &["b", "c", "d", "g"].map(Into::into)[..])
    );
    let sides = ["Ines", "Wen"].map(|owner| Some(lot("b", owner, "wood").into()));
    assert_eq!(states(&done.saved)[&b"b"[..]], sides);
    assert_eq!(counts(&work.write(&frame).checkin())[..3], [0; 3]);
}

#[test]
fn a_second_frame_replaces_no_cell_of_the_first() {
    let (_dir, work) = six_lots();
    let (first, second) = (work.copied("first"), work.copied("second"));
    work.write(first.set("b", "owner", "Wen").set("c", "owner", "Wen")).checkin();
    assert_eq!(work.write(second.set("b", "owner", "Omar")).checkin().joined, ["b", "c"]);
}

#[test]
fn a_second_frame_that_changes_all_that_the_first_changed_keeps_both_sides() {
    let edits: [fn(&Work) -> &Work; 3] =
        [|it| it.set("b", "owner", "Omar"), |it| it.erase("b"), |it| it.set("b", "lot", "x")];
    for edit in edits {
        let (_dir, work) = six_lots();
        let (first, second) = (work.copied("first"), work.copied("second"));
        work.write(first.set("b", "owner", "Wen")).checkin();
        let done = work.write(edit(&second)).checkin();
        assert_eq!(done.joined, ["b"]);
        assert!(states(&done.saved)[&b"b"[..]].contains(&Some(lot("b", "Wen", "wood").into())));
    }
}

#[test]
fn a_second_frame_loses_no_edit_of_a_renumbered_lot() {
    for number in ["b", "x", "y"] {
        let (_dir, work) = six_lots();
        let (first, second) = (work.copied("first"), work.copied("second"));
        work.write(first.set("b", "owner", "Wen").set("b", "lot", "x")).checkin();
        let done = work.write(second.set("b", "lot", number)).checkin();
        assert!(done.joined.contains(&"x".into()), "{number}");
        assert!(states(&done.saved)[&b"x"[..]].contains(&Some(lot("x", "Wen", "wood").into())));
    }
}

#[test]
fn a_second_frames_new_feature_replaces_none_of_the_firsts() {
    for (outline, number) in ["geom", "NULL"].into_iter().cartesian_product(["x", "y"]) {
        let (_dir, work) = six_lots();
        let frames = [(work.copied("first"), "x", "Wen"), (work.copied("second"), number, "Omar")];
        let [_, done] = frames.map(|(frame, key, owner)| {
            let add = format!("INSERT INTO work (geom, lot, owner, use) SELECT {outline}, '{key}', '{owner}', use FROM work LIMIT 1");
            work.write(frame.sql(&add)).checkin()
        });
        assert_eq!(done.joined, ["x"]);
        assert!(states(&done.saved)[&b"x"[..]].iter().flatten().any(|side| cells(side)[0] == "Wen"));
    }
}

#[test]
fn an_edit_does_not_pass_to_the_lot_that_takes_its_key() {
    let (_dir, depot) = depot_with(["a", "b", "c"].map(|key| (key.into(), lot(key, "Ines", &key.repeat(2)))));
    let work = Work::of(&depot, &Extent::default());
    work.branch.put("b", lot("b", "Omar", "bb")).unwrap();
    depot.set_merges_fields(true).unwrap();
    work.set("b", "lot", "x").set("a", "lot", "b");
    let sides = [lot("b", "Ines", "aa"), lot("b", "Omar", "bb")].map(|side| Some(side.into()));
    assert_eq!(states(&work.checkin().saved)[&b"b"[..]], sides);
}

#[test]
fn a_frame_goes_on_editing_a_lot_that_it_renumbered() {
    let (_dir, work) = six_lots();
    let frame = work.copied("frame");
    work.write(frame.set("b", "lot", "x")).checkin();
    let done = work.write(frame.set("x", "owner", "Wen")).checkin();
    assert_eq!(states(&done.saved)[&b"x"[..]], [Some(lot("x", "Wen", "wood").into())]);
}

#[test]
fn so_it_does_if_the_number_had_been_anothers() {
    let (_dir, work) = six_lots();
    let frame = work.copied("frame");
    work.write(frame.set("b", "lot", "x").sql("UPDATE work SET lot = 'b', geom = NULL WHERE lot = 'a'"))
        .checkin();
    let stored = || text(&work.branch.snapshot().unwrap(), "b").unwrap();
    work.branch.put("b", stored().replace("wood", "farm")).unwrap();
    let done = work.write(frame.set("b", "owner", "Wen")).checkin();
    assert!(done.joined.is_empty() && done.notes.is_empty(), "{done:?}");
    assert_eq!(cells(stored().as_bytes()), ["Wen", "farm"]);
}

#[test]
fn a_frame_renames_a_feature_only_with_its_edits() {
    for has_the_edit in [false, true] {
        let (_dir, work) = six_lots();
        let frames = [work.copied("old"), work.set("b", "owner", "Wen").copied("new")];
        work.checkin();
        let done = work.write(frames[usize::from(has_the_edit)].set("b", "lot", "x")).checkin();
        assert_eq!(done.joined.is_empty(), has_the_edit);
    }
}

#[test]
fn an_edit_that_is_taken_back_after_a_lost_answer_is_a_side() {
    for usage in ["wood", "farm"] {
        let (_dir, work) = six_lots();
        work.set("b", "owner", "Typo").set("b", "use", usage).copied("sent").checkin();
        let done = work.set("b", "owner", "Ines").checkin();
        let sides = ["Ines", "Typo"].map(|owner| Some(lot("b", owner, usage).into()));
        assert_eq!(states(&done.saved)[&b"b"[..]], sides);
        assert_eq!(done.joined, ["b"]);
    }
}

#[test]
fn an_edit_that_is_taken_back_after_a_lost_answer_is_a_side_elsewhere_too() {
    for usage in ["wood", "farm"] {
        let fleet = fleet_with(["a", "b"]);
        let (van, work) = (fleet.van("van-1"), Work::of(&fleet.depot, &Extent::default()));
        work.set("b", "owner", "Typo").set("b", "use", usage).copied("sent").checkin();
        fleet.sync(&van);
        let done = Work { branch: home(&van), ..work }.set("b", "owner", "Ines").checkin();
        assert_eq!(done.joined, ["b"], "the typo stands alone");
        let sides = ["Ines", "Typo"].map(|owner| Some(lot("b", owner, usage).into()));
        assert_eq!(states(&done.saved)[&b"b"[..]], sides);
    }
}

#[test]
fn a_sequence_holds_no_projected_feature_and_deletes_none() {
    let crs = r#"{"crs":{"properties":{"name":"EPSG:27700"},"type":"name"},"#;
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood").replacen('{', crs, 1))]);
    let main = depot.branch("main").unwrap();
    for format in [Format::GeoJsonLines, Format::GeoJsonSeq] {
        let mut options = ExportOptions { format, range: KeyRange::prefix(b"a"), name: None };
        let refusal = depot.export("main", &options, Vec::new(), |_| ()).unwrap_err();
        assert!(refusal.to_string().contains("not in WGS 84"), "{refusal}");

        main.put("b", lot("b", "Ines", "wood")).unwrap();
        options.range = KeyRange::ALL;
        let mut text = Vec::new();
        assert_eq!(depot.export("main", &options, &mut text, |_| ()).unwrap().left_out[0].key, "a");
        let by_lot = ReadOptions { key: Some("lot".into()), ..ReadOptions::default() };
        let file = files::read(&text[..], &by_lot, depot.dir()).unwrap();
        assert!(main.import_file(file, true, || Ok(())).unwrap().counts.is_idle());
    }
}

#[test]
fn a_pasted_row_is_kept_and_dates_no_other_edit() {
    let (_dir, work) = six_lots();
    let clipboard = work.copied("clipboard");
    let paste = |key| {
        let path = clipboard.path.display();
        work.sql(&format!(
            "ATTACH '{path}' AS old; INSERT INTO main.work SELECT * FROM old.work WHERE lot = '{key}'"
        ))
    };
    work.erase("a").erase("d").draw("g").set("b", "owner", "Wen").checkin();
    clipboard.set("a", "lot", "x");
    let done = paste("x").erase("g").erase("b").checkin();
    assert_eq!((counts(&done), done.joined.len()), ([1, 0, 2, 0], 0));
    work.branch.put("h", lot("h", "Wen", "wood")).unwrap();
    work.checkin();
    assert_eq!(paste("d").erase("h").checkin().joined, ["d", "h"]);
}

#[test]
fn an_emptied_layer_takes_no_old_rows_for_new() {
    let (_dir, work) = six_lots();
    work.branch.put("b", lot("b", "Wen", "wood")).unwrap();
    work.checkin();
    work.sql("DELETE FROM work WHERE true");
    ["a", "b", "c", "d", "e", "f"]
        .iter()
        .fold(&work, |work, key| work.draw(key))
        .is_refused("how old the rows");
}

#[test]
fn other_work_does_not_pass_for_the_check_in_that_a_branch_lacks() {
    let fleet = fleet_with(["a", "b"]);
    let (work, trial) =
        (Work::of(&fleet.depot, &Extent::default()), fleet.depot.create_branch("trial", "main").unwrap());
    work.set("a", "owner", "Typo").checkin();
    trial.put("b", lot("b", "Wen", "wood")).unwrap();
    trial.commit("").unwrap();
    Work { branch: trial, ..work }.set("a", "owner", "Ines").is_refused("may not have yet");
}

#[test]
fn a_join_supersedes_no_later_work_on_either_parent() {
    let fleet = fleet_with(["a", "b"]);
    let (main, exported) = (home(&fleet.depot), export(&fleet.depot, None));
    let join =
        |text: &str| files::supersede(&main, &["a".into(), "b".into()], read(&fleet.depot, text, "lot"));
    let joined = exported.lines().next().unwrap().replace("\"a\"", "\"ab\"");
    main.put("b", lot("b", "Wen", "wood")).unwrap();
    assert!(join(&joined).unwrap_err().to_string().contains("\"b\" has changed"));
    assert!(
        join(&joined.replace("larch_base", "larch_row")).unwrap_err().to_string().contains("working copy")
    );
    main.put("b", lot("b", "Ines", "wood")).unwrap();
    join(&joined).unwrap();
}

#[test]
fn a_frame_that_lacks_another_frames_edits_makes_conflicts() {
    let (_dir, work) = six_lots();
    let (first, second) = (work.copied("first"), work.copied("second"));
    work.write(first.set("b", "owner", "Wen").erase("d").draw("g")).confirm_deleting("d");
    let done = work.write(&second).checkin();
    assert_eq!((done.saved.conflict_count(), done.joined), (3, vec!["b".into(), "d".into(), "g".into()]));
}

#[test]
fn a_feature_that_an_old_frame_added_can_be_renamed_after_a_kill() {
    for is_by_the_frame in [false, true] {
        let (_dir, work) = six_lots();
        let frame = work.copied("frame");
        work.branch.delete("b").unwrap();
        work.checkin();
        assert!(work.write(frame.draw("x")).checkin_cut_short().notes.concat().contains("not up to date"));
        match is_by_the_frame {
            true => work.write(frame.set("x", "lot", "y")).confirm_deleting("x"),
            false => work.set("x", "lot", "y").checkin(),
        };
        // The frame's row never got a label, so nothing ties it to the old key.
        assert_eq!(
            work.keys(),
            if is_by_the_frame { "a c d e f y" } else { "a c d e f x\u{1}lineage y y\u{1}lineage" }
        );
    }
}

#[test]
fn a_copy_that_was_made_after_a_kill_undoes_no_correction() {
    for is_original_first in [true, false] {
        let fleet = fleet_with(["a", "b", "c"]);
        let van = fleet.van("van-1");
        let work = Work::of(&van, &Extent::default());
        work.set("a", "use", "farm").checkin_cut_short();
        let other = Work { branch: home(&fleet.depot), ..work.set("b", "owner", "typo").copied("copy") };
        let (first, second) = if is_original_first { (&work, &other) } else { (&other, &work) };
        first.checkin();
        fleet.sync(&van);
        home(&fleet.depot).put("b", lot("b", "Ines", "wood")).unwrap();
        fleet.sync(&van);
        assert_eq!(second.checkin().joined, ["b"]);
    }
}

#[test]
fn a_replica_that_is_behind_the_file_drops_no_correction() {
    for is_merged in [true, false] {
        let fleet = fleet_with(["a", "b", "c"]);
        let (ahead, behind) = (fleet.van("van-1"), fleet.van("van-2"));
        home(&ahead).save(["b", "x"].map(|key| Edit::put(key, lot(key, "typo", "wood")))).unwrap();
        is_merged.then(|| fleet.sync(&ahead));
        let work = Work { branch: home(&behind), ..Work::of(&ahead, &Extent::default()) };
        work.set("b", "owner", "Ines")
            .set("b", "use", "farm")
            .erase("x")
            .is_refused("shows work on \"b\", \"x\"");
        fleet.sync(&ahead);
        fleet.sync(&behind);
        assert_eq!(text(&work.checkin().saved, "b"), Some(lot("b", "Ines", "farm")));
        assert_eq!(work.keys(), "a b c");
    }
}

#[test]
fn an_edit_that_is_taken_back_after_a_kill_is_not_dropped_elsewhere() {
    let fleet = fleet_with(["a", "b"]);
    let work = Work::of(&fleet.van("van-1"), &Extent::default());
    work.set("a", "owner", "typo").checkin_cut_short();
    Work { branch: home(&fleet.depot), ..work.set("a", "owner", "Ines").copied("copy") }
        .is_refused("of van-1 was cut short");
    assert_eq!(text(&work.checkin().saved, "a"), Some(lot("a", "Ines", "wood")));
}

#[test]
fn a_file_that_is_sent_again_is_not_told_to_double_its_new_feature() {
    let (_dir, work) = six_lots();
    work.draw("x").copied("sent").checkin();
    work.branch.put("x", lot("x", "Wen", "wood")).unwrap();
    assert_eq!(work.checkin().joined, ["x"]);
}

#[test]
fn word_of_a_large_check_in_covers_its_keys_and_spares_others() {
    for (count, spared) in [(65, "fid % 2 = 1"), (4001, "fid > 8002")] {
        let fleet = fleet_with((0..2 * count + 9).map(key));
        let (van, work) = (fleet.van("van-1"), Work::of(&fleet.depot, &Extent::default()));
        work.sql(&format!("UPDATE work SET owner = 'typo' WHERE fid % 2 = 0 AND fid <= 2 * {count}"));
        let other = Work { branch: home(&van), ..work.copied("copy") };
        work.checkin();
        let corrected = (0..count).map(|n| key(2 * n + 1)).collect_vec();
        work.branch
            .save(corrected.iter().map(|key| Edit::put(key.clone(), lot(key, "Ines", "wood"))))
            .unwrap();
        fleet.sync(&van);
        assert!(
            other.sql(&format!("UPDATE work SET use = 'farm' WHERE {spared}")).checkin().joined == corrected
        );
    }
}

#[test]
fn a_trial_branchs_file_goes_to_no_other_branch_unasked() {
    let (dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    let (trial, path) = (depot.create_branch("trial", "main").unwrap(), dir.path().join("work.gpkg"));
    files::checkout(&trial, &path, &Extent::default(), |_| ()).unwrap();
    let work = Work { branch: home(&depot), path };
    work.set("a", "use", "risky").is_refused("of the branch trial");
    assert_eq!(Work { branch: trial, ..work.copied("copy") }.checkin().changed, 1);
    assert_eq!((work.force().changed, work.set("a", "use", "farm").checkin().changed), (1, 1));
}

#[test]
fn new_rows_excuse_only_the_deletions_that_they_succeed() {
    let (_dir, work) = six_lots();
    assert_eq!(work.sql("UPDATE work SET lot = lot || '2'").checkin().deleted, 6);
    work.sql("DELETE FROM work");
    (0..6).for_each(|key| _ = work.draw(&key.to_string()));
    work.is_refused("most of the working copy's features are gone");
    assert_eq!(work.sql("UPDATE work SET larch_parents = 'a2,b2,c2,d2,e2,f2'").checkin().deleted, 6);
}

#[test]
fn a_layer_that_was_only_partly_written_deletes_nothing() {
    for (lacking, named) in [(1001, "1001 of its features".into()), (1, format!("{:?}", key(2099)))] {
        let (_dir, depot) = depot_with((0..2100).map(|n| (key(n), lot(&key(n), "Ines", "wood"))));
        let work = Work::of(&depot, &Extent::default());
        work.write(work.copied("frame").sql(&format!("DELETE FROM work WHERE fid > 2100 - {lacking}")));
        work.is_refused(&format!("without {named}"));
    }
}

pub fn read(replica: &Replica, text: &str, key: &str) -> Import {
    files::read(
        text.as_bytes(),
        &ReadOptions { key: Some(key.into()), ..ReadOptions::default() },
        replica.dir(),
    )
    .unwrap()
}

pub fn export(replica: &Replica, area: Option<&str>) -> String {
    let (options, mut text) =
        (ExportOptions { format: Format::GeoJsonLines, range: KeyRange::ALL, name: None }, Vec::new());
    replica
        .export_within(
            replica.default_branch(),
            &options,
            area.map(|it| it.parse().unwrap()),
            &mut text,
            drop,
        )
        .unwrap();
    String::from_utf8(text).unwrap()
}

fn replace_with(replica: &Replica, file: Import, if_stale: IfStale) -> larchdb::Result<String> {
    let options = ImportOptions { replace: Some(KeyRange::ALL), if_stale, ..ImportOptions::default() };
    let saved = home(replica).import_with(file, &options, || Ok(()))?.saved;
    Ok(states(&saved).keys().map(|key| String::from_utf8_lossy(key)).join(" "))
}

#[test]
fn the_rows_of_a_scan_undo_no_later_work() {
    let (dir, depot) = depot_with([("a".into(), "wrong".into()), ("b".into(), "demolished".into())]);
    let mut scan = Vec::new();
    for (key, value) in home(&depot).snapshot().unwrap().range(KeyRange::ALL).map(Result::unwrap) {
        larchdb::rows::entry_row(&key, Some(&value), false).write_line(&mut scan);
    }
    home(&depot).save([Edit::put("a", "corrected"), Edit::delete("b")]).unwrap();
    let file = files::read(&scan[..], &ReadOptions::default(), dir.path()).unwrap();
    let refusal = home(&depot).import_file(file, false, || Ok(())).unwrap_err().to_string();
    assert!(refusal.contains("meant to change 2 of the stored keys"), "{refusal}");
}

#[test]
fn pieces_of_an_old_export_supersede_no_correction() {
    for piece in ["\"a\"", "\"a1\""] {
        let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
        let split = |text: &str| {
            files::supersede(
                &home(&depot),
                &["a".into()],
                read(&depot, &text.replace("\"a\"", piece).replace("1.50", "1"), "lot"),
            )
        };
        let old = export(&depot, None);
        home(&depot).put("a", lot("a", "Wen", "wood")).unwrap();
        assert!(split(&old).unwrap_err().to_string().contains("\"a\" has changed since"));
        split(&export(&depot, None)).unwrap();
    }
}

#[test]
fn a_split_fills_in_its_fields_from_the_version_that_it_is_saved_on() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "0", "wood"))]);
    let add_one = |save: &mut larchdb::Transaction| -> larchdb::Result<()> {
        let [count, usage] = cells(&save.get("a")?.unwrap());
        save.put("a", lot("a", &(count.parse::<u32>().unwrap() + 1).to_string(), &usage));
        Ok(())
    };
    let mut added = 0;
    std::thread::scope(|scope| {
        let split = |n| {
            files::supersede(
                &home(&depot),
                &["a".into()],
                read(&depot, &format!("lot,use\na,u{n}\na{n},wood\n"), "lot"),
            )
        };
        let splits = scope.spawn(move || (0..20).for_each(|n| drop(split(n).unwrap())));
        while !splits.is_finished() {
            home(&depot).transaction(add_one).unwrap();
            added += 1;
        }
    });
    assert_eq!(cells(&home(&depot).snapshot().unwrap().get("a").unwrap().unwrap())[0], added.to_string());
}

#[test]
fn no_option_lets_an_export_of_a_box_delete_outside_it() {
    for if_stale in [IfStale::KeepMine, IfStale::Overwrite] {
        let fleet = fleet_with(["a", "b", "c", "d"]);
        home(&fleet.depot).put("far", lot("far", "Ines", "wood").replace("1.50", "9")).unwrap();
        let van = fleet.van("van-1");
        let text = export(&van, Some("0,0,3,3")).lines().skip(1).join("\n");
        let import = |replica, if_stale| replace_with(replica, read(replica, &text, "lot"), if_stale);
        assert!(import(&fleet.depot, IfStale::MergeIfSure).unwrap_err().to_string().contains("of a box"));
        assert_eq!(import(&fleet.depot, if_stale).unwrap(), "a b c d far");
        assert_eq!(import(&van, if_stale).unwrap(), "b c d far");
    }
}

#[test]
fn a_new_edition_deletes_only_keys_that_its_pattern_can_make() {
    let (_dir, depot) = depot_with(
        ["lot/a", "lot/b", "lot/c", "lot/d", "road/e"]
            .map(|key| (key.into(), lot(&key[key.len() - 1..], "Ines", "wood"))),
    );
    let file = read(&depot, &["a", "b", "c"].map(|key| lot(key, "Ines", "wood")).join("\n"), "lot/{lot}");
    assert_eq!(replace_with(&depot, file, IfStale::Overwrite).unwrap(), "lot/a lot/b lot/c road/e");
}

#[test]
fn a_new_edition_spares_the_records_under_its_own() {
    let stored = [("lot/a", "a"), ("lot/a/visit/9", "a"), ("lot/b", "b"), ("lot/c/2", "c/2")];
    let (_dir, depot) = depot_with(stored.map(|(key, id)| (key.into(), lot(id, "Ines", "wood"))));
    let file = read(&depot, &["a", "b"].map(|key| lot(key, "Ines", "wood")).join("\n"), "lot/{lot}");
    assert_eq!(replace_with(&depot, file, IfStale::Overwrite).unwrap(), "lot/a lot/a/visit/9 lot/b");
}

/// Every text is written once. It may go only if somebody who had it before them replaced it, or deleted its lot.
#[derive(Default)]
struct Deeds {
    standing: BTreeSet<(String, String)>,
    /// Texts that were replaced, which may come back only as one side of a conflict.
    replaced: BTreeSet<(String, String)>,
    deleted: BTreeSet<String>,
}

impl Deeds {
    fn edit(&mut self, file: &Work, random: &mut ChaCha8Rng, new: String) {
        let (key, old) = lots_in(file).into_iter().choose(random).unwrap();
        match random.random_range(0..6) {
            0 => {
                file.erase(&key);
                self.replaced.extend(old.map(|text| (key.clone(), text)));
                self.deleted.insert(key);
            }
            1 => {
                file.draw(&new);
                self.standing.insert((new, "Ines".into()));
            }
            field => {
                file.set(&key, ["owner", "use"][field % 2], &new);
                self.replaced.insert((key.clone(), old[field % 2].clone()));
                self.standing.insert((key, new));
            }
        }
    }

    fn check(&self, done: &CheckedIn, story: &str) {
        let all = states(&done.saved)
            .into_iter()
            .map(|(key, sides)| (String::from_utf8(key.into()).unwrap(), sides));
        let all = BTreeMap::from_iter(all);
        let has = |(key, text): &(String, String)| {
            all.get(key).into_iter().flatten().flatten().any(|side| cells(side).contains(text))
        };
        let is_settled = |key: &String| all.get(key).is_some_and(|sides| sides.len() == 1);
        assert_eq!(self.standing.difference(&self.replaced).find(|cell| !has(cell)), None, "lost: {story}");
        assert_eq!(self.replaced.iter().find(|cell| has(cell) && is_settled(&cell.0)), None, "back: {story}");
        assert_eq!(self.deleted.iter().find(|key| is_settled(key)), None, "revived: {story}");
    }
}

#[test]
fn two_editors_another_crew_copies_and_kills_lose_nothing() {
    for seed in 0..40 {
        let (_dir, depot) = depot_with((0..12).map(|n| (key(n), lot(&key(n), "Ines", "wood"))));
        let (work, mut random) = (Work::of(&depot, &Extent::default()), ChaCha8Rng::seed_from_u64(seed));
        let (mut frame, theirs) = (work.copied("frame"), work.copied("theirs"));
        let (mut deeds, mut story) = (Deeds::default(), format!("seed {seed}:"));
        for step in 0..16 {
            let (who, ending, new) =
                (random.random_range(0..7), random.random_range(0..5), format!("n{step}"));
            let file = if who < 2 { &theirs } else { &work };
            if who == 6 {
                frame = work.copied("frame");
            }
            deeds.edit(if who < 4 { file } else { &frame }, &mut random, new);
            (who >= 4).then(|| work.write(&frame));
            story += &format!(" {who}/{ending}");
            let done = match ending {
                0 => file.checkin_cut_short(),
                1 => [file.copied("spare").force(), file.force()][1].clone(),
                _ => file.force(),
            };
            deeds.check(&done, &story);
        }
    }
}

#[test]
fn several_frames_of_any_age_lose_nothing() {
    for seed in 0..std::env::var("END_SEED").map_or(40, |end| end.parse().unwrap()) {
        let (_dir, depot) = depot_with((0..9).map(|n| (key(n), lot(&key(n), "Ines", "wood"))));
        let (work, mut random) = (Work::of(&depot, &Extent::default()), ChaCha8Rng::seed_from_u64(seed));
        let names = ["first", "second", "third"];
        let frames = names.map(|name| work.copied(name));
        let (mut deeds, mut story) = (Deeds::default(), format!("seed {seed}:"));
        for step in 0..8 {
            let (who, reads_again) = (random.random_range(0..4), random.random_ratio(1, 4));
            let frame = frames.get(who).inspect(|_| _ = reads_again.then(|| work.copied(names[who])));
            deeds.edit(frame.unwrap_or(&work), &mut random, format!("n{step}"));
            frame.inspect(|frame| _ = work.write(frame));
            story += &format!("\n{who}/{reads_again}: {:?}", lots_in(&work));
            deeds.check(&work.force(), &story);
        }
    }
}

#[test]
fn an_export_marks_a_guess() {
    let fleet = fleet_with(["a", "b"]);
    let van = fleet.van("van-1");
    home(&van).put("a", lot("a", "Wen", "wood")).unwrap();
    let commit = home(&van).commit("").unwrap().unwrap();
    fleet.sync(&van);
    home(&van).revert(&commit.short()).unwrap();
    assert_eq!(
        export(&van, None).lines().map(|line| line.contains("provisional")).collect_vec(),
        [true, false]
    );
}

#[test]
fn a_record_that_stops_being_a_feature_is_named_as_it_leaves_the_file() {
    let (_dir, work) = six_lots();
    work.branch.put("b", r#"{"owner":"Omar"}"#).unwrap();
    let notes = work.checkin().notes;
    assert!(notes.iter().exactly_one().unwrap().contains(r#""b", since that is not a GeoJSON"#), "{notes:?}");
    let again = work.checkin();
    assert!(again.notes.is_empty() && text(&again.saved, "b").is_some(), "{again:?}");
}

#[test]
fn an_import_names_what_it_drops_of_a_geopackage() {
    let (dir, work) = six_lots();
    work.sql(
        "CREATE TABLE trees (fid INTEGER PRIMARY KEY NOT NULL, tag TEXT NOT NULL UNIQUE, planted DATE, kind TEXT DEFAULT 'oak');
         INSERT INTO trees VALUES (1, 't1', '2020-01-02', 'ash');
         INSERT INTO gpkg_contents (table_name, data_type) VALUES ('trees', 'attributes');
         CREATE TABLE IF NOT EXISTS gpkg_data_columns (table_name, column_name, constraint_name);
         INSERT INTO gpkg_data_columns (table_name, column_name, constraint_name) VALUES ('trees', 'kind', 'kinds')",
    );
    let options =
        ReadOptions { key: Some("tag".into()), layer: Some("trees".into()), ..ReadOptions::default() };
    let notes =
        files::read(std::fs::File::open(&work.path).unwrap(), &options, dir.path()).unwrap().notes.concat();
    for dropped in [
        r#"date or time type of "planted""#,
        r#"NOT NULL of "tag";"#,
        r#"UNIQUE of "tag""#,
        r#"default of "kind""#,
        r#"pick-list or range of "kind""#,
    ] {
        assert!(notes.contains(dropped), "{notes}");
    }
}
