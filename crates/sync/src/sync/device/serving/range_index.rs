//! Finding whose ranges hold a key, in time that does not follow the number of ranges.
//!
//! A range is filed under the bytes that its two ends start with, since every key in it starts with those too.

use std::collections::BTreeMap;

use bytes::Bytes;
use larch_tree::Coverage;

/// This bounds the lookups for a long key.
const LONGEST_PREFIX: usize = 48;

type Span = (Bytes, Option<Bytes>);

pub struct RangeIndex<T> {
    /// By the length of the prefix, and then the prefix.
    shelves: Vec<BTreeMap<Bytes, Vec<(Span, T)>>>,
}

impl<T> Default for RangeIndex<T> {
    fn default() -> Self {
        RangeIndex { shelves: Vec::from_iter((0..=LONGEST_PREFIX).map(|_| BTreeMap::new())) }
    }
}

impl<T: Copy + PartialEq> RangeIndex<T> {
    pub fn insert(&mut self, owner: T, keys: &Coverage) {
        for span in keys.spans() {
            let prefix = prefix_of(span);
            self.shelves[prefix.len()].entry(prefix).or_default().push((span.clone(), owner));
        }
    }

    /// `keys` must be those that it was inserted with.
    pub fn remove(&mut self, owner: T, keys: &Coverage) {
        for prefix in keys.spans().iter().map(prefix_of) {
            let shelf = &mut self.shelves[prefix.len()];
            let Some(filed) = shelf.get_mut(&prefix) else { continue };
            filed.retain(|(_, other)| *other != owner);
            if filed.is_empty() {
                shelf.remove(&prefix);
            }
        }
    }

    pub fn holders_of(&self, key: &[u8]) -> impl Iterator<Item = T> {
        let filed =
            (0..=key.len()).zip(&self.shelves).filter_map(move |(length, shelf)| shelf.get(&key[..length]));
        let holds = move |(start, end): &Span| **start <= *key && end.as_ref().is_none_or(|end| *key < **end);
        filed.flatten().filter(move |(span, _)| holds(span)).map(|(_, owner)| *owner)
    }
}

fn prefix_of((start, end): &Span) -> Bytes {
    let end = end.as_deref().unwrap_or_default();
    start.slice(..start.iter().zip(end).take(LONGEST_PREFIX).take_while(|(a, b)| a == b).count())
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use larch_tree::KeyRange;
    use larch_workload::Random;

    use super::*;

    fn key(random: &mut Random) -> Vec<u8> {
        let start = vec![7; if random.below(4) == 0 { LONGEST_PREFIX } else { 0 }];
        start.into_iter().chain((0..random.below(5)).map(|_| [0, 7, 255][random.below(3) as usize])).collect()
    }

    fn range(random: &mut Random) -> KeyRange {
        let (start, end) = (key(random), key(random));
        match random.below(8) {
            0 => KeyRange::from(&start[..]..),
            1 | 2 => KeyRange::prefix(&start),
            _ => KeyRange::from(&start[..]..&end[..]),
        }
    }

    #[test]
    fn it_finds_what_a_look_at_every_range_would() {
        let (mut random, mut index, mut found) = (Random::new(1), RangeIndex::default(), 0);
        let mut all = vec![Coverage::default(); 30];
        for _ in 0..3000 {
            let owner = random.below(30) as usize;
            index.remove(owner, &all[owner]);
            all[owner] = (0..random.below(4)).map(|_| range(&mut random)).collect();
            index.insert(owner, &all[owner]);
            let key = key(&mut random);
            let holders = all.iter().positions(|keys| keys.contains(&key)).collect_vec();
            assert_eq!(index.holders_of(&key).sorted().collect_vec(), holders);
            found += holders.len();
        }
        assert!(found > 3000);
        all.iter().enumerate().for_each(|(owner, keys)| index.remove(owner, keys));
        assert!(index.shelves.iter().all(BTreeMap::is_empty));
    }
}
