//! Finding the texts that occur in all of some strings, in the same order.

use fearless_simd::Simd;

use super::blocks::{Padded, SEED, Span};
use crate::segment::template::MOST_GAPS;

const LONGEST_TEXT: usize = u8::MAX as usize;
/// How far a search looks. This keeps the work linear when the strings share nothing.
const REACH: usize = 256;
const SIEVE_BITS: u32 = 12;

/// Strings, each cut into the same texts and its own gaps: text, gap, text, gap...
pub(super) struct Template {
    pub texts: Vec<Span>,
    /// Gap by gap, and within that string by string.
    pub gaps: Vec<Span>,
}

impl Template {
    /// Greedy, from the left: each text starts at the first three bytes of the first string that all have.
    #[inline(always)]
    pub fn of(leaf: &Padded<impl Simd>, mut rests: Vec<Span>) -> Template {
        let mut template =
            Template { texts: Vec::with_capacity(16), gaps: Vec::with_capacity(16 * rests.len()) };
        template.take_text(leaf, &mut rests);
        let (mut gaps, sieve) = (rests.clone(), Sieve::of(leaf.get(rests[1])));
        while template.texts.len() < MOST_GAPS - 1 && find_shared(leaf, &sieve, &rests, &mut gaps) {
            template.take_gaps(&mut rests, &gaps);
            template.take_text(leaf, &mut rests);
        }
        let ending = common_ending(leaf, &rests);
        if ending > 0 {
            gaps.iter_mut().zip(&rests).for_each(|(gap, rest)| *gap = rest.first(rest.len() - ending));
            template.take_gaps(&mut rests, &gaps);
            template.take_text(leaf, &mut rests);
        }
        template.gaps.extend(rests);
        template
    }

    #[inline(always)]
    fn take_text(&mut self, leaf: &Padded<impl Simd>, rests: &mut [Span]) {
        let first = rests[0].first(LONGEST_TEXT);
        let mut length = first.len();
        for rest in &rests[1..] {
            length = length.min(leaf.common_start(first, *rest));
        }
        self.texts.push(first.first(length));
        rests.iter_mut().for_each(|rest| *rest = rest.after(length));
    }

    fn take_gaps(&mut self, rests: &mut [Span], gaps: &[Span]) {
        rests.iter_mut().zip(gaps).for_each(|(rest, gap)| rest.start = gap.end);
        self.gaps.extend_from_slice(gaps);
    }
}

fn common_ending(leaf: &Padded<impl Simd>, strings: &[Span]) -> usize {
    let first = leaf.get(strings[0]);
    let shorten = |length: usize, other: &Span| {
        let pairs = first.iter().rev().zip(leaf.get(*other).iter().rev());
        Some(pairs.take(length).take_while(|(a, b)| a == b).count()).filter(|length| *length > 0)
    };
    strings[1..].iter().try_fold(LONGEST_TEXT, shorten).unwrap_or(0)
}

/// Fills `gaps` with what comes, in each of `rests`, before the first seed that all of them hold.
#[inline(always)]
fn find_shared(leaf: &Padded<impl Simd>, sieve: &Sieve, rests: &[Span], gaps: &mut [Span]) -> bool {
    'seeds: for (start, &seed) in leaf.get(rests[0]).array_windows().take(REACH).enumerate() {
        if !sieve.may_hold(seed) {
            continue;
        }
        let mut all_starts = start;
        for (rest, gap) in rests[1..].iter().zip(&mut gaps[1..]) {
            let Some(start) = leaf.find(rest.first(REACH), seed) else { continue 'seeds };
            *gap = rest.first(start);
            all_starts += start;
        }
        gaps[0] = rests[0].first(start);
        // A gap can spell a later text by chance. Then the seed comes again, nearer to where the others have it.
        let usual = all_starts / rests.len();
        let again =
            leaf.find(rests[0].after(start + 1).first(REACH), seed).map(|further| start + 1 + further);
        if again.is_none_or(|again| 2 * again.abs_diff(usual) >= start.abs_diff(usual)) {
            return true;
        }
    }
    false
}

/// The hashes of one string's seeds. Most seeds of another are not among them, and need no search.
struct Sieve([bool; 1 << SIEVE_BITS]);

impl Sieve {
    #[inline(always)]
    fn of(string: &[u8]) -> Sieve {
        let mut sieve = Sieve([false; _]);
        string.array_windows().for_each(|seed| sieve.0[Sieve::slot(*seed)] = true);
        sieve
    }

    fn may_hold(&self, seed: [u8; SEED]) -> bool {
        self.0[Sieve::slot(seed)]
    }

    fn slot([a, b, c]: [u8; SEED]) -> usize {
        (u32::from_le_bytes([a, b, c, 0]).wrapping_mul(0x9e37_79b1) >> (u32::BITS - SIEVE_BITS)) as usize
    }
}
