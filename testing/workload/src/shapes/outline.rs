//! A parcel's corners in whole units, and what a new survey does to them.

use super::words::zipf;
use crate::Random;

pub(super) type Corner = [i64; 2];

/// Four or more corners round a point within `spread` of `centre`, about `radius` from it.
pub(super) fn new(random: &mut Random, centre: Corner, spread: u64, radius: f64) -> Vec<Corner> {
    let [x, y] = centre.map(|at| at + random.below(spread) as i64);
    let (count, radius) = (4 + zipf(random, 16), radius * libm::exp(0.6 * random.normal()));
    let corner = |index| {
        let angle = std::f64::consts::TAU * (index as f64 + 0.8 * random.fraction()) / count as f64;
        let reach = radius * (0.7 + 0.6 * random.fraction());
        [x + (reach * libm::cos(angle)) as i64, y + (reach * libm::sin(angle)) as i64]
    };
    (0..count).map(corner).collect()
}

/// Moves one corner, adds or drops one, or measures all again. Measurements differ by about `error`.
pub(super) fn resurvey(random: &mut Random, corners: &mut Vec<Corner>, error: f64) {
    let near =
        |random: &mut Random, corner: Corner, by: f64| corner.map(|at| at + (by * random.normal()) as i64);
    let at = random.below(corners.len() as u64) as usize;
    match random.below(10) {
        0..2 => corners.iter_mut().for_each(|corner| *corner = near(random, *corner, error)),
        2..4 => corners.insert(at + 1, near(random, corners[at], 50.0 * error)),
        4..6 if corners.len() > 4 => drop(corners.remove(at)),
        _ => corners[at] = near(random, corners[at], 10.0 * error),
    }
}

/// The corners, and the first again.
pub(super) fn closed(corners: &[Corner]) -> impl Iterator<Item = Corner> {
    corners.iter().chain(corners.first()).copied()
}

/// The closed ring as decimals with that many `places`, with `within` between the two of a corner.
pub(super) fn to_text(corners: &[Corner], places: usize, within: &str, between: &str) -> String {
    let decimal = |units: i64| format!("{:.places$}", units as f64 / 10i64.pow(places as u32) as f64);
    Vec::from_iter(closed(corners).map(|corner| corner.map(decimal).join(within))).join(between)
}

/// The corners in what [`to_text`] wrote.
pub(super) fn from_text(text: &str) -> Vec<Corner> {
    let numbers = text.split([' ', ',', '[', ']']).filter_map(|number| number.replace('.', "").parse().ok());
    let mut corners = Vec::from_iter(numbers).as_chunks().0.to_vec();
    corners.pop();
    corners
}
