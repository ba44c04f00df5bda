//! Codes a text value token by token, while a cursor moves through a reference.
//!
//! A token that the cursor predicts costs one nearly free decision. Any other names a source for
//! its word, or spells it.

mod choice;
mod decimal;
mod sightings;
mod spelling;
mod tokens;

use choice::{Choice, Lookout};
use decimal::{Decimal, Differences};
use sightings::Sightings;
use spelling::Setting;
use tokens::{Piece, Place, Tokens};

use super::predictor::{Alphabet, Predictor, Topic, context};
use super::{LONGEST_MODELLED, Relation};
use crate::error::require;
use crate::streams::{unzigzag, zigzag};
use crate::{Error, Result};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Origin {
    /// The token at the cursor, separator and all.
    Kept,
    #[default]
    Spelled,
    /// The word at the cursor.
    Cursor,
    /// A word elsewhere in the reference, where the cursor then goes.
    Jump,
    /// An earlier word of this value.
    Back,
    /// The word that this field last had, in any value.
    Field,
    /// The word that followed the last two tokens when they last occurred.
    Echo,
    /// A word of the key.
    Key,
}

const ORIGINS: [Origin; 8] = {
    use Origin::*;
    [Kept, Spelled, Cursor, Jump, Back, Field, Echo, Key]
};

/// `Kept`, `Spelled`, and then each other origin twice: exact and near.
static SOURCES: Alphabet = Alphabet::asking(&[1, 2, 6, 4, 3, 5, 8, 7, 10, 9, 12, 11, 13]);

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

    fn code_choice(&self, predictor: &mut Predictor, walk: &mut Walk, given: Choice) -> Choice {
        let Place { field, kin, .. } = walk.place;
        let expected = self.reference.list[walk.cursor];
        let verdict = |index: usize| match self.history.list.get(index) {
            Some(token) if index > 0 => 1 + u8::from(token.hash() == expected.hash()),
            _ => 0,
        };
        let votes = verdict(walk.echo) * 3 + verdict(self.memory_of(walk).last as usize);
        let is_aligned = expected.field == field;
        let state = context!(
            walk.relation as u8 * 4 + u8::from(is_aligned) * 2 + u8::from(expected.is_end()),
            walk.sources & 15
        );
        let contexts = [
            context!(state, field),
            context!(state, field, walk.changed),
            context!(state, field, walk.change_count),
            context!(state, kin, walk.sources, walk.jumps[0] as u64, expected.separator_hash),
            context!(state, expected.hash()),
            context!(state, kin, votes, walk.echo_length),
        ];
        let symbol = match given.origin {
            Origin::Kept | Origin::Spelled => given.origin as usize,
            origin => 2 * (origin as usize - 1) + usize::from(given.is_near),
        };
        let symbol = predictor.symbol(
            Topic::Source.given(context!(kin, walk.relation as u8), contexts),
            &SOURCES,
            symbol,
        );
        let origin = ORIGINS[if symbol < 2 { symbol } else { symbol / 2 + 1 }];
        let mut found = Choice { origin, is_near: symbol > 2 && symbol % 2 == 1, distance: 0 };
        if matches!(origin, Origin::Jump | Origin::Back | Origin::Key) {
            let kind = context!(symbol as u8 / 2, walk.relation as u8);
            let left = (self.reference.list.len() - walk.cursor) as u32;
            let contexts = [
                context!(kind, kin, symbol as u8, walk.sources as u8),
                context!(kind, kin, walk.jumps[0] as u64),
                context!(kind, field, left),
                context!(kind, kin, expected.field, left),
                context!(kind, field, symbol as u8, (self.history.list.len() - walk.start) as u32),
            ];
            found.distance =
                unzigzag(predictor.number(Topic::Distance.given(kind, contexts), zigzag(given.distance)));
        }
        walk.sources = walk.sources << 4 | symbol as u16;
        found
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

    #[inline]
    fn source(&self, walk: &Walk, origin: Origin, distance: i64) -> Option<Piece<'_>> {
        let before = |end: usize| end.checked_sub(usize::try_from(distance).ok()?)?.checked_sub(1);
        match origin {
            Origin::Kept | Origin::Spelled | Origin::Cursor | Origin::Jump => {
                self.reference.get(walk.cursor.checked_add_signed(isize::try_from(distance).ok()?)?)
            }
            Origin::Back => self.history.get(before(self.history.list.len())?),
            Origin::Field => self.history.get(self.memory_of(walk).last as usize),
            Origin::Echo => self.history.get(walk.echo).filter(|_| walk.echo > 0),
            Origin::Key => self.key.get(before(self.key.list.len() - 1)?),
        }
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
