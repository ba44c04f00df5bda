//! A cell that differs is saved, listed as a respelling or refused, and one that nobody edited is never saved.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;
use serde_json::{Value, json};

fn feature(properties: Value, geometry: Value) -> Value {
    json!({"type": "Feature", "properties": properties, "geometry": geometry})
}

fn point(properties: Value) -> Value {
    feature(properties, json!({"type": "Point", "coordinates": [1, 2]}))
}

/// A replica with these records under their `lot`, which it has exported as `work`.
fn exported(records: &[Value], work: &str) -> Scratch {
    let larch = Scratch::with_depot();
    larch.write("in.geojson", json!(records).to_string());
    larch.ok("import in.geojson --key lot");
    larch.ok(&format!("export -o {work}"));
    larch
}

fn get(larch: &Scratch, key: &str) -> Value {
    serde_json::from_str(&larch.ok(&format!("get {key}"))).unwrap()
}

#[track_caller]
fn changes_nothing(larch: &Scratch, line: &str) -> Value {
    let report = larch.json(&format!("import {line}")).remove(0);
    assert_eq!(
        ["added", "changed", "deleted"].map(|name| report[name].as_u64().unwrap()),
        [0; 3],
        "{report}"
    );
    report
}

#[test]
fn a_zero_or_quotes_added_to_a_number_make_it_text() {
    let records = ["a", "b"].map(|lot| point(json!({"lot": lot, "zip": 2138})));
    for (work, typed, stored) in
        [("w.csv", "'02138", "02138"), ("w.geojson", "\"02138\"", "02138"), ("w.geojson", "\"2138\"", "2138")]
    {
        let larch = exported(&records, work);
        larch.edit(work, work, &[("2138", typed)]);
        larch.ok(&format!("import {work} --key lot"));
        assert_eq!(get(&larch, "a")["properties"]["zip"], stored);
    }
}

#[test]
fn day_and_month_are_read_in_the_order_that_the_file_shows() {
    let larch = exported(
        &[json!({"lot": "a", "day": "2007-03-04"}), json!({"lot": "b", "day": "2007-06-14"})],
        "w.csv",
    );
    for (ambiguous, plain, is_same) in [
        ("3/4/2007", "6/14/2007", true),
        ("4/3/2007", "14/6/2007", true),
        ("04.03.2007", "2007-06-14", true),
        ("4/3/2007", "6/14/2007", false),
        ("4/3/2007", "2007-06-14", false),
    ] {
        larch.edit("w.csv", "saved.csv", &[("2007-03-04", ambiguous), ("2007-06-14", plain)]);
        match is_same {
            true => _ = changes_nothing(&larch, "saved.csv --key lot"),
            false => larch.fails(4, "import saved.csv --key lot", "swapped"),
        }
    }
}

#[test]
fn guarded_text_is_taken_literally_and_loses_just_its_guard() {
    for (stored, cell, edited) in [
        ("1.10", "'1.10", "1.1"),
        ("007", "'007", "7"),
        ("4000123456789019", "'4000123456789019", "4000123456789020"),
        ("+16175550123", "'+16175550123", "16175550123"),
        ("02138", "'02138", "02138 1234"),
        ("'tis", "''tis", "'twas"),
    ] {
        let larch = exported(&[json!({"lot": "a", "x": stored})], "w.csv");
        larch.edit("w.csv", "w.csv", &[(cell, &format!("'{edited}"))]);
        larch.ok("import w.csv --key lot");
        assert_eq!(get(&larch, "a")["x"], edited);
    }
    let larch = exported(&[json!({"lot": "1-2", "x": "007"})], "w.csv");
    larch.edit("w.csv", "bare.csv", &[("'007", "7")]);
    larch.fails(4, "import bare.csv --key lot", "lost its apostrophe");
    larch.edit("w.csv", "copy.csv", &[("'1-2", "'1-2A")]);
    larch.fails(4, "import copy.csv --key lot", "changed its id, for \"1-2A\"");
    larch.ok("import copy.csv --key lot --keep-mine");
    assert_eq!(get(&larch, "1-2A"), json!({"lot": "1-2A", "x": "007"}));
}

