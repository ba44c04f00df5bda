//! Estimates a number from its record's outline and from the numbers before it.

use super::decimal::Decimal;
use super::fit::{FEATURES, Fit};
use super::{TextModel, Walk};
use crate::model::geometry::Measures;
use crate::model::sightings::ByHash;

/// Later fields go without a fit, which bounds memory and time.
const MOST_FITS: usize = 64;
/// How many tokens back the numbers before are looked for.
const REACH: usize = 10;

#[derive(Default)]
pub struct Estimates {
    /// Of the value being coded, and of its reference.
    pub measures: [Measures; 2],
    by_field: ByHash<u32, Field>,
}

#[derive(Default)]
struct Field {
    fit: Fit,
    /// The most decimals that it has had.
    scale: u32,
    last: f64,
}

/// A number, and the quarter of its last decimal that the estimate fell in.
pub type Estimate = (Decimal, u8);

fn field_of(walk: &Walk) -> u32 {
    walk.place.field ^ walk.relation as u32
}

impl TextModel {
    /// The estimate for the next word, if its field has a useful fit.
    pub(super) fn estimate(&self, walk: &Walk) -> Option<Estimate> {
        let field = self.estimates.by_field.get(&field_of(walk)).filter(|field| field.fit.is_useful())?;
        let estimate = field.fit.predict(&self.features(walk, self.history.list.len()));
        Decimal::nearest(estimate, field.scale)
    }

    /// Learns from the word just added to the history.
    pub(super) fn learn_number(&mut self, walk: &Walk) {
        let newest = self.history.list.len() - 1;
        let Some(number) = self.history.get(newest).and_then(|piece| Decimal::parse(piece.word)) else {
            return;
        };
        let fields = &self.estimates.by_field;
        if !walk.place.is_single() || fields.len() >= MOST_FITS && !fields.contains_key(&field_of(walk)) {
            return;
        }
        let (features, real) = (self.features(walk, newest), number.real());
        let field = self.estimates.by_field.entry(field_of(walk)).or_default();
        field.scale = field.scale.max(number.scale);
        let plain_error = (real - features[5]).abs().min((real - field.last).abs()).min(real.abs());
        field.fit.learn(&features, real, Decimal::unit(field.scale), plain_error);
        field.last = real;
        self.memory_of_mut(walk).has_fit = self.estimates.by_field[&field_of(walk)].fit.is_useful();
    }

    /// For the token that has or will have index `end` in the history.
    fn features(&self, walk: &Walk, end: usize) -> [f64; FEATURES] {
        let real = |piece: Option<super::tokens::Piece>| Some(Decimal::parse(piece?.word)?.real());
        let mut before = (walk.start..end).rev().take(REACH).filter_map(|at| real(self.history.get(at)));
        let old_before = (0..walk.cursor).rev().take(REACH).find_map(|at| real(self.reference.get(at)));
        let [new, old] = self.estimates.measures;
        let (own, last, second_last) = (real(self.reference.get(walk.cursor)), before.next(), before.next());
        let [own, last, second_last, old_before] =
            [own, last, second_last, old_before].map(|it| it.unwrap_or(0.0));
        let area = new.area.abs();
        let grown = if old.area == 0.0 { 0.0 } else { own * area / old.area.abs() };
        [
            new.centre[0],
            new.centre[1],
            area,
            new.length,
            old.area.abs(),
            own,
            last,
            second_last,
            old_before,
            grown,
            // A square degree shrinks towards the poles.
            area * new.centre[1],
        ]
    }
}
