//! What mainline must hold, worked out from the scenario alone: each key has the values of its latest
//! writes, those that no other write to it has seen. A crew that puts a key back withdraws its writes.
//!
//! Keys are independent, so the model stores only who visits which key on which day, and replays a
//! key's few writes when it is asked. It takes every earlier night to have converged.

mod direct;
mod source;

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

pub use direct::DirectRates;
use rayon::prelude::*;
pub use source::{Source, Span};

use crate::{scenario::Scenario, topology::Member};

/// The values of a key, with `None` for absent. More than one is a conflict.
pub type Sides = BTreeSet<Option<Vec<u8>>>;

/// One crew's work on the day before one night.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shift {
    day: u32,
    /// Devices are numbered after the vans.
    van: u32,
}

struct Write {
    shift: Shift,
    value: Option<Vec<u8>>,
    /// What its crew saw.
    old: Sides,
    /// False for a put-back, and for the writes that one withdraws. No other crew ever sees those stand.
    stands: bool,
}

/// Keys plus new values of the net changes that one van has to send, and to learn, in one night.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct RawBytes {
    pub sent: u64,
    pub learned: u64,
}

/// The fleet's writes up to one night.
pub struct Model<'a> {
    scenario: &'a Scenario,
    pub source: &'a Source,
    night: usize,
    visits: Arc<Vec<(Box<[u8]>, Shift)>>,
}

/// Who visits which key on which day: by key, then by day. It is the costly part of a model.
#[derive(Clone)]
pub struct Visits(Arc<Vec<(Box<[u8]>, Shift)>>);

impl Visits {
    /// Those up to `night`, to the keys that are `wanted`.
    pub fn among(
        scenario: &Scenario,
        source: &Source,
        night: usize,
        wanted: impl Fn(&[u8]) -> bool + Sync,
    ) -> Visits {
        let shifts = itertools::iproduct!(0..=night, scenario.crews());
        let visits = shifts.par_bridge().flat_map_iter(|(day, crew)| {
            let keys = scenario.day_keys(source, crew, day).into_iter().filter(|key| wanted(key));
            keys.map(move |key| (key.into_boxed_slice(), Shift { day: day as u32, van: crew as u32 }))
        });
        let mut visits: Vec<_> = visits.collect();
        visits.par_sort_unstable();
        Visits(Arc::new(visits))
    }
}

/// The writes to one key.
pub struct History<'a> {
    model: &'a Model<'a>,
    pub key: &'a [u8],
    writes: Vec<Write>,
}

impl<'a> Model<'a> {
    /// With `only`, the model knows of those keys alone.
    pub fn new(
        scenario: &'a Scenario,
        source: &'a Source,
        night: usize,
        only: Option<&HashSet<Vec<u8>>>,
    ) -> Self {
        let wanted = |key: &[u8]| only.is_none_or(|only| only.contains(key));
        Model::over(scenario, source, night, Visits::among(scenario, source, night, wanted))
    }

    pub fn over(scenario: &'a Scenario, source: &'a Source, night: usize, Visits(visits): Visits) -> Self {
        Model { scenario, source, night, visits }
    }

    /// Every key of that span that a crew has visited, in order.
    pub fn histories(&self, span: &Span) -> impl Iterator<Item = History<'_>> + use<'_> {
        let position = |bound: &Vec<u8>| self.visits.partition_point(|(key, _)| **key < **bound);
        let start = span.from.as_ref().map_or(0, position);
        let end = span.to.as_ref().map_or(self.visits.len(), position);
        self.visits[start..end].chunk_by(|a, b| a.0 == b.0).map(|visits| {
            let mut history = History { model: self, key: &visits[0].0, writes: Vec::new() };
            for &(_, shift) in visits {
                history.replay(shift);
            }
            history
        })
    }

    /// For each van, tonight. A van that is back from an absence has all earlier nights to learn.
    pub fn raw_bytes(&self, span: &Span) -> Vec<RawBytes> {
        let mut sent = vec![0; self.scenario.vans];
        let (mut tonight, mut ever) = (0, 0);
        for history in self.histories(span) {
            for write in history.latest(|shift| self.arrival(shift) <= self.night) {
                let bytes = (history.key.len() + write.value.as_ref().map_or(0, Vec::len)) as u64;
                ever += bytes;
                if self.arrival(write.shift) == self.night {
                    tonight += bytes;
                    sent.get_mut(write.shift.van as usize).into_iter().for_each(|sent| *sent += bytes);
                }
            }
        }
        let all =
            |van| if self.scenario.first_night(Member::Van(van)) == self.night { ever } else { tonight };
        sent.into_iter().enumerate().map(|(van, sent)| RawBytes { sent, learned: all(van) - sent }).collect()
    }

    /// The night on which a shift's work reaches mainline.
    fn arrival(&self, shift: Shift) -> usize {
        self.first_night(shift).max(shift.day as usize)
    }

    fn first_night(&self, shift: Shift) -> usize {
        self.scenario.first_night(self.scenario.member_of(shift.van as usize))
    }

    /// A crew sees its own earlier days, and last night's mainline if it was there.
    fn saw(&self, later: Shift, earlier: Shift) -> bool {
        let day = later.day as usize;
        let through_mainline = self.first_night(later) < day && self.arrival(earlier) < day;
        through_mainline || (later.van == earlier.van && earlier.day < later.day)
    }
}

impl History<'_> {
    /// What mainline holds after the model's night.
    pub fn mainline(&self) -> Sides {
        self.sides(|shift| self.model.arrival(shift) <= self.model.night)
    }

    /// What each van wrote on the model's last day.
    pub fn today(&self) -> impl Iterator<Item = (Member, Option<&[u8]>)> {
        let today = self.writes.iter().filter(|write| write.shift.day as usize == self.model.night);
        today.map(|write| (self.model.scenario.member_of(write.shift.van as usize), write.value.as_deref()))
    }

    fn replay(&mut self, shift: Shift) {
        let seen = self.sides(|earlier| self.model.saw(shift, earlier));
        let old = seen.last().and_then(Option::as_deref);
        let value = self.model.source.edit(shift.van as usize, shift.day as usize, self.key, old);
        // Which side of a conflict is provisional is Larch's choice, so writing one might change nothing.
        if seen.contains(&value) {
            return;
        }
        let model = self.model;
        let is_pending =
            |write: &Write| write.shift.van == shift.van && model.arrival(write.shift) >= shift.day as usize;
        let returns_to = |write: &Write| is_pending(write) && write.stands && write.old.iter().eq([&value]);
        let put_back = self.writes.iter().rposition(returns_to);
        if let Some(first) = put_back {
            self.writes[first..]
                .iter_mut()
                .filter(|write| is_pending(write))
                .for_each(|it| it.stands = false);
        }
        self.writes.push(Write { shift, value, old: seen, stands: put_back.is_none() });
    }

    fn sides(&self, among: impl Fn(Shift) -> bool) -> Sides {
        let sides: Sides = self.latest(among).map(|write| write.value.clone()).collect();
        if sides.is_empty() { [self.model.source.base_value(self.key)].into() } else { sides }
    }

    fn latest(&self, among: impl Fn(Shift) -> bool) -> impl Iterator<Item = &Write> {
        self.writes.iter().filter(move |write| {
            let counts = |write: &Write| write.stands && among(write.shift);
            let replaced = |other: &Write| counts(other) && self.model.saw(other.shift, write.shift);
            counts(write) && !self.writes.iter().any(replaced)
        })
    }
}

#[cfg(test)]
mod tests;
