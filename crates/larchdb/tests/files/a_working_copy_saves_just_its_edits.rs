//! Working copies, edited through SQL as any program would. `checks/tests/test_working_copies.py` uses real programs.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::path::PathBuf;

use itertools::Itertools;
use larchdb::files::{
    self, CheckedIn, CheckinOptions, ExportOptions, Extent, Format, ImportOptions, ReadOptions,
};
use larchdb::{Branch, Choice, Edit, ErrorKind, KeyRange, LINEAGE_SUFFIX, Replica};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;

use crate::support::*;

pub struct Work {
    pub branch: Branch,
    pub path: PathBuf,
}

impl Work {
    pub fn of(replica: &Replica, extent: &Extent) -> Work {
        let (branch, path) = (home(replica), replica.dir().join("work.gpkg"));
        files::checkout(&branch, &path, extent, |_| ()).unwrap();
        Work { branch, path }
    }

    pub fn sql(&self, statements: &str) -> &Work {
        let file = Connection::open(&self.path).unwrap();
        file.execute_batch("PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF").unwrap();
        // The spatial index calls these. A check-in writes every touched row afresh.
        for name in ["ST_IsEmpty", "ST_MinX", "ST_MaxX", "ST_MinY", "ST_MaxY"] {
            file.create_scalar_function(name, 1, FunctionFlags::SQLITE_UTF8, |_| Ok(0)).unwrap();
        }
        file.execute_batch(statements).unwrap();
        self
    }

    pub fn texts(&self, query: &str) -> Vec<String> {
        let file = Connection::open(&self.path).unwrap();
        file.prepare(query).unwrap().query_map([], |row| row.get(0)).unwrap().try_collect().unwrap()
    }

    pub fn try_checkin(&self, options: CheckinOptions) -> larchdb::Result<CheckedIn> {
        files::checkin(&self.branch, &self.path, options, || Ok(()))
    }

    pub fn checkin(&self) -> CheckedIn {
        self.try_checkin(CheckinOptions::default()).unwrap()
    }

    #[track_caller]
    pub fn is_refused(&self, cause: &str) {
        let now = || (self.branch.snapshot().unwrap().stamp(), std::fs::read(&self.path).unwrap());
        let (before, error) = (now(), self.try_checkin(CheckinOptions::default()).unwrap_err());
        assert!(error.kind() == ErrorKind::Invalid && error.to_string().contains(cause), "{error}");
        assert!(now() == before, "{cause}");
    }
}

pub fn counts(done: &CheckedIn) -> [u64; 4] {
    [done.added, done.changed, done.deleted, done.refreshed]
}

pub fn lot(key: &str, owner: &str, usage: &str) -> String {
    format!(
        r#"{{"geometry":{{"coordinates":[1.50,2],"type":"Point"}},"properties":{{"lot":"{key}","owner":"{owner}","use":"{usage}"}},"type":"Feature"}}"#
    )
}

pub fn depot_with(values: impl IntoIterator<Item = (String, String)>) -> (tempfile::TempDir, Replica) {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    home(&depot).save(values.into_iter().map(|(key, value)| Edit::put(key, value))).unwrap();
    (dir, depot)
}

pub fn six_lots() -> (tempfile::TempDir, Work) {
    let (dir, depot) =
        depot_with(["a", "b", "c", "d", "e", "f"].map(|key| (key.into(), lot(key, "Ines", "wood"))));
    (dir, Work::of(&depot, &Extent::default()))
}

pub fn copy(from: &str, to: &str) -> String {
    format!(
        "INSERT INTO work (geom, lot, owner, use, larch_key, larch_row)
         SELECT geom, '{to}', owner, use, larch_key, larch_row FROM work WHERE lot = '{from}';"
    )
}

const AWKWARD: &str = r#"{"crs":{"properties":{"name":"EPSG:27700"},"type":"name"},"geometry":{"coordinates":[[[0.10,0],[5e5,0,7],[9,9]]],"type":"Polygon"},"id":7,"properties":{"":1,"Lot":"x","big":12345678901234567890123,"fid":"own","geom":true,"it\"s":null,"list":[1.50,{"a":"é"}],"lot":"a","n":1.50,"zip":"02138"},"type":"Feature"}"#;