#[test]
fn a_table_that_was_converted_to_json_keeps_no_guard() {
    let larch = exported(
        &[point(json!({"lot": "1-2", "zip": "02138"})), point(json!({"lot": "1-3", "n": 5}))],
        "w.csv",
    );
    let table = larch.text("w.csv");
    let stamps = Vec::from_iter(table.lines().map(|line| line.rsplit(',').next().unwrap()));
    let converted = [
        point(json!({"lot": "'1-2", "zip": "'02138", "n": "", "larch_base": stamps[1]})),
        point(json!({"lot": "'1-3", "zip": "", "n": "5", "larch_base": stamps[2]})),
    ];
    larch.write("w.geojson", json!(converted).to_string());
    assert_eq!(changes_nothing(&larch, "w.geojson --key lot --replace")["respelt"], 0);
}

#[test]
fn a_geometry_that_a_program_may_have_dropped_is_refused_or_named() {
    let broken = feature(json!({"lot": "b"}), json!({"type": "Polygon", "coordinates": [[[0, 0], [1, 0]]]}));
    let larch = exported(&[point(json!({"lot": "a"})), broken], "w.geojson");
    larch.edit("w.geojson", "w.geojson", &[(r#"{"coordinates":[[[0,0],[1,0]]],"type":"Polygon"}"#, "null")]);
    assert!(larch.exits(0, "import w.geojson --key lot").1.contains("the malformed geometry of \"b\""));
    larch.edit("w.geojson", "w.geojson", &[(r#"{"coordinates":[1,2],"type":"Point"}"#, "null")]);
    larch.fails(4, "import w.geojson --key lot", "\"a\": its geometry is null");
}

#[test]
fn every_respelling_is_counted_and_can_be_listed() {
    let larch =
        exported(&Vec::from_iter((0..12).map(|n| json!({"lot": format!("a{n}"), "wet": true}))), "w.csv");
    larch.write("w.csv", larch.text("w.csv").replace("true", "TRUE"));
    let report = changes_nothing(&larch, "w.csv --key lot");
    assert_eq!((&report["respelt"], report["respelt_cells"].as_array().unwrap().len()), (&json!(12), 10));
    let report = changes_nothing(&larch, "w.csv --key lot --list-respelt");
    assert_eq!(
        report["respelt_cells"][11],
        json!({"key": "a9", "field": "wet", "stored": "true", "found": "TRUE"})
    );
    assert_eq!(larch.ok("import w.csv --key lot --list-respelt").matches("\"TRUE\"").count(), 12);
}

#[test]
fn no_record_lands_under_another_key() {
    let larch = Scratch::with_depot();
    larch.write("in.csv", "map,lot\n007,001\n007,002\n");
    larch.ok("import in.csv --key {map}-{lot}");
    larch.write("in.csv", "map,lot\n7,1\n7,2\n");
    larch.fails(4, "import in.csv --key {map}-{lot}", "\"7-1\" is new, but \"007-001\" is stored");

    let larch = Scratch::with_depot();
    larch.write(
        "rows",
        [1, 2]
            .map(|id| json!({"type": "Feature", "id": id, "properties": {"n": id * 7}}).to_string())
            .join("\n"),
    );
    larch.ok("import rows --key id");
    larch.ok("export -o w.geojson");
    larch.edit("w.geojson", "w.geojson", &[("\"id\":1", "\"id\":0"), ("\"id\":2", "\"id\":1")]);
    larch.fails(4, "import w.geojson --key id", "for \"1\"");

    let larch = Scratch::with_depot();
    larch.write("rows", json!({"key": "107 A ", "value": r#"{"lot":"107 A "}"#}).to_string());
    larch.ok("import rows");
    larch.ok("export -o w.csv");
    changes_nothing(&larch, "w.csv --key key --replace");
}

#[test]
fn keys_and_whole_values_are_guarded_against_any_respelling() {
    let larch = Scratch::with_depot();
    larch.ok("put 2007-06-14 true");
    assert!(larch.ok("export --format csv").contains("\n'2007-06-14,'true,"));
    let larch = exported(&[json!({"lot": "2007-06-14"})], "w.csv");
    assert!(larch.text("w.csv").contains("\n'2007-06-14,"));
    larch.edit("w.csv", "w.csv", &[("larch_base", "Larch Base")]);
    changes_nothing(&larch, "w.csv --key lot");
}

#[test]
fn an_export_names_the_version_that_it_wrote() {
    let larch = exported(&[json!({"lot": "a"})], "w.csv");
    let named: Value = serde_json::from_str(&larch.exits(0, "export --json").1).unwrap();
    assert_eq!(named["stamp"], larch.json("export -o w.csv")[0]["stamp"]);
}

#[test]
fn a_row_of_units_is_no_record() {
    let larch = Scratch::with_depot();
    larch.write("in.csv", "lot,area,front\nid,m2,m\n1,30,5\n2,40,6\n3,50,7\n");
    larch.fails(4, "import in.csv --key lot", "line 2: this looks like a row of units");
    assert!(larch.ok("import in.csv --key lot --totals skip").contains("3 added"));
    assert!(larch.ok("import in.csv --key lot --totals keep").contains("1 added"));
}

#[test]
fn a_coordinate_system_that_is_text_stays_json() {
    let mut lot = point(json!({"lot": "a"}));
    lot["crs"] = json!("EPSG:2249");
    let larch = exported(&[lot], "w.csv");
    changes_nothing(&larch, "w.csv --key lot");
    larch.edit("w.csv", "w.csv", &[("EPSG:2249", "EPSG:2250")]);
    larch.ok("import w.csv --key lot");
    assert_eq!(get(&larch, "a")["crs"], "EPSG:2250");
}

#[test]
fn what_numpy_or_a_shapefile_spoils_is_never_saved() {
    let long = "word ".repeat(60);
    let fields = json!({"lot": "a", "at": [-71.111270123456, 42.5], "land_use_code": "x", "seen": "2020-01-01T10:00:00Z", "text": long});
    let larch = exported(&[point(fields)], "w.geojson");
    larch.edit(
        "w.geojson",
        "saved.geojson",
        &[("[-71.111270123456,42.5]", "\"[-71.11127012  42.5       ]\"")],
    );
    changes_nothing(&larch, "saved.geojson --key lot");
    for (old, new, cause) in [
        ("[-71.111270123456,42.5]", "\"[0 1 2 ... 9]\"", "NumPy"),
        ("land_use_code", "land_use_c", "shapefile"),
        ("land_use_code", "Land Use Code", "renames"),
        ("T10:00:00Z", "", "shapefile"),
        (&long, &long[..254], "shapefile"),
    ] {
        larch.edit("w.geojson", "saved.geojson", &[(old, new)]);
        larch.fails(4, "import saved.geojson --key lot", cause);
    }
}

#[test]
fn an_unedited_table_adds_no_field() {
    let mut lots = Vec::from_iter((10_000..15_000).map(|n| point(json!({"lot": n.to_string()}))));
    lots.iter_mut().for_each(|lot| lot["id"] = json!("way"));
    lots[4999]["properties"] = json!({"lot": "14999", "id": "A7", "note": "gate locked"});
    let larch = exported(&lots, "w.csv");
    changes_nothing(&larch, "w.csv --key lot --replace");
    changes_nothing(&larch, "w.csv --key lot --replace --overwrite");
}

#[test]
fn bytes_that_the_encoding_lacks_are_refused() {
    let larch = Scratch::with_depot();
    larch.write("in.csv", b"lot,owner\n1,Ines\n2,M\xfcller\n");
    larch.fails(4, "import in.csv --key lot --encoding shift_jis", "line 3");
}

#[test]
fn features_whose_properties_lack_their_keys_are_exported_with_them() {
    let larch = Scratch::with_depot();
    larch.ok(&format!("put hydrant/4711 {}", point(json!({"use": "fire"}))));
    larch.ok("export -o w.geojson");
    larch.edit("w.geojson", "w.geojson", &[("fire", "dry")]);
    larch.ok("import w.geojson --key larch_key");
    assert_eq!(get(&larch, "hydrant/4711"), point(json!({"use": "dry"})));
}

#[test]
fn a_small_file_over_large_records_needs_little_memory() {
    let larch = Scratch::with_depot();
    let scan = "x".repeat(1 << 20);
    larch.write(
        "in.jsonl",
        String::from_iter((0..600).map(|n| format!("{{\"lot\":\"{n}\",\"scan\":\"{n}{scan}\"}}\n"))),
    );
    larch.ok("import in.jsonl --key lot");
    for owner in ["", "Wen"] {
        larch.write(
            "owners.csv",
            format!("lot,owner\n{}", String::from_iter((0..600).map(|n| format!("{n},{owner}\n")))),
        );
        let peak = larch.peak_mib("import owners.csv --key lot --overwrite --dry-run");
        assert!(peak < 300, "{peak} MiB");
    }
    // An export that is cut down to its ids and stamps needs no option.
    let cut = r#"larch -C depot export --format csv | cut -d, -f1,3 | sed '1s/,/,owner,/; 2,$s/,/,Wen,/' >owners.csv"#;
    assert!(larch.shell(cut).status.success());
    let peak = larch.peak_mib("import owners.csv --key lot --dry-run");
    assert!(peak < 300, "{peak} MiB");
    assert!(larch.ok("import owners.csv --key lot").contains("600 changed"));
}

/// Before, each level doubled the work, which came to hours here.
#[test]
fn an_edit_deep_in_a_record_is_found() {
    let record = |last| {
        (0..15).fold(json!(Vec::from_iter((0..300_000).chain([last]))), |inner, _| json!({"a": inner}))
    };
    let larch = exported(&[json!({"lot": "a", "x": record(1)})], "w.csv");
    larch.write("new.jsonl", json!({"lot": "a", "x": record(2)}).to_string());
    assert!(larch.ok("import new.jsonl --key lot --overwrite").contains("1 changed"));
}

#[test]
fn resolving_settles_only_the_sides_that_the_file_showed() {
    let larch =
        exported(&[json!({"lot": "a", "owner": "Ines"}), json!({"lot": "b", "owner": "Ines"})], "w.csv");
    larch.ok("branch rival");
    larch.ok(r#"put a {"lot":"a","owner":"Wen"}"#);
    larch.ok("export -o w.csv");
    larch.ok(r#"-b rival put a {"lot":"a","owner":"Omar"}"#);
    larch.ok("merge rival");
    larch.ok("import w.csv --key lot --resolve");
    larch.edit("w.csv", "w.csv", &[("Wen", "Kofi")]);
    larch.fails(4, "import w.csv --key lot --resolve", "sides of the conflict on \"a\"");
    assert_eq!(larch.json("conflicts").len(), 1);
}

#[test]
fn a_record_with_a_list_of_features_is_no_collection() {
    let larch = Scratch::with_depot();
    larch.write("lots.geojson", "{\n\"id\":\"a\",\"features\":[{\"id\":\"well\"}]}");
    larch.fails(4, "import lots.geojson --key id", "looks like a record");
    let mut lot = point(json!({"id": "a"}));
    lot["features"] = json!([{"id": "well"}]);
    larch.write("lots.geojsonl", lot.to_string());
    larch.ok("import lots.geojsonl --key id");
    assert_eq!(get(&larch, "a"), lot);
}

#[test]
fn a_new_table_does_not_take_the_shape_of_another() {
    let larch = Scratch::with_depot();
    larch.write("lots.geojsonl", point(json!({"id": 1, "name": "Mill", "area": 3})).to_string());
    larch.ok("import lots.geojsonl --key lots/{id}");
    larch.write("owners.csv", "id,name,fid\n1,Ines,F-22\n");
    larch.ok("import owners.csv --key owners/{id}");
    assert_eq!(get(&larch, "owners/1"), json!({"id": "1", "name": "Ines", "fid": "F-22"}));
}

#[test]
fn a_new_row_takes_the_coordinate_system_of_those_next_to_it() {
    let lots = [("a1", "EPSG:2249"), ("b1", "EPSG:2250"), ("b3", "EPSG:2250")].map(
        |(lot, crs)| json!({"type": "Feature", "crs": crs, "properties": {"lot": lot}, "geometry": null}),
    );
    let larch = exported(&lots, "w.csv");
    larch.write("between.csv", larch.text("w.csv") + "a2,,POINT (5 6)\n");
    larch.fails(4, "import between.csv --key lot", "different coordinate systems");
    larch.write("within.csv", larch.text("w.csv") + "b2,,POINT (5 6)\n");
    larch.ok("import within.csv --key lot");
    assert_eq!(get(&larch, "b2")["crs"], "EPSG:2250");
}

#[test]
fn a_cell_that_says_feature_makes_none() {
    let larch = exported(&[json!({"lot": "a", "type": "Feature", "height": "11"})], "w.csv");
    larch.edit("w.csv", "w.csv", &[("11,Feature", "99,Feature")]);
    larch.ok("import w.csv --key lot");
    assert_eq!(get(&larch, "a"), json!({"lot": "a", "type": "Feature", "height": "99"}));
}
