//! Sends each value to the model for its form, and primes those models on the base.

use super::binary::BinaryModel;
use super::predictor::{Predictor, Topic, context, contexts};
use super::text::TextModel;
use super::{Aside, LONGEST_MODELLED, Relation};
use crate::Result;
use crate::block::Budget;
use crate::sites::Site;

/// The most bytes of the base that a block may ask the reader to prime on.
const MOST_PRIMING: u64 = 1 << 20;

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
}

impl Values {
    pub fn new(scale: u32) -> Values {
        Values { text: TextModel::new(scale), binary: BinaryModel::new(scale) }
    }

    /// Teaches the models each old value as if it were inserted beside the one before. That costs
    /// time and no bytes. The writer says how much, by the `new` values that will profit.
    pub fn prime<'a>(
        &mut self,
        predictor: &mut Predictor,
        sites: &[Site],
        new: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        let bytes: usize = new.map(<[u8]>::len).sum();
        let kibibytes = bytes.min((16 << 10) + bytes / 16).div_ceil(1024);
        let kibibytes = predictor.number(Topic::Size.given(3u8, contexts![3]), kibibytes as u64);
        let mut room = kibibytes.saturating_mul(1024).min(MOST_PRIMING) as usize;
        predictor.coder.is_priming = true;
        let mut last: &[u8] = &[];
        for Site { key, value, .. } in sites.iter().filter(|site| !site.value.is_empty()) {
            let Some(left) = room.checked_sub(value.len()) else { continue };
            match form_of(&[], value) {
                Form::Text => drop(self.text.code(predictor, key, last, Relation::Neighbour, value)?),
                Form::Binary => drop(self.binary.code(predictor, last, Relation::Neighbour, value)?),
                Form::Patched => continue,
            }
            (room, last) = (left, value);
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
        let form = form_of(reference, value);
        let mut is = |question: u8, answer| {
            predictor.flag(Topic::Form.given(0u8, contexts![context!(0u8, question)]), answer)
        };
        let found = if reference.len() > LONGEST_MODELLED || is(0, form == Form::Patched) {
            return aside.patch(reference, value, budget);
        } else if is(1, form == Form::Text) {
            self.text.code(predictor, key, reference, relation, value)?
        } else {
            self.binary.code(predictor, reference, relation, value)?
        };
        debug_assert!(predictor.is_reading() || found == value);
        budget.spend(found.len())?;
        Ok(found)
    }
}

fn form_of(reference: &[u8], value: &[u8]) -> Form {
    let is_control = |byte: u8| byte < b' ' && !matches!(byte, b'\t' | b'\n' | b'\r');
    if value.len() > LONGEST_MODELLED {
        Form::Patched
    } else if !value.iter().fold(false, |any, &byte| any | is_control(byte)) && str::from_utf8(value).is_ok()
    {
        Form::Text
    } else if looks_random(value) && !resembles(reference, value) {
        Form::Patched
    } else {
        Form::Binary
    }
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
