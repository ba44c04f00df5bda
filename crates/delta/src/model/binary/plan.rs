//! Chooses how each byte of a binary value is sent.
//!
//! Priming runs this at both ends, so it is part of the format.

use std::iter::Peekable;

use super::landmarks::is_text;
use super::{Move, Walk};
use crate::streams::copies::{self, Copy};

/// Positions in the reference are compared by this many bytes.
const LOOKAHEAD: usize = 8;
/// The cursor moves only where this many more of them agree.
const LEAST_GAIN: usize = 6;

pub struct Planner<'a> {
    reference: &'a [u8],
    value: &'a [u8],
    copies: Peekable<std::vec::IntoIter<Copy>>,
}

impl<'a> Planner<'a> {
    pub fn new(reference: &'a [u8], value: &'a [u8]) -> Self {
        Planner { reference, value, copies: copies::find(reference, value).into_iter().peekable() }
    }

    /// The next move, and where the cursor goes if it is a jump.
    #[inline(always)]
    pub fn next(&mut self, walk: &Walk, is_wordy: bool) -> (Move, usize) {
        let (at, cursor) = (walk.at, walk.cursor);
        let Some(&byte) = self.value.get(at) else { return (Move::End, 0) };
        let is_expected = self.reference.get(cursor) == Some(&byte);
        if is_expected && (walk.kept > 0 || at == 0) {
            return (Move::Keep, 0);
        }
        let staying = self.agreement(at, cursor);
        if walk
            .rejoining(self.reference, byte)
            .is_some_and(|from| self.agreement(at, from) >= staying + LEAST_GAIN)
        {
            return (Move::Rejoin, 0);
        }
        while self.copies.next_if(|copy| copy.to + copy.length <= at).is_some() {}
        if let Some(from) = self.copies.peek().and_then(|copy| Some(copy.from + at.checked_sub(copy.to)?))
            && self.agreement(at, from) >= staying + LEAST_GAIN
        {
            return (Move::Jump, from);
        }
        // In new text, a lone letter that is the same is so by chance.
        let is_chance = is_wordy && staying < LOOKAHEAD / 2 && is_text(byte);
        (if is_expected && !is_chance { Move::Keep } else { Move::Spell }, 0)
    }

    /// How many of the next few bytes are equal, with a bonus if both then end together.
    fn agreement(&self, at: usize, from: usize) -> usize {
        let pairs = self.value[at..].iter().zip(self.reference.get(from..).unwrap_or(&[])).take(LOOKAHEAD);
        let ends_alike = self.value.len() - at == self.reference.len().wrapping_sub(from);
        pairs.filter(|(a, b)| a == b).count() + 2 * usize::from(ends_alike)
    }
}

/// The distance at which the bytes of `value` repeat, as in an array, or 0. It favours the `usual` one.
pub fn stride_of(value: &[u8], usual: usize) -> usize {
    let sample = &value[..value.len().min(256)];
    let repeats = |stride: usize| {
        let later = sample.get(stride..).filter(|_| stride > 0).unwrap_or(&[]);
        std::iter::zip(sample, later).map(|(a, b)| u16::from(a == b)).sum::<u16>()
    };
    let least = sample.len() as u16 / 6 + 4 + repeats(1);
    if sample.len() < 64 || repeats(usual) >= least * 3 / 4 {
        return usual;
    }
    (2..=32).rev().max_by_key(|&stride| repeats(stride)).filter(|&best| repeats(best) >= least).unwrap_or(0)
}
