//! A surveyor's notes: text with no fixed layout.

use super::words;
use crate::Random;

pub(crate) fn write_new(random: &mut Random, out: &mut Vec<u8>) {
    out.extend(Vec::from_iter((0..1 + random.below(5)).map(|_| words::sentence(random))).join(" ").bytes());
}

/// Adds a sentence, strikes out some words, or replaces a few.
pub(crate) fn write_edited(random: &mut Random, old: &str, out: &mut Vec<u8>) {
    let mut text = Vec::from_iter(old.split(' ').map(str::to_owned));
    let at = random.below(text.len() as u64) as usize;
    match random.below(4) {
        0 => text.push(words::sentence(random)),
        1 => drop(text.drain(at..text.len().min(at + 1 + random.below(12) as usize))),
        _ => {
            text[at] = words::word(random);
            for _ in 0..random.below(3) {
                text.insert(random.below(text.len() as u64) as usize, words::word(random));
            }
        }
    }
    out.extend(text.join(" ").bytes());
}
