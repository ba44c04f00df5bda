//! Words that are decimal numbers, and one as a difference from another.

use crate::Result;
use crate::error::require;
use crate::model::geometry::power_of_ten;
use crate::model::predictor::{Predictor, Topic, context, contexts};
use crate::streams::{unzigzag, zigzag};

/// With this many digits, and as many again from scaling, a difference fits 128 bits with ease.
const MOST_DIGITS: usize = 18;

#[derive(Clone, Copy, Default)]
pub struct Decimal {
    /// The digits, as if there were no point.
    pub digits: i64,
    /// How many are after the point.
    pub scale: u32,
    /// How many are before it, if the first is a needless zero; otherwise 0.
    padded_width: u32,
}

impl Decimal {
    pub fn parse(word: &[u8]) -> Option<Decimal> {
        let unsigned = word.strip_prefix(b"-").unwrap_or(word);
        if !unsigned.first()?.is_ascii_digit() || unsigned.len() > MOST_DIGITS {
            return None;
        }
        let (mut digits, mut point) = (0, None);
        for (at, &byte) in unsigned.iter().enumerate() {
            match byte {
                b'0'..=b'9' => digits = digits * 10 + i64::from(byte - b'0'),
                b'.' if point.is_none() && at + 1 < unsigned.len() => point = Some(at),
                _ => return None,
            }
        }
        let width = point.unwrap_or(unsigned.len());
        let is_negative = unsigned.len() < word.len();
        (!is_negative || digits != 0).then_some(Decimal {
            digits: if is_negative { -digits } else { digits },
            scale: point.map_or(0, |point| (unsigned.len() - point - 1) as u32),
            padded_width: if width > 1 && unsigned[0] == b'0' { width as u32 } else { 0 },
        })
    }

    /// The last decimal of a number of this scale.
    pub fn unit(scale: u32) -> f64 {
        1.0 / power_of_ten(scale as u8) as f64
    }

    pub fn real(self) -> f64 {
        self.digits as f64 / power_of_ten(self.scale as u8) as f64
    }

    /// The decimal nearest to `real`, and the quarter of a unit in which `real` lies.
    pub fn nearest(real: f64, scale: u32) -> Option<(Decimal, u8)> {
        let quarters = (real * power_of_ten(scale as u8) as f64 * 4.0 + 2.0).floor();
        let decimal = Decimal { digits: quarters as i64 >> 2, scale, padded_width: 0 };
        (quarters.abs() < 1e18).then_some((decimal, quarters as i64 as u8 & 3))
    }

    /// `self - origin`, in units of the last digit of the finer one.
    pub fn minus(self, origin: Decimal) -> Option<i64> {
        let scale = self.scale.max(origin.scale);
        self.at_scale(scale)?.checked_sub(origin.at_scale(scale)?)
    }

    fn at_scale(self, scale: u32) -> Option<i64> {
        self.digits.checked_mul(10i64.checked_pow(scale.checked_sub(self.scale)?)?)
    }

    fn write(self, word: &mut Vec<u8>) {
        let (mut left, mut written) = (self.digits.unsigned_abs(), 0);
        while left > 0 || written < self.scale + self.padded_width.max(1) {
            word.extend((written == self.scale && written > 0).then_some(b'.'));
            word.push(b'0' + (left % 10) as u8);
            (left, written) = (left / 10, written + 1);
        }
        word.extend((self.digits < 0).then_some(b'-'));
        word.reverse();
    }
}

/// Remembers the last differences, which often predict the next.
#[derive(Clone, Copy, Default)]
pub struct Differences {
    latest: [u64; 2],
}

impl Differences {
    /// Codes `target` as a difference from `origin`, and writes it to the empty `word`.
    pub fn code(
        &mut self,
        predictor: &mut Predictor,
        family: u64,
        (origin, quarter): (Decimal, Option<u8>),
        target: Decimal,
        word: &mut Vec<u8>,
    ) -> Result<()> {
        let format = |predictor: &mut Predictor, part: u8, detail: u32, bits: u32, answer: u32| {
            let contexts = contexts![context!(part, family, detail), context!(part, detail)];
            predictor.bits(Topic::Format.given(part, contexts), bits, answer.into()) as u32
        };
        let mut found = Decimal { scale: origin.scale, ..Decimal::default() };
        let finer = target.scale.saturating_sub(origin.scale);
        if format(predictor, 0, origin.scale, 1, (finer > 0 || target.padded_width > 0).into()) == 1 {
            found.scale += format(predictor, 1, origin.scale, 5, finer);
            found.padded_width = format(predictor, 2, 0, 5, target.padded_width);
        }
        let start = origin.at_scale(found.scale);
        let lengths = self.latest.map(u64::leading_zeros);
        let contexts = contexts![
            context!(family, found.scale),
            context!(family, start.unwrap_or(0) as u64),
            context!(start.unwrap_or(0) as u64),
            context!(family, self.latest[0]),
            context!(family, lengths[0], lengths[1]),
        ];
        let difference = zigzag(target.minus(origin).unwrap_or(0));
        let difference = match quarter {
            None => predictor.number(Topic::Difference.given(family, contexts), difference),
            Some(quarter) => {
                let size = start.unwrap_or(0).unsigned_abs().leading_zeros();
                let contexts = contexts![
                    context!(family, size),
                    context!(family, quarter),
                    context!(family, lengths[0]),
                    context!(family, quarter, self.latest[0].min(8), self.latest[1].min(8)),
                ];
                zigzag(predictor.signed(Topic::Residual.given(family, contexts), unzigzag(difference)))
            }
        };
        self.latest = [difference, self.latest[0]];
        let digits = start.and_then(|start| start.checked_add(unzigzag(difference)));
        require(digits.is_some(), "a number is too large")?;
        found.digits = digits.unwrap_or(0);
        while found.scale > 0
            && found.digits % 10 == 0
            && format(predictor, 3, found.scale, 1, (target.scale < found.scale).into()) == 1
        {
            (found.digits, found.scale) = (found.digits / 10, found.scale - 1);
        }
        found.write(word);
        Ok(())
    }
}
