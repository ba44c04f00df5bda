//! Codes a binary value byte by byte, while a cursor moves through a reference.

mod landmarks;
mod plan;
mod symbols;

use landmarks::{Landmarks, Names};
use plan::Planner;
use symbols::{code_jump, code_landing, code_move};

use super::key::byte_at;
use super::predictor::{Predictor, Topic, context, contexts};
use super::sightings::Sightings;
use super::{LONGEST_MODELLED, Relation};
use crate::error::require;
use crate::{Error, Result};

/// Positions share what they learn beyond this.
const POSITIONS: usize = 512;
/// How far ahead a spelled byte is looked for in the reference.
const REJOINING_REACH: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Move {
    /// The byte at the cursor.
    Keep,
    Spell,
    /// A spelled byte, to whose next occurrence in the reference the cursor then goes.
    Rejoin,
    /// A byte elsewhere in the reference, where the cursor then goes.
    Jump,
    End,
}

const MOVES: [Move; 5] = [Move::Keep, Move::Spell, Move::Rejoin, Move::Jump, Move::End];

pub struct BinaryModel {
    /// Every value so far.
    history: Vec<u8>,
    /// By the hash of a few bytes, the index in the history of the byte after them.
    followers: Sightings,
    names: Names,
    /// By field: positive where changes are small steps, as in counters.
    creeps: [i8; 1024],
    /// By kind of text: positive where the next byte is text too.
    wordiness: [i8; 256],
    /// The size of an element, where values are arrays.
    stride: usize,
}

/// The state within one value.
#[derive(Default)]
struct Walk {
    relation: Relation,
    at: usize,
    cursor: usize,
    /// Where the cursor was when it was last known to be right.
    anchor: usize,
    /// How many bytes in a row have been kept, and how many have not.
    kept: u8,
    changed: u8,
    /// The last byte before that change.
    before_change: u8,
    recent: u32,
    /// The last two moves, four bits each.
    moves: u8,
    echo: usize,
    echo_length: u8,
    marks: Landmarks,
}

impl Walk {
    fn kind_of_text(&self) -> usize {
        let marks = &self.marks;
        let tag = if marks.name == 0 && marks.text_length < 3 { marks.lead[0] } else { 0 };
        (context!(marks.name, marks.text_length.min(3), tag, marks.name != 0 && marks.since_name == 0) >> 56)
            as usize
    }

    fn rejoining(&self, reference: &[u8], byte: u8) -> Option<usize> {
        let mut ahead = reference.get(self.anchor..)?.iter().take(REJOINING_REACH);
        Some(self.anchor + ahead.position(|&other| other == byte)?)
    }
}

/// What is known of the next byte.
#[derive(Clone, Copy)]
struct Outlook {
    /// The position in an element of an array, or else the distance from a name or from the start.
    field: u64,
    expected: u16,
    /// The byte one stride back, and the position within the stride.
    above: u16,
    column: u8,
    echo: u16,
    countdown: u8,
    /// Whether text is likely here.
    is_wordy: bool,
}

impl BinaryModel {
    pub fn new(scale: u32) -> BinaryModel {
        BinaryModel {
            history: Vec::new(),
            followers: Sightings::new(scale.saturating_sub(2).clamp(8, 16)),
            names: Names::new(),
            creeps: [0; 1024],
            wordiness: [0; 256],
            stride: 0,
        }
    }

    /// Writes `value`, or ignores it and reads one.
    pub fn code(
        &mut self,
        predictor: &mut Predictor,
        reference: &[u8],
        relation: Relation,
        value: &[u8],
    ) -> Result<Vec<u8>> {
        let stride = if predictor.is_reading() { 0 } else { plan::stride_of(value, self.stride) };
        if predictor.flag(Topic::Form.given(3u8, contexts![3]), stride != self.stride) {
            self.stride = predictor.bits(Topic::Size.given(2u8, contexts![2]), 6, stride as u64) as usize;
        }
        self.names.start_value();
        let (start, mut planner) = (self.history.len(), Planner::new(reference, value));
        let mut walk = Walk { relation, ..Walk::default() };
        loop {
            let outlook = self.outlook(&walk, reference);
            let (planned, target) = planner.next(&walk, outlook.is_wordy);
            let found = code_move(predictor, &walk, outlook, reference, planned);
            let wanted = value.get(walk.at).copied().unwrap_or(0);
            let byte = match found {
                Move::End => return Ok(self.history[start..].to_vec()),
                Move::Keep => reference.get(walk.cursor).copied(),
                Move::Spell => Some(self.spell(predictor, &walk, outlook, wanted)),
                Move::Rejoin => {
                    let byte = code_landing(predictor, &walk, reference, wanted);
                    walk.cursor = walk.rejoining(reference, byte).unwrap_or(reference.len());
                    Some(byte)
                }
                Move::Jump => {
                    walk.cursor = code_jump(predictor, &walk, reference, target);
                    reference.get(walk.cursor).copied()
                }
            };
            let Some(byte) = byte else { return Err(Error::Malformed("a byte has no source")) };
            require(walk.at < LONGEST_MODELLED, "a value is too long for the model")?;
            self.advance(&mut walk, outlook, found, byte);
        }
    }

    #[inline(always)]
    fn outlook(&self, walk: &Walk, reference: &[u8]) -> Outlook {
        let has_above = self.stride > 0 && walk.at >= self.stride;
        let column = (walk.at as u32).checked_rem(self.stride as u32).unwrap_or(walk.at as u32 % 4) as u8;
        let marks = &walk.marks;
        let field = match () {
            () if has_above => context!(1u8, column),
            () if marks.name != 0 => context!(marks.name, marks.since_name.min(32)),
            () => context!(0u8, walk.cursor.min(POSITIONS) as u16),
        };
        Outlook {
            field,
            expected: byte_at(reference, walk.cursor),
            above: if has_above { self.history[self.history.len() - self.stride].into() } else { 256 },
            column,
            echo: if walk.echo > 0 { byte_at(&self.history, walk.echo) } else { 256 },
            countdown: marks.countdown(),
            is_wordy: self.wordiness[walk.kind_of_text()] > 0,
        }
    }

    #[inline(always)]
    fn advance(&mut self, walk: &mut Walk, outlook: Outlook, found: Move, byte: u8) {
        self.history.push(byte);
        if found == Move::Spell {
            if walk.changed == 0 {
                walk.before_change = walk.recent as u8;
            }
            (walk.kept, walk.changed) = (0, (walk.changed + 1).min(16));
        } else {
            if walk.kept > 0 || found != Move::Keep {
                walk.anchor = walk.cursor + 1;
            }
            (walk.kept, walk.changed) = ((walk.kept + 1).min(16), 0);
        }
        (walk.at, walk.cursor) = (walk.at + 1, walk.cursor + 1);
        (walk.recent, walk.moves) = (walk.recent << 8 | u32::from(byte), walk.moves << 4 | found as u8);
        walk.marks.pass(byte, &mut self.names);
        let follower = self.followers.exchange(context!(0u8, walk.recent), self.history.len());
        (walk.echo, walk.echo_length) = match outlook.echo == u16::from(byte) {
            true => (walk.echo + 1, (walk.echo_length + 1).min(4)),
            false => (follower, 0),
        };
    }
}
