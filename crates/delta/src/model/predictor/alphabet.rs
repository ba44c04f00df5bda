//! Bytes of text as one or two symbols of 16.

/// The first symbol of a letter is 0 for the end of the text, then a digit, a group, or any other byte.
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
