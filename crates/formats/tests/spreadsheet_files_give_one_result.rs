//! The same table, however it was saved, gives the same entries or a message that names the cause.

mod support;

use larch_formats::{Format, Keep, ReadOptions, Totals};
use support::*;

const PLAIN: &str = "id,owner,area\n007,\"Müller, \"\"Jo\"\"\",1.50\n12,\"two\nlines\",\n";

fn expected() -> Edits {
    puts(&[
        ("007", r#"{"area":"1.50","id":"007","owner":"Müller, \"Jo\""}"#),
        ("12", r#"{"area":"","id":"12","owner":"two\nlines"}"#),
    ])
}

#[test]
fn dialects_agree() {
    let semicolons = "id;owner;area\n007;\"Müller, \"\"Jo\"\"\";1.50\n12;\"two\nlines\";\n";
    let utf16 = |text: &str| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let files: [Vec<u8>; _] = [
        PLAIN.into(),
        PLAIN.trim_end().into(),
        PLAIN.replace('\n', "\r\n").into(),
        PLAIN.replace('\n', "\r").into(),
        format!("\u{feff}{PLAIN},,\n\n , ,\n").into(),
        format!("Parcels, by id\n\n{PLAIN}").into(),
        format!("{PLAIN}id,owner,area\n").into(),
        semicolons.into(),
        format!("sep=;\r\n{semicolons}").into(),
        utf16(&semicolons.replace(';', "\t")),
        "area, id ,owner,\n,12,\"two\nlines\",\n1.50,007,\"Müller, \"\"Jo\"\"\",\n".into(),
    ];
    for file in files {
        assert_eq!(edits(&file, &keyed("id")), expected(), "{}", file.escape_ascii());
    }
}

#[test]
fn spaces_after_delimiters_are_layout_only_if_the_header_has_them() {
    assert_eq!(edits("id, a\n1, x\n", &keyed("id")), edits("id,a\n1,x\n", &keyed("id")));
    assert_eq!(edits("id,a\n1, x\n", &keyed("id")), puts(&[("1", r#"{"a":" x","id":"1"}"#)]));
}

#[test]
fn titles_are_pointed_out_and_totals_need_a_choice() {
    let file = "Parcels\nid,a\n1,2\nTotal:,2\n";
    assert_refused(file, &keyed("id"), &["line 4:", "--totals skip"]);
    let choosing = |totals| ReadOptions { totals: Some(totals), ..keyed("id") };
    assert_eq!(edits(file, &choosing(Totals::Keep)).len(), 2);
    let import = larch_formats::read(file.as_bytes(), &choosing(Totals::Skip), ".".as_ref()).unwrap();
    assert!(
        matches!(&import.notes[..], [title, total] if title.contains("line 2") && total.contains("line 4"))
    );
    assert_eq!(import.edits.count(), 1);
}

#[test]
fn a_legacy_encoding_is_asked_for_and_then_read() {
    let file: Vec<u8> = PLAIN.chars().map(|letter| letter as u8).collect();
    assert_refused(&file, &keyed("id"), &["line 2:", "--encoding windows-1252"]);
    assert_eq!(
        edits(&file, &ReadOptions { encoding: Some("windows-1252".into()), ..keyed("id") }),
        expected()
    );
}

#[test]
fn damage_is_named_by_its_line() {
    for (file, words) in [
        ("id,a\r\n\r\n1,\"x\r\ny\"\r\n2\r\n", ["line 5:", "2 columns"]),
        ("id,a\n1,x\n2,y,z\n", ["line 3:", "quotes"]),
        ("id,a\n1,\"x\n2,y\n", ["line 2:", "never closed"]),
        ("id,a,a\n1,2,3\n", ["line 1:", "both named"]),
        ("lot;a\n1;2\n", ["no field \"id\"", "[\"lot\", \"a\"]"]),
        ("ID;a\n1;2\n", ["no field \"id\"", "there is \"ID\""]),
        ("id, a\n1, \"x\"\n", ["line 2:", "space"]),
        ("PK\x03\x04", ["spreadsheet", "CSV"]),
    ] {
        assert_refused(file, &keyed("id"), &words);
    }
}

#[test]
fn repeated_and_missing_ids_need_a_choice() {
    let file = "id,a\n1,x\n,y\n2,z\n1,w\n";
    assert_refused(file, &keyed("id"), &["\"id\"", "empty in line 3", "\"1\" is repeated in lines 2, 5"]);
    let skipping = ReadOptions { skip_missing: true, ..keyed("id") };
    assert_refused(file, &skipping, &["lines 2, 5", "--keep"]);
    for (keep, value) in [(Keep::First, r#"{"a":"x","id":"1"}"#), (Keep::Last, r#"{"a":"w","id":"1"}"#)] {
        let kept = edits(file, &ReadOptions { keep: Some(keep), ..skipping.clone() });
        assert_eq!(kept, puts(&[("1", value), ("2", r#"{"a":"z","id":"2"}"#)]));
    }
}

#[test]
fn an_export_reads_back() {
    let table = export(Format::Csv, &expected()).unwrap();
    assert!(table.starts_with("id,area,owner\r\n007,1.50,"));
    assert_eq!(edits(table, &keyed("id")), expected());
    let plain = puts(&[(" a", "x,\r\ny"), ("b", "{}")]);
    assert_eq!(edits(export(Format::Csv, &plain).unwrap(), &ReadOptions::default()), plain);
}

#[test]
fn an_export_has_every_field_and_the_key() {
    let entries = puts(&[("a", r#"{"key":1.0}"#), ("b", r#"{"ring":[1,2],"x":null}"#)]);
    assert_eq!(export(Format::Csv, &entries).unwrap(), "_key,key,ring,x\r\na,1.0,,\r\nb,,\"[1,2]\",\r\n");
}
