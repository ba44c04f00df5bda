//! Finds paths in binary values: runs of floats in either byte order, as in WKB or a bare array.
//!
//! Both ends run this on old values, so it is part of the format.

use super::notation::{MOST_AXES, Medium, Notation, Point, RAW, power_of_ten};
use super::shape::{Found, Path, bit_length, fewest_vertices};

/// The number of axes is judged on this many floats.
const SAMPLE: usize = 12;
/// A double with more decimals is taken to be no decimal.
const MOST_DECIMALS: u8 = 10;

#[derive(Clone, Copy)]
struct Layout {
    medium: Medium,
    is_big_endian: bool,
}

impl Layout {
    fn width(self) -> usize {
        if self.medium == Medium::Double { 8 } else { 4 }
    }

    fn integer(self, bytes: &[u8]) -> u64 {
        let append = |number: u64, byte: &u8| number << 8 | u64::from(*byte);
        if self.is_big_endian { bytes.iter().fold(0, append) } else { bytes.iter().rev().fold(0, append) }
    }

    /// Whether the float is of a size that people measure, judging by its highest byte.
    fn is_plausible(self, float: &[u8]) -> bool {
        let highest = float[if self.is_big_endian { 0 } else { float.len() - 1 }] & 0x7f;
        if self.medium == Medium::Double {
            matches!(highest, 0x3f..=0x41)
        } else {
            matches!(highest, 0x3c..=0x4b)
        }
    }

    /// The bits of the plausible floats and zeros at the start of `bytes`.
    fn floats(self, bytes: &[u8]) -> impl Iterator<Item = i64> {
        let floats = bytes.chunks_exact(self.width());
        let floats = floats.take_while(move |float| self.is_plausible(float) || self.integer(float) == 0);
        floats.map(move |float| self.integer(float) as i64)
    }
}

pub fn paths(value: &[u8]) -> Vec<Found> {
    let layouts = [Medium::Double, Medium::Single]
        .map(|medium| [false, true].map(|is_big_endian| Layout { medium, is_big_endian }));
    let (mut paths, mut at, mut taken) = (Vec::new(), 0, 0);
    while at + 16 <= value.len() {
        let starts = |layout: &&Layout| {
            value[at..].chunks_exact(layout.width()).take(2).all(|float| layout.is_plausible(float))
        };
        let mut starting = layouts.as_flattened().iter().filter(starts);
        match starting.find_map(|&layout| path(value, at, at >= taken + 4, layout)) {
            Some(found) => {
                (at, taken) = (found.span.end, found.span.end);
                paths.push(found);
            }
            None => at += 1,
        }
    }
    paths
}

/// The paths in runs of hexadecimal digits, which is how PostGIS prints a geometry.
pub fn paths_in_hex(text: &[u8]) -> Vec<Found> {
    let (mut all, mut start) = (Vec::new(), 0);
    for digits in text.split(|byte| !byte.is_ascii_hexdigit()) {
        if digits.len() >= 42 {
            let value_of = |digit: u8| (digit & 15) + 9 * (digit >> 6);
            let bytes: Vec<u8> =
                digits.as_chunks().0.iter().map(|&[high, low]| value_of(high) << 4 | value_of(low)).collect();
            let hex_ten = Some(if digits.iter().any(u8::is_ascii_lowercase) { b'a' } else { b'A' });
            all.extend(paths(&bytes).into_iter().map(|mut found| {
                found.path.notation.hex_ten = hex_ten;
                Found { span: start + 2 * found.span.start..start + 2 * found.span.end, ..found }
            }));
        }
        start += digits.len() + 1;
    }
    all
}

