//! A record that comes back from another program is laid over the stored one.
#![allow(clippy::unwrap_used)]

use crate::support;

use bytes::Bytes;
use larch_formats::Row;
use larch_formats::fit::{Shape, respelt_from};
use support::keyed;

/// What is stored once the first record of `file` is laid over `stored`.
fn lay(stored: &str, file: &str) -> Result<String, String> {
    let import = larch_formats::read(file.as_bytes(), &keyed("k"), ".".as_ref()).unwrap();
    let (Row { edit, marks }, stored) =
        (import.edits.rows().next().unwrap().unwrap(), Bytes::from(stored.to_owned()));
    let mut shape = Shape::default();
    shape.add(&stored);
    let laid = import.overlay.unwrap().lay(
        &edit.key,
        (&edit.value.unwrap(), &marks),
        Some(&stored),
        [&shape; 2],
        false,
    );
    laid.map(|laid| String::from_utf8(laid.value.into()).unwrap()).map_err(|error| error.to_string())
}

fn record(json: &str) -> String {
    format!(r#"{{"k":1,"x":{json}}}"#)
}

fn table(cell: &str) -> String {
    format!("k,x\n1,\"{}\"\n", cell.replace('"', "\"\""))
}

fn feature(members: &str, kind: &str, coordinates: &str) -> String {
    let geometry = format!(r#"{{"coordinates":{coordinates},"type":"{kind}"}}"#);
    format!(r#"{{{members}"geometry":{geometry},"properties":{{"k":1}},"type":"Feature"}}"#)
}

#[test]
fn a_respelt_json_value_is_no_edit() {
    for (stored, returned) in [
        ("1.50", "1.5"),
        ("2", "2.0"),
        ("0.1234567890123456789", "0.12345678901234568"),
        ("9007199254740993", "9007199254740992.0"),
        ("12345678901234567891", "9223372036854775807"),
        ("1", r#""1""#),
        ("true", r#""true""#),
        ("true", "1.0"),
        ("null", "NaN"),
        (r#""007""#, "7"),
        (r#""2007-06-06""#, r#""2007-06-06T00:00:00""#),
        (r#""2007/06/06""#, r#""2007-06-06""#),
        (r#""2020-01-02 03:04""#, r#""2020-01-02T03:04:00Z""#),
        (r#""2020-01-02T03:04:05.123456+02:00""#, r#""2020-01-02T03:04:05.123+02:00""#),
        (r#""2020-03-01T01:00:00+02:00""#, r#""2020-02-29T23:00:00Z""#),
        (r#""10:30""#, r#""10:30:00""#),
        (r#""{\"a\": 1}""#, r#"{"a":1}"#),
        (r#"{"a":1.50,"b":null}"#, r#"{"a":1.5}"#),
        ("[1,2]", r#""(2:1,2)""#),
        ("[1,2.5]", r#""[1.  2.5]""#),
        (r#"["a b","it's"]"#, r#""['a b' \"it's\"]""#),
        (r#"{"a":true,"b":null}"#, r#""{'a': True, 'b': None}""#),
        (r#"["a","b,c"]"#, r#""(2:a,b,c)""#),
    ] {
        assert_eq!(lay(&record(stored), &record(returned)), Ok(record(stored)), "{returned}");
    }
    assert_eq!(lay(r#"{"k":1}"#, &record("null")).unwrap(), r#"{"k":1}"#);
}

#[test]
fn the_smallest_edit_of_a_json_value_is_kept() {
    for (stored, returned) in [
        ("0.1", "0.10000000000000002"),
        ("0.12345678901234568", "0.12345678901234569e1"),
        ("0.30000000000000004", "0.3000000000000001"),
        ("9007199254740993", "9007199254740992"),
        ("0", "null"),
        ("1", "true"),
        ("null", r#""""#),
        (r#""""#, "null"),
        (r#""007""#, r#""7""#),
        (r#""a""#, r#""A""#),
        (r#""a""#, r#""a ""#),
        (r#""2007-06-06""#, r#""2007-06-06T00:00:01""#),
        (r#""2020-01-02T03:04:05+02:00""#, r#""2020-01-02T03:04:05+01:00""#),
        (r#""2020-01-02T03:04:05.123Z""#, r#""2020-01-02T03:04:05.124Z""#),
        ("[1,2]", "[2,1]"),
    ] {
        assert_eq!(lay(&record(stored), &record(returned)), Ok(record(returned)), "{stored}");
    }
}

#[test]
fn a_cell_is_read_as_the_type_and_spelling_of_its_field() {
    for (stored, cell, expected) in [
        (r#""02138""#, "2138", None),
        (r#""1250.50""#, "1250.5", None),
        (r#""267E-17""#, "2.67E-15", None),
        (r#""+441632960123""#, "441632960123", None),
        (r#""true""#, "TRUE", None),
        (r#""2007-06-14""#, "6/14/2007", None),
        (r#""2007-06-14""#, "14.06.2007", None),
        (r#""2020-01-02T03:04:05Z""#, "2020/01/02 03:04:05+00", None),
        ("12345678901234567891", "1.23456789012346E+019", None),
        (r#""2007-06-14""#, "14-Jun-07", None),
        (r#""2007-06-14""#, "39247", None),
        ("true", "1", None),
        ("[1,2]", "(3:1,2,3)", Some("[1,2,3]")),
        (r#"["a"]"#, "['a' 'b']", Some(r#"["a","b"]"#)),
        ("[1,2]", "[ 1, 2 ]", None),
        (r#""2138""#, "02138", Some(r#""02138""#)),
        (r#""1.1""#, "1.10", Some(r#""1.10""#)),
        (r#""02138""#, "'12138", Some(r#""12138""#)),
        (r#""2007-06-14""#, "2007/06/15", Some(r#""2007-06-15""#)),
        (r#""2007-06-14""#, "6/15/2007", Some(r#""2007-06-15""#)),
        (r#""2020-01-02T03:04:05Z""#, "2020/01/02 03:04:06+00", Some(r#""2020-01-02T03:04:06Z""#)),
        ("true", "0", Some("false")),
        ("1", "2.0", Some("2")),
        ("1", "", Some("null")),
    ] {
        assert_eq!(lay(&record(stored), &table(cell)), Ok(record(expected.unwrap_or(stored))), "{cell}");
    }
    assert!(lay(&record(r#""2007-06-14""#), &table("3/4/2008")).unwrap_err().contains("\"x\" holds dates"));
}

#[test]
fn a_cell_that_a_spreadsheet_cut_short_never_cuts_its_value() {
    let text = "a".repeat(70_000);
    let stored = record(&format!("\"{text}\""));
    assert_eq!(lay(&stored, &table(&text[..32_767])).unwrap(), stored);
    assert!(lay(&stored, &table(&format!("b{}", &text[..65_534]))).unwrap_err().contains("cut \"x\" short"));
    let line = format!("[{}[0,0]]", "[1.5,2.5],".repeat(7000));
    let (stored, cell) = (feature("", "LineString", &line), format!(r#"{{"coordinates":{line}"#));
    assert_eq!(lay(&stored, &table(&cell[..65_535]).replace("k,x", "k,geometry")).unwrap(), stored);
}

#[test]
fn a_field_goes_only_if_the_file_has_its_column() {
    let stored = r#"{"k":1,"x":1,"y":2}"#;
    assert_eq!(lay(stored, "k,x\n1,5\n").unwrap(), r#"{"k":1,"x":5,"y":2}"#);
    assert_eq!(lay(stored, &record("5")).unwrap(), r#"{"k":1,"x":5,"y":2}"#);
    assert_eq!(lay(stored, &format!("{}\n{{\"k\":2,\"y\":3}}", record("5"))).unwrap(), record("5"));
}

#[test]
fn a_geometry_changes_only_where_a_vertex_moved() {
    let ring = "[[[-71.10699514570227,42],[0.30000000000000004,1e-17],[1,1.50],[-71.10699514570227,42]]]";
    let stored = feature("", "Polygon", ring);
    let gdal = "[[[-71.106995145702271,42.0],[0.3,0.0],[1.0,1.5],[-71.106995145702271,42.0]]]";
    let rewound = "[[[-71.106995145702271,42.0],[1.0,1.5],[0.3,0.0],[-71.106995145702271,42.0]]]";
    let wkt = "k,WKT\n1,\"POLYGON ((-71.1069951457023 42.0,0.3 0.0,1 1.5,-71.1069951457023 42.0))\"\n";
    let multi = feature("", "MultiPolygon", &format!("[{gdal}]"));
    for file in [&feature("", "Polygon", gdal), &feature("", "Polygon", rewound), &multi, wkt] {
        assert_eq!(lay(&stored, file).unwrap(), stored, "{file}");
    }
    let moved = stored.replace("1.50", "1.500000000000001");
    for file in [&feature("", "Polygon", gdal), wkt] {
        assert_eq!(lay(&stored, &file.replace("1.5", "1.500000000000001")).unwrap(), moved);
    }
    assert!(lay(&stored, "k,WKT\n1,POINT M (1 2 3)\n").unwrap_err().contains("measures"));
    let points = lay(&stored, "k,WKT\n1,\"MULTIPOINT Z ((5 6 7),8 9 +.5)\"\n").unwrap();
    assert_eq!(points, feature("", "MultiPoint", "[[5,6,7],[8,9,0.5]]"));
}

#[test]
fn only_a_geometry_that_shapely_cannot_read_may_be_dropped_or_closed_unasked() {
    let (broken, sound) = (
        feature("", "Polygon", "[[[0,0],[1,1],[2,0]]]"),
        feature("", "Polygon", "[[[0,0],[1,1],[2,0],[0,0]]]"),
    );
    let emptied = "k,WKT\n1,\n";
    assert_eq!(lay(&broken, emptied).unwrap(), broken);
    assert_eq!(lay(&broken, &sound).unwrap(), broken);
    assert!(lay(&sound, emptied).unwrap().contains(r#""geometry":null"#));
}

#[test]
fn a_coordinate_system_is_known_by_any_name_and_follows_a_reprojection() {
    let crs = |name: &str| format!(r#""crs":{{"properties":{{"name":"{name}"}},"type":"name"}},"#);
    let stored = feature(&crs("EPSG:27700"), "Point", "[530000.5,180000.5]");
    let collection = |name: &str, feature: &str| {
        format!(r#"{{"type":"FeatureCollection",{}"features":[{feature}]}}"#, crs(name))
    };
    for name in ["urn:ogc:def:crs:EPSG::27700", "http://www.opengis.net/def/crs/EPSG/0/27700"] {
        assert_eq!(lay(&stored, &collection(name, &stored)).unwrap(), stored);
    }
    assert_eq!(
        lay(&stored, "k,WKT\n1,POINT (530001 180000.5)\n").unwrap(),
        stored.replace("530000.5", "530001")
    );
    // GDAL copies a feature's own `crs` unread.
    let (degrees, in_degrees) =
        (feature(&crs("EPSG:27700"), "Point", "[-0.1,51.5]"), feature("", "Point", "[-0.1,51.5]"));
    assert_eq!(lay(&stored, &collection("urn:ogc:def:crs:OGC:1.3:CRS84", &degrees)).unwrap(), in_degrees);
    assert_eq!(lay(&stored, &in_degrees).unwrap(), in_degrees);
    assert_eq!(lay(&in_degrees, &collection("urn:ogc:def:crs:EPSG::4979", &in_degrees)).unwrap(), in_degrees);
}

#[test]
fn a_respelt_id_leads_to_its_stored_key() {
    let keys = ["+44", "007", "1-2", "1.10", "123456789012345678", "12E3", "267E-17", "5", "roads/0042"];
    let first_from = |start: &[u8]| {
        Ok::<_, ()>(keys.iter().find(|key| key.as_bytes() >= start).map(|key| Bytes::from(*key)))
    };
    let ids = ["44", "7", "2-Jan", "1.1", "1.23456789012346E+017", "12000", "2.67E-15", "5.0", "roads/42"];
    for (id, key) in ids.into_iter().zip(keys) {
        assert_eq!(respelt_from(id.as_bytes(), false, first_from), Ok(Some(key.into())));
    }
    for id in ["8", "07", "70", "1-3", "roads/7", "x"] {
        assert_eq!(respelt_from(id.as_bytes(), false, first_from), Ok(None), "{id}");
    }
}
