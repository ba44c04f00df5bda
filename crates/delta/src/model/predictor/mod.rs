//! Codes symbols by what followed the same contexts before.
//!
//! Every method takes the symbol and returns it. When reading, the argument is ignored, so one
//! description of the format serves both directions.

mod alphabet;
mod audit;
mod coder;
mod counters;
mod logistic;
mod mixer;

pub use alphabet::Alphabet;
pub use coder::Coder;

use alphabet::{BITS, FIRST_GROUP, GROUPS, LENGTHS, LETTERS, OTHER_BYTE, SPELLING};
use counters::{Counter, Table};
use logistic::cost;
use mixer::{Mix, Weights};

/// What a symbol tells. Topics share nothing that they learn.
#[derive(Clone, Copy, Debug)]
pub enum Topic {
    Action,
    Gap,
    Size,
    KeyCut,
    KeyStep,
    KeyLetter,
    Form,
    Source,
    Distance,
    Difference,
    Format,
    Letter,
    SameSeparator,
    Separator,
    SameByte,
    Byte,
}

const TOPICS: usize = Topic::Byte as usize + 1;

/// Combines two contexts into one.
#[inline(always)]
pub fn join(a: u64, b: u64) -> u64 {
    (a.rotate_left(23) ^ b).wrapping_add(0x2545_f491).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// The context made of the given integers.
macro_rules! context {
    ($($part:expr),*) => {{
        let context = 0;
        $(let context = $crate::model::predictor::join(context, u64::from($part));)*
        context
    }};
}
pub(crate) use context;

/// What is known when a symbol is coded.
#[derive(Clone, Copy)]
pub struct Known<const N: usize> {
    pub topic: Topic,
    /// Symbols of one family learn together which contexts to trust.
    pub family: u64,
    /// The first should be common and telling: if it is sure, the others are not asked.
    pub contexts: [u64; N],
}

impl Topic {
    pub fn given<const N: usize>(self, family: impl Into<u64>, contexts: [u64; N]) -> Known<N> {
        Known { topic: self, family: family.into(), contexts }
    }
}

impl<const N: usize> Known<N> {
    #[inline(always)]
    fn key(&self, index: usize) -> u64 {
        join(self.contexts[index], (self.topic as usize * 8 + index) as u64)
    }

    /// For the next part of a symbol, whose earlier parts were `so_far`.
    #[inline(always)]
    fn then(self, stage: u64, so_far: u64) -> Self {
        Known { family: join(self.family, stage), contexts: self.contexts.map(|c| join(c, so_far)), ..self }
    }
}

pub struct Predictor<'a> {
    pub coder: Coder<'a>,
    table: Table,
    by_topic: [Weights; TOPICS],
    by_family: Vec<Weights>,
}

impl<'a> Predictor<'a> {
    /// Memory follows `scale`, the log of the block's weight, so that small changes start at once.
    pub fn new(coder: Coder<'a>, scale: u32) -> Self {
        Predictor {
            coder,
            table: Table::new((scale + 1).clamp(9, 14).max(scale.saturating_sub(6)).min(17)),
            by_topic: [Weights::initial(); TOPICS],
            by_family: vec![Weights::default(); 1 << scale.saturating_sub(4).clamp(6, 11)],
        }
    }

    pub fn is_reading(&self) -> bool {
        self.coder.is_reading()
    }

    #[inline(always)]
    pub fn symbol<const N: usize>(&mut self, known: Known<N>, alphabet: &Alphabet, symbol: usize) -> usize {
        let first = self.table.find(known.key(0));
        if self.table.audit(first).is_due() {
            return self.mixed_symbol(&known, first, alphabet, symbol);
        }
        self.plain_symbol(first, alphabet, symbol)
    }

    /// By the first context alone, which is several times quicker.
    fn plain_symbol(&mut self, slot: usize, alphabet: &Alphabet, symbol: usize) -> usize {
        let counters = self.table.slot(slot);
        alphabet.walk(|fork| {
            let bit = self.coder.bit(counters.0[fork].chance_of_one(), symbol >= fork);
            counters.0[fork].observe(bit);
            bit
        })
    }

