//! Sends each value to the model for its form, and primes those models on the base.

use super::binary::BinaryModel;
use super::geometry::{GeometryModel, Measures, Shape, code_holes};
use super::predictor::{Predictor, Topic, context, contexts};
use super::text::TextModel;
use super::{Aside, Edition, LONGEST_MODELLED, Relation};
use crate::Result;
use crate::block::Budget;
use crate::sites::{Action, Site};

/// The most bytes of the base that a block may ask the reader to prime on.
const MOST_PRIMING: u64 = 1 << 20;
/// After this many random values in a row, only one in so many is searched for paths.
const NOISE_RUN: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Text,
    Binary,
    /// Long or random.
    Patched,
}

pub struct Values {
    text: TextModel,
    binary: BinaryModel,
    geometry: GeometryModel,
    pub edition: Edition,
    /// How many of the values just written were random and had no paths.
    noise: usize,
}

impl Values {
    pub fn new(scale: u32, edition: Edition) -> Values {
        Values {
            text: TextModel::new(scale, edition),
            binary: BinaryModel::new(scale),
            geometry: GeometryModel::default(),
            edition,
            noise: 0,
        }
    }

    /// Teaches the models each old value as if it were inserted beside the one before. That costs
    /// time and no bytes. The writer says how much, by the `new` values that will profit.
    pub fn prime<'a>(
        &mut self,
        predictor: &mut Predictor,
        sites: &[Site],
        new: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        let is_modelled = |value: &&[u8]| form_of(&[], value) != Form::Patched;
        let bytes: usize = new.filter(is_modelled).map(<[u8]>::len).sum();
        let kibibytes = bytes.min((16 << 10) + bytes / 16).div_ceil(1024);
        let kibibytes = predictor.number(Topic::Size.given(3u8, contexts![3]), kibibytes as u64);
        let mut room = kibibytes.saturating_mul(1024).min(MOST_PRIMING) as usize;
        predictor.coder.is_priming = true;
        let (mut last, mut last_measures) = (Vec::new(), Measures::default());
        for Site { key, value, .. } in sites.iter().filter(|site| !site.value.is_empty()) {
            let Some(left) = room.checked_sub(value.len()) else { continue };
            let shape = self.shape_of(value);
            let (form, frame, measures) = match &shape {
                Some(shape) => (form_of_frame(&shape.frame), &shape.frame[..], Measures::of(&shape.paths)),
                None => (form_of(&[], value), &value[..], Measures::default()),
            };
            if form != Form::Patched {
                last = self.code_as(
                    predictor,
                    form,
                    key,
                    (&last, Relation::Neighbour),
                    [measures, last_measures],
                    frame,
                )?;
                last_measures = measures;
            }
            // Searching a random value for paths takes time too.
            if form != Form::Patched || self.edition != Edition::First {
                room = left;
            }
        }
        predictor.coder.is_priming = false;
        Ok(())
    }

    pub fn code(
        &mut self,
        predictor: &mut Predictor,
        aside: &mut Aside,
        key: &[u8],
        (reference, relation): (&[u8], Relation),
        value: &[u8],
        budget: &mut Budget,
    ) -> Result<Vec<u8>> {
        let mut form = form_of(reference, value);
        let is_hopeless =
            form == Form::Patched && self.noise >= NOISE_RUN && !self.noise.is_multiple_of(NOISE_RUN);
        let shape = if is_hopeless { None } else { self.shape_of(value) };
        let shape = shape.filter(|shape| shape.value().is_ok_and(|whole| whole == value));
        self.noise = if form == Form::Patched && shape.is_none() { self.noise + 1 } else { 0 };
        if let Some(shape) = &shape {
            form = form_of_frame(&shape.frame);
        }
        let edition = self.edition;
        let mut is = |question: u8, answer| {
            predictor.flag(Topic::Form.given(0u8, contexts![context!(0u8, question)]), answer)
        };
        if reference.len() > LONGEST_MODELLED || is(0, form == Form::Patched) {
            return aside.patch(reference, value, budget);
        }
        let form = if is(1, form == Form::Text) { Form::Text } else { Form::Binary };
        let found = if edition != Edition::First && is(2, shape.is_some()) {
            let shape =
                self.code_shape(predictor, form, key, (reference, relation), shape.unwrap_or_default())?;
            // The writer has checked already that its shape gives the value.
            if predictor.is_reading() || cfg!(debug_assertions) { shape.value()? } else { value.to_vec() }
        } else {
            self.code_as(predictor, form, key, (reference, relation), Default::default(), value)?
        };
        debug_assert!(predictor.is_reading() || found == value);
        budget.spend(found.len())?;
        Ok(found)
    }

    /// A lot often takes over the outline of a deleted neighbour, so that is noted one edit ahead.
    pub fn recall_deleted(&mut self, next: Option<&Site>) {
        let Some(next) = next.filter(|next| next.action == Action::Delete && self.geometry.is_in_use())
        else {
            return;
        };
        if let Some(shape) = self.shape_of(&next.value) {
            self.geometry.recall(&shape.paths);
        }
    }

    fn shape_of(&self, value: &[u8]) -> Option<Shape> {
        let may_have_paths = self.edition != Edition::First && (1..=LONGEST_MODELLED).contains(&value.len());
        may_have_paths.then(|| Shape::of(value, is_text(value)))?
    }

    /// The paths go first, since the frame's numbers may follow from them.
    fn code_shape(
        &mut self,
        predictor: &mut Predictor,
        form: Form,
        key: &[u8],
        (reference, relation): (&[u8], Relation),
        given: Shape,
    ) -> Result<Shape> {
        let old = self
            .shape_of(reference)
            .unwrap_or_else(|| Shape { frame: reference.to_vec(), ..Shape::default() });
        let paths = self.geometry.code(predictor, &old.paths, relation, &given.paths)?;
        let measures = [Measures::of(&paths), Measures::of(&old.paths)];
        let frame = self.code_as(predictor, form, key, (&old.frame, relation), measures, &given.frame)?;
        let holes = code_holes(predictor, &frame, paths.len(), &given.holes);
        Ok(Shape { frame, holes, paths })
    }

    fn code_as(
        &mut self,
        predictor: &mut Predictor,
        form: Form,
        key: &[u8],
        (reference, relation): (&[u8], Relation),
        measures: [Measures; 2],
        value: &[u8],
    ) -> Result<Vec<u8>> {
        match form {
            Form::Text => self.text.code(predictor, key, reference, relation, measures, value),
            _ => self.binary.code(predictor, reference, relation, value),
        }
    }
}

