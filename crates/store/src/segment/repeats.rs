//! A quick guess at whether zstd would find much to match.

/// Every third position is looked at. Records are seldom a multiple of three long, but every third record is.
const STRIDE: usize = 3;
const SLOT_BITS: u32 = 10;
/// Bytes repeat if more than one sample in this many has been seen before.
const ONE_IN: usize = 64;

/// Whether runs of eight bytes often come again.
pub(super) fn are_common(bytes: &[u8]) -> bool {
    seen_before(bytes) * ONE_IN > bytes.len() / STRIDE
}

pub(super) fn seen_before(bytes: &[u8]) -> usize {
    let mut seen = [0; 1 << SLOT_BITS];
    let is_repeat = |run: &&[u8; 8]| {
        let hash = (u64::from_le_bytes(**run).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        std::mem::replace(&mut seen[(hash >> (32 - SLOT_BITS)) as usize], hash) == hash
    };
    bytes.array_windows().step_by(STRIDE).filter(is_repeat).count()
}
