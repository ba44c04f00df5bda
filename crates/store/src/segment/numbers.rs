//! Takes decimal numbers out of text before it is compressed.
//!
//! Numbers defeat a general compressor twice: they cut its matches short, and they share one code with
//! letters. With each number replaced by one `0` the rest repeats, and digits pack at three in ten bits.

/// The most digits in a number. A longer run is several numbers.
const LONGEST: usize = 15;
/// Set in a shape if a minus sign comes first. The low bits count the digits.
const MINUS: u8 = 16;
/// Twelve digits make four groups of ten bits.
const DOZEN: usize = 12;
const PACKED_DOZEN: usize = 5;

/// The three digits of each group, and a spare byte.
static GROUPS: [[u8; 4]; 1024] = {
    let mut table = [[b'0'; 4]; 1024];
    let mut n = 0;
    while n < 1000 {
        table[n] = [b'0' + (n / 100) as u8, b'0' + (n / 10 % 10) as u8, b'0' + (n % 10) as u8, 0];
        n += 1;
    }
    table
};

/// Text in three parts.
pub(super) struct Parts<T> {
    /// The text with a `0` for each number.
    pub skeleton: T,
    /// The sign and length of each number.
    pub shapes: T,
    pub digits: T,
}

pub(super) fn split(text: &[u8]) -> Parts<Vec<u8>> {
    let (mut skeleton, mut shapes) = (Vec::with_capacity(text.len()), Vec::with_capacity(text.len() / 2));
    let mut digits = Vec::with_capacity(text.len() + DOZEN);
    let mut at = 0;
    while let Some(&byte) = text.get(at) {
        if !byte.is_ascii_digit() {
            skeleton.push(byte);
            at += 1;
            continue;
        }
        let number = text[at..].iter().take(LONGEST).take_while(|byte| byte.is_ascii_digit());
        let before = digits.len();
        digits.extend(number.map(|digit| digit - b'0'));
        let count = digits.len() - before;
        let has_minus = skeleton.last() == Some(&b'-');
        skeleton.truncate(skeleton.len() - usize::from(has_minus));
        skeleton.push(b'0');
        shapes.push(count as u8 | (MINUS * u8::from(has_minus)));
        at += count;
    }
    digits.resize(digits.len().next_multiple_of(DOZEN), 0);
    Parts { skeleton, shapes, digits: pack(&digits) }
}

fn pack(digits: &[u8]) -> Vec<u8> {
    let mut packed = Vec::with_capacity(digits.len() / DOZEN * PACKED_DOZEN);
    for dozen in digits.as_chunks::<DOZEN>().0 {
        let groups = dozen
            .as_chunks()
            .0
            .iter()
            .map(|&[a, b, c]| u64::from(a) * 100 + u64::from(b) * 10 + u64::from(c));
        packed.extend_from_slice(
            &groups.rfold(0, |bits, group| bits << 10 | group).to_le_bytes()[..PACKED_DOZEN],
        );
    }
    packed
}

/// The digits as text, with room after them for a copy of fixed size to overrun.
fn unpack(packed: &[u8]) -> Vec<u8> {
    let mut digits = vec![0; packed.len() / PACKED_DOZEN * DOZEN + LONGEST + 1];
    for (index, &[a, b, c, d, e]) in packed.as_chunks().0.iter().enumerate() {
        let (bits, dozen) =
            (u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]), &mut digits[index * DOZEN..][..=DOZEN]);
        for group in 0..4 {
            dozen[3 * group..][..4].copy_from_slice(&GROUPS[(bits >> (10 * group)) as usize % 1024]);
        }
    }
    digits
}

/// The text again, or `None` if the parts do not make `len` bytes.
pub(super) fn join(parts: Parts<&[u8]>, len: usize) -> Option<Vec<u8>> {
    let (digits, mut shapes) = (unpack(parts.digits), parts.shapes.iter());
    let mut text = vec![0; len + LONGEST + 2];
    let (mut at, mut next_digit) = (0, 0);
    for &byte in parts.skeleton {
        if byte != b'0' {
            *text.get_mut(at)? = byte;
            at += 1;
            continue;
        }
        // No branch on the shape, which is unpredictable: what is written too far is overwritten next.
        let shape = *shapes.next()?;
        let (sign, count) = (usize::from(shape & MINUS != 0), usize::from(shape % MINUS));
        let room = text.get_mut(at..at + LONGEST + 2)?;
        room[0] = b'-';
        room[sign..][..=LONGEST].copy_from_slice(digits.get(next_digit..=next_digit + LONGEST)?);
        at += sign + count;
        next_digit += count;
    }
    text.truncate(len);
    (at == len).then_some(text)
}
