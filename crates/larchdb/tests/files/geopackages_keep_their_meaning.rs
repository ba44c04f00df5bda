//! A GeoPackage is read and written with all its columns, their types and its coordinate system.
#![allow(clippy::unwrap_used)]

use larchdb::files::{self, ExportOptions, Extent, Format, ImportOptions, ReadOptions};
use larchdb::{KeyRange, Replica, Snapshot};
use serde_json::{Value, json};

use crate::files::a_working_copy_saves_just_its_edits::{Work, counts, depot_with, lot};
use crate::support::*;

fn export(replica: &Replica, format: Format) -> Work {
    let file = Work { branch: home(replica), path: replica.dir().join("out") };
    let options = ExportOptions { format, range: KeyRange::ALL, name: None };
    replica.export("main", &options, std::fs::File::create(&file.path).unwrap(), |_| ()).unwrap();
    file
}

fn import(replica: &Replica, file: &Work, key: &str) -> larchdb::Result<Snapshot> {
    let options = ReadOptions { key: Some(key.into()), ..ReadOptions::default() };
    let read = files::read(std::fs::File::open(&file.path).unwrap(), &options, replica.dir())?;
    Ok(home(replica).import_with(read, &ImportOptions::default(), || Ok(()))?.saved)
}

fn in_a_new_fleet(file: &Work, key: &str, wanted: &str) -> Value {
    let (_dir, other) = depot_with([]);
    text(&import(&other, file, key).unwrap(), wanted).unwrap().parse().unwrap()
}

fn lot_in(key: &str, system: &str) -> (String, String) {
    let mut feature: Value = lot(key, "Ines", "wood").parse().unwrap();
    feature["crs"] = json!({"properties": {"name": system}, "type": "name"});
    (key.into(), feature.to_string())
}

fn assign(file: &Work, definition: &str) {
    file.sql(&format!(
        "REPLACE INTO gpkg_spatial_ref_sys VALUES ('Other', 100000, 'NONE', 100000, '{definition}', NULL);
         UPDATE gpkg_geometry_columns SET srs_id = 100000"
    ));
}

#[test]
fn generated_columns_and_those_of_a_primary_key_are_imported() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    let file = export(&depot, Format::GeoPackage);
    file.sql("ALTER TABLE features ADD letters INTEGER AS (length(owner))");
    assert_eq!(in_a_new_fleet(&file, "lot", "a")["properties"]["letters"], 4);
    // The rows that share one `share` fill several of the reader's pieces.
    file.sql(
        "DROP TABLE features; CREATE TABLE features (geom, lot TEXT, share INTEGER, deed TEXT, PRIMARY KEY (lot, share));
         WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30)
         INSERT INTO features SELECT NULL, i, 1, hex(zeroblob(50000)) FROM n",
    );
    assert_eq!(in_a_new_fleet(&file, "lot", "30")["properties"]["share"], 1);
}

#[test]
fn an_export_keeps_names_types_and_keys() {
    let features = [(20, json!(5)), (3, json!("5"))].map(|(fid, mixed)| {
        let properties = json!({"_fid": "own", "deed": {"book": 4}, "fid": fid, "mixed": mixed, "rights": ["way"]});
        (fid.to_string(), json!({"geometry": {"coordinates": [1.5, 2.5], "type": "Point"}, "properties": properties, "type": "Feature"}))
    });
    let (_dir, depot) = depot_with(features.iter().map(|(key, feature)| (key.clone(), feature.to_string())));
    let (file, root) = (export(&depot, Format::GeoPackage), home(&depot).snapshot().unwrap().root());
    for (key, feature) in &features {
        assert_eq!(in_a_new_fleet(&file, "fid", key), *feature);
    }
    for as_saved in ["", "DROP TABLE gpkg_larch_fields; DROP TABLE gpkg_larch_json"] {
        assert_eq!(import(&depot, file.sql(as_saved), "fid").unwrap().root(), root);
    }
}

#[test]
fn a_system_that_epsg_does_not_list_is_kept() {
    let grid = r#"PROJCS["Site",UNIT["metre",1,AUTHORITY["EPSG","9001"]]]"#;
    for (system, definition) in [(grid, grid), ("urn:ogc:def:crs:ESRI::102686", "undefined")] {
        let (_dir, depot) = depot_with([lot_in("a", system)]);
        let (file, work) = (export(&depot, Format::GeoPackage), Work::of(&depot, &Extent::default()));
        assert_eq!(in_a_new_fleet(&file, "lot", "a")["crs"]["properties"]["name"], system);
        for file in [&file, &work] {
            let query =
                "SELECT definition FROM gpkg_spatial_ref_sys JOIN gpkg_geometry_columns USING (srs_id)";
            assert_eq!(file.texts(query), [definition]);
        }
        // As Larch 0.3 wrote it.
        work.sql("UPDATE gpkg_geometry_columns SET srs_id = -1");
        assert_eq!(counts(&work.set("a", "use", "farm").checkin()), [0, 1, 0, 0]);
        assign(&work, r#"PROJCS["Albers",AUTHORITY["ESRI","102003"]]"#);
        work.is_refused("coordinate system");
        assign(&work, if system == grid { grid } else { r#"PROJCS["Mainland",AUTHORITY["ESRI","102686"]]"# });
        assert_eq!(counts(&work.checkin()), [0; 4]);
    }
}

#[test]
fn a_system_is_known_by_its_definition() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    let file = export(&depot, Format::GeoPackage);
    assign(&file, r#"GEOGCS["WGS 84",DATUM["WGS_1984",AUTHORITY["EPSG","6326"]],AXIS["Longitude",EAST]]"#);
    assert_eq!(in_a_new_fleet(&file, "lot", "a")["crs"], Value::Null);
    assign(&file, "undefined");
    file.sql(r#"ALTER TABLE gpkg_spatial_ref_sys ADD definition_12_063 DEFAULT 'PROJCRS["Equal Earth"]'"#);
    assert_eq!(in_a_new_fleet(&file, "lot", "a")["crs"]["properties"]["name"], r#"PROJCRS["Equal Earth"]"#);
}

#[test]
fn a_sequence_of_features_starts_as_gdal_expects() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    let text = std::fs::read_to_string(export(&depot, Format::GeoJsonLines).path).unwrap();
    assert!(text.starts_with(r#"{"type":"Feature","#), "{text}");
}

#[test]
fn an_empty_checkout_has_its_neighbours_system_and_names_what_it_cannot_show() {
    let (_dir, depot) = depot_with([lot_in("a", "EPSG:27700")]);
    let work = Work::of(&depot, &Extent { range: KeyRange::prefix(b"b"), ..Extent::default() });
    work.branch.put("b1", lot_in("b1", "EPSG:27700").1).unwrap();
    work.branch.put("b2", lot("b2", "Ines", "wood")).unwrap();
    assert!(work.checkin().notes.concat().contains("cannot show \"b2\""));
    assert_eq!(work.texts("SELECT lot FROM work"), ["b1"]);
}

#[test]
fn an_endless_trigger_ends_its_check_in() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    Work::of(&depot, &Extent::default())
        .set("a", "use", "farm")
        .sql(
            "CREATE TRIGGER own AFTER UPDATE ON gpkg_larch_about BEGIN
             SELECT (WITH n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n); END",
        )
        .is_refused("takes too long");
}
