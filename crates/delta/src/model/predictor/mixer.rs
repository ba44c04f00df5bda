//! Weighs the opinions of several contexts, and learns which to trust.

use super::counters::{Counter, GRADES};
use super::logistic::{squash, stretch};

pub const MOST_CONTEXTS: usize = 6;

/// Weights are in 65,536ths, by context and by how often that context has been seen.
#[derive(Clone, Copy, Default)]
pub struct Weights {
    by_context: [[i32; GRADES]; MOST_CONTEXTS],
    uses: u32,
}

impl Weights {
    /// The weights before anything is learnt: trust grows with the count.
    pub fn initial() -> Weights {
        let by_grade = std::array::from_fn(|grade| (40 + 6 * grade as i32) * 256);
        Weights { by_context: [by_grade; MOST_CONTEXTS], uses: 0 }
    }

    /// Falls as the weights settle, because on random data all movement is loss.
    #[inline(always)]
    pub fn next_rate(&mut self) -> i32 {
        self.uses = self.uses.saturating_add(1);
        let halvings = (self.uses / 128 + 1).ilog2() / 2;
        (64 >> halvings).max(2)
    }
}

/// One prediction, kept until its outcome is known.
pub struct Mix<const N: usize> {
    opinions: [i32; N],
    grades: [usize; N],
    pub chance_of_one: u32,
}

impl<const N: usize> Mix<N> {
    /// A weight is the sum of one shared by a topic, which learns soon, and one for the field.
    #[inline(always)]
    pub fn new(counters: [Counter; N], shared: &Weights, own: &Weights) -> Self {
        let opinions: [i32; N] = std::array::from_fn(|index| stretch(counters[index].probability()));
        let grades: [usize; N] = std::array::from_fn(|index| counters[index].grade());
        let mut sum = 0;
        for index in 0..N {
            let weight =
                shared.by_context[index][grades[index]].wrapping_add(own.by_context[index][grades[index]]);
            sum += i64::from(opinions[index]) * i64::from(weight);
        }
        Mix { opinions, grades, chance_of_one: squash((sum >> 16) as i32) as u32 }
    }

    #[inline(always)]
    pub fn teach(&self, bit: bool, shared: &mut Weights, shared_rate: i32, own: &mut Weights) {
        let (error, own_rate) = ((i32::from(bit) << 16) - self.chance_of_one as i32, own.next_rate());
        for index in 0..N {
            let (slope, grade) = ((self.opinions[index] * error) >> 4, self.grades[index] % GRADES);
            for (weights, rate) in [(&mut *shared, shared_rate), (&mut *own, own_rate)] {
                let weight = &mut weights.by_context[index][grade];
                *weight = weight.wrapping_add((slope * rate + (1 << 14)) >> 15);
            }
        }
    }
}
