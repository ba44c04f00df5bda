//! Parcel numbers and their keys.
//!
//! In every 25 numbers, 3 at random are vacant. So a crew that visits a uniformly chosen number finds
//! it vacant, and inserts, 12% of the time.

use crate::{Kind, Stream, Workload};

const GROUP: u64 = 25;
const VACANT: u64 = 3;
const FILLED: u64 = GROUP - VACANT;

const TEMPLATE: [u8; 21] = *b"parcel/00/000/000/000";
const DIGITS: [usize; 11] = [7, 8, 10, 11, 12, 14, 15, 16, 18, 19, 20];

fn key(mut number: u64) -> [u8; 21] {
    let mut key = TEMPLATE;
    for at in DIGITS.into_iter().rev() {
        key[at] = b'0' + (number % 10) as u8;
        number /= 10;
    }
    key
}

fn parse(text: &[u8]) -> Option<u64> {
    let digit = |at: usize| char::from(*text.get(at)?).to_digit(10);
    let number = DIGITS.into_iter().try_fold(0, |number, at| Some(number * 10 + u64::from(digit(at)?)))?;
    (key(number) == text).then_some(number)
}

impl Workload {
    pub(crate) fn key_of(&self, number: u64) -> Vec<u8> {
        let mut key = Vec::new();
        self.write_key(number, &mut key);
        key
    }

    pub(crate) fn write_key(&self, number: u64, out: &mut Vec<u8>) {
        if self.kind != Kind::RandomKeys {
            return out.extend_from_slice(&key(number));
        }
        let mut random = self.random(Stream::Key, &[number]);
        let within = (u128::from(random.bits()) << 64 | u128::from(random.bits())) % self.stride();
        let hex = format!("{:032x}", u128::from(number).saturating_mul(self.stride()).saturating_add(within));
        out.extend([&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-").bytes());
    }

    /// The number whose key this is.
    pub(crate) fn number_in(&self, key: &[u8]) -> Option<u64> {
        if self.kind != Kind::RandomKeys {
            return parse(key);
        }
        let id = u128::from_str_radix(&str::from_utf8(key).ok()?.replace('-', ""), 16).ok()?;
        Some((id / self.stride()) as u64).filter(|&number| self.key_of(number) == key)
    }

    /// Each number draws its random key from a stretch of this length, so that keys ascend with numbers.
    fn stride(&self) -> u128 {
        u128::MAX / u128::from(self.numbers())
    }

    /// How many parcel numbers there are, vacant ones included.
    pub(crate) fn numbers(&self) -> u64 {
        self.keys.div_ceil(FILLED).max(1) * GROUP
    }

    pub(crate) fn number_of(&self, index: u64) -> u64 {
        let group = index / FILLED;
        let mut filled = self.filled(group);
        for _ in 0..index % FILLED {
            filled &= filled - 1;
        }
        group * GROUP + u64::from(filled.trailing_zeros())
    }

    pub(crate) fn index_of(&self, number: u64) -> Option<u64> {
        let (group, bit) = (number / GROUP, 1 << (number % GROUP));
        let filled = self.filled(group);
        let index = group * FILLED + u64::from((filled & (bit - 1)).count_ones());
        (filled & bit != 0 && index < self.keys).then_some(index)
    }

    /// A bit for each number of the group that the base holds.
    fn filled(&self, group: u64) -> u32 {
        let mut random = self.random(Stream::Vacancies, &[group]);
        let mut filled = (1u32 << GROUP) - 1;
        while u64::from(filled.count_ones()) > FILLED {
            filled &= !(1 << random.below(GROUP));
        }
        filled
    }
}
