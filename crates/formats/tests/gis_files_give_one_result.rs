//! The same features, however they were saved, give the same entries.

use crate::support;

use larch_formats::{Format, ReadOptions};
use support::*;

const A: &str = r#"{"geometry":{"coordinates":[-71.10,4e1],"type":"Point"},"properties":{"ML":"a","note":"é/]\"}"},"type":"Feature"}"#;
const B: &str = r#"{"geometry":null,"properties":{"ML":12},"type":"Feature"}"#;
const STATE_PLANE: &str = r#"{"properties":{"name":"urn:ogc:def:crs:EPSG::2249"},"type":"name"}"#;

fn collection(before: &str, features: &[&str], after: &str) -> String {
    format!("{{\"type\":\"FeatureCollection\",{before}\"features\":[\n{}\n]{after}}}", features.join(",\n"))
}

#[test]
fn layouts_agree() {
    let spaced = "{ \"type\" : \"Feature\",\r\n \"properties\": {\"note\": \"\\u00e9\\/]\\\"}\", \"ML\": \"a\"},\r\n\
                  \"geometry\": {\"type\": \"Point\", \"coordinates\": [ -71.10,\r\n 4e1 ]} }";
    let crs84 = r#""name":"x","crs":{"type":"name","properties":{"name":"urn:ogc:def:crs:OGC:1.3:CRS84"}},"#;
    for file in [
        collection("", &[A, B], ""),
        collection(crs84, &[B, spaced], r#","bbox":[1,2,3,4],"count":2 "#),
        format!("\u{feff}{}\n{}", collection("", &[A], ""), collection("", &[B], "")),
        format!("{A}\n{B}\n"),
        format!("\x1e{spaced}\n\x1e{B}\n"),
        format!("{spaced}{B}"),
        format!("[{A},{B}]"),
    ] {
        assert_eq!(edits(&file, &keyed("ML")), puts(&[("12", B), ("a", A)]), "{file}");
    }
}

#[test]
fn a_projection_survives_import_and_export() {
    let read = edits(collection(&format!("\"crs\":{STATE_PLANE},"), &[A, B], ""), &keyed("ML"));
    let file = export(Format::GeoJson, &read).unwrap();
    assert!(file.starts_with(&format!("{{\"type\":\"FeatureCollection\",\"crs\":{STATE_PLANE},")));
    assert_eq!(edits(&file, &keyed("ML")), read);
    assert_eq!(file.matches("crs\":").count(), 1, "a program that reprojects would copy a feature's own");

    let late = collection("", &[A, B], &format!(",\"totalFeatures\":2,\"crs\":{STATE_PLANE}"));
    assert_eq!(edits(&late, &keyed("ML")), read);
    assert_refused(format!("{}{late}", collection("", &[A], "")), &keyed("ML"), &["several collections"]);
    assert_refused(format!("{late}{A}"), &keyed("ML"), &["several collections"]);
}

#[test]
fn a_file_cut_anywhere_is_refused() {
    let file = collection("", &[A, B], "");
    for length in 1..file.len() {
        assert!(try_read(&file.as_bytes()[..length], &keyed("ML")).is_err(), "{length}");
    }
}

#[test]
fn bad_features_are_named() {
    let no_id = r#"{"type":"Feature","id":5,"properties":null,"geometry":null}"#;
    let file = collection("", &[A, no_id, A], "");
    assert_refused(&file, &keyed("ML"), &["\"ML\"", "empty in feature 2", "repeated in features 1, 3"]);
    assert_refused(&file, &keyed("ml"), &["no field \"ml\"", "\"ML\""]);
    assert_refused(&file, &ReadOptions::default(), &["--key", "\"ML\""]);
    assert_eq!(edits(collection("", &[no_id], ""), &keyed("id"))[0].0, b"5");
    assert_refused(
        collection("", &[A, "{\"a\":Infinity}"], ""),
        &keyed("ML"),
        &["line 3: feature 2", "no Infinity"],
    );
    let deep = format!("{{\"ML\":1,\"a\":{}\"\"{}}}", "[".repeat(9999), "]".repeat(9999));
    assert_refused(collection("", &[&deep], ""), &keyed("ML"), &["nested"]);
}

#[test]
fn a_fault_is_quoted_in_whole_letters() {
    for shift in ["", "a", "ab"] {
        let name = format!("{}{shift}", "東".repeat(30));
        let file = format!(r#"{{"ML":"{name}","a":oops,"b":"{name}"}}"#);
        let message = try_read(file.as_bytes(), &keyed("ML")).unwrap_err();
        assert!(
            message.contains("東") && message.contains("oops") && !message.contains('\u{fffd}'),
            "{message}"
        );
    }
}

#[test]
fn a_missing_number_from_python_is_null() {
    let read = edits(r#"{"ML":"NaN","a":NaN,"b":"\"NaN"}"#, &keyed("ML"));
    assert_eq!(read, puts(&[("NaN", r#"{"ML":"NaN","a":null,"b":"\"NaN"}"#)]));
}

#[test]
fn a_sequence_has_one_feature_on_each_line() {
    let spread = B.replace(',', ",\n");
    let file = export(Format::GeoJsonLines, &puts(&[("12", &spread), ("a", A)])).unwrap();
    let [b, a] =
        [B, A].map(|it| it.replace(r#","type":"Feature""#, "").replacen('{', r#"{"type":"Feature","#, 1));
    assert_eq!(support::unstamped(&file), format!("{b}\n{a}\n"));
}

#[test]
fn only_features_are_exported() {
    assert!(export(Format::GeoJson, &puts(&[("a", A), ("b", "{}")])).unwrap_err().contains("\"b\""));
    assert_eq!(edits(export(Format::GeoJson, &puts(&[])).unwrap(), &keyed("ML")), []);
}
