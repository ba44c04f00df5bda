//! Codes words and separators letter by letter.

use super::long_words::{LONG_WORD, LongWords};
use super::place::Place;
use super::tokens::{Piece, Tokens};
use crate::Result;
use crate::error::require;
use crate::model::key::byte_at;
use crate::model::predictor::{Predictor, Topic, context, contexts};
use crate::model::{LONGEST_MODELLED, Relation};

const VOWEL: u8 = 1;
const CONSONANT: u8 = 2;
const CAPITAL: u8 = 3;
const DIGIT: u8 = 4;
const MINUS: u8 = 5;
const POINT: u8 = 6;
const OTHER: u8 = 7;

/// A word's run of classes is its shape.
static CLASS: [u8; 256] = {
    let (mut table, mut byte) = ([0; 256], 0);
    while byte < 256 {
        table[byte] = match byte as u8 {
            b'a' | b'e' | b'i' | b'o' | b'u' => VOWEL,
            b'a'..=b'z' => CONSONANT,
            b'0'..=b'9' => DIGIT,
            b'A'..=b'Z' => CAPITAL,
            b'-' => MINUS,
            b'.' => POINT,
            _ => OTHER,
        };
        byte += 1;
    }
    table
};

/// What a word is spelled beside.
pub struct Setting<'a> {
    pub place: Place,
    pub relation: Relation,
    /// The word that it replaces.
    pub replaced: &'a [u8],
    pub previous_word: u32,
    pub history: &'a Tokens,
    pub long_words: &'a LongWords,
}

/// Follows the replaced word through the new one, and finds its place again after a difference.
struct Shadow<'a> {
    replaced: &'a [u8],
    at: usize,
    /// How many bytes in a row it has foretold.
    run: u8,
}

impl Shadow<'_> {
    const TRUSTED_RUN: u8 = 8;
    const REACH: usize = 48;

    /// Whether it is right so often that one question should replace the spelling of a letter.
    fn is_trusted(&self) -> bool {
        self.run >= Self::TRUSTED_RUN && self.replaced.len() > LONG_WORD
    }

    fn pass(&mut self, found: &[u8]) {
        self.run = if self.replaced.get(self.at) == found.last() { self.run.saturating_add(1) } else { 0 };
        self.at += 1;
        if self.run < 4
            && self.replaced.len() > LONG_WORD
            && let Some(last) = found.last_chunk::<4>()
        {
            let from = self.at.saturating_sub(Self::REACH).min(self.replaced.len());
            if let Some(offset) =
                self.replaced[from..].array_windows().take(2 * Self::REACH).position(|bytes| bytes == last)
            {
                (self.at, self.run) = (from + offset + last.len(), 4);
            }
        }
    }
}

pub fn word(predictor: &mut Predictor, setting: Setting, word: &[u8], found: &mut Vec<u8>) -> Result<()> {
    let Setting { place: Place { kin, name, .. }, relation, replaced, previous_word, history, long_words } =
        setting;
    let mut shadow = Shadow { replaced, at: 0, run: 0 };
    let (mut prefix, mut shape, mut recent, mut classes, mut switches) = (0u64, 0u64, 0u32, 0u8, 0u32);
    loop {
        let (old, last_class) = (byte_at(shadow.replaced, shadow.at), classes & 7);
        let contexts = contexts![
            context!(kin, shape),
            context!(kin, prefix),
            match last_class {
                DIGIT | MINUS | POINT => context!(kin, shape, recent as u8),
                _ => context!(name, recent as u8, classes & 63),
            },
            match shadow.run {
                run if usize::from(run) == found.len() => context!(kin, relation as u8, old, run),
                2.. => context!(relation as u8, old, shadow.run.min(4)),
                _ => context!(name, classes & 63),
            },
            context!(recent << 8),
            context!(previous_word, prefix),
        ];
        let letter = word.get(found.len()).copied();
        let foretold = shadow.replaced.get(shadow.at).copied().filter(|_| shadow.is_trusted());
        let trust = Topic::SameByte.given(
            3u8,
            contexts![
                context!(3u8, relation as u8, kin, shadow.run.leading_zeros()),
                context!(3u8, kin, shadow.at as u32),
                context!(3u8, old),
            ],
        );
        let letter = match foretold.is_some() && !predictor.flag(trust, letter != foretold) {
            true => foretold,
            false => predictor.letter(Topic::Letter.given(kin, contexts), letter),
        };
        let Some(byte) = letter else { return Ok(()) };
        require(found.len() < LONGEST_MODELLED, "a word is too long for the model")?;
        found.push(byte);
        shadow.pass(found);
        if usize::from(shadow.run) < found.len()
            && let Some(replaced) = long_words.starting_with(found, name, history)
        {
            shadow = Shadow { replaced, at: found.len(), run: Shadow::TRUSTED_RUN };
        }
        let class = CLASS[usize::from(byte)];
        (prefix, recent, classes) =
            (context!(prefix, byte), recent << 8 | u32::from(byte), classes << 3 | class);
        // A code that keeps switching between digits and letters has no shape but its length.
        switches +=
            u32::from(matches!((class, last_class), (DIGIT, VOWEL..=CAPITAL) | (VOWEL..=CAPITAL, DIGIT)));
        let is_shapeless = switches >= 2 || found.len() > 24;
        shape = if is_shapeless {
            context!(1u8, found.len().min(64) as u32 + 256)
        } else {
            context!(shape, class)
        };
    }
}

/// Appends a separator to `found`. `guess` is the token that the word came from or replaces, and `source` says which.
pub fn separator(
    predictor: &mut Predictor,
    place: Place,
    guess: Piece,
    source: u8,
    word_hash: u32,
    separator: &[u8],
    found: &mut Vec<u8>,
) -> Result<()> {
    let guessed = guess.token.separator_hash;
    let contexts = contexts![
        context!(place.field, source, guessed),
        context!(place.kin, source, guessed),
        context!(word_hash, guessed),
    ];
    if !predictor.flag(Topic::SameSeparator.given(0u8, contexts), separator != guess.separator) {
        found.extend_from_slice(guess.separator);
        return Ok(());
    }
    let (mut prefix, start) = (0u64, found.len());
    loop {
        let contexts = contexts![
            context!(prefix, place.kin, guessed),
            context!(prefix, place.field),
            context!(prefix, word_hash),
            prefix,
        ];
        let Some(byte) = predictor
            .letter(Topic::Separator.given(0u8, contexts), separator.get(found.len() - start).copied())
        else {
            return Ok(());
        };
        require(found.len() < LONGEST_MODELLED, "a token is too long for the model")?;
        prefix = context!(prefix, byte);
        found.push(byte);
    }
}
