//! What GDAL, pandas and LibreOffice were seen to make of texts and names that nobody had edited.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;
use serde_json::json;

fn put(larch: &Scratch, key: &str, value: serde_json::Value) {
    larch.write("put.jsonl", json!({"key": key, "value": value.to_string()}).to_string());
    larch.ok("import put.jsonl");
}

/// Leaves `work.csv` as a table that was made from a GeoJSON export, and so has no guards.
fn retyped(stored: &str, cell: &str) -> Scratch {
    let larch = Scratch::with_depot();
    put(
        &larch,
        "a",
        json!({"geometry": null, "properties": {"lot": "a", "text": stored}, "type": "Feature"}),
    );
    let feature: serde_json::Value = serde_json::from_str(&larch.ok("export --format geojsonl")).unwrap();
    let stamp = feature["properties"]["larch_base"].as_str().unwrap();
    larch.write("work.csv", format!("lot,text,larch_base\na,{cell},{stamp}\n"));
    larch
}

#[test]
fn text_that_a_program_may_have_taken_for_something_else_is_refused() {
    for (stored, cell) in [
        ("1-2-3", "2001-02-03"),
        ("106-5-4", "0106/05/04"),
        ("3/4/2007", "03/04/07"),
        ("1-2-3T4:5", "2001-02-03T04:05:00"),
        ("10:30 PM", "10:30:00"),
        ("12:30:45+01:00", "12:30:45"),
        ("12:30:45.123456", "12:30:45.12"),
        ("12:30:45.999", "12:30:46.00"),
        ("2007-06-14T24:00:00", "2007-06-15T00:00:00"),
        ("true", "True"),
        ("None", ""),
        ("5 %", "5.00%"),
        ("Łukasz", "?ukasz"),
        ("a ", "a"),
        ("a\tb", "ab"),
    ] {
        retyped(stored, cell).fails(
            4,
            "import work.csv --key lot",
            "the record \"a\": \"text\" is stored as",
        );
    }
}

#[test]
fn other_changes_of_such_text_are_edits() {
    for (stored, cell) in [
        ("1-2-3", "1-2-4"),
        ("1-2-3", "2001-03-02"),
        ("10:30 AM", "10:30 PM"),
        ("12:30:45.123", "12:30:45.125"),
        ("2007-06-14", "2007-06-14T10:30"),
        ("2027-03-04 09:00-17:00", "2027-03-04 10:00-16:00"),
        ("true", "False"),
        ("Ines", ""),
    ] {
        let done = retyped(stored, cell).ok("import work.csv --key lot");
        assert!(done.contains("1 changed"), "{stored} to {cell}: {done}");
    }
}

#[test]
fn a_table_guards_truths_and_fractions_of_a_second() {
    let larch = Scratch::with_depot();
    put(&larch, "a", json!({"at": "12:30:45.123456", "is": true, "lot": "a", "said": "true"}));
    larch.ok("export -o work.csv");
    assert!(larch.text("work.csv").contains("a,'12:30:45.123456,true,'true,"));
    larch.edit("work.csv", "work.csv", &[("'true", "'True")]);
    assert!(larch.ok("import work.csv --key lot").contains("1 changed"));
}

#[test]
fn a_name_that_a_header_cannot_show_keeps_its_field() {
    for name in ["land\r\nuse", "land\ruse", " use "] {
        let larch = Scratch::with_depot();
        put(&larch, "a", json!({"lot": "a", name: "pond"}));
        put(&larch, "b", json!({"lot": "b"}));
        larch.ok("export -o work.csv");
        assert!(larch.ok("import work.csv --key lot").contains("0 changed"), "{name:?}");
        let edited = larch.text("work.csv").replace("a,pond", "a,wood").replace("b,,", "b,wood,");
        larch.write("work.csv", edited + "c,wood\n");
        larch.ok("import work.csv --key lot");
        for lot in ["a", "b", "c"] {
            assert_eq!(larch.ok(&format!("get {lot}")), json!({"lot": lot, name: "wood"}).to_string());
        }
    }
}

