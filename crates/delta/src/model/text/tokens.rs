//! Text as words with their separators, and the field that each word is in.

use crate::model::predictor::context;

/// A word and the separator after it. A token with neither ends a value.
#[derive(Clone, Copy, Default)]
pub struct Token {
    start: u32,
    word_length: u16,
    length: u16,
    pub word_hash: u32,
    pub separator_hash: u32,
    pub field: u32,
}

impl Token {
    pub fn is_end(self) -> bool {
        self.length == 0
    }

    pub fn word_length(self) -> usize {
        self.word_length.into()
    }

    /// Equal for equal tokens, and seldom for others.
    pub fn hash(self) -> u32 {
        self.word_hash ^ self.separator_hash.rotate_left(13)
    }
}

#[derive(Default)]
pub struct Tokens {
    text: Vec<u8>,
    pub list: Vec<Token>,
}

/// A token together with its text.
#[derive(Clone, Copy, Default)]
pub struct Piece<'a> {
    pub token: Token,
    pub word: &'a [u8],
    pub separator: &'a [u8],
}

impl Tokens {
    /// Replaces the contents with the tokens of `text`, which is shorter than 64 KiB, and an end.
    pub fn split(&mut self, text: &[u8]) {
        self.text.clear();
        self.list.clear();
        self.text.extend_from_slice(text);
        let (mut place, mut at) = (Place::default(), 0);
        loop {
            let start = at;
            let word_hash = hash_while(text, &mut at, |byte| IS_IN_WORD[usize::from(byte)]);
            let middle = at;
            let separator_hash = hash_while(text, &mut at, |byte| !IS_IN_WORD[usize::from(byte)]);
            let (word_length, length) = ((middle - start) as u16, (at - start) as u16);
            let token = Token {
                start: start as u32,
                word_length,
                length,
                word_hash,
                separator_hash,
                field: place.field,
            };
            self.list.push(token);
            if token.is_end() {
                return;
            }
            place.pass(Piece { token, word: &text[start..middle], separator: &text[middle..at] });
        }
    }

    pub fn push(&mut self, word: &[u8], separator: &[u8], field: u32) {
        self.list.push(Token {
            start: self.text.len() as u32,
            word_length: word.len() as u16,
            length: (word.len() + separator.len()) as u16,
            word_hash: hash(word),
            separator_hash: hash(separator),
            field,
        });
        self.text.extend_from_slice(word);
        self.text.extend_from_slice(separator);
    }

    /// Appends a token of `other`, which is quicker than `push`.
    pub fn push_from(&mut self, other: &Tokens, index: usize, field: u32) {
        let token = other.list[index];
        self.list.push(Token { start: self.text.len() as u32, field, ..token });
        self.text.extend_from_slice(&other.text[token.start as usize..][..token.length.into()]);
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<Piece<'_>> {
        let token = *self.list.get(index)?;
        let text = &self.text[token.start as usize..][..token.length.into()];
        let (word, separator) = text.split_at(token.word_length());
        Some(Piece { token, word, separator })
    }

    /// The text of the tokens from `first` on.
    pub fn text_from(&self, first: usize) -> &[u8] {
        self.list.get(first).map_or(&[], |token| &self.text[token.start as usize..])
    }
}

static IS_IN_WORD: [bool; 256] = {
    let (mut table, mut byte) = ([true; 256], 0u8);
    while byte < 128 {
        table[byte as usize] = byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'-');
        byte += 1;
    }
    table
};

pub fn hash(text: &[u8]) -> u32 {
    hash_while(text, &mut 0, |_| true)
}

#[inline(always)]
fn hash_while(text: &[u8], at: &mut usize, belongs: impl Fn(u8) -> bool) -> u32 {
    let mut hash = 0u32;
    while let Some(&byte) = text.get(*at).filter(|&&byte| belongs(byte)) {
        hash = (hash ^ u32::from(byte)).wrapping_add(1).wrapping_mul(0x2f0b_4c47);
        *at += 1;
    }
    hash
}

/// Where a word stands, judged by punctuation alone: after which `name:` or `name=`, after how many
/// commas since, and after how many other separators since those. A wrong guess costs only bytes.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub name: u32,
    column: u16,
    word: u16,
    /// All of the above, and the last separator.
    pub field: u32,
    /// Like `field`, but the same for the later elements of a list and the later words of a phrase.
    pub kin: u32,
}

impl Place {
    #[inline]
    pub fn pass(&mut self, piece: Piece) {
        let (mut names, mut commas) = (false, 0u16);
        for byte in piece.separator {
            names |= matches!(byte, b':' | b'=');
            commas += u16::from(matches!(byte, b',' | b'\t' | b';' | b'|' | b'\n'));
        }
        if names && piece.word.first().is_some_and(u8::is_ascii_alphabetic) {
            (self.name, self.column, self.word) = (piece.token.word_hash | 1, commas, 0);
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

    /// Whether a field of the record starts here, as opposed to an element of a list or a later word.
    pub fn starts_field(self) -> bool {
        self.word == 0 && (self.name == 0 || self.column == 0)
    }
}
