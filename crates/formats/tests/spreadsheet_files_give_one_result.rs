//! The same table, however it was saved, gives the same entries or a message that names the cause.

use crate::support;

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
        ("id,a\n1,\"Old Mill\n2,barn\n3,pipe 6\" wide\n", ["line 2:", "stray"]),
        ("id\ta\n1\tx\n2\t\"Old Mill\" cottage\n", ["line 3:", "quote"]),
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
    assert!(table.starts_with("id,area,owner,larch_base\r\n'007,'1.50,"));
    assert_eq!(edits(table, &keyed("id")), expected());
    let plain = puts(&[(" a", "x,\r\ny"), ("b", "{}")]);
    assert_eq!(edits(export(Format::Csv, &plain).unwrap(), &ReadOptions::default()), plain);
}

#[test]
fn text_that_a_spreadsheet_would_run_or_change_is_guarded_and_comes_back() {
    let risky = [
        "=1+1",
        "+4416",
        "-05",
        "@gate",
        " =A1",
        "\t7",
        "007",
        "1.50",
        "267E-17",
        "1,000",
        "1-2",
        "123456789012",
        "'007",
        "''=1",
        "'tis",
        "'",
        "(5)",
        "50%",
        "$5",
        "Mar-5",
        "12 PM",
        "1 1/2",
        "3/4/2007",
        "1:5",
        " true",
        "31E1999",
    ];
    let safe = ["7", "1.5", "106-54", "2007-06-06", "10:30", "12A-3", "7 Mill Lane", "a=b", "6\" pipe"];
    for (text, is_risky) in risky.map(|text| (text, true)).into_iter().chain(safe.map(|text| (text, false))) {
        let entries = puts(&[("a", &serde_json::json!({"id": "a", "x": text}).to_string())]);
        let table = export(Format::Csv, &entries).unwrap();
        let cell = table.strip_prefix("id,x,larch_base\r\na,").unwrap().trim_start_matches('"');
        assert_eq!(cell.starts_with(&format!("'{text}")), is_risky, "{table}");
        assert_eq!(edits(table, &keyed("id")), entries);
        let plain = puts(&[(text, text)]);
        assert_eq!(edits(export(Format::Csv, &plain).unwrap(), &ReadOptions::default()), plain);
    }
    let table = export(Format::Csv, &puts(&[("a", r#"{"=x":-5,"id":"a"}"#)])).unwrap();
    assert_eq!(support::unstamped(&table), "id,'=x\r\na,-5\r\n");
}

#[test]
fn quotes_that_may_have_swallowed_rows_are_pointed_out() {
    let file = "id,a\n1,\"Old Mill\n2,barn\n3,pipe 6\"\n";
    let import = larch_formats::read(file.as_bytes(), &keyed("id"), ".".as_ref()).unwrap();
    assert!(matches!(&import.notes[..], [note] if note.contains("line 2") && note.contains("stray")));
}

#[test]
fn ids_that_look_alike_are_one_id() {
    assert_eq!(edits("id\nMu\u{308}hle\n", &keyed("id"))[0].0, "Mühle".as_bytes());
    assert_refused("id\nMu\u{308}hle\nMühle\n", &keyed("id"), &["repeated in lines 2, 3"]);
    let read = edits("id,a\n7,x\n\"8\r\nb\",y\n", &keyed("id"));
    assert_eq!(edits(export(Format::Csv, &read).unwrap(), &keyed("id")), read);
}

#[test]
fn a_key_can_be_made_of_text_and_fields() {
    let pattern = keyed("roads/{TOWN}/{ID}.a");
    let expected = puts(&[("roads/Ash/7.a", r#"{"ID":"7","TOWN":"Ash"}"#)]);
    assert_eq!(edits("ID;TOWN\n7;Ash\n", &pattern), expected);
    assert_eq!(edits(r#"{"TOWN":"Ash","ID":"7"}"#, &pattern), expected);
    assert_refused("ID,TOWN\n7,\n", &pattern, &["empty in line 2"]);
    assert_refused("ID,Town\n7,Ash\n", &pattern, &["no field \"TOWN\"", "\"Town\""]);
    for malformed in ["{a}{b}", "{a", "{}", "{a}}"] {
        assert_refused("a,b\n1,2\n", &keyed(malformed), &["cannot make a key"]);
    }
}

#[test]
fn an_export_has_every_field_and_the_key() {
    let entries = puts(&[("a", r#"{"key":1.0}"#), ("b", r#"{"ring":[1,2],"x":null}"#)]);
    assert_eq!(
        support::unstamped(&export(Format::Csv, &entries).unwrap()),
        "_key,key,ring,x\r\na,1.0,,\r\nb,,\"[1,2]\",\r\n"
    );
}
