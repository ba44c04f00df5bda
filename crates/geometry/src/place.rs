//! Finding the geometry in a stored value.

use geo::CoordsIter;
use larch_formats::json::{Object, text_of};

use crate::blob::{Blob, MAX_DEPTH, read_binary};
use crate::outline::outline;
use crate::{Bounds, Ground};

/// What programs call a table's column of geometries, in any case.
const COLUMNS: [&str; 8] = ["geometry", "geom", "the_geom", "wkt", "wkb", "wkb_geometry", "shape", "outline"];

/// The part of a value that may be its geometry, not yet read.
///
/// ```
/// use larch_geometry::{Bounds, Place};
///
/// let lot = Place::of(br#"{"lot":7,"WKT":"POLYGON ((0 0, 9 0, 9 9, 0 0))"}"#).unwrap();
/// assert!(lot.touches(Bounds::point([8.0, 1.0])?) && !lot.touches(Bounds::point([1.0, 8.0])?));
/// # Ok::<(), String>(())
/// ```
#[derive(Clone, Copy)]
pub struct Place<'a>(Written<'a>);

#[derive(Clone, Copy, PartialEq)]
enum Written<'a> {
    /// A feature as an import spells it. Its coordinates are found without parsing it, so it may yet prove broken.
    Feature { coordinates: &'a [u8], value: &'a [u8] },
    /// A GeoJSON geometry, or a string that has one of the other forms.
    Json(&'a str),
    /// Well-known text, or well-known binary as bytes or in hex.
    Plain(&'a [u8]),
}

impl<'a> Place<'a> {
    /// A feature's geometry, a record's column of geometries, or else the whole value.
    pub fn of(value: &'a [u8]) -> Option<Place<'a>> {
        let coordinates = || {
            let rest = value.strip_prefix(br#"{"geometry":{"coordinates":"#)?;
            let (coordinates, rest) = rest.split_at(memchr::memchr(b'"', rest)?);
            // A collection's are elsewhere.
            matches!(rest.strip_prefix(br#""type":""#)?.first()?, b'P' | b'L' | b'M').then_some(coordinates)
        };
        coordinates()
            .map(|coordinates| Place(Written::Feature { coordinates, value }))
            .or_else(|| Place::parse(value))
    }

    fn parse(value: &'a [u8]) -> Option<Place<'a>> {
        if !value.trim_ascii_start().starts_with(b"{") {
            return Some(Place(Written::Plain(value)));
        }
        let object = Object::parse(value).ok()?;
        if let Some(own) = object.get("geometry").filter(|json| json.starts_with('{')) {
            return Some(Place(Written::Json(own)));
        }
        let is_geometry = object.get("coordinates").or(object.get("geometries")).is_some();
        let properties = object.get("properties").and_then(|json| Object::parse(json.as_bytes()).ok());
        let mut found = columns_of(&object);
        found.extend(is_geometry.then(|| str::from_utf8(value).ok()).flatten());
        found.extend(properties.iter().flat_map(columns_of));
        // The last is read only when it is needed, since most records have just one.
        let last = Place(Written::Json(found.pop()?));
        Some(
            found
                .into_iter()
                .map(|json| Place(Written::Json(json)))
                .find(|it| it.read().is_some())
                .unwrap_or(last),
        )
    }

    /// If so, they have the same [`bounds`](Place::bounds).
    pub fn is_spelt_like(self, other: Place) -> bool {
        match (self.0, other.0) {
            (Written::Feature { coordinates: own, .. }, Written::Feature { coordinates, .. }) => {
                own == coordinates
            }
            (own, other) => own == other,
        }
    }

    /// A box that has all that it [`touches`](Place::touches), unless it is sure to touch nothing.
    pub fn bounds(self) -> Option<Bounds> {
        match self.0 {
            Written::Feature { coordinates, .. } => around(positions(str::from_utf8(coordinates).ok()?)),
            _ => match self.read()? {
                Shape::Json(blob) => blob.bounds,
                Shape::WellKnown(geometry) => bounds_of(&geometry),
            },
        }
    }

    /// Whether the geometry itself has a point in `area`, whose edges count.
    pub fn touches(self, area: Bounds) -> bool {
        match self.0 {
            Written::Feature { value, .. } => {
                self.bounds().is_some_and(|own| own.meets(area))
                    && Place::parse(value).is_some_and(|it| it.touches(area))
            }
            _ => self.read().is_some_and(|shape| match shape {
                Shape::Json(blob) => blob.touches(area),
                Shape::WellKnown(it) => bounds_of(&it).is_some_and(|own| own.touches(area, || it)),
            }),
        }
    }

    /// The geometry, for comparing it with others.
    pub fn ground(self) -> Option<Ground> {
        if let Written::Feature { value, .. } = self.0 {
            return Place::parse(value)?.ground();
        }
        Ground::new(match self.read()? {
            Shape::Json(blob) => outline(&read_binary(&blob.bytes)?),
            Shape::WellKnown(geometry) => geometry,
        })
    }

    fn read(self) -> Option<Shape> {
        match self.0 {
            Written::Json(string) if string.starts_with('"') => read(text_of(string).ok()?.trim().as_bytes()),
            Written::Json(json) => read_json(json),
            Written::Plain(bytes) => read(bytes),
            Written::Feature { .. } => None,
        }
    }
}

enum Shape {
    Json(Blob),
    WellKnown(geo::Geometry),
}

/// The fields that may hold a geometry, by their names.
fn columns_of<'a>(record: &Object<'a>) -> Vec<&'a str> {
    let named = |wanted| record.0.iter().filter(move |(name, _)| name.eq_ignore_ascii_case(wanted));
    let fields = COLUMNS.into_iter().flat_map(named).map(|(_, json)| json.get());
    fields.filter(|json| json.starts_with(['{', '"'])).collect()
}

fn read(bytes: &[u8]) -> Option<Shape> {
    Some(Shape::WellKnown(match bytes {
        [b'{', ..] => return read_json(str::from_utf8(bytes).ok()?),
        [0 | 1, ..] | [b'G', b'P', 0, ..] => outline(&read_binary(bytes)?),
        // PostgreSQL starts the hex of a `bytea` so, and 4750 is a GeoPackage's "GP".
        [b'\\', b'x', digits @ ..] | digits @ ([b'0', b'0' | b'1', ..] | [b'4', b'7', b'5', b'0', ..]) => {
            outline(&read_binary(&hex::decode(digits.trim_ascii()).ok()?)?)
        }
        text => read_text(str::from_utf8(text).ok()?.trim())?,
    }))
}

/// A geometry, or that of a feature.
fn read_json(json: &str) -> Option<Shape> {
    let of_feature = || Blob::of(Object::parse(json.as_bytes()).ok()?.get("geometry")?, 0);
    Blob::of(json, 0).or_else(of_feature).map(Shape::Json)
}

fn read_text(text: &str) -> Option<geo::Geometry> {
    // PostGIS writes the coordinate system first.
    let has_system = text.get(..5).is_some_and(|start| start.eq_ignore_ascii_case("SRID="));
    let text = if has_system { text.split_once(';')?.1 } else { text };
    // The reader recurses, and reads no further than the first geometry.
    let mut depth = 0usize;
    let is_shallow = |byte| {
        depth = (depth + usize::from(byte == b'(')).saturating_sub(usize::from(byte == b')'));
        depth <= MAX_DEPTH
    };
    let is_whole = text.ends_with(')') && text.bytes().all(is_shallow);
    let parse = |text: &str| text.parse::<wkt::Wkt<f64>>().ok();
    Some(outline(&is_whole.then(|| parse(text).or_else(|| parse(&flattened(text)?)))??))
}

/// Well-known text in two dimensions. PostGIS writes heights with no `Z` to announce them, which the reader refuses.
fn flattened(text: &str) -> Option<String> {
    let is_number = |word: &str| word.parse::<f64>().is_ok();
    let pieces = text.split_inclusive(['(', ',', ')']).map(|piece| {
        let (words, end) = piece.split_at(piece.len() - 1);
        match Vec::from_iter(words.split_whitespace())[..] {
            [x, y, ref more @ ..] if is_number(x) => {
                (more.len() <= 2 && more.iter().all(|it| is_number(it))).then(|| format!("{x} {y}{end}"))
            }
            _ => Some(piece.into()),
        }
    });
    pieces.collect()
}

/// The first two numbers of each innermost list.
fn positions(coordinates: &str) -> impl Iterator<Item = [f64; 2]> {
    coordinates.split('[').filter_map(|list| {
        let (x, rest) = list.split_once(',')?;
        let y = &rest[..rest.bytes().position(|byte| matches!(byte, b',' | b']'))?];
        Some([x.trim_ascii().parse().ok()?, y.trim_ascii().parse().ok()?])
    })
}

fn bounds_of(geometry: &geo::Geometry) -> Option<Bounds> {
    around(geometry.coords_iter().map(Into::into))
}

fn around(positions: impl Iterator<Item = [f64; 2]>) -> Option<Bounds> {
    let mut corners = positions.map(|it| Bounds::point(it).ok());
    let first = corners.next()??;
    corners.try_fold(first, |all, corner| Some(all.union(corner?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const JSON: &str = r#"{"type":"Polygon","coordinates":[[[0,0],[9,0],[9,9],[0,9],[0,0]],[[4,4],[6,4],[6,6],[4,6],[4,4]]]}"#;
    const TEXT: &str = "POLYGON ((0 0, 9 0, 9 9, 0 9, 0 0), (4 4, 6 4, 6 6, 4 6, 4 4))";

    fn touches(value: &[u8], area: &str) -> bool {
        Place::of(value).is_some_and(|place| place.touches(area.parse().expect("it is a box")))
    }

    #[test]
    fn every_form_of_a_yard_with_a_hole_lies_in_the_same_place() {
        let blob = Blob::of(JSON, 4326).expect("it is a geometry").bytes;
        let binary = &blob[40..];
        let with_system = [&[1, 3, 0, 0, 0x20], &4326u32.to_le_bytes()[..], &binary[5..]].concat();
        let texts = [
            JSON.into(),
            format!(r#"{{"type":"Feature","properties":{{"shape":"round"}},"geometry":{JSON}}}"#),
            TEXT.to_lowercase(),
            format!(" SRID=4326;GEOMETRYCOLLECTION({TEXT})\n"),
            "POLYGON Z ((0 0 1, 9 0 1, 9 9 1, 0 9 1), (4 4 1, 6 4 1, 6 6 1, 4 6 1))".into(),
            "SRID=4326;POLYGON((0 0 1,9 0 1,9 9 1,0 9 1),(4 4 1,6 4 1,6 6 1,4 6 1))".into(),
            format!("GEOMETRYCOLLECTION(POINT EMPTY, {TEXT})"),
            format!(
                r#"{{"type":"GeometryCollection","geometries":[{{"type":"Point","coordinates":[]}},{JSON}]}}"#
            ),
            format!(r#"{{"geom":{JSON:?}}}"#),
            format!(r#"{{"geom":{{"type":"Feature","geometry":{JSON}}}}}"#),
            format!(r#"{{"geometry":null,"properties":{{"wkt":"{TEXT}"}}}}"#),
            format!(r"\x{}", hex::encode(binary)),
            hex::encode(&blob),
            format!(r#"{{"geom":"{}"}}"#, hex::encode_upper(&blob)),
            format!(r#"{{"geom":null,"WKT":"{TEXT}"}}"#),
            format!(r#"{{"geom":"","shape":"L-shaped","outline":"{TEXT}"}}"#),
            format!(r#"{{"the_geom":"{}"}}"#, hex::encode_upper(&with_system)),
        ];
        for value in texts.iter().map(String::as_bytes).chain([&blob[..], binary, &with_system]) {
            let name = value.escape_ascii();
            assert_eq!(Place::of(value).and_then(Place::bounds), "0,0,9,9".parse().ok(), "{name}");
            let areas =
                ["1,1,1,1", "9,9,9,9", "4,5,4,5", "-1,3,10,3", "5,5,5,5", "4.5,4.5,5,5", "9.1,0,10,9"];
            assert_eq!(
                areas.map(|it| touches(value, it)),
                [true, true, true, true, false, false, false],
                "{name}"
            );
        }
    }

    #[test]
    fn a_features_box_holds_what_parsing_it_finds() {
        let sound = br#"{"geometry":{"coordinates":[[[1,2,3],[ -4e0 , 5.5 ]],[],[[7,-8]]],"type":"MultiLineString"},"Geometry":"POINT (99 99)"}"#;
        let mut compared = 0;
        for (at, byte) in (0..sound.len()).flat_map(|at| br#"[],"9-e. {}G"#.map(|it| (at, it))) {
            for replaced in [at..at, at..at + 1] {
                let mut value = sound.to_vec();
                value.splice(replaced, [byte]);
                if let Some(parsed) = Place::parse(&value).and_then(Place::bounds) {
                    assert_eq!(
                        Place::of(&value).and_then(Place::bounds),
                        Some(parsed),
                        "{}",
                        value.escape_ascii()
                    );
                    compared += 1;
                }
            }
        }
        assert!(compared > 500);
    }

    #[test]
    fn other_values_lie_nowhere_and_none_panics() {
        let deep_text = "GEOMETRYCOLLECTION(".repeat(100_000) + &")".repeat(100_000);
        let deep_binary = [1, 7, 0, 0, 0, 1, 0, 0, 0].repeat(100_000);
        let texts =
            ["", "orchard", "POINT EMPTY", "POINT (1 2) of sale", "POINT (nan 1)", "[1,2]", "01", &deep_text];
        for value in texts
            .map(str::as_bytes)
            .into_iter()
            .chain([&deep_binary[..], &[1, 3, 0, 0, 0, 255, 255, 255, 255]])
        {
            assert!(!touches(value, "-9,-9,9,9"));
        }
        let many = r#"{"type":"GeometryCollection","geometries":[{"type":"MultiPoint","coordinates":[[1,2],[7,1]]},
            {"type":"MultiLineString","coordinates":[[[1,1],[8,8]],[]]},{"type":"MultiPolygon","coordinates":[[],[[[0,0],[9,0],[9,9]]]]}]}"#;
        for sound in [Blob::of(many, 0).expect("it is a geometry").bytes, TEXT.into(), many.into()] {
            for (at, flip) in
                (0..sound.len()).flat_map(|at| [1, 2, 0x10, 0x20, 0x40, 0x80, 0xff].map(|it| (at, it)))
            {
                let mut flipped = sound.clone();
                flipped[at] ^= flip;
                for value in [&flipped[..], &flipped[..=at]] {
                    let has_bounds = Place::of(value).and_then(Place::bounds).is_some();
                    assert!(has_bounds || !(touches(value, "3,3,3,3") | touches(value, "2,3,4,5")));
                }
            }
        }
    }
}
