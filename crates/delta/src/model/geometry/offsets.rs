//! Codes how far a vertex is from where it was expected.

use super::atlas::SMALL;
use super::notation::Point;
use super::shape::bit_length;
use super::trace::{Lead, Trace};
use crate::model::predictor::{Predictor, Topic, context, contexts};
use crate::streams::{unzigzag, zigzag};

/// The symbol for a move of more than `SMALL`.
const FAR: usize = 15;

pub fn minus(a: Point, b: Point) -> Point {
    std::array::from_fn(|axis| a[axis].wrapping_sub(b[axis]))
}

pub fn plus(a: Point, b: Point) -> Point {
    std::array::from_fn(|axis| a[axis].wrapping_add(b[axis]))
}

pub fn is_small(offset: Point) -> bool {
    offset.iter().all(|it| (-SMALL..=SMALL).contains(it))
}

/// A sign and a size class, which is enough of a number for a context.
fn rough(number: i64) -> u32 {
    2 * bit_length(number) + u32::from(number < 0)
}

/// One of 16 directions.
fn bearing([across, up, _]: Point) -> u8 {
    let (wide, high) = (across.unsigned_abs(), up.unsigned_abs());
    let slope = u8::from(high > wide / 2) + u8::from(high > wide) + u8::from(high / 2 > wide);
    u8::from(across < 0) << 3 | u8::from(up < 0) << 2 | slope
}

