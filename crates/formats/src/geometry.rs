//! Whether some JSON is a geometry at all, by RFC 7946. An outline that is empty, open or too short still is one.

use crate::error::excerpt;
use crate::json::{Object, text_of};
use crate::spelling::{items, number};

/// Each type, with how deeply its positions are nested.
pub(crate) const TYPES: [(&str, usize); 6] = [
    ("Point", 0),
    ("MultiPoint", 1),
    ("LineString", 1),
    ("MultiLineString", 2),
    ("Polygon", 2),
    ("MultiPolygon", 3),
];
/// How deeply collections may be nested.
pub(crate) const MAX_DEPTH: usize = 8;

/// Fails with what is wrong. `json` is valid JSON, and may be null.
pub fn check(json: &str) -> Result<(), String> {
    inspect(json).map(drop)
}

/// The same, and whether it may have a ring that is open or too short, or a line of one position.
pub(crate) fn inspect(json: &str) -> Result<bool, String> {
    if json == "null" { Ok(false) } else { check_at(json, 0) }
}

fn check_at(json: &str, depth: usize) -> Result<bool, String> {
    let geometry = Object::parse(json.as_bytes())
        .map_err(|_| format!("`{}` is not a GeoJSON object", excerpt(json.as_bytes())))?;
    let name = geometry.get("type").and_then(|name| text_of(name).ok()).ok_or("it has no \"type\"")?;
    if name == "GeometryCollection" {
        if depth == MAX_DEPTH {
            return Err(format!("its collections are nested more than {MAX_DEPTH} deep"));
        }
        let members = geometry.get("geometries").and_then(items).ok_or("it has no list of \"geometries\"")?;
        return members.into_iter().try_fold(false, |any, member| Ok(check_at(member, depth + 1)? || any));
    }
    let Some((name, nesting)) = TYPES.into_iter().find(|(known, _)| *known == name) else {
        return Err(format!("{:?} is not a type such as \"Point\" or \"Polygon\"", excerpt(name.as_bytes())));
    };
    check_coordinates(geometry.get("coordinates").ok_or("it has no \"coordinates\"")?, name, nesting + 1)
}

/// One pass, since coordinates are most of a large file. Numbers must be inside `levels` brackets.
fn check_coordinates(mut rest: &str, name: &str, levels: usize) -> Result<bool, String> {
    let misnested = || Err(format!("its coordinates are not nested as those of a {name}"));
    let (mut level, mut numbers, mut is_suspect) = (0, 0, false);
    // Of the line that is being read: how many positions it has, and the text from its first and its last on.
    let (mut positions, mut ends) = (0, ["", ""]);
    let (has_rings, has_lines) = (name.ends_with("Polygon"), name.ends_with("LineString"));
    while let Some(&first) = rest.as_bytes().first() {
        let mut length = 1;
        match first {
            b'[' if level == levels => return misnested(),
            b'[' if level + 1 == levels => {
                ends = [if positions == 0 { rest } else { ends[0] }, rest];
                (level, numbers, positions) = (levels, 0, positions + 1);
            }
            b'[' => (level, positions) = (level + 1, 0),
            // Programs write an empty point as one with no numbers.
            b']' if level == levels && numbers < 2 && (numbers, levels) != (0, 1) => {
                return Err("a position has fewer than two numbers".into());
            }
            b']' if level + 1 == levels => {
                let [first, last] = ends.map(|text| text.split(']').next());
                is_suspect |= has_rings && (positions < 4 || first != last) || has_lines && positions == 1;
                level -= 1;
            }
            b']' => level -= 1,
            b',' | b' ' | b'\t' | b'\r' | b'\n' => {}
            b'-' | b'0'..=b'9' if level != levels => return misnested(),
            b'-' | b'0'..=b'9' => {
                (length, numbers) = (finite_number(rest).ok_or("a coordinate is too large")?, numbers + 1)
            }
            b'n' => return Err("a coordinate is NaN or null".into()),
            _ => return Err(format!("a coordinate is not a number, at `{}`", excerpt(rest.as_bytes()))),
        }
        rest = &rest[length..];
    }
    Ok(is_suspect)
}

/// The length of the number that `text` starts with, unless it would read as infinity.
fn finite_number(text: &str) -> Option<usize> {
    let plain = text.bytes().position(|byte| !matches!(byte, b'-'..=b'9'))?;
    if plain <= f64::MAX_10_EXP as usize && !matches!(text.as_bytes()[plain], b'e' | b'E') {
        return Some(plain);
    }
    let length = text.find([',', ']'])?;
    number::parse(text[..length].trim_end()).map(|_| length)
}
