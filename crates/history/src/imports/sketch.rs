//! Many keys in a few bytes. It may include others too, but never leaves one out.

use larch_formats::short_hash;
use larch_store::Session;
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use crate::Result;

const KEY_BYTES: usize = 32;
const FILTER_BYTES_PER_KEY: usize = 3;
const MOST_FILTER_BYTES: usize = 320;
/// More would set nearly every bit.
pub const MOST_FILTERED: usize = 4000;
const MOST_PROBES: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Sketch {
    /// The starts of the first key and the last.
    span: [Vec<u8>; 2],
    /// A Bloom filter, or nothing.
    filter: Vec<u8>,
    probes: usize,
}

fn start_of(key: &[u8]) -> &[u8] {
    &key[..key.len().min(KEY_BYTES)]
}

impl Sketch {
    pub fn of(session: &Session, keys: Tree) -> Result<Sketch> {
        let (all, count) = (|| keys.range(session, KeyRange::ALL), keys.len() as usize);
        let ends = [all().next().transpose()?, all().next_back().transpose()?];
        let [first, last] = ends.map(|end| end.unwrap_or_default().0);
        let mut sketch = Sketch::spanning([&first, &last], count);
        for entry in all().take_while(|_| count <= MOST_FILTERED) {
            sketch.add(&entry?.0);
        }
        Ok(sketch)
    }

    /// For `count` keys between those `ends`. Each must be added, unless there are more than [`MOST_FILTERED`].
    pub fn spanning(ends: [&[u8]; 2], count: usize) -> Sketch {
        let bytes =
            if count > MOST_FILTERED { 0 } else { (count * FILTER_BYTES_PER_KEY).min(MOST_FILTER_BYTES) };
        Sketch {
            span: ends.map(|end| start_of(end).into()),
            filter: vec![0; bytes],
            // The best number is the bits for each key, times ln 2.
            probes: (bytes * 11 / 2).div_ceil(count.max(1)).min(MOST_PROBES),
        }
    }

    pub fn add(&mut self, key: &[u8]) {
        self.bits(key).for_each(|(byte, bit)| self.filter[byte] |= bit);
    }

    pub fn may_include(&self, key: &[u8]) -> bool {
        let [first, last] = &self.span;
        (&first[..]..=&last[..]).contains(&start_of(key))
            && self.bits(key).all(|(byte, bit)| self.filter[byte] & bit != 0)
    }

    fn bits(&self, key: &[u8]) -> impl Iterator<Item = (usize, u8)> + use<> {
        let (hash, bits) = (short_hash::<{ 4 * MOST_PROBES }>(key), 8 * self.filter.len());
        let place =
            move |probe: usize| (u32::from_le_bytes(hash.as_chunks().0[probe]) as usize).checked_rem(bits);
        (0..self.probes.min(MOST_PROBES)).filter_map(place).map(|at| (at / 8, 1 << (at % 8)))
    }
}
