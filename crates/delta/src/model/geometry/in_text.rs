//! Finds paths in text: runs of decimals whose separators repeat, as in GeoJSON, WKT or a flat list.
//!
//! Both ends run this on old values, so it is part of the format.

use super::notation::{LONGEST_SEPARATOR, MOST_AXES, MOST_DECIMALS, Notation, Zeros, power_of_ten};
use super::shape::{Found, Path, fewest_vertices, length_of};

#[derive(Clone, Copy)]
struct Number {
    start: usize,
    end: usize,
    digits: i64,
    scale: u8,
}

impl Number {
    fn at_scale(self, scale: u8) -> Option<i64> {
        self.digits.checked_mul(power_of_ten(scale - self.scale))
    }

    fn is_near(self, other: Number) -> bool {
        let scale = self.scale.max(other.scale);
        let pair = self.at_scale(scale).zip(other.at_scale(scale));
        pair.is_some_and(|(a, b)| a.abs_diff(b) < a.unsigned_abs() / 8)
    }

    /// A bit for each treatment of zeros that writes this number as it stands, in a path of `scale`.
    fn treatments(self, scale: u8) -> u8 {
        let is_trimmed = self.digits % 10 != 0;
        u8::from(self.scale == 0 || is_trimmed) << Zeros::Dropped as u8
            | u8::from(self.scale == scale.min(1) || self.scale > 1 && is_trimmed) << Zeros::OneDecimal as u8
            | u8::from(self.scale == scale) << Zeros::Kept as u8
    }
}

/// The decimals that stand alone and have no needless zero or sign in front.
fn numbers_in(text: &[u8]) -> Vec<Number> {
    let (mut numbers, mut at) = (Vec::with_capacity(text.len() / 8), 0);
    while let Some(offset) = text[at..].iter().position(u8::is_ascii_digit) {
        let (first, mut digits, mut point) = (at + offset, 0i64, None);
        at = first;
        while let Some(&byte) = text.get(at) {
            match byte {
                b'0'..=b'9' => digits = digits.wrapping_mul(10).wrapping_add((byte - b'0').into()),
                b'.' if point.is_none() && text.get(at + 1).is_some_and(u8::is_ascii_digit) => {
                    point = Some(at)
                }
                _ => break,
            }
            at += 1;
        }
        let start = first - usize::from(text[..first].ends_with(b"-"));
        let is_plain = at - first - usize::from(point.is_some()) <= MOST_DECIMALS.into()
            && (text[first] != b'0' || point.unwrap_or(at) == first + 1)
            && (start == first || digits != 0);
        if is_plain && !text[..start].last().is_some_and(u8::is_ascii_alphanumeric) {
            let scale = point.map_or(0, |point| (at - point - 1) as u8);
            numbers.push(Number {
                start,
                end: at,
                digits: if start < first { -digits } else { digits },
                scale,
            });
        }
    }
    numbers
}

pub fn paths(text: &[u8]) -> Vec<Found> {
    let (numbers, mut paths, mut at) = (numbers_in(text), Vec::new(), 0);
    while at < numbers.len() {
        let runs = (1..=MOST_AXES).filter_map(|axes| Some((axes, run(text, &numbers[at..], axes)?)));
        let mut skipped = 1;
        let candidates = runs.filter_map(|(axes, run)| {
            skipped = skipped.max(run.len());
            path(text, run, axes)
        });
        match candidates.map(|found| (found.path.saving(), found)).filter(|it| it.0 > 0).max_by_key(|it| it.0)
        {
            Some((_, found)) => {
                at += length_of(&found.path);
                paths.push(found);
            }
            None => at += skipped,
        }
    }
    paths
}

fn separator<'a>(text: &'a [u8], numbers: &[Number], after: usize) -> &'a [u8] {
    &text[numbers[after].end..numbers[after + 1].start]
}

/// Separators are a few bytes, for which a call to `memcmp` costs more than the comparison.
fn is_same(separator: &[u8], other: &[u8]) -> bool {
    separator.len() == other.len() && separator.iter().zip(other).all(|(a, b)| a == b)
}

/// The whole vertices at the start of `numbers`, if there are enough.
fn run<'a>(text: &[u8], numbers: &'a [Number], axes: usize) -> Option<&'a [Number]> {
    if numbers.len() < axes * fewest_vertices(axes) {
        return None;
    }
    let separators = [separator(text, numbers, 0), separator(text, numbers, axes - 1)];
    // Brackets mark a list of vertices. In a flat list, only nearness does.
    let is_flat = is_same(separators[0], separators[1]);
    let goes_on = |&at: &usize| {
        (!is_flat || at < axes || at % axes == 2 || numbers[at].is_near(numbers[at - axes]))
            && is_same(separator(text, numbers, at - 1), separators[usize::from(at.is_multiple_of(axes))])
    };
    let vertices = (1 + (1..numbers.len()).take_while(goes_on).count()) / axes;
    let is_short = separators.iter().all(|separator| separator.len() <= LONGEST_SEPARATOR);
    (is_short && vertices >= fewest_vertices(axes)).then(|| &numbers[..vertices * axes])
}

fn path(text: &[u8], run: &[Number], axes: usize) -> Option<Found> {
    let mut scales = [0; MOST_AXES];
    for (at, number) in run.iter().enumerate() {
        scales[at % axes] = scales[at % axes].max(number.scale);
    }
    let (mut points, mut treatments) = (vec![[0; MOST_AXES]; run.len() / axes], u8::MAX);
    for (point, numbers) in points.iter_mut().zip(run.chunks(axes)) {
        for (axis, number) in numbers.iter().enumerate() {
            point[axis] = number.at_scale(scales[axis])?;
            treatments &= number.treatments(scales[axis]);
        }
    }
    let zeros = *super::notation::ZEROS.get(treatments.trailing_zeros() as usize)?;
    let separators = [0, axes - 1].map(|after| separator(text, run, after).to_vec());
    let notation = Notation { axes, scales, zeros, separators, ..Notation::default() };
    Some(Found { span: run[0].start..run.last()?.end, path: Path { notation, treatments, points } })
}