#[test]
fn an_apostrophe_makes_text_of_a_number() {
    let larch = Scratch::with_depot();
    put(&larch, "a", json!({"lot": "a", "n": 5}));
    larch.ok("export -o work.csv");
    larch.edit("work.csv", "work.csv", &[("a,5", "a,'5")]);
    larch.ok("import work.csv --key lot");
    assert_eq!(larch.ok("get a"), r#"{"lot":"a","n":"5"}"#);
}

#[test]
fn a_shapefiles_heights_and_nulls_are_respellings() {
    let larch = Scratch::with_depot();
    let geometry = json!({"coordinates": [1, 2], "type": "Point"});
    put(
        &larch,
        "a",
        json!({"geometry": geometry, "properties": {"lot": "a", "note": ""}, "type": "Feature"}),
    );
    larch.ok("export -o work.geojson");
    larch.edit("work.geojson", "work.geojson", &[("[1,2]", "[1,2,0.0]"), ("\"\"", "null")]);
    let report = &larch.json("import work.geojson --key lot")[0];
    assert_eq!([&report["changed"], &report["respelt"]], [0, 2]);
    larch.edit("work.geojson", "work.geojson", &[("0.0", "0.5")]);
    assert!(larch.ok("import work.geojson --key lot").contains("1 changed"));
}

#[test]
fn whole_values_come_back_through_pandas_or_are_refused() {
    let larch = Scratch::with_depot();
    for (key, value) in [("007", "02138"), ("b", "1")] {
        larch.ok(&format!("put {key} {value}"));
    }
    larch.ok("export -o work.csv");
    let row = |line: &str| {
        let cells = Vec::from_iter(line.split(','));
        json!({"key": cells[0], "value": cells[1], "larch_base": cells[2]}).to_string() + "\n"
    };
    larch.write("work.jsonl", String::from_iter(larch.text("work.csv").lines().skip(1).map(row)));
    assert!(larch.ok("import work.jsonl").contains("0 added, 0 changed"));
    larch.edit("work.csv", "work.csv", &[("b,1,", "b,1.0,")]);
    larch.fails(4, "import work.csv", "\"b\" was exported as 1,");
}

#[test]
fn degrees_from_a_table_do_not_keep_a_projected_system() {
    for (stored, keeps_it) in [([400_000, 300_000], false), ([-2, 51], true)] {
        let larch = Scratch::with_depot();
        let (crs, geometry) = (json!("EPSG:1"), json!({"coordinates": stored, "type": "Point"}));
        put(
            &larch,
            "a",
            json!({"crs": crs, "geometry": geometry, "properties": {"lot": "a"}, "type": "Feature"}),
        );
        larch.write("moved.csv", "lot,WKT\na,POINT (-2.5 52.5)\n");
        larch.ok("import moved.csv --key lot --overwrite");
        assert_eq!(larch.ok("get a").contains("EPSG:1"), keeps_it);
    }
}

#[test]
fn a_column_that_only_the_last_rows_fill_has_its_type_in_the_first() {
    let larch = Scratch::with_depot();
    let optional = |n| if n > 5000 { r#","area":12.5,"wkt":"POINT (1 2)""# } else { "" };
    larch.write(
        "in.jsonl",
        String::from_iter((0..6000).map(|n| format!("{{\"lot\":\"a{n:04}\"{}}}\n", optional(n)))),
    );
    larch.ok("import in.jsonl --key lot");
    larch.ok("export -o work.csv");
    larch.edit("work.csv", "work.csv", &[("a0001,,", "a0001,7.5,")]);
    assert!(larch.ok("import work.csv --key lot").contains(" 1 changed"));
    assert_eq!(larch.ok("get a0001"), r#"{"area":7.5,"lot":"a0001"}"#);
    larch.write("top.csv", String::from_iter(larch.text("work.csv").split_inclusive('\n').take(10)));
    assert!(larch.ok("import top.csv --key lot").contains(" 0 changed"));
}

#[test]
fn keys_and_values_may_have_empty_columns_beside_them_and_come_in_either_order() {
    for table in ["key,value,\na,pond,\n", "value,key\npond,a\n"] {
        let larch = Scratch::with_depot();
        larch.write("in.csv", table);
        larch.ok("import in.csv");
        assert_eq!(larch.ok("scan"), "a\tpond");
    }
}

#[test]
fn a_stamp_inside_a_value_takes_no_apostrophe_off_other_rows() {
    let larch = Scratch::with_depot();
    larch.ok("put gate open");
    let table = larch.ok("export --format csv");
    let stamp = table.trim_end().rsplit(',').next().unwrap();
    let rows =
        [json!({"key": "'s-Gravenhage", "value": "'t Hooft"}), json!({"key": "sheet", "value": table})];
    larch.write("rows.jsonl", format!("{}\n{}\n", rows[0], rows[1]));
    larch.ok("import rows.jsonl");
    assert_eq!(larch.ok("get 's-Gravenhage"), "'t Hooft");
    for name in ["a.jsonl", "b.geojson"] {
        let record = json!({"lot": name, "owner": "'t Hooft", "sheet": {"larch_base": stamp}});
        larch.write(name, record.to_string());
        larch.ok(&format!("import {name} --key lot"));
        assert_eq!(larch.ok(&format!("get {name}")), record.to_string());
    }
    // The row that is added to a table goes by the column of stamps.
    let larch = retyped(stamp, stamp);
    larch.write("work.csv", larch.text("work.csv") + "b,'t Hooft,\n");
    larch.ok("import work.csv --key lot");
    assert!(larch.ok("get b").contains("'t Hooft"));
}

#[test]
fn a_row_that_is_added_to_a_converted_table_loses_its_guards() {
    let larch = Scratch::with_depot();
    put(&larch, "a", json!({"lot": "a", "zip": "02138"}));
    let table = larch.ok("export --format csv");
    let old = json!({"lot": "a", "zip": "'02138", "larch_base": table.trim_end().rsplit(',').next()});
    for (name, lot) in [("w.jsonl", "b"), ("w.geojson", "c")] {
        larch.write(name, format!("{}\n{old}\n", json!({"lot": lot, "zip": "'02139"})));
        larch.ok(&format!("import {name} --key lot"));
        assert_eq!(larch.ok(&format!("get {lot}")), json!({"lot": lot, "zip": "02139"}).to_string());
    }
}

/// What an import makes of an export in which the value or field `x` of `a` has become `cell`.
#[derive(Debug, PartialEq)]
enum Fate {
    Refused,
    Respelt,
    Saved(String),
}

fn saved(value: &str) -> Fate {
    Fate::Saved(value.into())
}

fn fate(larch: &Scratch, line: &str) -> Fate {
    let before = larch.ok("get a");
    let output = larch.shell(&format!("larch -C depot import {line} --json"));
    let after = larch.ok("get a");
    if !output.status.success() {
        let message = String::from_utf8_lossy(&output.stderr) + String::from_utf8_lossy(&output.stdout);
        assert!(output.status.code() == Some(4) && message.replace('\\', "").contains("\"a\""), "{message}");
        assert_eq!(after, before);
        return Fate::Refused;
    }
    if after != before {
        return Fate::Saved(after);
    }
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["respelt"], 1);
    Fate::Respelt
}

/// Exports `value` under the key `a`, and leaves `work.csv` with these two columns and the stamp.
fn in_a_table(value: &str, columns: &str, cell: &str) -> Scratch {
    let larch = Scratch::with_depot();
    larch.write("put.jsonl", json!({"key": "a", "value": value}).to_string());
    larch.ok("import put.jsonl");
    let table = larch.ok("export --format csv");
    let stamp = table.trim_end().rsplit(',').next().unwrap();
    larch.write("work.csv", format!("{columns},larch_base\na,\"{cell}\",{stamp}\n"));
    larch
}

#[test]
fn a_whole_value_in_a_table_is_as_safe_as_a_field() {
    let (long, tabbed) = ("word ".repeat(20_000) + ".", "word\t".repeat(20_000) + ".");
    for (stored, cell, expected) in [
        (&long[..], &long[..65_535], Fate::Respelt),
        (&long, &long[..65_535].replacen("word", "ward", 1), Fate::Refused),
        (&tabbed, &tabbed[..65_535].replace('\t', ""), Fate::Refused),
        (&long, "word", saved("word")),
        ("a\r\nb", "a\nb", Fate::Respelt),
        ("a\tb", "ab", Fate::Refused),
        ("=a\tb", "'=ab", Fate::Refused),
        ("a\tb", "a b", saved("a b")),
        ("Łukasz’s €", "?ukasz’s €", Fate::Refused),
        ("1.234", "1234", Fate::Refused),
        ("1.234", "'1234", saved("1234")),
    ] {
        assert_eq!(fate(&in_a_table(stored, "key,value", cell), "work.csv"), expected, "{cell:.20}");
    }
    assert_eq!(fate(&in_a_table("a\tb", "key,value", "ab"), "work.csv --exact"), saved("ab"));

    let larch = in_a_table("a\tb", "key,value", "");
    larch.write("work.jsonl", larch.ok("export").replace("\\t", ""));
    assert_eq!(fate(&larch, "work.jsonl"), saved("ab"));
}

#[test]
fn no_respelling_that_a_field_survives_changes_a_whole_value() {
    for (stored, cell) in [
        ("02138", "2138"),
        ("267E-17", "2.67E-15"),
        ("1.50", "1.5"),
        ("2007-06-14", "6/14/2007"),
        ("2007-06-14", "2007/06/14"),
        ("2007-03-04", "4/3/2007"),
        ("true", "TRUE"),
        ("0.12345678901234567", "0.123456789012346"),
        ("12345678901234567890", "1.23457E+19"),
        ("+5", "5"),
    ] {
        let field = in_a_table(&json!({"lot": "a", "x": stored}).to_string(), "lot,x", cell);
        assert!(!matches!(fate(&field, "work.csv --key lot"), Fate::Saved(_)), "{cell}");
        assert_eq!(fate(&in_a_table(stored, "key,value", cell), "work.csv"), Fate::Refused, "{cell}");
        assert_eq!(fate(&in_a_table(stored, "key,value", &format!("'{cell}")), "work.csv"), saved(cell));
    }
}

#[test]
fn a_decimal_comma_is_refused_in_a_column_that_also_has_a_text() {
    let larch = in_a_table(r#"{"lot":"a","x":1250.5}"#, "lot,x", "1250,5");
    larch.ok(r#"put b {"lot":"b","x":"unknown"}"#);
    larch.fails(4, "import work.csv --key lot", "separators");
}

#[test]
fn a_number_or_a_time_that_a_spreadsheet_may_have_changed_is_refused() {
    let record = |json: &str| format!(r#"{{"lot":"a","x":{json}}}"#);
    for (stored, cell, edited) in [
        ("1.234", "1234", None),
        ("-0.125", "-125", None),
        (r#""1.234""#, "1234", None),
        ("1250", "1.250", None),
        (r#""1250.5""#, "1250,5", None),
        (r#""1250.5""#, "1.250,50", None),
        (r#""1250.5""#, "1,250.5", None),
        (r#""1250.5""#, "1\u{a0}250,5", None),
        ("1.2345678e-05", "1.23E-05", None),
        ("123456789012", "1.23457E+11", None),
        ("42.37361111111111", "42.37361111", None),
        (r#""WAHR""#, "TRUE", None),
        (r#""2007-06-14T10:30:45""#, "6/14/2007 10:30", None),
        ("1.234", "1234.0", Some("1234.0")),
        ("1.234", "1235", Some("1235")),
        ("12.5", "125", Some("125")),
        ("1250", "1.2500", Some("1.2500")),
        (r#""1.234""#, "'1234", Some(r#""1234""#)),
        (r#""1250.5""#, "1250,6", Some(r#""1250,6""#)),
        (r#""12""#, "1,2", Some(r#""1,2""#)),
        ("1.2345678e-05", "1.23e-05", Some("1.23e-05")),
        ("1.2345678e-05", "1.24E-05", Some("1.24E-05")),
        ("123456789012", "123456789010", Some("123456789010")),
        ("42.37361111111111", "42.37", Some("42.37")),
        ("42.37361111111111", "42.373611110000", Some("42.373611110000")),
        (r#""2007-06-14T10:30:45""#, "6/14/2007 10:30:00", Some(r#""2007-06-14T10:30:00""#)),
        (r#""2007-06-14T10:30:45""#, "6/15/2007 10:30", Some(r#""2007-06-15T10:30""#)),
        (r#""2007-06-14T10:30:45""#, "6/14/2007 9:30", Some(r#""2007-06-14T09:30""#)),
    ] {
        let found = fate(&in_a_table(&record(stored), "lot,x", cell), "work.csv --key lot");
        assert_eq!(found, edited.map_or(Fate::Refused, |json| saved(&record(json))), "{stored} as {cell}");
    }
}

fn lot(name: &str, id: &str, coordinates: &str, x: &str) -> String {
    let geometry = match coordinates {
        "null" => "null".into(),
        _ => format!(r#"{{"coordinates":{coordinates},"type":"LineString"}}"#),
    };
    format!(r#"{{"geometry":{geometry},"id":{id},"properties":{{"lot":"{name}","x":{x}}},"type":"Feature"}}"#)
}

/// Exports the first feature as `a` beside one with `other` for its `x`, and imports the second in its place.
fn through_a_gis([stored, returned]: [&str; 2], other: &str, options: &str) -> Fate {
    let larch = Scratch::with_depot();
    larch.write("in.geojsonl", format!("{stored}\n{}", lot("b", "0", "[[1,2],[3,4]]", other)));
    larch.ok("import in.geojsonl --key lot");
    let exported = larch.ok("export --format geojsonl");
    let (first, rest) = exported.split_once('\n').unwrap();
    let first: serde_json::Value = serde_json::from_str(first).unwrap();
    let stamped = format!(r#""larch_base":{},"lot""#, first["properties"]["larch_base"]);
    larch.write("work.geojsonl", format!("{}\n{rest}", returned.replace(r#""lot""#, &stamped)));
    fate(&larch, &format!("work.geojsonl --key lot{options}"))
}

#[test]
fn a_single_value_that_gdal_may_have_put_in_a_list_is_refused() {
    let with = |x| lot("a", "1", "null", x);
    let lists = r#"["Omar","Wen"]"#;
    for (stored, returned) in [
        (r#""Ines""#, r#"["Ines"]"#),
        (r#""Ines""#, r#""(1:Ines)""#),
        (r#""Ines""#, r#""[ \"Ines\" ]""#),
        (r#""Ines""#, r#""['Ines']""#),
        ("5", "[5.0]"),
        ("1.5", r#""(1:1.5)""#),
    ] {
        assert_eq!(through_a_gis([&with(stored), &with(returned)], lists, ""), Fate::Refused, "{returned}");
    }
    for (returned, other, options) in [
        (r#"["Ines"]"#, lists, " --exact"),
        (r#"["Ines"]"#, r#""Omar""#, ""),
        (r#"["Ines","Wen"]"#, lists, ""),
    ] {
        assert_eq!(
            through_a_gis([&with(r#""Ines""#), &with(returned)], other, options),
            saved(&with(returned))
        );
    }
}

#[test]
fn a_property_that_a_program_rounded_or_misread_is_never_saved() {
    let with = |x| lot("a", "1", "null", x);
    for (stored, returned, expected) in [
        ("0.002523735594709733", "0.00252373559471", Fate::Respelt),
        ("9.334711674252849e-08", "9.3347117e-08", Fate::Respelt),
        ("1.23456789e-12", "1.235e-12", Fate::Refused),
        ("1.5e-11", "0.0", Fate::Refused),
        ("42.37361111111111", "42.3736111111", Fate::Refused),
        (r#""2007-06-14""#, "2007", Fate::Refused),
        ("1.5e-11", "0", saved(&with("0"))),
        ("1.5e-11", "1.6e-11", saved(&with("1.6e-11"))),
        ("0.002523735594709733", "0.0025", saved(&with("0.0025"))),
    ] {
        assert_eq!(through_a_gis([&with(stored), &with(returned)], "1.5", ""), expected, "{returned}");
    }
}

#[test]
fn a_made_up_id_replaces_no_features_own() {
    let with = |id| lot("a", id, "null", "1");
    for (stored, returned, expected) in [
        (r#""parcel.7""#, r#""0""#, Fate::Refused),
        (r#""7""#, r#""0""#, Fate::Refused),
        ("7", r#""0""#, Fate::Respelt),
        (r#""parcel.7""#, "0", Fate::Respelt),
        (r#""parcel.7""#, r#""(0, 0)""#, Fate::Refused),
        (r#""parcel.7""#, r#""parcel.8""#, Fate::Refused),
        ("7", "0", Fate::Refused),
        ("7", "0.5", Fate::Refused),
        ("7", "7.0", Fate::Respelt),
    ] {
        let features = [&with(stored)[..], &with(returned)];
        assert_eq!(through_a_gis(features, "1", ""), expected, "{stored}");
        assert_eq!(through_a_gis(features, "1", " --overwrite"), expected, "{stored}");
        assert_eq!(through_a_gis(features, "1", " --exact"), saved(&with(returned)));
    }
    for (cell, expected) in [("0", Fate::Refused), ("", Fate::Refused), ("'x", saved(&with(r#""x""#)))] {
        assert_eq!(fate(&in_a_table(&with("7"), "lot,id", cell), "work.csv --key lot"), expected, "{cell}");
    }
}

const BROKEN_GEOMETRIES: [&str; 16] = [
    r#"{"coordinates":[["1","2"],["3","4"]],"type":"LineString"}"#,
    r#"{"coordinates":[NaN,2],"type":"Point"}"#,
    r#"{"coordinates":[1,2,null],"type":"Point"}"#,
    r#"{"coordinates":[true,2],"type":"Point"}"#,
    r#"{"coordinates":[1e999,2],"type":"Point"}"#,
    r#"{"coordinates":[1],"type":"Point"}"#,
    r#"{"coordinates":[[1,2]],"type":"Point"}"#,
    r#"{"coordinates":[[1,2],[3,4]],"type":"Polygon"}"#,
    r#"{"coordinates":"[1,2]","type":"Point"}"#,
    r#"{"coordinates":null,"type":"Point"}"#,
    r#"{"coordinates":[1,2],"type":"point"}"#,
    r#"{"coordinates":[1,2]}"#,
    r#"{"type":"Point"}"#,
    r#"{"geometries":[{"coordinates":[1,"2"],"type":"Point"}],"type":"GeometryCollection"}"#,
    r#"{"geometries":[null],"type":"GeometryCollection"}"#,
    r#""POINT (1 2)""#,
];

#[test]
fn a_broken_geometry_replaces_no_sound_one_in_any_format() {
    let sound = r#"{"coordinates":[[1,2],[3,4]],"type":"LineString"}"#;
    let larch = in_a_table(&lot("a", "1", "[[1,2],[3,4]]", "1"), "lot,geometry", "?");
    let [collection, lines, rows] =
        ["geojson", "geojsonl", "jsonl"].map(|format| larch.ok(&format!("export --format {format}")));
    let (table, escaped) = (larch.text("work.csv"), |text: &str| text.replace('"', "\\\""));
    let open_ring = r#"{"coordinates":[[[0,0],[1,0],[1,1],[0,1]]],"type":"Polygon"}"#;
    for broken in BROKEN_GEOMETRIES.into_iter().chain([open_ring]) {
        for (how, text, row) in [
            ("geojson --key lot", collection.replace(sound, broken), "feature 1: the record"),
            ("geojsonl --key lot --overwrite", lines.replace(sound, broken), "feature 1: the record"),
            ("jsonl --key lot", lines.replace(sound, broken), "line 1: the record"),
            ("csv --key lot", table.replace('?', &broken.replace('"', "\"\"")), "line 2: the record"),
            ("jsonl", rows.replace(&escaped(sound), &escaped(broken)), "line 1: the key"),
        ] {
            larch.write("edited", text);
            larch.fails(4, &format!("import edited --format {how}"), &format!("{row} \"a\""));
        }
    }
    for text in ["POINT (nan 2)", "POINT (inf 2)", "POINT (1)", "LINESTRING (1 2)", "POLYGON ((0 0,1 0,1 1))"]
    {
        larch.write("edited.csv", table.replace('?', text));
        larch.fails(4, "import edited.csv --key lot", "line 2: the record \"a\"");
    }
}

#[test]
fn a_new_broken_geometry_needs_exact_and_then_stops_no_other_edit() {
    for broken in BROKEN_GEOMETRIES {
        let larch = Scratch::with_depot();
        let second = lot("a", "1", "null", "1").replace("null", broken);
        larch
            .write("in.geojsonl", format!("{}\n{second}", lot("b", "2", "[[1e2, -2.5E-3], [3,4,5,6]]", "1")));
        larch.fails(4, "import in.geojsonl --key lot", "feature 2: the record \"a\": its geometry is broken");
        larch.ok("import in.geojsonl --key lot --exact");
        larch.ok("export -o work.geojson");
        larch.write("work.geojson", larch.text("work.geojson").replace(r#""x":1"#, r#""x":2"#));
        assert!(larch.ok("import work.geojson --key lot").contains("2 changed"));
    }
}

#[test]
fn overwrite_puts_an_export_back_even_if_it_looks_like_a_respelling_of_later_work() {
    for (old, new) in [
        ("42.3736111", "42.37361112"),
        ("1.5", "1.50"),
        (r#""2007-06-14""#, r#""2007-06-14T10:30:45""#),
        (r#""2138""#, r#""02138""#),
    ] {
        type Holding = fn(&str) -> String;
        let kinds: [(Holding, _); 3] = [
            (|x| x.replace('"', ""), "work.csv"),
            (|x| format!(r#"{{"lot":"a","x":{x}}}"#), "work.csv --key lot"),
            (|x| lot("a", "1", "[[1,2],[3,4]]", x), "work.geojson --key lot"),
        ];
        for (value, import) in kinds {
            let larch = Scratch::with_depot();
            larch.ok(&format!("put a {}", value(old)));
            larch.ok(&format!("export -o {}", import.split(' ').next().unwrap()));
            larch.ok(&format!(
                "put a {}",
                value(new).replace("[3,4]", "[3,4,5]").replace(r#""id":1"#, r#""id":2"#)
            ));
            assert_eq!(fate(&larch, &format!("{import} --overwrite")), saved(&value(old)));
        }
    }
    let larch = in_a_table(r#"{"lot":"a","x":42.3736111,"y":1}"#, "lot,x", "42.3736111");
    larch.ok(r#"put a {"lot":"a","x":42.37361112,"z":1}"#);
    assert_eq!(fate(&larch, "work.csv --key lot --overwrite"), saved(r#"{"lot":"a","x":42.3736111,"z":1}"#));
}

#[test]
fn a_column_that_every_row_omits_is_empty_in_new_records_and_clears_none() {
    let larch = Scratch::with_depot();
    larch.ok(r#"put a {"KEY":"a","Status":"done","plot":"north"}"#);
    let many = String::from_iter((0..50_000).map(|n| format!("{n},north\n")));
    for (rows, line) in [
        ("a,north\nb,south,new\n".into(), "line 2"),
        ("a,nor".into(), "line 2"),
        ("a;north;new\nb;south;new\n".into(), "line 2"),
        (many.clone() + "b,south,new\n", "line 50002"),
        (many + "b\n", "line 50002"),
    ] {
        larch.write("form.csv", format!("KEY,plot,Status\n{rows}"));
        larch.fails(4, "import form.csv --key KEY --overwrite", line);
    }
    larch.write("form.csv", "KEY,plot,Status\na,east\nb,south");
    let notes = larch.json("import form.csv --key KEY --overwrite")[0]["notes"].to_string();
    assert!(notes.contains("no row has a cell for"), "{notes}");
    assert_eq!(larch.ok("get a"), r#"{"KEY":"a","Status":"done","plot":"east"}"#);
    assert_eq!(larch.ok("get b"), r#"{"KEY":"b","Status":"","plot":"south"}"#);
}

#[test]
fn a_geojsons_export_has_a_separator_before_each_feature() {
    let larch = Scratch::with_depot();
    for name in ["a", "b"] {
        larch.ok(&format!("put {name} {}", lot(name, "1", "[[1,2],[3,4]]", "1")));
    }
    larch.ok("export -o work.geojsons");
    let text = larch.text("work.geojsons");
    assert_eq!(Vec::from_iter(text.lines().map(|line| &line[..2])), ["\x1e{"; 2]);
    larch.ok(&format!("put c {}", lot("c", "1", "null", "1")));
    larch.write("work.geojsons", text.replacen(r#""x":1"#, r#""x":2"#, 1));
    assert!(larch.ok("import work.geojsons --key lot --replace").contains("1 changed, 0 deleted"));
    assert!(larch.ok("export --format geojsonl").starts_with('{'));
}

#[test]
fn positions_keep_their_measures_and_an_empty_geometry_stays() {
    let with = |coordinates| lot("a", "1", coordinates, "1");
    let timed = "[[1,2,3,1700000000],[4,5,6,1700000060]]";
    for (stored, returned, expected) in [
        (timed, "[[1,2,3],[4,5,6]]", Some(Fate::Refused)),
        (timed, "[[1,2,3],[4,7,6]]", Some(Fate::Refused)),
        ("[[1,2,3],[4,5]]", "[[1,2],[4,5]]", Some(Fate::Refused)),
        ("[]", "null", Some(Fate::Respelt)),
        (timed, "[[1,2,3,1700000000],[4,7,6,1700000060]]", None),
        (timed, "null", None),
        ("[[1,2,3],[4,5,6]]", "[[1,2],[4,7]]", None),
        ("[]", "[[1,2],[4,7]]", None),
    ] {
        let expected = expected.unwrap_or_else(|| saved(&with(returned)));
        assert_eq!(through_a_gis([&with(stored), &with(returned)], "1", ""), expected, "{returned}");
    }
}
