//! What GDAL, pandas and LibreOffice were seen to make of texts and names that nobody had edited.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

mod cli_support;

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
