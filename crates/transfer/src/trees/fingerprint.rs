//! Finding which items of a gap both sides have, from about two bytes for each that differs.
//!
//! The asker sends a sketch when it expects few differences, and otherwise a list with a word for each item.
//! Words are short enough to collide, so the asker checks each result against other bits of the same hashes.

use std::collections::HashMap;

use itertools::Itertools;
use larch_tree::Hash;

use super::{sketch, walk::Item, wire::Summary};

/// Decoding takes time in proportion to the square of a sketch's capacity.
const MAX_CAPACITY: usize = 96;

/// A salted hash of one item.
#[derive(Clone, Copy)]
pub struct Fingerprint {
    word: u16,
    check: u16,
}

impl Fingerprint {
    pub fn of(item: &Item, salt: u32) -> Fingerprint {
        let link = item.link();
        let content = link.as_ref().map_or(item.value(), |link| &link.hash.0);
        let shape = (item.key().len() as u16 * 2 + u16::from(link.is_some())).to_le_bytes();
        let Hash([a, b, c, d, e, f, ..]) =
            Hash::of(&[&salt.to_le_bytes(), &shape[..], item.key(), content].concat());
        let word = sketch::member(u32::from_le_bytes([a, b, c, d]).into());
        Fingerprint { word, check: u16::from_le_bytes([e, f]) }
    }
}

/// Summarises `own` so that `capacity` differences can be told, or any number if that takes little more.
pub fn summarize(own: &[Fingerprint], capacity: usize) -> Summary {
    let mut words = words(own);
    if capacity <= MAX_CAPACITY && capacity < own.len() * 2 / 3 {
        words = sketch::sketch(&words, capacity);
    }
    Summary { items: own.len() as u16, words: to_bytes(&words) }
}

/// The server's half: which of `own` the asker has too, and a note for [`resolve`] of which of the asker's
/// items are not among them. `None` if the summary is too small to tell.
pub fn compare(summary: &Summary, own: &[Fingerprint]) -> Option<(Vec<bool>, Vec<u8>)> {
    let (sent, own) = (from_bytes(&summary.words), words(own));
    if is_list(summary) {
        let (shared, theirs_shared) = match_lists(&own, &sent);
        let bitmap =
            theirs_shared.chunks(8).map(|bits| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit)));
        return Some((shared, bitmap.collect()));
    }
    if sent.len() > MAX_CAPACITY {
        return None;
    }
    let unshared = sketch::compare(&sent, summary.items.into(), &own)?;
    Some((outside(&unshared.own, &own)?, to_bytes(&unshared.sketched)))
}

/// The asker's half: which of `own` the server has too. `None` if the note is ambiguous.
pub fn resolve(summary: &Summary, own: &[Fingerprint], note: &[u8]) -> Option<Vec<bool>> {
    if is_list(summary) {
        return (0..own.len()).map(|index| Some(note.get(index / 8)? >> (index % 8) & 1 == 1)).collect();
    }
    (note.len() <= summary.words.len()).then(|| outside(&from_bytes(note), &words(own)))?
}

/// What both sides get if they agree on which items are shared.
pub fn check(own: &[Fingerprint], shared: &[bool]) -> [u8; 2] {
    let checks = own.iter().zip(shared).filter(|(_, shared)| **shared).map(|(print, _)| print.check);
    checks.fold(0u16, |sum, check| sum.wrapping_mul(40_503).wrapping_add(check)).to_le_bytes()
}

fn is_list(summary: &Summary) -> bool {
    summary.words.len() == 2 * usize::from(summary.items)
}

/// Which `words` the locator does not name, provided that it names as many as it should.
fn outside(locator: &[u16], words: &[u16]) -> Option<Vec<bool>> {
    let outside: Vec<bool> = words.iter().map(|&word| !sketch::locates(locator, word)).collect();
    (outside.iter().filter(|outside| !**outside).count() == locator.len()).then_some(outside)
}

/// Pairs equal words in order, and says which of each list were paired. A lone word would often find an equal
/// by chance, so it counts only where it is expected: in step with the last pair, or at the end.
fn match_lists(left: &[u16], right: &[u16]) -> (Vec<bool>, Vec<bool>) {
    let with_next = |list: &[u16], index: usize| (list[index], list.get(index + 1).copied());
    let positions: HashMap<_, _> = (0..right.len()).map(|index| (with_next(right, index), index)).collect();
    let (mut in_left, mut in_right) = (vec![false; left.len()], vec![false; right.len()]);
    let (mut left_start, mut right_start) = (0, 0);
    for (index, word) in left.iter().enumerate() {
        let in_step = [right_start, right_start + index - left_start];
        let found = in_step.into_iter().find(|&at| right.get(at) == Some(word));
        let found = found.or_else(|| positions.get(&with_next(left, index)).copied());
        if let Some(at) = found.filter(|&at| at >= right_start) {
            (in_left[index], in_right[at]) = (true, true);
            (left_start, right_start) = (index + 1, at + 1);
        }
    }
    (in_left, in_right)
}

fn words(prints: &[Fingerprint]) -> Vec<u16> {
    prints.iter().map(|print| print.word).collect()
}

fn to_bytes(words: &[u16]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn from_bytes(bytes: &[u8]) -> Vec<u16> {
    bytes.iter().tuples().map(|(&low, &high)| u16::from_le_bytes([low, high])).collect()
}
