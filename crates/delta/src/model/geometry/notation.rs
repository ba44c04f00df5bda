//! How the vertices of a path are written in a value.

use crate::Result;
use crate::error::require;
use crate::model::predictor::{Predictor, Topic, context, contexts};

pub const MOST_AXES: usize = 3;
pub const LONGEST_SEPARATOR: usize = 127;
/// Powers of ten up to this are exact both as integers and as doubles.
pub const MOST_DECIMALS: u8 = 18;
/// The scale of floats that are no short decimals. Their bits serve as integers.
pub const RAW: u8 = 31;

/// Coordinates in units of their last decimal.
pub type Point = [i64; MOST_AXES];

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Medium {
    #[default]
    Text,
    Double,
    Single,
}

/// What becomes of zeros at the end of a decimal: `2.50` is `2.5` in the first two, and `2.00` is `2` or `2.0`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Zeros {
    #[default]
    Dropped,
    OneDecimal,
    Kept,
}

pub const ZEROS: [Zeros; 3] = [Zeros::Dropped, Zeros::OneDecimal, Zeros::Kept];

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Notation {
    pub medium: Medium,
    pub axes: usize,
    /// The number of decimals on each axis, or `RAW`.
    pub scales: [u8; MOST_AXES],
    pub zeros: Zeros,
    /// The text between two coordinates, and between two vertices.
    pub separators: [Vec<u8>; 2],
    pub is_big_endian: bool,
    /// If floats are written in hexadecimal, the digit for ten: `a` or `A`.
    pub hex_ten: Option<u8>,
    /// Whether the number of vertices comes first, in four bytes.
    pub is_counted: bool,
}

#[inline]
pub fn power_of_ten(scale: u8) -> i64 {
    static POWERS: [i64; MOST_DECIMALS as usize + 1] = {
        let (mut table, mut at) = ([1; MOST_DECIMALS as usize + 1], 1);
        while at < table.len() {
            table[at] = 10 * table[at - 1];
            at += 1;
        }
        table
    };
    POWERS[usize::from(scale.min(MOST_DECIMALS))]
}

impl Notation {
    /// Whether they are the same but for their zeros.
    pub fn is_like(&self, other: &Notation) -> bool {
        let key =
            |it: &Notation| (it.medium, it.axes, it.scales, it.is_big_endian, it.is_counted, it.hex_ten);
        key(self) == key(other) && self.separators == other.separators
    }

    #[inline]
    pub fn real(&self, axis: usize, number: i64) -> f64 {
        match (self.scales[axis], self.medium) {
            (RAW, Medium::Single) => f32::from_bits(number as u32).into(),
            (RAW, _) => f64::from_bits(number as u64),
            (scale, _) => number as f64 / power_of_ten(scale) as f64,
        }
    }

    /// The point in this notation that is nearest to `point` in the `other`.
    pub fn convert(&self, other: &Notation, point: Point) -> Point {
        std::array::from_fn(|axis| match (self.scales[axis], other.scales[axis]) {
            _ if axis >= self.axes => 0,
            (to, from) if to == from && self.medium == other.medium => point[axis],
            (RAW, _) if self.medium == Medium::Single => {
                (other.real(axis, point[axis]) as f32).to_bits().into()
            }
            (RAW, _) => other.real(axis, point[axis]).to_bits() as i64,
            (to, RAW) => (other.real(axis, point[axis]) * power_of_ten(to) as f64).round() as i64,
            (to, from) if to >= from => point[axis].wrapping_mul(power_of_ten(to - from)),
            (to, from) => point[axis] / power_of_ten(from - to),
        })
    }

    pub fn write_path(&self, points: &[Point], out: &mut Vec<u8>) {
        if self.is_counted {
            self.write_bytes(&(points.len() as u32).to_le_bytes(), out);
        }
        for (index, point) in points.iter().enumerate() {
            for (axis, &number) in point.iter().enumerate().take(self.axes) {
                if index + axis > 0 {
                    out.extend_from_slice(&self.separators[usize::from(axis == 0)]);
                }
                self.write_number(axis, number, out);
            }
        }
    }

