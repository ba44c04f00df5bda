//! A device's area: which ranges of the base it holds, and which parcels its crew visits there.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use crate::day::{DISTRICTS, zipf_district};
use crate::{Stream, Workload};

impl Workload {
    /// The indexes of the base that `device` holds, as ascending ranges with gaps between them. Each range ends at
    /// an index of the base, so [`Workload::key`] gives both its bounds.
    ///
    /// Most areas are near the fewest `keys` and have a few ranges. They lie in districts of Zipf popularity, so they
    /// overlap. No area spans more than the base.
    pub fn area(&self, device: u64, keys: RangeInclusive<u64>, most_ranges: u64) -> Vec<Range<u64>> {
        let mut random = self.random(Stream::Area, &[device]);
        let mut skewed = |least: u64, most: u64| {
            let share = libm::pow(random.fraction(), 3.0);
            libm::round(least as f64 * libm::pow(most as f64 / least as f64, share)) as u64
        };
        let size = skewed(*keys.start(), *keys.end()).min(self.keys / 2);
        let count = skewed(1, most_ranges).min(size);
        let length = size / count.max(1);
        let room = self.keys.saturating_sub(2 * count * length);
        let start = (zipf_district(&mut random) * room + random.below(room)) / DISTRICTS;
        (0..count).map(|range| start + 2 * range * length).map(|from| from..from + length).collect()
    }

    /// As [`Workload::day_keys`], for a `crew` that visits parcels of `area` at random.
    pub fn day_keys_in(&self, area: &[Range<u64>], crew: u64, night: u64, edits: usize) -> Vec<Vec<u8>> {
        let held: u64 = area.iter().map(|range| range.end - range.start).sum();
        let (mut random, mut route) = (self.random(Stream::Route, &[crew, night]), BTreeSet::new());
        while (route.len() as u64) < (edits as u64).min(held.div_ceil(2)) {
            let range = &area[random.below(area.len() as u64) as usize];
            let (from, to) = (self.number_of(range.start), self.number_of(range.end));
            route.insert(from + random.below(to - from));
        }
        route.into_iter().map(|number| self.key_of(number)).collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::{Kind, Workload};

    #[test]
    fn areas_are_skewed_and_hold_their_crews_days() {
        let workload = Workload::new(Kind::RandomKeys, 10_000_000, 1);
        let (mut sizes, mut most_ranges) = (Vec::new(), 0);
        for device in 0..1_000 {
            let area = workload.area(device, 20_000..=1_000_000, 100);
            assert!(area.is_sorted_by(|a, b| a.end < b.start) && area[area.len() - 1].end < workload.keys);
            let keys = Vec::from_iter(area.iter().map(|it| workload.key(it.start)..workload.key(it.end)));
            let day = workload.day_keys_in(&area, device, 0, 20);
            assert!(day.len() == 20 && day.iter().all(|key| keys.iter().any(|range| range.contains(key))));
            sizes.push(area.iter().map(|it| it.end - it.start).sum::<u64>());
            most_ranges = most_ranges.max(area.len());
        }
        sizes.sort();
        assert!(sizes[0] >= 19_900 && sizes[500] < 40_000 && (900_000..=1_000_000).contains(&sizes[999]));
        assert!((90..=100).contains(&most_ranges));
    }
}
