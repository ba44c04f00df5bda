//! Weighs the opinions of several contexts on all 16 symbols at once, and learns which to trust.
//!
//! A symbol's chance is in proportion to the product of its counts, each raised to a learnt power.

use fearless_simd::{Level, dispatch, f32x16, i32x16, prelude::*, u16x16};

use super::coder::Coder;
use super::counts::{Counts, Spot};
use super::lanes::{exp2, from_bytes, from_words, log2, one_hot, running_totals};
use super::tally::{STEP, Tally};

const MOST_CONTEXTS: usize = 6;
/// What a symbol that has never followed a context counts as.
const UNSEEN: f32 = 0.05;
/// The likeliest symbol's share is two to this power, and no share is below 1.
const LARGEST_SHARE: f32 = 17.0;
/// How much quicker a leaning is learnt than a weight.
const LEANING_RATE: f32 = 6.0;

/// Contexts are graded by how often they were seen, and with how many different symbols.
const GRADES_OF_USES: usize = 8;
const GRADES: usize = 3 * GRADES_OF_USES;

static GRADE_OF_USES: [u8; 256] = {
    let (mut table, mut uses) = ([0; 256], 0);
    while uses < 256 {
        table[uses] = match uses {
            0..=1 => 0,
            2 => 1,
            3..=4 => 2,
            5..=9 => 3,
            10..=24 => 4,
            25..=79 => 5,
            80..=254 => 6,
            _ => 7,
        };
        uses += 1;
    }
    table
};

#[inline(always)]
fn grade(uses: u8, variety: u8) -> usize {
    let of_variety = usize::from(variety > 1) + usize::from(variety > 3);
    of_variety * GRADES_OF_USES + usize::from(GRADE_OF_USES[usize::from(uses)]) % GRADES_OF_USES
}

#[derive(Clone, Copy, Default)]
pub struct Weights {
    by_context: [[f32; GRADES]; MOST_CONTEXTS],
    uses: u32,
}

impl Weights {
    /// Falls as the weights settle, because on random data all movement is loss.
    #[inline(always)]
    fn next_rate(&mut self) -> f32 {
        self.uses = self.uses.saturating_add(1);
        0.02 / (self.uses as f32 * 0.007 + 1.0).sqrt().min(12.0)
    }
}

/// What all the fields of a topic learn together, and so learn soon.
#[derive(Clone, Copy)]
pub struct Shared {
    weights: Weights,
    /// The log of each symbol's odds where no context has an opinion.
    leanings: [f32; 16],
}

impl Default for Shared {
    fn default() -> Shared {
        let trust =
            |grade| 0.28 + 0.01 * (grade % GRADES_OF_USES) as f32 - 0.02 * (grade / GRADES_OF_USES) as f32;
        let weights = Weights { by_context: [std::array::from_fn(trust); MOST_CONTEXTS], uses: 0 };
        Shared { weights, leanings: [0.0; 16] }
    }
}

/// Everything that one symbol is mixed from, and that learns from it.
pub struct Mix<'a> {
    pub tally: &'a mut Tally,
    pub counts: &'a mut Counts,
    pub shared: &'a mut Shared,
    /// What the field adds to the shared weights.
    pub own: &'a mut Weights,
}

impl Mix<'_> {
    /// The first of `contexts` is that of the tally.
    #[inline(never)]
    pub fn code<const N: usize>(
        self,
        level: Level,
        coder: &mut Coder,
        contexts: &[u64; N],
        symbol: usize,
    ) -> usize {
        dispatch!(level, simd => self.code_with(simd, coder, contexts, symbol))
    }

    #[inline(always)]
    fn code_with<S: Simd, const N: usize>(
        self,
        simd: S,
        coder: &mut Coder,
        contexts: &[u64; N],
        symbol: usize,
    ) -> usize {
        let Mix { tally, counts, shared: Shared { weights: shared, leanings }, own } = self;
        counts.fetch(&contexts[1..]);
        let tallied = u16x16::load_array_ref(simd, &tally.ends);
        let tallied = from_words(tallied - tallied.shift_elements_right::<1>(0));
        let is_symbol = tallied.simd_gt(0.0);
        let mut opinions = [log2(tallied + UNSEEN * f32::from(STEP)); N];
        let mut grades = [grade((tally.total() / STEP).min(255) as u8, tally.variety); N];
        let mut spots = [Spot::default(); N];
        let leaning = f32x16::load_array_ref(simd, leanings);
        let mut logs = is_symbol.select(leaning, f32x16::splat(simd, f32::MIN));
        logs += opinions[0] * (shared.by_context[0][grades[0]] + own.by_context[0][grades[0]]);
        for index in 1..N {
            let (spot, head, seen) = counts.find(simd, contexts[index]);
            let grade = grade(head.uses, head.variety);
            (spots[index], grades[index], opinions[index]) = (spot, grade, log2(from_bytes(seen) + UNSEEN));
            logs += opinions[index] * (shared.by_context[index][grade] + own.by_context[index][grade]);
        }

        // No weight can overflow: a step is below 1, and f32 stops counting those at 2 to the 24.
        let odds = exp2((logs - logs.reduce_max() + LARGEST_SHARE).max(0.0));
        let shares: i32x16<S> = is_symbol.select(odds, f32x16::splat(simd, 0.0)).to_int();
        let ends = running_totals(shares.bitcast());
        let (symbol, share) = coder.symbol(
            ends.as_array(),
            symbol,
            #[inline(always)]
            |point| ends.simd_le(point).to_bitmask().trailing_ones() as usize,
        );

        let (per_share, tallied) = (1.0 / ends[15] as f32, tallied[symbol % 16]);
        tally.audit.record((share.end - share.start) as f32 * per_share, tallied / f32::from(tally.total()));
        tally.variety = tally.variety.saturating_add(u8::from(tallied == 1.0));
        tally.observe(simd, symbol);
        let outcome = one_hot(simd, symbol);
        let errors = from_bytes(outcome) - shares.to_float::<f32x16<S>>() * per_share;
        let (shared_rate, own_rate) = (shared.next_rate(), own.next_rate());
        *leanings = (leaning + errors * (shared_rate * LEANING_RATE)).to_array();
        for index in 0..N {
            let slope = (errors * opinions[index]).reduce_sum();
            shared.by_context[index][grades[index]] += slope * shared_rate;
            own.by_context[index][grades[index]] += slope * own_rate;
        }
        for &spot in &spots[1..] {
            counts.observe(spot, symbol, outcome);
        }
        symbol
    }
}