    /// In the order of a GeoJSON `bbox` for text, and of a GeoPackage header for floats.
    pub fn write_envelope(&self, low: Point, high: Point, out: &mut Vec<u8>) {
        let mut numbers = [(0, low[0]), (0, high[0]), (1, low[1]), (1, high[1])];
        if self.medium == Medium::Text {
            numbers.swap(1, 2);
        }
        for (index, (axis, number)) in numbers.into_iter().enumerate() {
            out.extend_from_slice(if index > 0 { &self.separators[0] } else { &[] });
            self.write_number(axis, number, out);
        }
    }

    fn write_number(&self, axis: usize, number: i64, out: &mut Vec<u8>) {
        match self.medium {
            Medium::Text => self.write_decimal(number, self.scales[axis], out),
            Medium::Single => self.write_bytes(&(number as u32).to_le_bytes(), out),
            Medium::Double if self.scales[axis] == RAW => self.write_bytes(&number.to_le_bytes(), out),
            Medium::Double => self.write_bytes(&self.real(axis, number).to_le_bytes(), out),
        }
    }

    fn write_bytes(&self, little_endian: &[u8], out: &mut Vec<u8>) {
        for at in 0..little_endian.len() {
            let byte = little_endian[if self.is_big_endian { little_endian.len() - 1 - at } else { at }];
            match self.hex_ten {
                Some(ten) => out.extend(
                    [byte >> 4, byte & 15].map(|digit| digit + if digit < 10 { b'0' } else { ten - 10 }),
                ),
                None => out.push(byte),
            }
        }
    }

    fn write_decimal(&self, number: i64, mut scale: u8, out: &mut Vec<u8>) {
        let mut left = number.unsigned_abs();
        while self.zeros != Zeros::Kept && scale > self.zeros as u8 && left.is_multiple_of(10) {
            (left, scale) = (left / 10, scale - 1);
        }
        // Zeros pad it to a digit before the point.
        let (mut text, mut start) = ([b'0'; 24], 24);
        while left > 0 {
            start -= 1;
            (text[start], left) = (b'0' + (left % 10) as u8, left / 10);
        }
        let point = text.len() - usize::from(scale);
        out.extend((number < 0).then_some(b'-'));
        out.extend_from_slice(&text[start.min(point - 1)..point]);
        if scale > 0 {
            out.push(b'.');
            out.extend_from_slice(&text[point..]);
        }
    }

    /// Writes this notation, or ignores it and reads one.
    pub fn code(&self, predictor: &mut Predictor) -> Result<Notation> {
        let mut part = |name: u8, bits: u32, given: usize| {
            predictor.bits(Topic::Notation.given(name, contexts![context!(name)]), bits, given as u64)
                as usize
        };
        let mut found = Notation {
            medium: [Medium::Text, Medium::Double, Medium::Single][part(0, 2, self.medium as usize).min(2)],
            axes: part(1, 2, self.axes),
            ..Notation::default()
        };
        for axis in 0..found.axes {
            found.scales[axis] = part(2, 5, self.scales[axis].into()) as u8;
        }
        if found.medium == Medium::Text {
            found.zeros = ZEROS[part(3, 2, self.zeros as usize).min(2)];
            for (separator, given) in found.separators.iter_mut().zip(&self.separators) {
                let length = part(4, 7, given.len());
                separator.extend(
                    (0..length).map(|at| part(5, 8, given.get(at).copied().unwrap_or(0).into()) as u8),
                );
            }
        } else {
            found.is_big_endian = part(6, 1, self.is_big_endian.into()) == 1;
            found.is_counted = part(7, 1, self.is_counted.into()) == 1;
            let tens = [None, Some(b'a'), Some(b'A')];
            found.hex_ten =
                tens[part(8, 2, tens.iter().position(|&ten| ten == self.hex_ten).unwrap_or(0)).min(2)];
        }
        let is_scale = |&scale: &u8| scale <= MOST_DECIMALS || scale == RAW && found.medium != Medium::Text;
        require(found.axes > 0 && found.scales.iter().all(is_scale), "a path is in no known notation")?;
        Ok(found)
    }
}
