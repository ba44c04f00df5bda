//! Codes a text value token by token, while a cursor moves through a reference.
//!
//! A token that the cursor predicts costs one nearly free decision. Any other names a source for
//! its word, or spells it.

mod choice;
mod decimal;
mod origin;
mod sightings;
mod spelling;
mod tokens;

use choice::Lookout;
use decimal::{Decimal, Differences};
use origin::{Choice, Origin};
use sightings::Sightings;
use spelling::Setting;
use tokens::{Place, Tokens};

use super::predictor::{Predictor, context};
use super::{LONGEST_MODELLED, Relation};
use crate::error::require;
use crate::{Error, Result};

/// Only this much of the end of a key is a source of words.
const KEY_TAIL: usize = 128;
/// Beyond this many tokens the history starts afresh, which bounds its memory.
const LONGEST_HISTORY: usize = 1_000_000;
/// How far from the cursor a field is looked for.
const FIELD_REACH: usize = 48;

#[derive(Clone, Copy, Default)]
struct FieldMemory {
    /// The index in the history of its last token.
    last: u32,
    /// Positive while its numbers are near others.
    nearness: i32,
}

pub struct TextModel {
    /// Every value so far.
    history: Tokens,
    reference: Tokens,
    key: Tokens,
    /// The value being written. Unused when reading.
    target: Tokens,
    fields: Vec<FieldMemory>,
    /// By the hash of two tokens, the index in the history of the token after them.
    followers: Sightings,
    lookout: Lookout,
    differences: Differences,
    values: u32,
    scale: u32,
}

/// The state within one value.
#[derive(Default)]
struct Walk {
    relation: Relation,
    /// How many values came before.
    serial: u32,
    /// Where this value starts in the history.
    start: usize,
    cursor: usize,
    place: Place,
    echo: usize,
    echo_length: u8,
    jumps: [i64; 2],
    /// The latest symbols of `SOURCES`, four bits each.
    sources: u16,
    /// A hash of which fields have changed, and how many have.
    changed: u64,
    change_count: u8,
}

impl TextModel {
    pub fn new(scale: u32) -> TextModel {
        let mut history = Tokens::default();
        history.split(&[]);
        TextModel {
            history,
            reference: Tokens::default(),
            key: Tokens::default(),
            target: Tokens::default(),
            fields: vec![FieldMemory::default(); 1 << scale.clamp(9, 13)],
            followers: Sightings::new(scale.saturating_sub(3).clamp(8, 16)),
            lookout: Lookout::default(),
            differences: Differences::default(),
            values: 0,
            scale,
        }
    }

    /// Writes `value`, or ignores it and reads one. `reference` is at most `LONGEST_MODELLED` long.
    pub fn code(
        &mut self,
        predictor: &mut Predictor,
        key: &[u8],
        reference: &[u8],
        relation: Relation,
        value: &[u8],
    ) -> Result<Vec<u8>> {
        if self.history.list.len() > LONGEST_HISTORY {
            *self = TextModel::new(self.scale);
        }
        self.reference.split(reference);
        self.key.split(&key[key.len().saturating_sub(KEY_TAIL)..]);
        self.target.split(value);
        self.lookout.forget();
        self.values += 1;
        let mut walk =
            Walk { relation, serial: self.values, start: self.history.list.len(), ..Walk::default() };
        let (mut word, mut separator) = (Vec::new(), Vec::new());
        for index in 0.. {
            let choice = if predictor.is_reading() { Choice::default() } else { self.choose(&walk, index) };
            let choice = self.code_choice(predictor, &mut walk, choice);
            if choice.origin == Origin::Kept {
                self.history.push_from(&self.reference, walk.cursor, walk.place.field);
            } else {
                word.clear();
                separator.clear();
                self.code_token(predictor, &walk, choice, index, &mut word, &mut separator)?;
                require(
                    word.len() + separator.len() <= LONGEST_MODELLED,
                    "a token is too long for the model",
                )?;
                self.history.push(&word, &separator, walk.place.field);
            }
            require(
                self.history.text_from(walk.start).len() <= LONGEST_MODELLED,
                "a value is too long for the model",
            )?;
            if !self.advance(&mut walk, choice) {
                break;
            }
        }
        Ok(self.history.text_from(walk.start).to_vec())
    }

