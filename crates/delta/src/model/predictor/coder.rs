//! A binary arithmetic coder without carries.

use std::hint::select_unpredictable;

/// Probabilities are fractions of `1 << PROBABILITY_BITS`.
pub const PROBABILITY_BITS: u32 = 16;

/// One type for both directions, so that the model is written once.
pub struct Coder<'a> {
    /// While set, bits teach the model and are neither written nor read.
    pub is_priming: bool,
    low: u64,
    high: u64,
    end: End<'a>,
}

enum End<'a> {
    Writing(Vec<u8>),
    Reading { window: u64, unread: &'a [u8] },
}

impl<'a> Coder<'a> {
    pub fn writing() -> Self {
        Coder { is_priming: false, low: 0, high: u64::MAX, end: End::Writing(Vec::new()) }
    }

    /// Past the end of `unread` come zeros.
    pub fn reading(mut unread: &'a [u8]) -> Self {
        let window = (0..8).fold(0, |window, _| window << 8 | next_byte(&mut unread));
        Coder { is_priming: false, low: 0, high: u64::MAX, end: End::Reading { window, unread } }
    }

    pub fn is_reading(&self) -> bool {
        matches!(self.end, End::Reading { .. }) && !self.is_priming
    }

    /// Writes `bit`, or ignores it and reads one.
    #[inline(always)]
    pub fn bit(&mut self, chance_of_one: u32, bit: bool) -> bool {
        if self.is_priming {
            return bit;
        }
        let middle = self.low + ((self.high - self.low) >> PROBABILITY_BITS) * u64::from(chance_of_one);
        let bit = match self.end {
            End::Writing(_) => bit,
            End::Reading { window, .. } => window <= middle,
        };
        (self.low, self.high) =
            (select_unpredictable(bit, self.low, middle + 1), select_unpredictable(bit, middle, self.high));
        while (self.low ^ self.high) >> 56 == 0 {
            match &mut self.end {
                End::Writing(bytes) => bytes.push((self.low >> 56) as u8),
                End::Reading { window, unread } => *window = *window << 8 | next_byte(unread),
            }
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
        }
        bit
    }

    /// What was written, ended by as few bytes as will read back the same.
    pub fn finish(self) -> Vec<u8> {
        let End::Writing(mut bytes) = self.end else { return Vec::new() };
        if self.low > 0 {
            bytes.push((self.high >> 56) as u8);
        }
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        bytes
    }
}

fn next_byte(unread: &mut &[u8]) -> u64 {
    unread.split_off_first().map_or(0, |&byte| byte.into())
}
