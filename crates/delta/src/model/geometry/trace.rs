//! Codes a path vertex by vertex, while a cursor goes round the old one.

use arrayvec::ArrayVec;

use super::atlas::{Atlas, LINKS};
use super::notation::Point;
use super::offsets::{minus, plus};
use super::shape::bit_length;
use crate::error::require;
use crate::model::Relation;
use crate::model::predictor::{Predictor, Topic, context, contexts};
use crate::streams::{unzigzag, zigzag};
use crate::{Error, Result};

/// Where a vertex comes from.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Lead {
    /// The next old vertex, perhaps moved.
    Follow,
    /// The first vertex again, which ends the path.
    Close,
    #[default]
    End,
    /// Another old vertex, perhaps moved, where the cursor then goes.
    Jump,
    /// An edge from the last vertex.
    Fresh,
    /// Near the fourth corner of a parallelogram on the last three.
    Parallel,
    /// Near the line from the last vertex to the next old one.
    OnEdge,
    /// A vertex of the atlas, by its age.
    Known,
    /// The other end of an edge of the atlas that meets the last vertex.
    Link,
}

const LEADS: [Lead; 9] = {
    use Lead::*;
    [Follow, Close, End, Jump, Fresh, Parallel, OnEdge, Known, Link]
};

/// The state within one path.
pub struct Trace<'a> {
    pub atlas: &'a mut Atlas,
    pub relation: Relation,
    pub axes: usize,
    /// The corners of the old path.
    pub old: &'a [Point],
    pub old_is_clockwise: bool,
    /// The last vertex, or at first a point that may be near.
    pub last: Point,
    pub points: Vec<Point>,
    pub state: State,
}

#[derive(Default)]
pub struct State {
    /// The old vertex that was used last.
    pub cursor: Option<usize>,
    pub is_backwards: bool,
    /// How many old vertices the cursor has passed.
    passed: usize,
    /// The last two vertices, in the atlas.
    vertices: [Option<u32>; 2],
    /// The latest leads, four bits each.
    pub leads: u16,
    /// How far the last old vertex moved.
    pub shift: Point,
    /// Whether each of the latest vertices was in the atlas, a bit each.
    known: u8,
    /// Whether each of the latest guesses at a moved vertex was right, a bit each.
    pub repeats: u8,
}

