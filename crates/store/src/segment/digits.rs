//! Takes the decimal digits out of text before it is compressed.
//!
//! Numbers defeat a general compressor twice: they cut its matches short, and they share one code with
//! letters. With every digit turned into `0` the rest repeats, and the digits pack at three in ten bits.

/// Twelve digits make four groups of ten bits.
const DIGITS: usize = 12;
const PACKED: usize = 5;

/// Three digits, in the low bytes, for each group.
static TRIPLES: [[u8; 4]; 1024] = {
    let mut table = [[0; 4]; 1024];
    let mut group = 0;
    while group < 1000 {
        table[group] = [(group / 100) as u8, (group / 10 % 10) as u8, (group % 10) as u8, 0];
        group += 1;
    }
    table
};

/// The text with every digit as `0`, and the packed digits.
pub(super) fn split(text: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let skeleton = text.iter().map(|&byte| if byte.is_ascii_digit() { b'0' } else { byte }).collect();
    let (mut digits, mut count) = (vec![0; text.len() + DIGITS], 0);
    // No branch, since digits come unpredictably.
    for byte in text {
        digits[count] = byte.wrapping_sub(b'0');
        count += usize::from(byte.is_ascii_digit());
    }
    digits[count] = 0;
    let mut packed = Vec::with_capacity(count / DIGITS * PACKED + PACKED);
    for dozen in digits[..count.next_multiple_of(DIGITS)].as_chunks::<DIGITS>().0 {
        let groups = dozen
            .as_chunks()
            .0
            .iter()
            .map(|&[a, b, c]| u64::from(a) * 100 + u64::from(b) * 10 + u64::from(c));
        packed.extend_from_slice(&groups.rfold(0, |bits, group| bits << 10 | group).to_le_bytes()[..PACKED]);
    }
    (skeleton, packed)
}

/// Puts the digits back. With too few of them, the rest stay `0`.
pub(super) fn join(skeleton: &mut [u8], packed: &[u8]) {
    let mut digits = vec![0; skeleton.len() + 2 * DIGITS];
    for (&[a, b, c, d, e], start) in packed.as_chunks().0.iter().zip((0..skeleton.len()).step_by(DIGITS)) {
        let (bits, dozen) = (u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]), &mut digits[start..][..=DIGITS]);
        for group in 0..4 {
            dozen[3 * group..][..4].copy_from_slice(&TRIPLES[(bits >> (10 * group)) as usize % 1024]);
        }
    }
    let mut next = 0;
    for byte in skeleton {
        let is_digit = u8::from(*byte == b'0');
        *byte |= digits[next] & is_digit.wrapping_neg();
        next += usize::from(is_digit);
    }
}
