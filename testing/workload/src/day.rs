//! A crew's day: which parcels it visits, and what it does to each.

use std::collections::BTreeSet;

use crate::{Kind, Random, Stream, Workload};

pub(crate) const DISTRICTS: u64 = 100;
/// How many parcels a crew edits along one street before it moves on.
const EDITS_IN_A_STREET: u64 = 100;
const HOT_KEYS: u64 = 32;

/// One edit of a day. `old` and `new` differ, and `None` is an absent key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The parcel's key.
    pub key: Vec<u8>,
    /// What the crew found.
    pub old: Option<Vec<u8>>,
    /// What the crew left.
    pub new: Option<Vec<u8>>,
}

/// Keys plus new values: what a wire ratio is taken over.
pub fn raw_bytes(changes: &[Change]) -> u64 {
    changes.iter().map(|change| (change.key.len() + change.new.as_ref().map_or(0, Vec::len)) as u64).sum()
}

impl Workload {
    /// The edits that `van` makes on the day before `night`, in ascending order of key, given the
    /// `current` value of each key as that van sees it. Of the edits to parcels, 60% change two or three
    /// attributes, 20% replace the outline, 12% insert and 8% delete.
    ///
    /// There are exactly `edits` of them, unless that is more than half the base.
    pub fn day(
        &self,
        van: u64,
        night: u64,
        edits: usize,
        mut current: impl FnMut(&[u8]) -> Option<Vec<u8>>,
    ) -> Vec<Change> {
        let change = |number| {
            let key = self.key_of(number);
            let old = current(&key);
            let new = self.edit(van, night, &key, old.as_deref());
            Change { key, old, new }
        };
        self.route(van, night, edits).into_iter().map(change).collect()
    }

    /// The keys of [`Workload::day`], for callers that look their values up in one batch.
    pub fn day_keys(&self, van: u64, night: u64, edits: usize) -> Vec<Vec<u8>> {
        self.route(van, night, edits).into_iter().map(|number| self.key_of(number)).collect()
    }

    /// What that day leaves at one of its keys, if the van saw `old` there.
    pub fn edit(&self, van: u64, night: u64, key: &[u8], old: Option<&[u8]>) -> Option<Vec<u8>> {
        let number = self.number_in(key).unwrap_or_default();
        self.kind.edit(&mut self.random(Stream::Edit, &[van, night, number]), old)
    }

    fn route(&self, van: u64, night: u64, edits: usize) -> BTreeSet<u64> {
        let edits = (edits as u64).min(self.numbers() / 2) as usize;
        let mut random = self.random(Stream::Route, &[van, night]);
        let mut route = BTreeSet::new();
        let mut visit = self.visits(&mut random);
        while route.len() < edits {
            route.insert(visit());
        }
        route
    }

    fn visits(&self, random: &mut Random) -> impl FnMut() -> u64 {
        let numbers = self.numbers();
        let (mut at, mut left_in_street) = (0, 0);
        move || {
            if self.kind != Kind::Clustered {
                return random.below(numbers);
            }
            if random.below(200) == 0 {
                return self.random(Stream::Popular, &[random.below(HOT_KEYS)]).below(numbers);
            }
            if left_in_street == 0 {
                let district = zipf_district(random);
                at = district * numbers / DISTRICTS + random.below(numbers / DISTRICTS);
                left_in_street = EDITS_IN_A_STREET;
            }
            left_in_street -= 1;
            at += 1;
            while random.below(5) != 0 {
                at += 1;
            }
            at % numbers
        }
    }
}

/// The district of rank r is chosen in proportion to 1/r.
pub(crate) fn zipf_district(random: &mut Random) -> u64 {
    loop {
        let rank = random.below(DISTRICTS);
        if random.below(rank + 1) == 0 {
            // Coprime to DISTRICTS, so that popular districts are not neighbours.
            return rank * 37 % DISTRICTS;
        }
    }
}