impl Trace<'_> {
    /// The index of the old vertex that is `steps` beyond the next.
    pub fn ahead(&self, steps: i64) -> Option<usize> {
        let steps = if self.state.is_backwards { !steps } else { steps.wrapping_add(1) };
        let from = self.state.cursor.map_or(-1, |cursor| cursor as i64);
        Some(from.wrapping_add(steps).checked_rem_euclid(self.old.len() as i64)? as usize)
    }

    /// Writes `given`, or reads a path of at most `most` vertices.
    pub fn code(mut self, predictor: &mut Predictor, given: &[Point], most: usize) -> Result<Vec<Point>> {
        loop {
            let next = self.ahead(0).map(|index| self.old[index]);
            let moved = next.and_then(|next| self.atlas.moved(next));
            let links = self.links(moved);
            let (lead, detail) =
                if predictor.is_reading() { (Lead::End, 0) } else { self.choose(given, moved, &links) };
            let lead = self.code_lead(predictor, lead, moved, &links);
            let wanted = given.get(self.points.len()).copied().unwrap_or_default();
            let mut origin = None;
            let point = match lead {
                Lead::End => return Ok(self.points),
                Lead::Close => self.points.first().copied(),
                Lead::Follow | Lead::Jump => {
                    origin = self.move_cursor(predictor, lead, detail, given);
                    let moved =
                        if lead == Lead::Follow { moved } else { origin.and_then(|it| self.atlas.moved(it)) };
                    origin.map(|origin| self.code_motion(predictor, lead, origin, moved, wanted))
                }
                Lead::Fresh | Lead::Parallel | Lead::OnEdge => Some(self.code_edge(predictor, lead, wanted)),
                Lead::Known => {
                    let contexts = contexts![context!(1u8, self.points.is_empty(), self.relation as u8)];
                    self.atlas.of_age(predictor.number(Topic::Vertex.given(1u8, contexts), detail as u64))
                }
                Lead::Link => {
                    let contexts = contexts![context!(2u8, links.len() as u8, self.state.leads as u8 & 15)];
                    let link = predictor.symbol(Topic::Vertex.given(2u8, contexts), LINKS, detail as usize);
                    links.get(link).map(|&vertex| self.atlas.point(vertex))
                }
            };
            require(self.points.len() < most, "a value is too long for the model")?;
            self.advance(lead, point.ok_or(Error::Malformed("a vertex has no source"))?, origin);
            if lead == Lead::Close {
                return Ok(self.points);
            }
        }
    }

    /// Where the atlas leads from the last vertex, other than back or to where the next old one `moved`.
    fn links(&self, moved: Option<u32>) -> ArrayVec<u32, LINKS> {
        let [last, before] = self.state.vertices;
        let links = last.into_iter().flat_map(|last| self.atlas.links(last));
        links.filter(|&link| Some(link) != before && Some(link) != moved).collect()
    }

    pub fn parallel(&self) -> Option<Point> {
        let &[a, b, c] = self.points.last_chunk()?;
        Some(plus(c, minus(a, b)))
    }

    fn code_lead(&self, predictor: &mut Predictor, lead: Lead, moved: Option<u32>, links: &[u32]) -> Lead {
        let State { passed, leads, known, vertices, .. } = self.state;
        let left = (self.old.len() as i64 - passed as i64).clamp(-1, 2) as u8;
        let count = self.points.len().min(12) as u8;
        let state = context!(self.relation as u8, left, count.min(1));
        let is_joined =
            vertices[0].zip(moved).is_some_and(|(last, moved)| self.atlas.links(last).any(|it| it == moved));
        let around = context!(links.len() as u8, moved.is_some(), is_joined);
        let distance = |a: Point, b: Point| bit_length(minus(a, b)[0]).max(bit_length(minus(a, b)[1]));
        let next = self.ahead(0).map_or(self.last, |index| self.old[index]);
        // An edge of the atlas that heads for the next old vertex, and ends short of it, is likely taken.
        let heading = || {
            let span = |a, b| minus(a, b).iter().fold(0u64, |sum, it| sum.saturating_add(it.unsigned_abs()));
            let detour = |point| {
                span(self.last, point).saturating_add(span(point, next)).saturating_sub(span(self.last, next))
            };
            links.iter().map(|&link| bit_length(detour(self.atlas.point(link)) as i64)).min().unwrap_or(99)
        };
        let contexts = contexts![
            context!(state, leads as u8 & 15),
            context!(state, around, known & 3, leads as u8 & 15),
            context!(state, leads, count),
            context!(state, distance(self.last, next), moved.is_some(), self.old_is_clockwise && count == 0),
            context!(state, heading(), is_joined),
            context!(state, count, distance(self.last, self.points.first().copied().unwrap_or(next))),
        ];
        LEADS[predictor.symbol(Topic::Lead.given(self.relation as u8, contexts), LEADS.len(), lead as usize)]
    }

    /// Returns the old vertex where the cursor lands. The first landing also settles its direction.
    fn move_cursor(
        &mut self,
        predictor: &mut Predictor,
        lead: Lead,
        steps: i64,
        given: &[Point],
    ) -> Option<Point> {
        let (is_first, length) = (self.state.cursor.is_none(), self.old.len() as u32);
        let steps = match (lead, is_first) {
            (Lead::Follow, _) => 0,
            (_, true) => {
                let contexts =
                    contexts![context!(3u8, length.min(40)), context!(3u8, length, self.old_is_clockwise)];
                predictor.number(Topic::Vertex.given(3u8, contexts), steps as u64) as i64
            }
            (_, false) => {
                let left = length.wrapping_sub(self.state.passed as u32).min(8);
                let contexts = contexts![
                    context!(4u8, self.relation as u8),
                    context!(4u8, left),
                    context!(4u8, self.state.leads as u8)
                ];
                unzigzag(predictor.number(Topic::Vertex.given(4u8, contexts), zigzag(steps)))
            }
        };
        let cursor = self.ahead(steps)?;
        self.state.passed = self
            .state
            .passed
            .saturating_add_signed(if is_first { 1 } else { steps.saturating_add(1) as isize })
            .min(1 << 20);
        self.state.cursor = Some(cursor);
        if is_first {
            let contexts = contexts![context!(5u8, self.relation as u8, self.old_is_clockwise, lead as u8)];
            self.state.is_backwards =
                predictor.flag(Topic::Vertex.given(5u8, contexts), self.runs_backwards(given, cursor));
        }
        Some(self.old[cursor])
    }

    fn advance(&mut self, lead: Lead, point: Point, origin: Option<Point>) {
        let (vertex, is_new) = self.atlas.add(point);
        let state = &mut self.state;
        if let Some(last) = state.vertices[0] {
            self.atlas.join(last, vertex);
        }
        if let Some(origin) = origin {
            state.shift = minus(point, origin);
            if self.relation == Relation::OldSelf {
                self.atlas.record_move(origin, vertex);
            }
        }
        state.vertices = [Some(vertex), state.vertices[0]];
        (state.leads, state.known) = (state.leads << 4 | lead as u16, state.known << 1 | u8::from(!is_new));
        self.points.push(point);
        self.last = point;
    }
}
