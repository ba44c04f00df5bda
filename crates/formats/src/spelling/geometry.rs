//! GeoJSON geometries that differ only in how they are written.

use itertools::Itertools;

use super::{items, number};
use crate::geometry::MAX_DEPTH;
use crate::json::Object;

/// Programs also wrap a geometry in a "multi" of one part, and wind its rings the other way. Shapely drops one
/// that it cannot read, or closes its rings. A shapefile gives every position a height if one has any.
pub fn is_same(new: &str, old: &str) -> bool {
    new == old
        || (new == "null" && is_malformed(old))
        || compare(new, old, 0).unwrap_or_else(|| super::is_same(new, old, false))
        || compare(&without_zero_heights(new), old, 0) == Some(true)
}

fn without_zero_heights(geometry: &str) -> String {
    let flatten = |piece: &str| {
        let (position, rest) = piece.split_once(']')?;
        let (plane, height) = position.rsplit_once(',')?;
        (numbers(plane).count() == 2 && number::parse(height.trim())? == 0.0)
            .then(|| format!("{plane}]{rest}"))
    };
    geometry.split('[').map(|piece| flatten(piece).unwrap_or_else(|| piece.into())).join("[")
}

/// The most numbers that any position has.
fn dimensions(geometry: &str) -> usize {
    geometry.split('[').filter_map(|piece| Some(numbers(piece.split_once(']')?.0).count())).max().unwrap_or(0)
}

/// GDAL drops the fourth number of each position, edited or not. Some formats drop the heights too.
pub fn has_lost_a_dimension(new: &str, old: &str) -> bool {
    let [new, old] = [new, old].map(without_bounds);
    let flatten = |piece: &str| {
        let (position, rest) = piece.split_once(']')?;
        Some(format!("{}]{rest}", numbers(position).take(2).join(",")))
    };
    let flat = || old.split('[').map(|piece| flatten(piece).unwrap_or_else(|| piece.into())).join("[");
    (1..dimensions(&old)).contains(&dimensions(&new)) && (dimensions(&old) > 3 || is_same(&new, &flat()))
}

/// Whether `new` has the coordinates of `old` with fewer decimals, in any order. One that differs could be a correction.
pub(crate) fn is_rounded(new: &str, old: &str) -> bool {
    let decimals = |text: &str| text.split_once('.').map_or(0, |(_, rest)| rest.trim_end_matches('0').len());
    let [new, old] = [new, old].map(|geometry| {
        let geometry = without_bounds(geometry);
        let all = numbers(&geometry).filter_map(|text| Some((number::parse(text)?, decimals(text))));
        all.sorted_by(|a, b| a.0.total_cmp(&b.0)).collect_vec()
    });
    let without_noise = |&(number, shown): &(f64, usize)| {
        let is_all = |kept: &usize| {
            number::parse(&format!("{number:.kept$}")).is_some_and(|it| number::is_noise(number, it))
        };
        (0..shown.min(10))
            .find(is_all)
            .filter(|_| number::digits(&number.to_string()) >= number::KEPT_DIGITS)
            .unwrap_or(shown)
    };
    let kept = new.iter().map(without_noise).max().unwrap_or(0);
    let half_a_step = 0.5001 / 10_f64.powf(kept as f64);
    new.len() == old.len()
        && old.iter().filter(|(_, decimals)| *decimals > kept).dedup().count() > 1
        && new.iter().zip(&old).all(|((new, _), (old, _))| (new - old).abs() <= half_a_step)
}

/// A `bbox` is no position.
fn without_bounds(geometry: &str) -> String {
    let mut pieces = geometry.split("\"bbox\"");
    let start = pieces.next().unwrap_or_default();
    std::iter::once(start)
        .chain(pieces.map(|piece| piece.split_once(']').map_or(piece, |(_, rest)| rest)))
        .join("\"bbox\":0")
}

/// An empty geometry counts, since programs drop it too.
pub(crate) fn is_malformed(geometry: &str) -> bool {
    let found = Object::parse(geometry.as_bytes()).ok().as_ref().and_then(parts);
    found.is_some_and(|(_, parts)| parts.iter().all(|part| numbers(part).next().is_none()))
        || crate::geometry::check(geometry).is_err()
        || has_broken_outline(geometry)
}

/// Whether a geometry that has been checked has a ring that is open or too short, or a line of one position.
pub fn has_broken_outline(geometry: &str) -> bool {
    let Ok(geometry) = Object::parse(geometry.as_bytes()) else { return false };
    if geometry.get("type") == Some("\"GeometryCollection\"") {
        return geometry.get("geometries").and_then(items).into_iter().flatten().any(has_broken_outline);
    }
    let Some((kind, parts)) = parts(&geometry) else { return false };
    parts.into_iter().filter_map(items).any(|part| match kind {
        "Polygon" => part.into_iter().filter_map(items).any(|ring| is_broken(&ring)),
        _ => kind == "LineString" && part.len() == 1,
    })
}