fn is_control(byte: u8) -> bool {
    byte < b' ' && !matches!(byte, b'\t' | b'\n' | b'\r')
}

fn is_text(value: &[u8]) -> bool {
    !value.iter().fold(false, |any, &byte| any | is_control(byte)) && str::from_utf8(value).is_ok()
}

fn form_of(reference: &[u8], value: &[u8]) -> Form {
    if value.len() > LONGEST_MODELLED {
        Form::Patched
    } else if is_text(value) {
        Form::Text
    } else if looks_random(value) && !resembles(reference, value) {
        Form::Patched
    } else {
        Form::Binary
    }
}

/// Text beside a binary outline is still text, whatever is left of the outline's header.
fn form_of_frame(frame: &[u8]) -> Form {
    let is_delimited = frame.iter().filter(|byte| b",:=|;\t".contains(byte)).count() > 2;
    let is_mostly_text = 3 * frame.iter().filter(|&&byte| is_control(byte)).count() < frame.len();
    if is_text(frame) || is_delimited && is_mostly_text { Form::Text } else { Form::Binary }
}

/// Whether equal bytes are about as rare as among random ones.
fn looks_random(value: &[u8]) -> bool {
    let (mut counts, mut equal_pairs) = ([0u16; 256], 0);
    for &byte in value {
        equal_pairs += usize::from(counts[usize::from(byte)]);
        counts[usize::from(byte)] += 1;
    }
    let expected = value.len() * value.len() / 512;
    value.len() >= 16 && equal_pairs <= expected + expected / 16 + 4 * expected.isqrt() + 3
}

/// Whether more bytes are in the same places than chance would leave there.
fn resembles(reference: &[u8], value: &[u8]) -> bool {
    value.len() <= 512 && reference.iter().zip(value).filter(|(a, b)| a == b).count() > 3 + value.len() / 32
}