impl Trace<'_> {
    /// The vertex that the old one at `origin` became. In an earlier path it `moved` to a vertex of the atlas.
    pub(super) fn code_motion(
        &mut self,
        predictor: &mut Predictor,
        lead: Lead,
        origin: Point,
        moved: Option<u32>,
        wanted: Point,
    ) -> Point {
        let (shift, kind) =
            (self.state.shift, context!(self.relation as u8, lead as u8, self.points.is_empty()));
        let guesses =
            [moved.map(|vertex| self.atlas.point(vertex)), (!is_small(shift)).then(|| plus(origin, shift))];
        for (index, guess) in (6u8..).zip(guesses) {
            let Some(guess) = guess else { continue };
            let contexts = contexts![
                context!(index, kind, guess == origin),
                context!(index, kind, self.state.leads as u8, self.state.repeats),
                context!(index, guess == self.last, is_small(minus(guess, origin))),
            ];
            let is_right = !predictor.flag(Topic::Vertex.given(index, contexts), guess != wanted);
            self.state.repeats = (self.state.repeats << 1 | u8::from(is_right)) & 3;
            if is_right {
                return guess;
            }
        }
        let (mut point, mut before) = (origin, 0i64);
        for axis in 0..self.axes {
            let (offset, seen) = (minus(wanted, origin)[axis], self.atlas.seen_around(axis, origin[axis]));
            let state = context!(axis as u8, self.relation as u8, is_small([before, 0, 0]), moved.is_some());
            let contexts = contexts![
                context!(state, before == 0, shift == [0; 3], is_small(shift)),
                context!(axis as u8, origin[axis] as u64, self.relation as u8),
                context!(state, seen),
                context!(state, seen >> 3 & 0x1ff),
                context!(state, shift[axis].clamp(-8, 8) as u64, before.clamp(-8, 8) as u64),
                context!(
                    state,
                    kind,
                    self.state.leads as u8 & 15,
                    moved.map_or(0, |it| minus(self.atlas.point(it), origin)[axis] as u64)
                ),
            ];
            let symbol = predictor.symbol(
                Topic::Motion.given(state, contexts),
                16,
                zigzag(offset).min(FAR as u64) as usize,
            );
            before = match symbol {
                FAR => {
                    let contexts = contexts![
                        context!(state, bit_length(before) / 2),
                        context!(state, rough(shift[axis])),
                        context!(kind, axis as u8),
                        context!(bit_length(before), bit_length(shift[axis])),
                    ];
                    predictor.signed(Topic::FarMotion.given(state, contexts), offset)
                }
                small => unzigzag(small as u64),
            };
            point[axis] = origin[axis].wrapping_add(before);
        }
        point
    }

    /// Where the line from the last vertex to the next old one has the first coordinate of `point`,
    /// or the second if it is steep. Returns that axis too.
    pub(super) fn on_edge(&self, point: Point) -> (usize, Point) {
        let edge = minus(self.ahead(0).map_or(self.last, |index| self.old[index]), self.last);
        let axis = usize::from(self.axes > 1 && edge[1].unsigned_abs() > edge[0].unsigned_abs());
        let along = i128::from(minus(point, self.last)[axis]);
        let part =
            |length: i64| (i128::from(length) * along).checked_div(edge[axis].into()).unwrap_or(0) as i64;
        (axis, plus(self.last, edge.map(part)))
    }

    /// Where the map is drawn on a grid, codes whether an offset ends on a known line of it.
    /// If so, the writer gets the number of lines that it crosses.
    fn lines_to(&self, predictor: &mut Predictor, axis: usize, start: i64, offset: i64) -> Option<i64> {
        if !self.atlas.has_grid() {
            return None;
        }
        let mut grid = self.atlas.grid_lines(axis, start, offset.signum());
        let is_within = |line: &i64| line.wrapping_sub(start).unsigned_abs() <= offset.unsigned_abs();
        let lines = match offset {
            0 => Some(0),
            _ => grid
                .by_ref()
                .take_while(is_within)
                .position(|line| line == start.wrapping_add(offset))
                .map(|at| at as i64 + 1),
        };
        let nearby = || {
            self.atlas
                .grid_lines(axis, start.wrapping_sub(48), 1)
                .take_while(|line| line.wrapping_sub(start) < 48)
                .count()
        };
        let contexts = contexts![
            context!(12u8, axis as u8, self.points.is_empty()),
            context!(12u8, axis as u8, nearby() as u8)
        ];
        predictor
            .flag(Topic::Vertex.given(12u8, contexts), lines.is_some())
            .then(|| lines.unwrap_or(0) * offset.signum())
    }

    pub(super) fn code_edge(&self, predictor: &mut Predictor, lead: Lead, wanted: Point) -> Point {
        let mut point = self.parallel().filter(|_| lead == Lead::Parallel).unwrap_or(self.last);
        let edge = |back: usize| match self.points.len().checked_sub(back + 2) {
            Some(from) => minus(self.points[from + 1], self.points[from]),
            None => [0; 3],
        };
        let (last, second_last) = (edge(0), edge(1));
        let goal = self.ahead(0).filter(|_| self.state.cursor.is_some()).map(|index| self.old[index]);
        let goal = minus(goal.or(self.points.first().copied()).unwrap_or(point), point);
        let (first_axis, mut before) = (if lead == Lead::OnEdge { self.on_edge(point).0 } else { 0 }, 0);
        for turn in 0..self.axes {
            let axis = if turn < 2 { turn ^ first_axis } else { turn };
            let state = context!(lead as u8, turn as u8, self.points.is_empty(), self.relation as u8);
            // What is left of the edge if it turns a right angle, and if it goes straight on.
            let square = |a: i64, b: i64| {
                i128::from(before).wrapping_mul(a.into()).checked_div(b.into()).unwrap_or(0) as i64
            };
            let (turned, straight) = match turn {
                1 => (square(last[0], last[1]).wrapping_neg(), square(last[1], last[0])),
                _ => (last[1 - axis.min(1)], last[axis]),
            };
            let fine = |number: i64| {
                context!(rough(number), (number.unsigned_abs() << 3 >> bit_length(number).min(63)) as u8)
            };
            let contexts = contexts![
                state,
                context!(state, rough(before), bearing(last)),
                context!(state, fine(turned)),
                context!(state, fine(straight)),
                context!(state, fine(second_last[axis]), rough(last[axis]) & 1),
                context!(state, fine(goal[axis])),
            ];
            let offset = minus(wanted, point)[axis];
            before = match self.lines_to(predictor, axis, point[axis], offset) {
                None => predictor.signed(Topic::Edge.given(state, contexts), offset),
                Some(lines) => {
                    let contexts = move || contexts().map(|context| !context);
                    let lines = predictor.signed(Topic::Edge.given(!state, contexts), lines);
                    let mut grid = self.atlas.grid_lines(axis, point[axis], lines.signum());
                    let line =
                        (lines.unsigned_abs() as usize).checked_sub(1).and_then(|skipped| grid.nth(skipped));
                    line.map_or(0, |line| line.wrapping_sub(point[axis]))
                }
            };
            point[axis] = point[axis].wrapping_add(before);
            if lead == Lead::OnEdge && turn == 0 {
                let along = point[axis];
                point = self.on_edge(point).1;
                point[axis] = along;
            }
        }
        point
    }
}
