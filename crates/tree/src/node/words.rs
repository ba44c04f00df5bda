//! Comparing keys a word at a time. They are short, so a call to `memcmp` costs more than the comparison.

pub(super) const WORD: usize = size_of::<u64>();

/// The eight bytes from `start` on, padded with zeros. Unequal words order as their strings do.
#[inline(always)]
pub(super) fn word_at(bytes: &[u8], start: usize) -> u64 {
    let Some(last) = bytes.len().checked_sub(WORD) else {
        return bytes.iter().skip(start).rfold(0, |word, &byte| word >> 8 | u64::from(byte) << 56);
    };
    // Near the end, the last word holds what there is.
    let at = start.min(last);
    u64::from_be_bytes(bytes[at..].as_chunks().0[0]).unbounded_shl(8 * (start - at) as u32)
}

/// `left < right`.
#[inline]
pub(crate) fn precedes(left: &[u8], right: &[u8]) -> bool {
    let common = left.len().min(right.len());
    let (left_words, right_words) = (left[..common].as_chunks().0, right[..common].as_chunks().0);
    // The last word overlaps those before it, which are equal by then.
    let (Some(left_end), Some(right_end)) = (left[..common].last_chunk(), right[..common].last_chunk())
    else {
        return left < right;
    };
    let (a, b) = left_words.iter().zip(right_words).find(|(a, b)| a != b).unwrap_or((left_end, right_end));
    if a == b { left.len() < right.len() } else { u64::from_be_bytes(*a) < u64::from_be_bytes(*b) }
}
