//! Arithmetic on a number for each of 16 symbols.
//!
//! Only operations that IEEE 754 defines exactly are used, and sums have a fixed order, so every
//! processor agrees to the bit. A fused multiply-add would break that.

use fearless_simd::{f32x16, i32x16, prelude::*, u8x16, u16x16, u32x16};

const MANTISSA: f32 = (1 << 23) as f32;
const BITS_OF_ONE: i32 = 1f32.to_bits() as i32;

/// A float's bits are nearly its logarithm. The error is undone by that of `exp2`.
#[inline(always)]
pub fn log2<S: Simd>(numbers: f32x16<S>) -> f32x16<S> {
    (numbers.bitcast::<i32x16<S>>() - BITS_OF_ONE).to_float::<f32x16<S>>() * (1.0 / MANTISSA)
}

/// `logs` must be from 0 to 127: processors differ in how they convert a float that is too large.
#[inline(always)]
pub fn exp2<S: Simd>(logs: f32x16<S>) -> f32x16<S> {
    ((logs * MANTISSA).to_int::<i32x16<S>>() + BITS_OF_ONE).bitcast()
}

#[inline(always)]
pub fn from_words<S: Simd>(words: u16x16<S>) -> f32x16<S> {
    let (low, high) = words.widen();
    low.combine(high).bitcast::<i32x16<S>>().to_float()
}

#[inline(always)]
pub fn from_bytes<S: Simd>(bytes: u8x16<S>) -> f32x16<S> {
    let (low, high) = bytes.widen();
    from_words(low.combine(high))
}

#[inline(always)]
pub fn running_totals<S: Simd>(mut totals: u32x16<S>) -> u32x16<S> {
    totals += totals.shift_elements_right::<1>(0);
    totals += totals.shift_elements_right::<2>(0);
    totals += totals.shift_elements_right::<4>(0);
    totals + totals.shift_elements_right::<8>(0)
}

/// 1 at `symbol`, and 0 elsewhere.
#[inline(always)]
pub fn one_hot<S: Simd>(simd: S, symbol: usize) -> u8x16<S> {
    u8x16::load_array(simd, (1u128 << (8 * (symbol % 16))).to_le_bytes())
}
