//! Stored bytes, for people. Values that differ never look the same.

use std::fmt::Write;
use std::ops::Range;

use itertools::Itertools;

use super::words;

/// How much of a text is shown from its start, and how much on each side of a place where texts part.
const START: usize = 240;
const AROUND: usize = 40;
const BINARY_BYTES: usize = 8;

/// Values that are shown together, as the offsets at which any two of them first differ.
pub struct Partings(Vec<usize>);

impl Partings {
    pub fn of<'a>(values: impl IntoIterator<Item = &'a [u8]>) -> Partings {
        let neighbours = values.into_iter().sorted().dedup().tuple_windows();
        let shared = neighbours.map(|(one, other)| one.iter().zip(other).take_while(|(a, b)| a == b).count());
        Partings(shared.sorted().dedup().collect())
    }

    /// The start of `text`, and what is around each parting.
    pub fn excerpt(&self, text: &str) -> String {
        let around = self.0.iter().map(|at| at.saturating_sub(AROUND)..at + AROUND);
        let whole_letters =
            |part: Range<usize>| text.floor_char_boundary(part.start)..text.floor_char_boundary(part.end);
        let (mut shown, mut end, mut is_cut) = (String::new(), 0, false);
        for part in std::iter::once(0..START).chain(around).map(whole_letters).filter(|it| !it.is_empty()) {
            if part.start > end {
                shown.push('…');
                is_cut = true;
            }
            let start = part.start.max(end);
            end = part.end.max(end);
            for (offset, letter) in text[start..end].char_indices() {
                let bytes = start + offset..start + offset + letter.len_utf8();
                push(&mut shown, letter, self.0.iter().any(|at| bytes.contains(at)));
            }
        }
        if end < text.len() {
            shown.push('…');
        }
        if is_cut || end < text.len() {
            _ = write!(shown, " ({})", words::bytes(text.len() as u64));
        }
        shown
    }

    /// The first bytes of `value` in hexadecimal, and those from each parting on.
    pub fn binary(&self, value: &[u8]) -> String {
        let from = |at: usize| hex::encode(&value[at..value.len().min(at + BINARY_BYTES)]);
        let later = self.0.iter().filter(|&&at| (BINARY_BYTES..value.len()).contains(&at));
        let later = later.map(|&at| format!(", and at byte {}: {}", words::number(at as u64), from(at)));
        std::iter::once(from(0)).chain(later).collect()
    }
}

/// All of a key. What is not text shows as its bytes.
pub fn whole(bytes: &[u8]) -> String {
    let mut shown = String::new();
    for chunk in bytes.utf8_chunks() {
        chunk.valid().chars().for_each(|letter| push(&mut shown, letter, false));
        chunk.invalid().iter().for_each(|byte| _ = write!(shown, "⟨{byte:02X}⟩"));
    }
    shown
}

/// A letter that is invisible, or would reorder its line, shows as its code. One at a parting shows that too,
/// unless it is plain ASCII, since many letters look alike.
fn push(shown: &mut String, letter: char, is_at_parting: bool) {
    // After a first letter, `escape_debug` leaves whatever is printable, accents included.
    let is_printable = || format!("a{letter}").escape_debug().count() == 2;
    let is_visible = letter.is_ascii_graphic() || letter != '⟨' && is_printable();
    if is_visible && !(is_at_parting && letter == ' ') {
        shown.push(letter);
    }
    if !is_visible || is_at_parting && !letter.is_ascii_graphic() {
        _ = write!(shown, "⟨U+{:04X}⟩", u32::from(letter));
    }
}
