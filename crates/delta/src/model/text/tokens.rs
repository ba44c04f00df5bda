//! Text as words with their separators.

/// A token up to this long is copied as a block of this size, which needs no call.
const SHORT: usize = 16;

/// A word and the separator after it. A token with neither ends a value.
#[derive(Clone, Copy, Default)]
pub struct Token {
    start: u32,
    word_length: u16,
    length: u16,
    pub word_hash: u32,
    pub separator_hash: u32,
}

impl Token {
    pub fn is_end(self) -> bool {
        self.length == 0
    }

    pub fn length(self) -> usize {
        self.length.into()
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
    pub fn with_room(bytes: usize, tokens: usize) -> Tokens {
        Tokens { text: Vec::with_capacity(bytes), list: Vec::with_capacity(tokens) }
    }

    /// Replaces the contents with the tokens of `text`, which is shorter than 64 KiB, and an end.
    pub fn split(&mut self, text: &[u8]) {
        self.text.clear();
        self.list.clear();
        self.text.extend_from_slice(text);
        let mut at = 0;
        loop {
            let start = at;
            let word_hash = hash_while(text, &mut at, |byte| IS_IN_WORD[usize::from(byte)]);
            let middle = at;
            let separator_hash = hash_while(text, &mut at, |byte| !IS_IN_WORD[usize::from(byte)]);
            let (word_length, length) = ((middle - start) as u16, (at - start) as u16);
            self.list.push(Token { start: start as u32, word_length, length, word_hash, separator_hash });
            if length == 0 {
                return;
            }
        }
    }

    /// Appends the token that is `text`.
    pub fn push(&mut self, text: &[u8], word_length: usize, word_hash: u32) {
        self.list.push(Token {
            start: self.text.len() as u32,
            word_length: word_length as u16,
            length: text.len() as u16,
            word_hash,
            separator_hash: hash(&text[word_length..]),
        });
        self.text.extend_from_slice(text);
    }

    /// Appends a token of `other`, which is quicker than `push`.
    #[inline(always)]
    pub fn push_from(&mut self, other: &Tokens, index: usize) {
        let (token, start) = (other.list[index], self.text.len());
        self.list.push(Token { start: start as u32, ..token });
        let (text, length) = (&other.text[token.start as usize..], usize::from(token.length));
        match text.first_chunk::<SHORT>() {
            Some(short) if length <= SHORT => self.text.extend_from_slice(short),
            _ => self.text.extend_from_slice(&text[..length]),
        }
        self.text.truncate(start + length);
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<Piece<'_>> {
        let token = *self.list.get(index)?;
        let text = &self.text[token.start as usize..][..token.length.into()];
        let (word, separator) = text.split_at(token.word_length.into());
        Some(Piece { token, word, separator })
    }

    pub fn pieces(&self) -> impl Iterator<Item = Piece<'_>> {
        (0..self.list.len()).map(|index| self.get(index).unwrap_or_default())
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