/// The number of axes at which the floats differ least, if they share several leading bits there.
fn axes_of(sample: &[i64], medium: Medium) -> Option<usize> {
    let roughness = |axes: usize| {
        let sample = &sample[..sample.len() / axes * axes];
        let steps = std::iter::zip(sample, sample.get(axes..)?).map(|(a, b)| bit_length(a.wrapping_sub(*b)));
        let (count, (sum, longest)) =
            (steps.len(), steps.fold((0, 0), |(sum, most), bits| (sum + bits, bits.max(most))));
        let is_smooth = longest > 0 && longest <= if medium == Medium::Double { 51 } else { 17 };
        (is_smooth && sample.len() >= axes * fewest_vertices(axes))
            .then(|| (sum / count as u32 + 2 * axes as u32, axes))
    };
    (1..=MOST_AXES).filter_map(roughness).min().map(|(_, axes)| axes)
}

/// The number of axes, if the `floats` are a few decimals that are long enough to gain from being
/// integers: a point, or a ring that lies too near the origin to be smooth.
fn axes_of_decimals(floats: &[i64]) -> Option<usize> {
    let mut points: Vec<Point> = floats.iter().map(|&float| [float, 0, 0]).collect();
    let is_long = make_decimal(&mut points, 0)? > 0
        && points.iter().filter(|point| bit_length(point[0]) > 12).count() > floats.len() / 2;
    (is_long && floats.len() > 1).then_some(if floats.len() == 3 { 3 } else { 2 })
}

fn path(value: &[u8], at: usize, may_be_counted: bool, layout: Layout) -> Option<Found> {
    let Layout { medium, is_big_endian } = layout;
    let count =
        may_be_counted.then(|| layout.integer(&value[at - 4..at]) as usize).filter(|&count| count >= 3);
    let sample: Vec<i64> = layout.floats(&value[at..]).take(SAMPLE).collect();
    // What follows a short ring may look like a float too.
    let if_planar = &sample[..count.map_or(SAMPLE, |count| count.saturating_mul(2)).min(sample.len())];
    let axes = axes_of(if_planar, medium)
        .or_else(|| axes_of(&sample, medium))
        .or_else(|| axes_of_decimals(if_planar).filter(|_| medium == Medium::Double))?;
    let most = count.map_or(usize::MAX, |count| count.saturating_mul(axes));
    let floats: Vec<i64> = layout.floats(&value[at..]).take(most).collect();
    let vertex = |floats: &[i64]| std::array::from_fn(|axis| floats.get(axis).copied().unwrap_or(0));
    let mut points: Vec<Point> = floats.chunks_exact(axes).map(vertex).collect();
    let mut scales = [0; MOST_AXES];
    for (axis, scale) in scales.iter_mut().enumerate().take(axes) {
        *scale = if medium == Medium::Double { make_decimal(&mut points, axis).unwrap_or(RAW) } else { RAW };
    }
    // A lone point often ends in a zero on one axis, which should not make its notation another.
    if points.len() == 1 && !scales.contains(&RAW) {
        let finest = scales[0].max(scales[1]);
        for axis in 0..2 {
            (points[0][axis], scales[axis]) =
                (points[0][axis].checked_mul(power_of_ten(finest - scales[axis]))?, finest);
        }
    }
    let is_counted = count == Some(points.len());
    let span = at - 4 * usize::from(is_counted)..at + points.len() * axes * layout.width();
    let notation = Notation { medium, axes, scales, is_big_endian, is_counted, ..Notation::default() };
    Some(Found { span, path: Path { notation, treatments: 1, points } })
}

/// Replaces the doubles of one axis by integers, if they are all short decimals, and returns their scale.
fn make_decimal(points: &mut [Point], axis: usize) -> Option<u8> {
    let digits = |point: &Point, scale: u8| {
        let power = power_of_ten(scale) as f64;
        let digits = (f64::from_bits(point[axis] as u64) * power).round() as i64;
        (digits.unsigned_abs() < 1 << 46 && (digits as f64 / power).to_bits() as i64 == point[axis])
            .then_some(digits)
    };
    let scale =
        (0..=MOST_DECIMALS).find(|&scale| points.iter().all(|point| digits(point, scale).is_some()))?;
    for point in points {
        point[axis] = digits(point, scale)?;
    }
    Some(scale)
}
