//! What every crew did, worked out from the options alone. The check compares Larch's answers with this.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use larch_workload::{Kind, Random, Workload};
use rayon::prelude::*;

use super::options::Fleet;

/// A key, and what a crew left there. `None` deletes it.
pub type Edit = (Vec<u8>, Option<Vec<u8>>);
/// The values that crews left at each key today. No crew saw another's, so several are a conflict.
pub type Writes<'a> = BTreeMap<&'a [u8], BTreeSet<Option<&'a [u8]>>>;

pub struct Days {
    pub workload: Workload,
    /// The net edits of each earlier day, which age the store.
    pub earlier: Vec<Vec<Edit>>,
    /// Today's edits of each crew, in the order that it makes them.
    pub today: Vec<Vec<Edit>>,
    aged: HashMap<Vec<u8>, Option<Vec<u8>>>,
}

impl Days {
    pub fn draw(fleet: &Fleet) -> Days {
        let workload = Workload::new(fleet.workload, fleet.keys(), fleet.seed);
        let mut days = Days { workload, earlier: Vec::new(), today: Vec::new(), aged: HashMap::new() };
        for day in 0..fleet.age {
            let net = BTreeMap::from_iter(days.of_all_crews(fleet, day).into_iter().flatten());
            days.aged.extend(net.clone());
            days.earlier.push(Vec::from_iter(net));
        }
        days.today = days.of_all_crews(fleet, fleet.age);
        days
    }

    /// What mainline holds before the night.
    pub fn evening_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.aged.get(key).cloned().unwrap_or_else(|| self.workload.base_value(key))
    }

    /// The keys that an earlier day wrote.
    pub fn aged_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.aged.keys().map(Vec::as_slice)
    }

    pub fn writes(&self) -> Writes<'_> {
        let mut edits = Vec::from_iter(self.today.iter().flatten());
        edits.par_sort_unstable();
        let by_key = edits.chunk_by(|one, other| one.0 == other.0);
        by_key.map(|same| (&same[0].0[..], same.iter().map(|edit| edit.1.as_deref()).collect())).collect()
    }

    /// The keys and new values of today's edits.
    pub fn raw_bytes(&self) -> usize {
        self.today.iter().flatten().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len)).sum()
    }

    fn of_all_crews(&self, fleet: &Fleet, day: u64) -> Vec<Vec<Edit>> {
        (0..fleet.crews as u64).into_par_iter().map(|crew| self.of_crew(fleet, crew, day)).collect()
    }

    fn of_crew(&self, fleet: &Fleet, crew: u64, day: u64) -> Vec<Edit> {
        let districts = Workload { kind: Kind::Clustered, ..self.workload };
        let in_districts = fleet.edits * usize::from(fleet.in_districts) / 100;
        let mut keys = BTreeSet::from_iter(districts.day_keys(crew, day, in_districts));
        let mut random = Random::new(fleet.seed).fork(crew).fork(day);
        let mut anywhere = self.workload.day_keys(crew, day, fleet.edits);
        random.shuffle(&mut anywhere);
        while keys.len() < fleet.edits
            && let Some(key) = anywhere.pop()
        {
            keys.insert(key);
        }
        let edit = |key: Vec<u8>| {
            let value = self.workload.edit(crew, day, &key, self.evening_value(&key).as_deref());
            (key, value)
        };
        let mut edits = Vec::from_iter(keys.into_iter().map(edit));
        random.shuffle(&mut edits);
        edits
    }
}
