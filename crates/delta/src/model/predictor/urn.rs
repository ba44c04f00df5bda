//! One of very many items, by how often each has come.

use super::coder::{Coder, Share};

/// The items' weights, as a Fenwick tree.
#[derive(Default)]
pub struct Urn {
    sums: Vec<u32>,
    total: u32,
}

fn lowest_bit(number: usize) -> usize {
    number & number.wrapping_neg()
}

impl Urn {
    pub fn is_empty(&self) -> bool {
        self.total == 0
    }

    /// The weight of the items before this one.
    fn before(&self, item: usize) -> u32 {
        let (mut left, mut sum) = (item, 0);
        while left > 0 {
            sum += self.sums[left - 1];
            left -= lowest_bit(left);
        }
        sum
    }

    fn share(&self, item: usize) -> Share {
        Share { start: self.before(item), end: self.before(item + 1) }
    }

    /// Adds an item.
    pub fn push(&mut self, weight: u32) {
        let count = self.sums.len() + 1;
        self.total += weight;
        self.sums.push(self.total - self.before(count - lowest_bit(count)));
    }

    pub fn add(&mut self, item: u32, weight: u32) {
        let mut at = item as usize + 1;
        while let Some(sum) = self.sums.get_mut(at - 1) {
            *sum = sum.wrapping_add(weight);
            at += lowest_bit(at);
        }
        self.total = self.total.wrapping_add(weight);
    }

    /// Takes all of an item's weight away.
    pub fn remove(&mut self, item: u32) {
        let Share { start, end } = self.share(item as usize);
        self.add(item, start.wrapping_sub(end));
    }

    /// Writes `item`, which must have some weight, or reads one. The urn must not be empty.
    pub fn code(&self, coder: &mut Coder, item: u32) -> u32 {
        let item_at = |mut point: u32| {
            let mut item = 0;
            for bit in (0..=self.sums.len().ilog2()).rev() {
                if let Some(&sum) = self.sums.get(item + (1 << bit) - 1).filter(|&&sum| sum <= point) {
                    (item, point) = (item + (1 << bit), point - sum);
                }
            }
            item
        };
        coder.item(self.total, item as usize, item_at, |item| self.share(item)) as u32
    }
}
