//! A value as its paths and a frame, which is everything else.

use std::ops::Range;

use memchr::memchr_iter;

use super::notation::{Medium, Notation, Point, RAW};
use super::{in_floats, in_text};
use crate::error::require;
use crate::model::LONGEST_MODELLED;
use crate::{Error, Result};

/// It stands in the frame where something was taken out.
pub const MARK: u8 = 0x7f;

/// A list of vertices: a ring, a line, or a series of single numbers.
#[derive(Clone, Default)]
pub struct Path {
    pub notation: Notation,
    /// A bit for each treatment of zeros that gives the same text.
    pub treatments: u8,
    pub points: Vec<Point>,
}

pub struct Found {
    pub span: Range<usize>,
    pub path: Path,
}

/// What a mark stands for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Hole {
    #[default]
    Path,
    /// The bounding box of all the paths.
    Envelope,
    /// The mark's own byte.
    Itself,
}

#[derive(Default)]
pub struct Shape {
    pub frame: Vec<u8>,
    pub holes: Vec<Hole>,
    pub paths: Vec<Path>,
}

pub fn fewest_vertices(axes: usize) -> usize {
    if axes == 1 { 8 } else { 3 }
}

pub fn bit_length(number: i64) -> u32 {
    u64::BITS - number.unsigned_abs().leading_zeros()
}

/// How many numbers a path has.
pub fn length_of(path: &Path) -> usize {
    path.points.len() * path.notation.axes
}

impl Path {
    /// About how many bits are saved by sending steps in place of coordinates.
    pub fn saving(&self) -> i64 {
        let saved = |(from, to): (&i64, &i64)| {
            i64::from(bit_length(*to)) - i64::from(bit_length(to.wrapping_sub(*from))) - 2
        };
        let steps =
            self.points.array_windows().flat_map(|[from, to]| from.iter().zip(to).take(self.notation.axes));
        steps.map(saved).sum()
    }

    /// The vertices of a ring without the repeat of its first, or all those of any other path.
    pub fn corners(&self) -> &[Point] {
        match &self.points[..] {
            [first, .., last] if first == last => &self.points[..self.points.len() - 1],
            all => all,
        }
    }
}

impl Shape {
    /// It is `None` for a value with no paths.
    pub fn of(value: &[u8], is_text: bool) -> Option<Shape> {
        let mut found = if is_text { in_text::paths(value) } else { in_floats::paths(value) };
        if is_text && found.is_empty() {
            found = in_floats::paths_in_hex(value);
        }
        let (mut spans, mut paths): (Vec<_>, Vec<_>) =
            found.into_iter().map(|found| (found.span, found.path)).unzip();
        // An envelope at the front looks like a short path.
        if paths.len() > 1
            && envelope(&paths[1..]).is_some_and(|envelope| envelope == value[spans[0].clone()])
        {
            drop((spans.remove(0), paths.remove(0)));
        }
        let mut shape = Shape { frame: Vec::with_capacity(value.len()), holes: Vec::new(), paths };
        // With a choice of zeros, the reader might write the envelope otherwise.
        let (mut envelope, mut at) = (envelope(&shape.paths)?, 0);
        envelope.truncate(if shape.paths[1..].is_empty() || shape.paths[0].treatments.is_power_of_two() {
            usize::MAX
        } else {
            0
        });
        for span in spans {
            shape.keep_but(&envelope, &value[at..span.start]);
            shape.take_out(Hole::Path);
            at = span.end;
        }
        shape.keep_but(&envelope, &value[at..]);
        Some(shape)
    }

    fn keep_but(&mut self, envelope: &[u8], mut bytes: &[u8]) {
        loop {
            let is_envelope = |&at: &usize| bytes[at..].starts_with(envelope);
            let found = envelope.first().and_then(|&first| memchr_iter(first, bytes).find(is_envelope));
            let kept = &bytes[..found.unwrap_or(bytes.len())];
            self.frame.extend_from_slice(kept);
            self.holes.extend(memchr_iter(MARK, kept).map(|_| Hole::Itself));
            let Some(at) = found else { return };
            self.take_out(Hole::Envelope);
            bytes = &bytes[at + envelope.len()..];
        }
    }

    fn take_out(&mut self, hole: Hole) {
        self.frame.push(MARK);
        self.holes.push(hole);
    }

    pub fn value(&self) -> Result<Vec<u8>> {
        let mismatch = || Error::Malformed("a value's paths do not fit its frame");
        let (mut paths, mut value) = (self.paths.iter(), Vec::with_capacity(4 * self.frame.len()));
        let (mut holes, mut bounds) = (self.holes.iter(), None);
        let mut start = 0;
        for end in memchr_iter(MARK, &self.frame).chain([self.frame.len()]) {
            value.extend_from_slice(&self.frame[start..end]);
            start = end + 1;
            match holes.next() {
                Some(Hole::Path) => paths
                    .next()
                    .map(|path| path.notation.write_path(&path.points, &mut value))
                    .ok_or_else(mismatch)?,
                Some(Hole::Envelope) => {
                    value.extend(bounds.get_or_insert_with(|| envelope(&self.paths)).iter().flatten())
                }
                Some(Hole::Itself) => value.push(MARK),
                None => {}
            }
            require(value.len() <= LONGEST_MODELLED, "a value is too long for the model")?;
        }
        paths.next().map_or(Ok(value), |_| Err(mismatch()))
    }
}

/// The bounding box as the first path would write it. A series of single numbers has an empty one.
fn envelope(paths: &[Path]) -> Option<Vec<u8>> {
    let (notation, mut bytes) = (&paths.first()?.notation, Vec::with_capacity(48));
    let (mut low, mut high) = (*paths[0].points.first()?, paths[0].points[0]);
    let alike = paths.iter().filter(|path| path.notation.scales == notation.scales);
    // The bits of negative floats ascend as the floats descend.
    let order = |axis: usize, number: i64| match (notation.scales[axis], notation.medium) {
        (RAW, Medium::Double) if number < 0 => number ^ i64::MAX,
        _ => number,
    };
    for point in alike.flat_map(|path| &path.points) {
        for axis in 0..2 {
            low[axis] = std::cmp::min_by_key(low[axis], point[axis], |&number| order(axis, number));
            high[axis] = std::cmp::max_by_key(high[axis], point[axis], |&number| order(axis, number));
        }
    }
    if notation.axes > 1 {
        notation.write_envelope(low, high, &mut bytes);
    }
    Some(bytes)
}
