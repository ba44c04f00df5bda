//! Chooses where each vertex comes from. Only the writer runs this. Prices are rough, in bits.

use super::notation::Point;
use super::offsets::{minus, plus};
use super::shape::bit_length;
use super::trace::{Lead, Trace};
use crate::model::Relation;

/// How far from the cursor old vertices are looked at, once it has landed.
const REACH: i64 = 64;

fn price(a: Point, b: Point) -> u32 {
    minus(a, b).into_iter().map(|offset| bit_length(offset) + u32::from(offset != 0)).sum()
}

impl Trace<'_> {
    /// The lead for the next vertex of `given`, with its steps, age or link.
    pub(super) fn choose(&self, given: &[Point], moved: Option<u32>, links: &[u32]) -> (Lead, i64) {
        let wanted = match &given[self.points.len()..] {
            [] => return (Lead::End, 0),
            [last] if self.points.first() == Some(last) => return (Lead::Close, 0),
            [wanted, ..] => *wanted,
        };
        if moved.is_some_and(|vertex| self.atlas.point(vertex) == wanted) {
            return (Lead::Follow, 0);
        }
        let mut best = (price(wanted, self.last) + 2, Lead::Fresh, 0);
        let mut offer = |price: u32, lead, detail: i64| {
            if price < best.0 {
                best = (price, lead, detail);
            }
        };
        let (is_first, length) = (self.state.cursor.is_none(), self.old.len() as i64);
        let from_old = |old: Point| price(wanted, old).min(price(wanted, plus(old, self.state.shift)) + 2);
        let age = self.atlas.age_of(wanted);
        let from_old = |old: Point| match from_old(old) {
            _ if age.is_some() && self.atlas.moved(old).is_some_and(|it| self.atlas.point(it) == wanted) => 0,
            // A neighbour's vertex is shared or it is no guide.
            1.. if self.relation == Relation::Neighbour => 999,
            price => price,
        };
        if let Some(next) = self.ahead(0).map(|index| self.old[index]) {
            if from_old(next) <= 2 {
                return (Lead::Follow, 0);
            }
            offer(from_old(next), Lead::Follow, 0);
            // The cursor may never land, so only a few vertices search the whole old path.
            let position = self.points.len();
            let reach = match is_first {
                true if position < REACH as usize || position.is_power_of_two() => 0..length,
                true => 0..REACH.min(length),
                false => -REACH.min(length / 2)..REACH.min(length - length / 2),
            };
            #[cfg(test)]
            crate::tests::VERTICES_TRIED.set(crate::tests::VERTICES_TRIED.get() + reach.clone().count());
            for (steps, index) in reach.filter_map(|steps| Some((steps, self.ahead(steps)?))) {
                let toll = if is_first { 1 } else { 2 + 2 * bit_length(steps) };
                offer(from_old(self.old[index]) + toll, Lead::Jump, steps);
            }
            if !is_first && self.axes > 1 {
                let (axis, on_edge) = self.on_edge(wanted);
                offer(
                    price(wanted, on_edge) + bit_length(minus(wanted, self.last)[axis]) + 8,
                    Lead::OnEdge,
                    0,
                );
            }
        }
        if let Some(corner) = self.parallel() {
            offer(price(wanted, corner) + 9, Lead::Parallel, 0);
        }
        if let Some(link) = links.iter().position(|&link| self.atlas.point(link) == wanted) {
            offer(5, Lead::Link, link as i64);
        }
        if let Some(age) = age {
            offer(bit_length(age as i64) + 7, Lead::Known, age as i64);
        }
        (best.1, best.2)
    }

    /// Whether the vertices after this one fit the old ones before `cursor` better than those after it.
    pub(super) fn runs_backwards(&self, given: &[Point], cursor: usize) -> bool {
        let misfit = |step: usize| -> u32 {
            let later = given.iter().skip(self.points.len() + 1).take(4).zip(1..);
            let near = |point: Point, at: usize| {
                let old = |at: usize| self.old[(cursor + at * step) % self.old.len()];
                price(point, old(at)).min(price(point, old(at - 1)) + 4).min(price(point, old(at + 1)) + 4)
            };
            later.map(|(&point, at)| near(point, at)).sum()
        };
        misfit(self.old.len() - 1) < misfit(1)
    }
}