#[test]
fn what_was_not_edited_keeps_its_bytes() {
    let spaced = AWKWARD.replace("\"a\",", "\"b\",").replace(',', ", ").replace('é', "\\u00e9");
    let (_dir, depot) =
        depot_with([("a", AWKWARD), ("b", &spaced), ("c", "no feature")].map(|(k, v)| (k.into(), v.into())));
    let work = Work::of(&depot, &Extent::default());
    assert_eq!(
        counts(&work.sql(r#"UPDATE work SET n = 1.5, list = '[ 1.50, {"a": "é"} ]'"#).checkin()),
        [0; 4]
    );
    let done = work
        .sql("UPDATE work SET _fid = 'new', _geom = 0, big = '5', zip = '7' WHERE larch_key = 'a'")
        .checkin();
    let edited =
        AWKWARD.replace("own", "new").replace("true", "false").replace("12345678901234567890123", "5");
    assert_eq!(text(&done.saved, "a"), Some(edited.replace("02138", "7")));
    assert_eq!(text(&done.saved, "b"), Some(spaced));
    let done = work
        .sql(
            "ALTER TABLE work DROP COLUMN zip; ALTER TABLE work RENAME TO other;
        UPDATE gpkg_contents SET table_name = 'other'; UPDATE gpkg_geometry_columns SET table_name = 'other'",
        )
        .checkin();
    assert_eq!((counts(&done), done.saved.len()), ([0; 4], 3));
    assert_eq!(work.texts("SELECT zip FROM other"), ["7", "02138"]);
}

#[test]
fn an_export_comes_back_with_just_its_edits() {
    let (dir, depot) = depot_with([("a".into(), AWKWARD.into())]);
    let work = Work { branch: home(&depot), path: dir.path().join("out") };
    let options = ExportOptions { format: Format::GeoPackage, range: KeyRange::ALL, name: None };
    depot.export("main", &options, std::fs::File::create(&work.path).unwrap(), |_| ()).unwrap();
    work.branch.put("a", AWKWARD.replace("02138", "02139")).unwrap();
    work.sql("UPDATE features SET _fid = 'new'");
    let options = ReadOptions { key: Some("lot".into()), ..ReadOptions::default() };
    let file = files::read(std::fs::File::open(&work.path).unwrap(), &options, dir.path()).unwrap();
    let done = work.branch.import_with(file, &ImportOptions::default(), || Ok(())).unwrap();
    assert_eq!(text(&done.saved, "a"), Some(AWKWARD.replace("02138", "02139").replace("own", "new")));
}

#[test]
fn a_bad_row_saves_nothing() {
    let geometry = |hex: &str| format!("UPDATE work SET geom = x'47500001E6100000{hex}' WHERE lot = 'b'");
    for (statement, cause) in [
        (copy("b", "b"), "both have the key \"b\""),
        (copy("b", "c"), "both have the key \"c\""),
        (copy("b", "x") + &copy("c", "x"), "both have the key \"x\""),
        (copy("b", "outside"), "\"outside\", which is taken"),
        (copy("b", " "), "has no key; fill in lot"),
        ("UPDATE work SET lot = 'c' WHERE lot = 'b'".into(), "both have the key \"c\""),
        ("UPDATE work SET owner = x'00' WHERE lot = 'b'".into(), "(\"b\"): \"owner\" holds bytes"),
        (geometry("0101000000000000000000F07F0000000000000000"), "not a finite number"),
        (geometry("0103000000010000000100000000000000000000000000000000000000"), "too few positions"),
        (geometry("0103000000FFFFFFFF"), "its geometry is broken"),
        ("DELETE FROM work WHERE lot > 'b'".into(), "add --force"),
        ("UPDATE gpkg_geometry_columns SET srs_id = -1".into(), "coordinate system"),
        ("DROP TABLE gpkg_larch_about".into(), "no working copy"),
    ] {
        for before in ["", "DROP TRIGGER larch_update;"] {
            let (_dir, work) = six_lots();
            work.branch.put("outside", "anything").unwrap();
            work.sql(&format!("{before} UPDATE work SET owner = 'Omar' WHERE lot = 'a'; {statement}"))
                .is_refused(cause);
        }
    }
    let ((_dir, work), (_other, elsewhere)) = (six_lots(), six_lots());
    assert!(files::checkout(&work.branch, &work.path, &Extent::default(), |_| ()).is_err());
    Work { branch: elsewhere.branch, ..work }.is_refused("another fleet");
}

#[test]
fn old_rows_that_a_script_writes_back_undo_nobodys_work() {
    for (triggers, owner) in ["", "DROP TRIGGER larch_delete;"].into_iter().cartesian_product(["Ines", "Wen"])
    {
        let (dir, work) = six_lots();
        std::fs::copy(&work.path, dir.path().join("held")).unwrap();
        work.branch
            .save([Edit::put("b", lot("b", owner, "wood")), Edit::put("bb", lot("bb", "Wen", "pond"))])
            .unwrap();
        work.checkin();
        // A second frame would write the same rows as the last pass, so that keeps both sides.
        for (pass, (usage, sides)) in [("farm", 1), ("farm", 1), ("quarry", 2)].into_iter().enumerate() {
            work.sql(&format!(
                "ATTACH '{}/held' AS held; UPDATE held.work SET use = '{usage}' WHERE lot = 'b';
                 DELETE FROM held.work WHERE lot = 'c'; {triggers}
                 DELETE FROM main.work; INSERT INTO main.work SELECT * FROM held.work",
                dir.path().display()
            ));
            let done = if pass == 0 { work.confirm_deleting("c") } else { work.checkin() };
            let expected = ["farm", "quarry"].map(|usage| Some(lot("b", owner, usage).into()));
            assert_eq!(states(&done.saved)[&b"b"[..]], expected[..sides]);
            assert_eq!(done.saved.conflict_count(), sides as u64 - 1);
            assert_eq!(work.texts("SELECT lot FROM work ORDER BY lot"), ["a", "b", "bb", "d", "e", "f"]);
        }
    }
}

#[test]
fn a_copy_of_the_file_undoes_no_correction() {
    let (_dir, work) = six_lots();
    work.sql("UPDATE work SET owner = 'typo' WHERE lot < 'c'; DELETE FROM work WHERE lot = 'c'")
        .sql(&copy("d", "x"));
    let other = Work { branch: work.branch.clone(), path: work.path.with_extension("copy") };
    std::fs::copy(&work.path, &other.path).unwrap();
    work.sql("UPDATE work SET owner = 'Omar' WHERE lot = 'e'").checkin();
    let put_back = |key| Edit::put(key, lot(key, "Ines", "wood"));
    work.branch.save([put_back("a"), put_back("c"), Edit::delete("x")]).unwrap();
    let done = other.sql("UPDATE work SET use = 'farm' WHERE lot = 'e'").checkin();
    assert_eq!((done.joined, done.saved.conflict_count()), (vec!["a".into(), "c".into(), "x".into()], 3));
    assert_eq!(text(&done.saved, "e"), Some(lot("e", "Omar", "farm")));
}

#[test]
fn a_copy_that_is_checked_in_elsewhere_undoes_no_correction() {
    for (is_other_replica, crew_corrects, busy_day) in [(true, false, 0), (true, true, 80), (false, true, 0)]
    {
        let fleet = Fleet::with_keys(0);
        let put_back = |key| Edit::put(key, lot(key, "Ines", "wood"));
        home(&fleet.depot).save(["a", "b", "c", "d"].map(put_back)).unwrap();
        let van = fleet.van("van-1");
        let work = Work::of(&van, &Extent::default());
        (0..busy_day)
            .for_each(|n| drop(work.sql(&format!("UPDATE work SET use = '{n}' WHERE lot = 'd'")).checkin()));
        work.sql("UPDATE work SET owner = 'typo' WHERE lot = 'a'; DELETE FROM work WHERE lot = 'b'");
        let path = work.path.with_extension("copy");
        std::fs::copy(&work.path, &path).unwrap();
        let early = van.create_branch("early", van.default_branch()).unwrap();
        work.checkin();
        (!crew_corrects).then(|| fleet.sync(&van));
        home(if crew_corrects { &van } else { &fleet.depot }).save(["a", "b"].map(put_back)).unwrap();
        fleet.sync(&van);
        early.merge("main").unwrap();
        let other = Work { branch: if is_other_replica { home(&fleet.depot) } else { early }, path };
        let done = other.sql("UPDATE work SET use = 'farm' WHERE lot = 'c'").checkin();
        assert_eq!((done.joined, done.saved.conflict_count()), (vec!["a".into(), "b".into()], 2));
        assert_eq!(text(&done.saved, "c"), Some(lot("c", "Ines", "farm")));
    }
}

#[test]
fn a_conflict_is_settled_only_as_the_file_showed_it() {
    let (_dir, work) = six_lots();
    work.branch.put("a", lot("a", "Wen", "wood")).unwrap();
    let other = Work { branch: work.branch.clone(), path: work.path.with_extension("copy") };
    std::fs::copy(&work.path, &other.path).unwrap();
    assert_eq!(work.sql("UPDATE work SET owner = 'Omar' WHERE lot = 'a'").checkin().joined, ["a"]);
    work.sql("UPDATE larch_conflicts SET larch_keep = 1").is_refused("two sides");
    other.sql("DELETE FROM work WHERE lot = 'a'").checkin();
    let choose = "UPDATE larch_conflicts SET larch_keep = owner IS 'Omar';";
    assert_eq!(work.sql(choose).checkin().resolved, 0);
    assert_eq!(
        work.texts("SELECT ifnull(owner, larch_note) FROM larch_conflicts"),
        ["deleted", "Omar", "Wen"]
    );
    let done = work.sql(choose).sql("UPDATE work SET use = 'farm' WHERE lot = 'a'").checkin();
    assert_eq!((text(&done.saved, "a"), done.saved.conflict_count()), (Some(lot("a", "Omar", "farm")), 0));
    assert_eq!(work.texts("SELECT table_name FROM gpkg_contents"), ["work"]);
}

#[test]
fn a_feature_outside_the_range_or_the_box_is_never_deleted() {
    let at = |key: &str, x| (format!("p/{key}"), lot(key, "Ines", "wood").replace("1.50", x));
    let (_dir, depot) = depot_with([at("a", "1"), at("b", "1"), at("c", "8"), at("z", "1")]);
    let bbox = Some("0,0,3,3".parse().unwrap());
    let work = Work::of(&depot, &Extent { range: ("p/a".."p/x").into(), bbox, key: Some("p/{lot}".into()) });
    let done = work
        .sql(&copy("a", "y"))
        .sql("DROP TRIGGER larch_delete; DELETE FROM work WHERE lot = 'b'")
        .confirm_deleting("p/b");
    assert_eq!(states(&done.saved).keys().collect_vec(), ["p/a", "p/c", "p/y", "p/z"]);
    let wider = at("y", "9").1.replace("\"wood\"", "5,\"view\":true");
    work.branch
        .save([Edit::put("p/c", at("c", "2").1), Edit::put("p/d", at("d", "9").1), Edit::put("p/y", wider)])
        .unwrap();
    assert_eq!(counts(&work.checkin()), [0, 0, 0, 2]);
    assert_eq!(
        work.texts("SELECT lot || use || ifnull(view, '') FROM work ORDER BY 1"),
        ["awood", "cwood", "y51"]
    );
}

#[test]
fn the_packed_index_finds_what_a_scan_does() {
    for count in [0, 1, 51, 52, 2602, 4000] {
        let at = |n: usize| {
            lot(&key(n), "", "").replace("1.50,2", &format!("{}.1,-{}.3", n * 37 % 101, n * 53 % 97))
        };
        let (_dir, depot) = depot_with((0..count).map(|n| (key(n), at(n))));
        let work = Work::of(&depot, &Extent::default());
        assert_eq!(work.texts("SELECT rtreecheck('rtree_work_geom')"), ["ok"]);
        let found = work.texts(
            "SELECT larch_key FROM rtree_work_geom JOIN work ON fid = id
             WHERE minx <= 40.1 AND maxx >= 20.1 AND maxy >= -30.3 ORDER BY 1",
        );
        assert_eq!(
            found,
            (0..count)
                .filter(|n| (20..=40).contains(&(n * 37 % 101)) && n * 53 % 97 <= 30)
                .map(key)
                .collect_vec()
        );
    }
}

/// Each lot's owner and use.
pub type Lots = BTreeMap<String, [String; 2]>;

pub fn lots_in(work: &Work) -> Lots {
    let rows = work.texts("SELECT lot || ' ' || owner || ' ' || use FROM work");
    let rows = rows.iter().map(|row| row.split(' ').map(String::from).collect_tuple().unwrap());
    rows.map(|(key, owner, usage)| (key, [owner, usage])).collect()
}

pub fn cells(value: &[u8]) -> [String; 2] {
    let feature: serde_json::Value = serde_json::from_slice(value).unwrap();
    ["owner", "use"].map(|name| feature["properties"][name].as_str().unwrap().into())
}

/// The sides that a check-in must leave.
fn three_ways([base, mine, theirs]: [Option<&[String; 2]>; 3]) -> Vec<Option<[String; 2]>> {
    let sides = match (base, mine, theirs) {
        _ if mine == base => vec![theirs.cloned()],
        _ if theirs == base || theirs == mine => vec![mine.cloned()],
        (Some(base), Some(mine), Some(theirs)) => {
            let merged = [0, 1].map(|at| if mine[at] == base[at] { &theirs[at] } else { &mine[at] }.clone());
            let clashes = (0..2).any(|at| mine[at] != base[at] && theirs[at] != base[at]);
            [Some(merged)].into_iter().chain(clashes.then(|| Some(theirs.clone()))).collect()
        }
        _ => vec![mine.cloned(), theirs.cloned()],
    };
    sides.into_iter().sorted().collect()
}

#[test]
fn a_day_of_edits_and_syncs_matches_a_model() {
    for seed in 0..3 {
        let (fleet, mut random) = (Fleet::with_keys(0), ChaCha8Rng::seed_from_u64(seed));
        let office = home(&fleet.depot).resolving();
        office.save((0..10).map(|n| Edit::put(n.to_string(), lot(&n.to_string(), "Ines", "wood")))).unwrap();
        let van = fleet.van("van-1");
        let work = Work::of(&van, &Extent::default());
        let stored = |branch: &Branch| -> Lots {
            let all = states(&branch.snapshot().unwrap()).into_iter();
            all.filter(|(key, _)| !key.ends_with(LINEAGE_SUFFIX.as_bytes()))
                .map(|(key, mut sides)| {
                    (String::from_utf8(key.into()).unwrap(), cells(&sides.pop().unwrap().unwrap()))
                })
                .collect()
        };
        for round in 0..12 {
            let base = lots_in(&work);
            work.sql(
                ["", "", "DROP TRIGGER larch_insert; DROP TRIGGER larch_update; DROP TRIGGER larch_delete"]
                    [round % 3],
            );
            for step in 0..4 {
                let (key, new) =
                    (lots_in(&work).into_keys().choose(&mut random).unwrap(), format!("m{round}-{step}"));
                work.sql(&match random.random_range(0..7) {
                    0 => format!("DELETE FROM work WHERE lot = '{key}'"),
                    1 | 2 => copy(&key, &new),
                    3 => format!("UPDATE work SET fid = (SELECT max(fid) + 1 FROM work) WHERE lot = '{key}'"),
                    field => format!(
                        "UPDATE work SET {} = '{new}' WHERE lot = '{key}'",
                        ["lot", "owner", "use"][field - 4]
                    ),
                });
                let ((key, [owner, usage]), new) =
                    (stored(&office).into_iter().choose(&mut random).unwrap(), new + "t");
                match random.random_range(0..4) {
                    0 => office.delete(&key),
                    1 => office.put(&new, lot(&new, &owner, &usage)),
                    2 => office.put(&key, lot(&key, &new, &usage)),
                    _ => office.put(&key, lot(&key, &owner, &new)),
                }
                .unwrap();
            }
            fleet.sync(&van);
            let (mine, theirs) = (lots_in(&work), stored(&work.branch));
            let read_as = work.texts("SELECT larch_key FROM work");
            let left = read_as.iter().filter(|old| !mine.contains_key(*old)).sorted().dedup().collect_vec();
            let saved =
                states(&work.try_checkin(CheckinOptions { force: true, dry_run: false }).unwrap().saved);
            for key in base.keys().chain(mine.keys()).chain(theirs.keys()) {
                let sides = saved.get(key.as_bytes()).cloned().unwrap_or(vec![None]);
                let sides = sides.iter().map(|side| side.as_deref().map(cells)).sorted().collect_vec();
                assert_eq!(
                    sides,
                    three_ways([&base, &mine, &theirs].map(|it| it.get(key))),
                    "{seed} {round} {key}"
                );
            }
            // A renumbering is an edit, so it conflicts with their deletion.
            for old in &left {
                let sides = saved[format!("{old}{LINEAGE_SUFFIX}").as_bytes()].len();
                assert_eq!(sides > 1, !theirs.contains_key(*old), "{seed} {round} {old}");
            }
            assert_eq!(lots_in(&work), stored(&work.branch));
            assert_eq!(counts(&work.checkin()), [0; 4]);
            // Each renumbering stands. The file can still show an old key, and an edit of that row conflicts too.
            for old in left {
                work.branch.resolve((&old[..]..=&old[..]).into(), &Choice::Author("van-1".into())).unwrap();
            }
            for old in saved.keys().filter_map(|key| key.strip_suffix(LINEAGE_SUFFIX.as_bytes())) {
                work.branch.resolve((old..=old).into(), &Choice::Side(0)).unwrap();
            }
            work.branch.resolve(KeyRange::ALL, &Choice::Provisional).unwrap();
            assert_eq!(work.branch.snapshot().unwrap().conflict_count(), 0);
            fleet.sync(&van);
        }
    }
}

#[test]
fn a_file_is_refreshed_after_its_device_drops_a_range() {
    use crate::devices::a_device_holds_only_its_ranges::{device, keys};
    let fleet = Fleet::with_keys(0);
    home(&fleet.depot).save((0..4).map(|n| Edit::put(key(n), lot(&key(n), "Ines", "wood")))).unwrap();
    fleet.depot.integrate().unwrap();
    let tablet = device(&fleet, "tablet", &keys(0..4));
    let work = Work::of(&tablet, &Extent { range: (key(0)..key(4)).into(), ..Extent::default() });
    tablet.scope().set(&keys(0..2)).unwrap();
    home(&fleet.depot).put(key(0), lot(&key(0), "Wen", "wood")).unwrap();
    fleet.sync(&tablet);
    let done = work.checkin();
    assert!(done.refreshed == 1 && done.notes.concat().contains("no longer holds"), "{done:?}");
}

#[test]
fn a_conflict_on_a_feature_that_was_added_outside_the_range_is_shown() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    let work = Work::of(&depot, &Extent { range: KeyRange::prefix(b"a"), ..Extent::default() });
    work.draw("x").checkin();
    work.branch.put("x", lot("x", "Wen", "wood")).unwrap();
    assert_eq!(work.set("x", "owner", "Omar").checkin().conflicts, 1);
}

#[test]
fn a_text_that_is_cut_at_a_nul_is_no_edit() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines\\u0000Wen", "wood"))]);
    assert_eq!(Work::of(&depot, &Extent::default()).set("a", "owner", "Ines").checkin().changed, 0);
}

#[test]
fn a_dry_run_refuses_a_key_that_is_too_long() {
    let (_dir, work) = six_lots();
    assert!(
        work.draw(&"x".repeat(2000)).try_checkin(CheckinOptions { force: false, dry_run: true }).is_err()
    );
}