    #[inline(never)]
    fn mixed_symbol<const N: usize>(
        &mut self,
        known: &Known<N>,
        first: usize,
        alphabet: &Alphabet,
        symbol: usize,
    ) -> usize {
        let mut slots = [first; N];
        let keys: [u64; N] = std::array::from_fn(|index| known.key(index));
        self.table.fetch(&keys);
        (1..N).for_each(|index| slots[index] = self.table.find(keys[index]));
        let family = (join(known.family, known.topic as u64) >> 40) as usize & (self.by_family.len() - 1);
        let shared = &mut self.by_topic[known.topic as usize];
        let (shared_rate, mut gain) = (shared.next_rate(), 0);
        let found = alphabet.walk(|fork| {
            let counters: [Counter; N] = std::array::from_fn(|index| self.table.slot(slots[index]).0[fork]);
            if counters[0].is_sure() {
                let bit = self.coder.bit(counters[0].chance_of_one(), symbol >= fork);
                self.table.slot(first).0[fork].observe(bit);
                return bit;
            }
            // The first question is often of another nature than the rest: whether a word ends, say.
            let own = &mut self.by_family[family ^ usize::from(fork == alphabet.root)];
            let mix = Mix::new(counters, shared, own);
            let bit = self.coder.bit(mix.chance_of_one, symbol >= fork);
            gain += cost(counters[0].chance_of_one(), bit) - cost(mix.chance_of_one, bit);
            mix.teach(bit, shared, shared_rate, own);
            slots.iter().for_each(|&slot| self.table.slot(slot).0[fork].observe(bit));
            bit
        });
        self.table.audit(first).record(gain);
        found
    }

    #[inline(always)]
    pub fn flag<const N: usize>(&mut self, known: Known<N>, flag: bool) -> bool {
        self.symbol(known, &BITS[0], flag.into()) == 1
    }

    /// The low `count` bits of `bits`, highest first, each in the context of those above it.
    pub fn bits<const N: usize>(&mut self, known: Known<N>, count: u32, bits: u64) -> u64 {
        let (mut left, mut found) = (count, 0);
        while left > 0 {
            let (now, known) =
                (left.min(4), known.then((count - left).min(8).into(), found << 6 | u64::from(left)));
            left -= now;
            let part = (bits >> left) as usize & ((1 << now) - 1);
            found = found << now | self.symbol(known, &BITS[now as usize - 1], part) as u64;
        }
        found
    }

    /// Any number: its bit length, and then the bits below the highest.
    pub fn number<const N: usize>(&mut self, known: Known<N>, number: u64) -> u64 {
        let true_length = u64::from(u64::BITS - number.leading_zeros());
        let mut length = self.symbol(known, &LENGTHS, true_length.min(15) as usize) as u64;
        if length == 15 {
            length = (15 + self.bits(known.then(1, 0), 6, true_length.saturating_sub(15))).min(64);
        }
        match length.checked_sub(1) {
            Some(below) => 1 << below | self.bits(known.then(2, length), below as u32, number),
            None => 0,
        }
    }

    /// A byte of text, or `None` at its end. Digits take the fewest steps.
    #[inline(always)]
    pub fn letter<const N: usize>(&mut self, known: Known<N>, letter: Option<u8>) -> Option<u8> {
        let (first, second) = letter.map_or((0, 0), |byte| SPELLING[usize::from(byte)]);
        match self.symbol(known, &LETTERS, first.into()) {
            0 => None,
            digit @ ..FIRST_GROUP => Some(b'0' - 1 + digit as u8),
            OTHER_BYTE => Some(self.bits(known.then(1, 0), 8, letter.unwrap_or(0).into()) as u8),
            group => {
                let place = self.symbol(known.then(2, group as u64), &BITS[3], second.into());
                Some(GROUPS[group - FIRST_GROUP][place])
            }
        }
    }
}
