//! Undoing a small error by its checksum, for the bytes that no peer has.

use rayon::prelude::*;

/// Past this length, trying every value of every byte would take minutes, so only single bits are tried.
const LONGEST_FOR_BYTES: usize = 16 << 10;
/// Past this, that would too.
const LONGEST: usize = 512 << 10;

/// The bytes that `is_sound` accepts, if they differ from `found` in one. With a checksum of 64 bits, the odds that
/// it accepts wrong ones are under one in a million million.
pub(crate) fn corrected(found: &[u8], is_sound: impl Fn(&[u8]) -> bool + Sync) -> Option<Vec<u8>> {
    let by_byte = || (found.len() <= LONGEST_FOR_BYTES).then(|| search(found, false, &is_sound))?;
    corrected_by_a_bit(found, &is_sound).or_else(by_byte)
}

/// The same for a difference of one bit, which is thirty times as quick to rule out.
pub(crate) fn corrected_by_a_bit(found: &[u8], is_sound: impl Fn(&[u8]) -> bool + Sync) -> Option<Vec<u8>> {
    (found.len() <= LONGEST).then(|| search(found, true, is_sound))?
}

fn search(found: &[u8], is_one_bit: bool, is_sound: impl Fn(&[u8]) -> bool + Sync) -> Option<Vec<u8>> {
    let errors = Vec::from_iter((1..=u8::MAX).filter(|error| error.is_power_of_two() == is_one_bit));
    let try_at = |bytes: &mut Vec<u8>, at: usize| {
        let sound = errors.iter().find_map(|error| {
            bytes[at] = found[at] ^ error;
            is_sound(bytes).then(|| bytes.clone())
        });
        bytes[at] = found[at];
        sound
    };
    (0..found.len()).into_par_iter().map_init(|| found.to_vec(), try_at).find_map_any(|sound| sound)
}
