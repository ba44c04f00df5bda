//! Finds the stretches that a new value shares with an old one, in time linear in their lengths.

use crate::keys::{common_prefix, common_suffix};

/// Stretches are found by this many bytes. Shorter ones cost more to name than to send.
const SEED: usize = 8;
/// A longer value is indexed at intervals.
const MOST_SEEDS: usize = 1 << 20;

pub struct Copy {
    pub from: usize,
    pub to: usize,
    pub length: usize,
}

/// The copies, in the order of the new value. Each is at least two bytes long.
pub fn find(old: &[u8], new: &[u8]) -> Vec<Copy> {
    let mut copies = Vec::new();
    let unless_tiny = |length| if length < 3 { 0 } else { length };
    let head = unless_tiny(common_prefix(old, new));
    let tail = unless_tiny(common_suffix(&old[head..], &new[head..]));
    let middle = &new[..new.len() - tail];
    copies.extend((head > 0).then_some(Copy { from: 0, to: 0, length: head }));
    if middle.len() >= head + SEED && old.len() >= SEED {
        find_in_middle(old, middle, head, &mut copies);
    }
    copies.extend((tail > 0).then_some(Copy { from: old.len() - tail, to: middle.len(), length: tail }));
    copies
}

fn find_in_middle(old: &[u8], new: &[u8], start: usize, copies: &mut Vec<Copy>) {
    let seed_at =
        |bytes: &[u8], at: usize| bytes.get(at..)?.first_chunk().map(|seed| u64::from_le_bytes(*seed));
    let bits = old.len().min(MOST_SEEDS).ilog2() + 2;
    let bucket = |seed: u64| (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize;
    let mut index = vec![0u32; 1 << bits];
    for (at, seed) in old.array_windows::<SEED>().enumerate().step_by(old.len().div_ceil(MOST_SEEDS)) {
        index[bucket(u64::from_le_bytes(*seed))] = at as u32;
    }

    let (mut old_done, mut new_done, mut at) = (start, start, start);
    while let Some(seed) = seed_at(new, at) {
        // A field that kept its length leaves the rest in place, so that is tried first.
        let candidates = [old_done + at - new_done, index[bucket(seed)] as usize];
        let Some(from) = candidates.into_iter().find(|&from| seed_at(old, from) == Some(seed)) else {
            at += 1;
            continue;
        };
        let back = common_suffix(&old[..from], &new[new_done..at]);
        let length = common_prefix(&old[from..], &new[at..]);
        copies.push(Copy { from: from - back, to: at - back, length: back + length });
        at += length;
        (old_done, new_done) = (from + length, at);
    }
}