fn is_broken(ring: &[&str]) -> bool {
    ring.len() < 4 || !is_same_line(ring[0], ring[ring.len() - 1])
}

/// A ring's positions, with none repeated to close it or to make it long enough.
fn corners(ring: Vec<&str>) -> Vec<&str> {
    let mut corners = ring.into_iter().dedup().collect_vec();
    if corners.len() > 1 && corners.first() == corners.last() {
        corners.pop();
    }
    corners
}

fn compare(new: &str, old: &str, depth: usize) -> Option<bool> {
    let (new, old) = (Object::parse(new.as_bytes()).ok()?, Object::parse(old.as_bytes()).ok()?);
    if let Some((new, old)) = new.get("geometries").zip(old.get("geometries")).filter(|_| depth < MAX_DEPTH) {
        return Some(all_pairs(items(new)?, items(old)?, |new, old| {
            compare(new, old, depth + 1) == Some(true)
        }));
    }
    let ((new_type, new), (old_type, old)) = (parts(&new)?, parts(&old)?);
    let is_same_ring = |new: &str, old: &str| {
        is_same_line(new, old)
            || items(new).zip(items(old)).is_some_and(|(mut new, old)| {
                if is_broken(&old) && all_pairs(corners(new.clone()), corners(old.clone()), is_same_line) {
                    return true;
                }
                new.reverse();
                all_pairs(new, old, is_same_line)
            })
    };
    let is_same_part = |new: &str, old: &str| match new_type {
        "Polygon" => items(new).zip(items(old)).is_some_and(|(new, old)| all_pairs(new, old, is_same_ring)),
        _ => is_same_line(new, old),
    };
    Some(new_type == old_type && all_pairs(new, old, is_same_part))
}

/// The type without its "Multi", and the coordinates of each part.
fn parts<'a>(geometry: &Object<'a>) -> Option<(&'a str, Vec<&'a str>)> {
    let (name, coordinates) = (geometry.get("type")?.trim_matches('"'), geometry.get("coordinates")?);
    Some(match name.strip_prefix("Multi") {
        Some(single) => (single, items(coordinates)?),
        None => (name, vec![coordinates]),
    })
}

/// `new` without the "multi" that a program has wrapped its only part in, if `old` had none.
pub fn unwrapped(new: &str, old: &str) -> Option<String> {
    let (new, old) = (Object::parse(new.as_bytes()).ok()?, Object::parse(old.as_bytes()).ok()?);
    let (single, parts) = parts(&new).filter(|_| new.get("type") != old.get("type"))?;
    let part = parts.into_iter().exactly_one().ok()?;
    (old.get("type")?.trim_matches('"') == single)
        .then(|| format!(r#"{{"coordinates":{part},"type":"{single}"}}"#))
}

fn all_pairs(new: Vec<&str>, old: Vec<&str>, is_same: impl Fn(&str, &str) -> bool) -> bool {
    new.len() == old.len() && new.into_iter().zip(old).all(|(new, old)| is_same(new, old))
}

fn is_same_line(new: &str, old: &str) -> bool {
    let brackets = |text: &str| text.bytes().filter(|byte| b"[],".contains(byte)).collect::<Vec<_>>();
    brackets(new) == brackets(old)
        && numbers(new).zip(numbers(old)).all(|(new, old)| new == old || number::is_same_coordinate(new, old))
}

const PUNCTUATION: [char; 8] = ['[', ']', ',', '}', ' ', '\n', '\r', '\t'];

fn numbers(text: &str) -> impl Iterator<Item = &str> {
    text.split(PUNCTUATION).filter(|word| !word.is_empty())
}

/// `new`, with the stored digits for each coordinate that has not moved, so that a diff shows only those that have.
pub fn with_stored_digits(new: &str, old: &str) -> String {
    let mut stored: Vec<_> = numbers(old).filter_map(|text| Some((number::parse(text)?, text))).collect();
    stored.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut result = String::with_capacity(new.len());
    for piece in new.split_inclusive(PUNCTUATION) {
        let text = piece.trim_end_matches(PUNCTUATION);
        let unmoved = number::parse(text).and_then(|value| {
            let at = stored.partition_point(|(old, _)| *old < value);
            let near = [stored.get(at), stored.get(at.wrapping_sub(1))].into_iter().flatten();
            near.map(|(_, old)| *old).find(|old| number::is_same_coordinate(text, old))
        });
        result.extend([unmoved.unwrap_or(text), &piece[text.len()..]]);
    }
    result
}

/// Whether the coordinates could be longitudes and latitudes.
pub(crate) fn may_be_degrees(geometry: &str) -> bool {
    let within =
        |position: &str| numbers(position).take(2).filter_map(number::parse).all(|n| n.abs() <= 360.0);
    geometry.split('[').all(within)
}
