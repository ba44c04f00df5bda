//! Files as other programs leave them are read as they were meant, or refused with the cause.
#![allow(clippy::unwrap_used)]

use std::fs::File;

use larchdb::files::{self, ExportOptions, Extent, Format, ImportOptions, Imported, ReadOptions};
use larchdb::{KeyRange, Replica};

use crate::files::a_working_copy_saves_just_its_edits::{Work, counts, depot_with, lot};
use crate::support::*;

fn import(replica: &Replica, file: impl std::io::Read) -> larchdb::Result<Imported> {
    let options = ReadOptions { key: Some("lot".into()), ..ReadOptions::default() };
    home(replica).import_file(files::read(file, &options, replica.dir())?, false, || Ok(()))
}

fn export_layer(depot: &Replica) -> Work {
    let work = Work { branch: home(depot), path: depot.dir().join("out") };
    let options = ExportOptions { format: Format::GeoPackage, range: KeyRange::ALL, name: None };
    depot.export("main", &options, File::create(&work.path).unwrap(), drop).unwrap();
    work
}

#[test]
fn a_rewritten_layers_respellings_are_no_edits() {
    let fields = r#"{"deeds":["A-1","B-2"],"seen":"2007-06-14T10:30:45","#;
    let record = |key| lot(key, "Ines", "wood").replace(r#"{"lot""#, &format!(r#"{fields}"lot""#));
    let (_dir, depot) = depot_with(["a", "b"].map(|key| (key.into(), record(key))));
    let work = Work::of(&depot, &Extent::default());
    let frame = work.copied("frame");
    frame.sql("UPDATE work SET deeds = '(2:A-1,B-2)', seen = seen || '.000'").set("b", "deeds", "(1:C-3)");
    let done = work.write(&frame).checkin();
    assert!(counts(&done) == [0, 1, 0, 0] && done.notes.concat().contains(r#""deeds", "seen""#), "{done:?}");
    let value: serde_json::Value = serde_json::from_str(&text(&done.saved, "b").unwrap()).unwrap();
    assert_eq!(value["properties"]["deeds"], serde_json::json!(["C-3"]));
    assert_eq!(value["properties"]["seen"], "2007-06-14T10:30:45");
    assert_eq!(work.set("a", "seen", "2007-06-14T10:30:45.000").checkin().changed, 1);
}

#[test]
fn a_second_table_with_other_columns_is_refused() {
    let (_dir, depot) = depot_with([]);
    let joined = |header| format!("lot,owner,use\n1,Ines,wood\n{header}\n2,pond,Omar\n");
    for header in ["lot,use,owner", "LOT,OWNER,USE", "use,lot,area", "\u{feff}owner,lot,use"] {
        let refusal = import(&depot, joined(header).as_bytes()).unwrap_err().to_string();
        assert!(refusal.contains("line 3") && refusal.contains("second table"), "{refusal}");
    }
    assert_eq!(import(&depot, joined("lot,owner,use\n3,Lot,lot").as_bytes()).unwrap().counts.added, 3);
}

#[test]
fn a_converted_export_saves_an_edit_under_the_stored_name() {
    let record = |edited| {
        let fields = format!(r#"{{"FID":"{edited}","NAME":"MILL","lot":"a","name":"{edited}"}}"#);
        format!(r#"{{"geometry":null,"properties":{fields},"type":"Feature"}}"#)
    };
    let (_dir, depot) = depot_with([("a".into(), record("old"))]);
    let [stamp] = &export_layer(&depot).texts("SELECT larch_base FROM features")[..] else { panic!() };
    let converted = record("new").replace("FID", "_FID").replace("\"name", "\"_name");
    let converted = converted.replace("\"lot", &format!("\"larch_base\":\"{stamp}\",\"lot"));
    let done = import(&depot, converted.as_bytes()).unwrap();
    assert_eq!((text(&done.saved, "a"), done.notes), (Some(record("new")), Vec::new()));
}

#[test]
fn an_unedited_table_with_odd_keys_changes_nothing() {
    let record = |key: &str| (key.to_owned(), format!(r#"{{"lot":"{key}","owner":"Ines"}}"#));
    let (_dir, depot) = depot_with(["Ash", "Birch ", "Che\u{302}ne"].map(record));
    let (options, mut table) =
        (ExportOptions { format: Format::Csv, range: KeyRange::ALL, name: None }, Vec::new());
    depot.export("main", &options, &mut table, drop).unwrap();
    assert!(import(&depot, &table[..]).unwrap().counts.is_idle());
}

#[test]
fn a_geopackage_needs_no_table_of_geometry_columns() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    let layer = export_layer(&depot);
    layer.sql(
        "DROP TABLE features; DROP TABLE gpkg_geometry_columns; UPDATE gpkg_contents SET data_type = 'attributes';
         CREATE TABLE features (fid INTEGER PRIMARY KEY, lot TEXT); INSERT INTO features VALUES (1, 'x')",
    );
    let done = import(&depot, File::open(&layer.path).unwrap()).unwrap();
    assert_eq!(text(&done.saved, "x").unwrap(), r#"{"lot":"x"}"#);
}

#[test]
fn a_height_that_is_no_number_is_no_height() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    let position = hex::encode([3.0, 4.0, f64::NAN].map(f64::to_le_bytes).concat());
    let work = Work::of(&depot, &Extent::default());
    let done = work.sql(&format!("UPDATE work SET geom = x'47500001E610000001E9030000{position}'")).checkin();
    assert_eq!(text(&done.saved, "a"), Some(lot("a", "Ines", "wood").replace("1.50,2", "3,4")));
}

#[test]
fn a_new_outline_that_programs_cannot_read_is_named() {
    let outlines = [
        ("closed", "Polygon", "[[[0,0],[1,0],[1,1],[0.0,0]]]"),
        ("dot", "MultiLineString", "[[[0,0],[1,0]],[[0,0]]]"),
        ("line", "LineString", "[[0,0],[1,0]]"),
        ("open", "MultiPolygon", "[[[[0,0],[1,0],[1,1],[0,0]]],[[[0,0],[1,0],[1,1],[0,1]]]]"),
        ("short", "Polygon", "[[[0,0],[0,0]]]"),
    ];
    let features =
        outlines.map(|(key, kind, at)| lot(key, "", "").replace("[1.50,2]", at).replace("Point", kind));
    let (_dir, depot) = depot_with([]);
    let done = import(&depot, features.join("\n").as_bytes()).unwrap();
    assert!(
        done.counts.added == 5 && done.notes.concat().contains(r#"["dot", "open", "short"] (3 in"#),
        "{done:?}"
    );
}

#[test]
fn a_report_gives_keys_that_are_not_text_in_base64() {
    let (_dir, depot) = depot_with([("a".into(), "old".into())]);
    home(&depot).put(&b"\xff"[..], "old").unwrap();
    let rows = r#"{"key":"a","value":"new","larch_base":""}
        {"key_base64":"/w==","value":"new","larch_base":""}"#;
    let file = files::read(rows.as_bytes(), &ReadOptions::default(), depot.dir()).unwrap();
    let options = ImportOptions { dry_run: true, ..ImportOptions::default() };
    let report = home(&depot).import_with(file, &options, || Ok(())).unwrap().row().finish();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(
        [&report["doubted_keys"], &report["doubted_keys_base64"]],
        [&serde_json::json!(["a"]), &serde_json::json!(["/w=="])]
    );
}

/// Imports an export of one feature with those `fields`, after `change` has been made to its text.
fn round_trip(format: Format, fields: &str, change: [&str; 2]) -> Result<u64, String> {
    let outline = r#"{"coordinates":[-71.1004471,42.3000847],"type":"Point"}"#;
    let record = format!(r#"{{"geometry":{outline},"properties":{{{fields},"lot":"a"}},"type":"Feature"}}"#);
    let (_dir, depot) = depot_with([("a".into(), record)]);
    let (options, mut text) = (ExportOptions { format, range: KeyRange::ALL, name: None }, Vec::new());
    depot.export("main", &options, &mut text, drop).unwrap();
    let text = String::from_utf8(text).unwrap();
    assert!(text.contains(change[0]), "{text}");
    let done = import(&depot, text.replace(change[0], change[1]).as_bytes());
    done.map(|it| it.counts.changed).map_err(|error| error.to_string())
}

#[test]
fn what_programs_do_unasked_is_no_edit() {
    for (format, fields, change) in [
        (Format::GeoJson, r#""a":1"#, ["42.3000847", "42.300084700000014"]),
        (Format::GeoJson, r#""a":1"#, [r#""a":1"#, r#""a":1,"b":"""#]),
        (Format::Csv, r#""at":"2007-06-14T10:30:00Z""#, ["T10:30:00Z", " 12:30:00+02"]),
    ] {
        assert_eq!(round_trip(format, fields, change), Ok(0), "{change:?}");
    }
    assert_eq!(round_trip(Format::GeoJson, r#""a":1"#, ["42.3000847", "42.300084701"]), Ok(1));
    assert_eq!(
        round_trip(Format::Csv, r#""at":"2007-06-14 10:30-12:00""#, ["10:30-12:00", "11:30-11:00"]),
        Ok(1)
    );
}

#[test]
fn what_may_be_a_programs_damage_is_refused() {
    for (format, stored, made, cause) in [
        (Format::Csv, "\"Inés\"", "InÃ©s", "another encoding"),
        (Format::Csv, "\"1.5\"", "2027-01-05", "something else"),
        (Format::Csv, "\"Mai 5\"", "01.05.05", "something else"),
        (Format::Csv, "\"März 2024\"", "01.03.24", "something else"),
        (Format::Csv, "\"5. Mai 2024\"", "05.05.24", "something else"),
        (Format::Csv, "\"100 kr\"", "\"100,00 kr\"", "something else"),
        (Format::Csv, "\"2007-06-14\"", "14.06.07", "something else"),
        (Format::GeoJson, "617700169958293503", "617700169958293500", "2^53"),
    ] {
        let refusal =
            round_trip(format, &format!(r#""a":{stored}"#), [stored.trim_matches('"'), made]).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn rows_that_were_sorted_above_the_header_are_no_titles() {
    let (_dir, depot) = depot_with(["a", "b"].map(|key| (key.into(), format!(r#"{{"lot":"{key}"}}"#))));
    let (options, mut table) =
        (ExportOptions { format: Format::Csv, range: KeyRange::ALL, name: None }, Vec::new());
    depot.export("main", &options, &mut table, drop).unwrap();
    let lines = Vec::from_iter(str::from_utf8(&table).unwrap().lines());
    for sorted in [[lines[1], lines[0], lines[2]], ["1,Ines,wood", "lot,owner,use", "2,Omar,pond"]] {
        let refusal = import(&depot, sorted.join("\n").as_bytes()).unwrap_err().to_string();
        assert!(refusal.contains("header is on line 2"), "{refusal}");
    }
    assert!(import(&depot, &b"Lots of 2027,,\nlot,owner,use\n2,Omar,pond\n"[..]).is_ok());
}

#[test]
fn a_null_in_a_layer_is_an_empty_text_too() {
    let (_dir, depot) =
        depot_with([("a".into(), lot("a", "", "wood")), ("b".into(), lot("b", "Ines", "wood"))]);
    let layer = export_layer(&depot);
    layer.sql("UPDATE features SET owner = NULL WHERE lot = 'a'");
    assert!(import(&depot, File::open(&layer.path).unwrap()).unwrap().counts.is_idle());
}

#[test]
fn one_fractional_number_respells_no_other_key() {
    let record = |key: &str| (key.to_owned(), lot(key, "Ines", "wood").replace(&format!("\"{key}\""), key));
    let (_dir, depot) = depot_with(["1", "2.5", "3"].map(record));
    assert!(import(&depot, File::open(export_layer(&depot).path).unwrap()).unwrap().counts.is_idle());
    let work = Work::of(&depot, &Extent::default());
    assert!(!work.texts("SELECT json FROM gpkg_larch_about")[0].contains("Number"), "Larch 0.4 must read it");
    assert!(work.draw("7").checkin().saved.contains("7").unwrap());
    work.draw("3").is_refused("both have the key \"3\"");
}

#[test]
fn a_primary_key_that_may_be_data_is_read_or_named() {
    let record = |id: &str| lot("a", "Ines", "wood").replace(r#"{"lot""#, &format!(r#"{{{id}"lot""#));
    for (stored, due) in [(r#""id":7,"#, r#""id":9,"#), ("", "")] {
        let (_dir, depot) = depot_with([("a".into(), record(stored))]);
        let layer = export_layer(&depot);
        (!stored.is_empty()).then(|| layer.sql("ALTER TABLE features DROP COLUMN id"));
        layer.sql("ALTER TABLE features RENAME COLUMN fid TO id; UPDATE features SET id = 9");
        assert_eq!(
            text(&import(&depot, File::open(&layer.path).unwrap()).unwrap().saved, "a"),
            Some(record(due))
        );
        layer.sql("ALTER TABLE features DROP COLUMN larch_base; UPDATE features SET lot = 'x'");
        let notes = import(&depot, File::open(&layer.path).unwrap()).unwrap().notes;
        assert!(notes.concat().contains("the primary key \"id\""), "{notes:?}");
    }
}

#[test]
fn a_record_with_no_id_is_not_given_its_rows_number() {
    let with_id = |key, id| lot(key, "Ines", "wood").replace(r#"{"lot""#, &format!(r#"{{{id}"lot""#));
    let records = [("a", r#""id":1,"#), ("b", ""), ("c", r#""id":null,"#), ("d", r#""id":-1,"#)];
    let (_dir, depot) = depot_with(records.map(|(key, id)| (key.into(), with_id(key, id))));
    let layer = export_layer(&depot);
    layer.sql("ALTER TABLE features DROP COLUMN id; ALTER TABLE features RENAME COLUMN fid TO id");
    let done = import(&depot, File::open(&layer.path).unwrap()).unwrap();
    for (key, id) in records {
        assert_eq!(text(&done.saved, key), Some(with_id(key, id)));
    }
}

#[test]
fn a_working_copys_own_columns_are_never_stored() {
    let (_dir, depot) = depot_with([]);
    let done = import(&depot, &b"lot,larch_row,larch_parents\na,r1_1,b\n"[..]).unwrap();
    assert_eq!(text(&done.saved, "a").unwrap(), r#"{"lot":"a"}"#);
}

#[test]
fn a_record_that_cannot_fit_is_refused_before_it_is_converted() {
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "wood"))]);
    let work = Work::of(&depot, &Extent::default());
    let long =
        work.sql("UPDATE work SET owner = CAST(zeroblob(130 << 20) AS TEXT)").try_checkin(Default::default());
    assert!(long.unwrap_err().to_string().contains("feature 1: it is too long"));
    // It is not even JSON.
    let wide = format!("[{{\"lot\":\"w\"{}}}]", ",f".repeat(33 << 20));
    assert!(import(&depot, wide.as_bytes()).unwrap_err().to_string().contains("it is too long"));
}

#[test]
fn edits_that_only_resemble_damage_are_saved() {
    for (stored, edited) in [("Иван", "Владимир"), ("李", "王小明"), ("spring 2024", "2024-04-15")]
    {
        assert_eq!(round_trip(Format::Csv, &format!(r#""a":"{stored}""#), [stored, edited]), Ok(1));
    }
    let (_dir, depot) = depot_with([("a".into(), lot("a", "Ines", "2020-06-07T10:30:45"))]);
    let work = Work::of(&depot, &Extent::default());
    work.write(work.copied("frame").set("a", "use", "2020-06-07")).is_refused("cut short some cells");
    assert_eq!(text(&work.force().saved, "a"), Some(lot("a", "Ines", "2020-06-07")));
}
