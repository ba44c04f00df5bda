//! Alphabets of up to 16 symbols, as trees of yes-or-no questions.

/// Fork `f` asks "is the symbol at least `f`?".
pub struct Alphabet {
    pub root: usize,
    /// The fork after each answer, or 0 if the symbol is known.
    next: [[u8; 2]; 16],
}

impl Alphabet {
    /// `forks` holds each of 1 to the last symbol, and earlier ones are asked first.
    pub const fn asking(forks: &[u8]) -> Alphabet {
        let (root, mut next, mut index) = (forks[0] as usize, [[0; 2]; 16], 1);
        while index < forks.len() {
            let (fork, mut parent) = (forks[index] as usize, root);
            while next[parent][(fork > parent) as usize] != 0 {
                parent = next[parent][(fork > parent) as usize] as usize;
            }
            next[parent][(fork > parent) as usize] = fork as u8;
            index += 1;
        }
        Alphabet { root, next }
    }

    /// The symbol that the answers lead to.
    #[inline(always)]
    pub fn walk(&self, mut answer: impl FnMut(usize) -> bool) -> usize {
        let (mut fork, mut found) = (self.root % 16, 0);
        while fork != 0 {
            let bit = answer(fork);
            found = std::hint::select_unpredictable(bit, fork, found);
            fork = usize::from(self.next[fork][usize::from(bit)]) % 16;
        }
        found
    }
}

/// The alphabets of 1 to 4 plain bits.
pub static BITS: [Alphabet; 4] = [
    Alphabet::asking(&[1]),
    Alphabet::asking(&[2, 1, 3]),
    Alphabet::asking(&[4, 2, 6, 1, 3, 5, 7]),
    Alphabet::asking(&[8, 4, 12, 2, 6, 10, 14, 1, 3, 5, 7, 9, 11, 13, 15]),
];

/// The bit length of a number, with short ones first. 15 means 15 or more.
pub static LENGTHS: Alphabet = Alphabet::asking(&[4, 1, 2, 3, 8, 6, 5, 7, 10, 9, 12, 11, 14, 13, 15]);

/// The first symbol of a letter: the end of the text, a digit, one of the `GROUPS`, or any other byte.
pub static LETTERS: Alphabet = Alphabet::asking(&[1, 11, 6, 3, 2, 4, 5, 8, 7, 9, 10, 13, 12, 14, 15]);
pub const FIRST_GROUP: usize = 11;
pub const OTHER_BYTE: usize = 15;
pub const GROUPS: [[u8; 16]; 4] =
    [*b"aeiouy _nrlstmdh", *b"bcfgjkpqvwxz\",:/", *b"ABCDEFGHIJKLMNOP", *b"QRSTUVWXYZ[]{}.-"];

/// The first symbol of each byte, and its place in its group.
pub static SPELLING: [(u8, u8); 256] = {
    let (mut table, mut index) = ([(OTHER_BYTE as u8, 0); 256], 0);
    while index < 64 {
        table[GROUPS[index / 16][index % 16] as usize] =
            ((FIRST_GROUP + index / 16) as u8, (index % 16) as u8);
        table[b'0' as usize + index % 10] = (1 + (index % 10) as u8, 0);
        index += 1;
    }
    table
};
