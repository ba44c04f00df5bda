//! What has followed each first context: exact counts, in the form that the coder takes.

use fearless_simd::{Level, dispatch, prelude::*, u16x16};

use super::audit::Audit;
use super::coder::Coder;

/// What an occurrence adds to a symbol's share, which starts at 1.
pub const STEP: u16 = 16;

/// What each symbol adds to the running totals.
static STEPS: [[u16; 16]; 16] = {
    let (mut table, mut at) = ([[0; 16]; 16], 0);
    while at < 256 {
        table[at / 16][at % 16] = if at % 16 >= at / 16 { STEP } else { 0 };
        at += 1;
    }
    table
};

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Tally {
    /// The running total of the shares after each symbol.
    pub ends: [u16; 16],
    tag: u32,
    /// How many different symbols have been mixed here.
    pub variety: u8,
    pub audit: Audit,
}

impl Tally {
    #[inline(always)]
    pub fn total(&self) -> u16 {
        self.ends[15]
    }

    /// Codes a symbol by this tally alone, which is several times quicker than mixing.
    #[inline(always)]
    pub fn code(&mut self, coder: &mut Coder, size: usize, symbol: usize) -> usize {
        let (symbol, _) = coder.symbol(&self.ends, symbol, |point| match size {
            2 => 1,
            _ => dispatch!(Level::baseline(), simd => {
                u16x16::load_array_ref(simd, &self.ends).simd_le(point as u16).to_bitmask().trailing_ones() as usize
            }),
        });
        dispatch!(Level::baseline(), simd => self.observe(simd, symbol));
        symbol
    }

    #[inline(always)]
    pub fn observe<S: Simd>(&mut self, simd: S, symbol: usize) {
        if self.total() > u16::MAX - STEP {
            self.halve();
        }
        self.ends = (u16x16::load_array_ref(simd, &self.ends)
            + u16x16::load_array_ref(simd, &STEPS[symbol % 16]))
        .to_array();
    }

    #[cold]
    fn halve(&mut self) {
        let (mut start, mut total) = (0, 0);
        for end in &mut self.ends {
            total += (*end - start).div_ceil(2);
            (start, *end) = (*end, total);
        }
    }
}

pub struct Tallies(Vec<Tally>);

impl Tallies {
    pub fn new(bits: u32) -> Tallies {
        Tallies(vec![Tally::default(); 1 << bits])
    }

    /// The tally of `context`, for an alphabet of `size` symbols.
    #[inline(always)]
    pub fn find(&mut self, context: u64, size: usize) -> &mut Tally {
        // The size is in the tag whole, so that no collision can leave a symbol without a share.
        let tag = (context >> 8) as u32 & !31 | size as u32;
        let index = (context >> 42) as usize & (self.0.len() - 1);
        if self.0[index].tag != tag {
            self.bring_to(index, tag, size);
        }
        &mut self.0[index]
    }

    /// Swaps the context in from the other of its two places. A new one displaces the less used.
    #[inline(never)]
    fn bring_to(&mut self, home: usize, tag: u32, size: usize) {
        let other = home ^ 1;
        if self.0[other].tag == tag || self.0[other].total() < self.0[home].total() {
            self.0.swap(home, other);
        }
        if self.0[home].tag != tag {
            let ends = std::array::from_fn(|index| (index as u16 + 1).min(size as u16));
            self.0[home] = Tally { ends, tag, ..Tally::default() };
        }
    }
}