    fn code_token(
        &mut self,
        predictor: &mut Predictor,
        walk: &Walk,
        choice: Choice,
        index: usize,
        word: &mut Vec<u8>,
        separator: &mut Vec<u8>,
    ) -> Result<()> {
        let mut differences = std::mem::take(&mut self.differences);
        let wanted = self.target.get(index).unwrap_or_default();
        let source = self
            .source(walk, choice.origin, choice.distance)
            .ok_or(Error::Malformed("a word has no source"))?;
        if choice.origin == Origin::Spelled {
            let previous_word = self.history.list.last().map_or(0, |token| token.word_hash);
            let setting =
                Setting { place: walk.place, relation: walk.relation, replaced: source.word, previous_word };
            spelling::word(predictor, setting, wanted.word, word)?;
        } else if choice.is_near {
            let origin =
                Decimal::parse(source.word).ok_or(Error::Malformed("a difference from no number"))?;
            // A jump only finds the old self of a number, so it differs as one at the cursor does.
            let from = if choice.origin == Origin::Jump { Origin::Cursor } else { choice.origin };
            let family = context!(walk.place.kin, from as u8, walk.relation as u8);
            differences.code(
                predictor,
                family,
                origin,
                Decimal::parse(wanted.word).unwrap_or_default(),
                word,
            )?;
        } else {
            word.extend_from_slice(source.word);
        }
        spelling::separator(
            predictor,
            walk.place,
            source,
            walk.sources as u8 & 15,
            tokens::hash(word),
            wanted.separator,
            separator,
        )?;
        self.differences = differences;
        Ok(())
    }

    /// Learns from the token just added to the history, and returns whether more follow.
    fn advance(&mut self, walk: &mut Walk, choice: Choice) -> bool {
        let newest = self.history.list.len() - 1;
        self.memory_of_mut(walk).last = newest as u32;
        let Some(piece) = self.history.get(newest).filter(|piece| !piece.token.is_end()) else {
            return false;
        };
        if choice.origin != Origin::Kept {
            (walk.changed, walk.change_count) =
                (context!(walk.changed, walk.place.field), (walk.change_count + 1).min(8));
        }
        walk.place.pass(piece);

        let follower = self
            .followers
            .exchange(context!(self.history.list[newest - 1].hash(), piece.token.hash()), newest + 1);
        let echo_goes_on = walk.echo > 0 && self.history.list[walk.echo].hash() == piece.token.hash();
        (walk.echo, walk.echo_length) =
            if echo_goes_on { (walk.echo + 1, (walk.echo_length + 1).min(4)) } else { (follower, 0) };

        let list = &self.reference.list;
        if choice.origin == Origin::Jump {
            walk.cursor = walk.cursor.wrapping_add_signed(choice.distance as isize);
            walk.jumps = [choice.distance, walk.jumps[0]];
        }
        walk.cursor = (walk.cursor + 1).min(list.len() - 1);
        if list[walk.cursor].field != walk.place.field && walk.place.starts_field() {
            let ahead = walk.cursor..list.len().min(walk.cursor + FIELD_REACH);
            let behind = (walk.cursor.saturating_sub(FIELD_REACH)..walk.cursor).rev();
            walk.cursor =
                ahead.chain(behind).find(|&at| list[at].field == walk.place.field).unwrap_or(walk.cursor);
        }
        true
    }

    fn memory_of(&self, walk: &Walk) -> &FieldMemory {
        &self.fields[self.memory_index(walk)]
    }

    fn memory_of_mut(&mut self, walk: &Walk) -> &mut FieldMemory {
        let index = self.memory_index(walk);
        &mut self.fields[index]
    }

    fn memory_index(&self, walk: &Walk) -> usize {
        (walk.place.field as usize ^ walk.relation as usize) & (self.fields.len() - 1)
    }
}
