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
