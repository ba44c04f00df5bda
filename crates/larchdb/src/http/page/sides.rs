//! One conflict: its sides next to one another, and their outlines.

use std::time::Instant;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::superseded::Lineage;
use maud::{Markup, html};

use super::fields::{Comparison, Record};
use super::outlines::{Drawing, Shape};
use super::text::{self, Room};
use super::words::{count, minute};
use crate::{Result, StoredConflict};

/// The style sheet has a colour for each.
pub const MOST_SIDES: usize = 8;
const MOST_AUTHORS: usize = 3;

/// Up to [`MOST_SIDES`] of a conflict's sides, read into memory.
pub struct Sides<'a> {
    conflict: &'a StoredConflict<'a>,
    first: usize,
    values: Vec<Option<Bytes>>,
    base: Option<Bytes>,
    times: Vec<Option<u64>>,
    newest: Option<usize>,
}

impl<'a> Sides<'a> {
    /// From the side at `first`, or else the last ones, since reads return the very last.
    pub fn read(conflict: &'a StoredConflict<'a>, first: Option<usize>) -> Result<Sides<'a>> {
        let times = conflict.times()?;
        let first = first.unwrap_or(usize::MAX).min(times.len().saturating_sub(MOST_SIDES));
        let values = (first..times.len()).take(MOST_SIDES).map(|it| conflict.value_of(it)).try_collect()?;
        Ok(Sides {
            conflict,
            first,
            values,
            base: conflict.base()?.flatten(),
            times,
            newest: conflict.newest()?,
        })
    }

    pub fn bytes_read(&self) -> usize {
        self.values.iter().chain([&self.base]).flatten().map(Bytes::len).sum()
    }

    /// How many sides come before these, and how many after.
    pub fn left_out(&self) -> [usize; 2] {
        [self.first, self.times.len() - self.first - self.values.len()]
    }

    /// The records that a side of lineage made, or with `replaced` those that it replaced.
    fn family(&self, value: Option<&Bytes>, replaced: bool) -> Vec<(String, Bytes)> {
        let last = Lineage::read(value).changes.pop();
        last.into_iter().flat_map(|it| if replaced { it.from.0 } else { it.into.0 }).collect()
    }

    /// The base comes first, so that each side's marks are its own changes.
    fn records(&self, with_base: bool) -> Vec<Record> {
        let values = self.values.iter().map(Option::as_ref);
        if self.conflict.parent().is_some() {
            let children = |value| {
                let mut record = Record::default();
                self.family(value, false).into_iter().for_each(|(key, value)| record.add(vec![key], value));
                record
            };
            return values.map(children).collect();
        }
        Record::all(&with_base.then_some(self.base.as_ref()).into_iter().chain(values).collect_vec())
    }

    fn drawing(&self) -> Option<Drawing> {
        if self.conflict.parent().is_none() {
            return Drawing::of(self.values.iter().map(Shape::of).collect(), Shape::of(&self.base));
        }
        let family = |value: &Option<Bytes>, replaced| {
            self.family(value.as_ref(), replaced).into_iter().map(|it| it.1)
        };
        let parents = self.values.iter().flat_map(|it| family(it, true)).unique().collect_vec();
        let children = self.values.iter().map(|it| Shape::of(&family(it, false).collect_vec()));
        Drawing::of(children.collect(), Shape::of(&parents))
    }

    /// `actions` gives what can be done with the side at a position.
    pub fn show(&self, is_brief: bool, deadline: Instant, actions: impl Fn(usize) -> Markup) -> Markup {
        // Beside a deletion, what tells is how the other side changed the record.
        let is_alone = self.values.iter().flatten().count() == 1;
        let shows_base = self.base.is_some() && self.conflict.parent().is_none() && (!is_brief || is_alone);
        let (records, drawing) = (self.records(shows_base), self.drawing());
        let comparison = Comparison::of(&records, deadline);
        let comparison =
            if self.conflict.parent().is_some() { comparison.ignoring_absences() } else { comparison };
        let mut differences = comparison.differences(is_brief);
        let before = shows_base.then(|| differences.remove(0));
        html! {
            .conflict.brief[is_brief] {
                @if let Some(drawing) = drawing.as_ref().filter(|it| !is_brief || it.sides_differ()) {
                    .drawings { (drawing.whole()) @if let Some(close_up) = drawing.close_up().filter(|_| !is_brief) { (close_up) } }
                }
                .sides {
                    @for (index, value) in self.values.iter().enumerate() {
                        div class={ "side s" (index) } {
                            (self.heading(self.first + index))
                            .says {
                                @if let Some(parent) = self.conflict.parent() {
                                    p.text.prose { (text::alone(&Lineage::read(value.as_ref()).in_words(parent), Room::WHOLE)) }
                                } @else if value.is_none() { p { mark { "Deleted" } } }
                                @if !is_brief || self.conflict.parent().is_none() { (differences[index]) }
                            }
                            @if let Some(moves) = drawing.as_ref().and_then(|it| it.moves(index)) { p.hint { (moves) } }
                            (actions(self.first + index))
                        }
                    }
                    @if let Some(before) = before.filter(|_| !is_brief) {
                        .side.before { p.who { b { "Before" } small { "The sides parted from this" } } (before) }
                    }
                }
            }
            @if is_brief && self.first > 0 { p.hint { (count(self.first as u64, "more side")) " not shown" } }
            @if let Some(agreed) = comparison.agreements().filter(|_| !is_brief) { h3 { "The same on every side" } (agreed) }
        }
    }

    fn heading(&self, position: usize) -> Markup {
        let authors = match self.conflict.authors().nth(position).unwrap_or_default() {
            [] => "unknown".into(),
            all if all.len() <= MOST_AUTHORS => all.join(", "),
            all => format!("{} and {} more", all[0], all.len() - 1),
        };
        html! {
            p.who {
                span.badge { (position + 1) } b { (authors) }
                small {
                    (self.times[position].map_or("time not known".into(), minute))
                    @if self.newest == Some(position) { " · newest" }
                    @if position + 1 == self.times.len() { " · reads return this" }
                }
            }
        }
    }
}
