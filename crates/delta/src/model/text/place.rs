//! The field that a word is in.

use super::tokens::Piece;
use crate::model::Edition;
use crate::model::predictor::context;

const NAMING: u32 = 1 << 16;

/// Summed over a separator, these count its commas in the low half, and its naming marks in the high.
static MARKS: [u32; 256] = {
    let (mut table, mut byte) = ([0; 256], 0);
    while byte < 256 {
        table[byte] = match byte as u8 {
            b':' | b'=' => NAMING,
            b',' | b'\t' | b';' | b'|' | b'\n' => 1,
            _ => 0,
        };
        byte += 1;
    }
    table
};

/// Where a word stands, judged by punctuation alone: after which `name:`, `name=` or `<name>`, after how many
/// commas since, and after how many other separators since those. A wrong guess costs only bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Place {
    pub name: u32,
    column: u16,
    word: u16,
    /// All of the above, and the last separator.
    pub field: u32,
    /// Like `field`, but the same for the later elements of a list and the later words of a phrase.
    pub kin: u32,
}

/// Whatever follows an id, as in a log or a map by digest, is one field and not a new one each time.
#[inline(always)]
fn is_id(word: &[u8]) -> bool {
    word.len() >= 8 && word.iter().all(|byte| byte.is_ascii_hexdigit() || *byte == b'-')
}

impl Place {
    #[inline(always)]
    pub fn pass(&mut self, piece: Piece, edition: Edition) {
        let marks: u32 = piece.separator.iter().map(|&byte| MARKS[usize::from(byte)]).sum();
        let ends_tag = edition != Edition::First && piece.separator.first() == Some(&b'>');
        let (names, commas) = (marks >= NAMING || ends_tag, marks as u16);
        if names && piece.word.first().is_some_and(u8::is_ascii_alphabetic) {
            let is_id = edition != Edition::First && is_id(piece.word);
            (self.name, self.column, self.word) =
                (if is_id { 1 } else { piece.token.word_hash | 1 }, commas, 0);
        } else if commas > 0 {
            (self.column, self.word) = (self.column.saturating_add(commas), 0);
        } else {
            self.word = (self.word + 1).min(12);
        }
        let (column, kin_column) = match self.name {
            0 => (self.column.min(255), self.column.min(255)),
            _ => (self.column.min(16), self.column.min(2)),
        };
        let both = context!(self.name, piece.token.separator_hash);
        self.field = (context!(both, u32::from(column) << 8 | u32::from(self.word)) >> 32) as u32;
        self.kin = (context!(both, kin_column) >> 32) as u32;
    }

    /// Whether this is no later element of a list.
    pub fn is_single(self) -> bool {
        self.name == 0 || self.column < 2
    }

    /// Whether a field of the record starts here, as opposed to an element of a list or a later word.
    pub fn starts_field(self) -> bool {
        self.word == 0 && (self.name == 0 || self.column == 0)
    }
}
