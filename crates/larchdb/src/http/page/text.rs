//! Stored bytes, for people. Values that differ never look the same, and every difference is marked.

use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;
use maud::{Markup, html};
use similar::{Algorithm, DiffTag, capture_diff_slices_deadline};

use super::words::{bytes, count, number};

/// A longer stretch between the first difference and the last is marked as one.
const LONGEST_COMPARED: usize = 256 << 10;
const MOST_LETTERS_NAMED: usize = 3;
const BINARY_BYTES: usize = 8;

/// How much of a text to show.
#[derive(Clone, Copy)]
pub struct Room {
    /// A text of up to this many bytes is shown whole.
    whole: usize,
    /// Of a longer one: the start, and then so many differences, each with its surroundings.
    start: usize,
    marks: usize,
    around: usize,
    /// One of up to this many bytes can then be unfolded.
    folded: usize,
}

impl Room {
    pub const BRIEF: Room = Room { whole: 160, start: 24, marks: 4, around: 24, folded: 0 };
    pub const WHOLE: Room = Room { whole: 600, start: 48, marks: 500, around: 48, folded: 128 << 10 };
}

/// A text, with the places where it differs from its rivals.
#[derive(Default)]
pub struct Marked<'a> {
    text: &'a str,
    /// Whole words, so that no mark parts letters that join. An empty one is where a rival has more.
    marks: Vec<Range<usize>>,
    /// Those that are all that tells a word from a rival's, unless they are plain ASCII, since many look alike.
    letters: Vec<char>,
}

impl<'a> Marked<'a> {
    /// Marks where each text differs from the first. Once `deadline` has passed, marks may cover more than they need to.
    pub fn rivals(texts: impl IntoIterator<Item = &'a str>, deadline: Instant) -> Vec<Marked<'a>> {
        let mut all = texts.into_iter().map(|text| Marked { text, ..Marked::default() }).collect_vec();
        for (one, other) in (0..all.len()).tuple_combinations() {
            let texts = [all[one].text, all[other].text];
            if one > 0 && texts.iter().any(|text| text.len() > Room::WHOLE.whole) {
                continue;
            }
            for places in differences(texts[0], texts[1], deadline) {
                let letters = telling_letters([0, 1].map(|it| &texts[it][places[it].clone()]));
                for (index, place, letters) in itertools::izip!([one, other], places, letters) {
                    all[index].marks.extend((one == 0).then_some(place));
                    all[index].letters.extend(letters.chars().filter(|it| !it.is_ascii() && is_visible(*it)));
                }
            }
        }
        for marked in &mut all {
            let ascending = marked.marks.drain(..).sorted_by_key(|it| it.start);
            let joined = |a: Range<usize>, b: Range<usize>| match b.start <= a.end {
                true => Ok(a.start..a.end.max(b.end)),
                false => Err((a, b)),
            };
            marked.marks = ascending.coalesce(joined).collect();
        }
        all
    }

    /// For a text that has no counterpart in some rival.
    pub fn mark_all(&mut self) {
        self.marks = Vec::from([Range { start: 0, end: self.text.len() }]);
    }

    pub fn show(&self, room: Room) -> Markup {
        let Marked { text, marks, .. } = self;
        let is_cut = text.len() > room.whole;
        let shown = &marks[..if is_cut { marks.len().min(room.marks) } else { marks.len() }];
        let start = if !is_cut {
            text.len()
        } else if marks.is_empty() {
            room.whole
        } else {
            room.start
        };
        let around = |mark: &Range<usize>| {
            mark.start.saturating_sub(room.around)..mark.end.min(mark.start + room.whole) + room.around
        };
        let parts = std::iter::once(0..start).chain(shown.iter().map(around));
        let parts = parts.map(|it| text.floor_char_boundary(it.start)..text.floor_char_boundary(it.end));
        let parts =
            parts.coalesce(|a, b| if b.start <= a.end { Ok(a.start..a.end.max(b.end)) } else { Err((a, b)) });
        let parts = parts.collect_vec();
        let end = parts.last().map_or(0, |part| part.end);
        let unseen = marks.iter().filter(|mark| mark.start > end).count();
        html! {
            code.value dir="auto" {
                @for (index, part) in parts.iter().enumerate() { @if index > 0 { i { "…" } } (self.part(part.clone())) }
                @if end < text.len() { i { "…" } }
            }
            @if parts.len() > 1 || end < text.len() {
                " " small { "of " (bytes(text.len() as u64)) @if unseen > 0 { ", with " (count(unseen as u64, "more difference")) } }
            }
            @if is_cut && text.len() <= room.folded {
                details { summary { "All of it" } code.value dir="auto" { (self.part(0..text.len())) } }
            }
            @if !self.letters.is_empty() {
                " " small { "differs at" @for &it in self.letters.iter().unique().take(3 * MOST_LETTERS_NAMED) { " " (code_of(it)) } }
            }
        }
    }

    fn part(&self, part: Range<usize>) -> Markup {
        let within = self.marks.iter().filter(|it| it.end >= part.start && it.start <= part.end);
        let within = within.map(|it| it.start.max(part.start)..it.end.min(part.end)).collect_vec();
        let ends = std::iter::once(part.start).chain(within.iter().map(|it| it.end)).collect_vec();
        html! {
            @for (mark, &last) in within.iter().zip(&ends) {
                (plain(&self.text[last..mark.start], false)) mark { (plain(&self.text[mark.clone()], true)) }
            }
            (plain(&self.text[ends[within.len()]..part.end], false))
        }
    }
}

/// The stretches of whole words that differ, as the bytes that each takes in both texts.
fn differences(one: &str, other: &str, deadline: Instant) -> Vec<[Range<usize>; 2]> {
    let shared = |pairs: &mut dyn Iterator<Item = (u8, u8)>| pairs.take_while(|(a, b)| a == b).count();
    let start = one.floor_char_boundary(shared(&mut one.bytes().zip(other.bytes())));
    let start = one[..start].trim_end_matches(is_in_word).len();
    let end = shared(&mut one[start..].bytes().rev().zip(other[start..].bytes().rev()));
    let end = one[one.ceil_char_boundary(one.len() - end)..].trim_start_matches(is_in_word).len();
    let middles = [one, other].map(|text| start..text.len() - end);
    if one == other {
        return Vec::new();
    } else if middles.iter().any(|it| it.len() > LONGEST_COMPARED) {
        return vec![middles];
    }
    let [ours, theirs] = [one, other].map(|text| words(&text[start..text.len() - end]));
    let offsets = |words: &[&str]| {
        let ends = words.iter().scan(start, |end, word| {
            *end += word.len();
            Some(*end)
        });
        std::iter::once(start).chain(ends).collect_vec()
    };
    let (in_one, in_other) = (offsets(&ours), offsets(&theirs));
    let changes = capture_diff_slices_deadline(Algorithm::Myers, &ours, &theirs, Some(deadline));
    let changes = changes.iter().map(|it| it.as_tag_tuple()).filter(|it| it.0 != DiffTag::Equal);
    changes.map(|(_, a, b)| [in_one[a.start]..in_one[a.end], in_other[b.start]..in_other[b.end]]).collect()
}

/// What is left of two words without their common start and end, if that is very little.
fn telling_letters([one, other]: [&str; 2]) -> [&str; 2] {
    let shared = |pairs: &mut dyn Iterator<Item = (char, char)>| {
        pairs.take_while(|(a, b)| a == b).map(|it| it.0.len_utf8()).sum()
    };
    let start: usize = shared(&mut one.chars().zip(other.chars()));
    let end: usize = shared(&mut one[start..].chars().rev().zip(other[start..].chars().rev()));
    let left = [one, other].map(|word| &word[start..word.len() - end]);
    if left.iter().all(|it| it.chars().nth(MOST_LETTERS_NAMED).is_none()) { left } else { ["", ""] }
}

/// A number is one word, with its sign and its point.
fn is_in_word(letter: char) -> bool {
    !letter.is_whitespace()
        && (!letter.is_ascii() || letter.is_ascii_alphanumeric() || "-._".contains(letter))
}

fn words(mut text: &str) -> Vec<&str> {
    let next = || {
        let first = text.chars().next()?;
        let length = (text.len() - text.trim_start_matches(is_in_word).len()).max(first.len_utf8());
        let word;
        (word, text) = text.split_at(length);
        Some(word)
    };
    std::iter::from_fn(next).collect()
}

/// After a first letter, `escape_debug` leaves whatever is printable, accents included.
fn is_visible(letter: char) -> bool {
    matches!(letter, ' '..='~') || letter != '⟨' && format!("a{letter}").escape_debug().count() == 2
}

fn code_of(letter: char) -> Markup {
    html! { bdi.code { (format!("⟨U+{:04X}⟩", u32::from(letter))) } }
}

/// A letter that is invisible, or would reorder its line, shows as its code. Where the text `is_in_question`, so does a
/// space that is not alone between words, and a joiner, which some scripts spell with.
fn plain(text: &str, is_in_question: bool) -> Markup {
    let is_coded = |&(at, letter): &(usize, char)| match letter {
        ' ' => is_in_question && (at == 0 || at + 1 == text.len() || text[..at].ends_with(' ')),
        '\u{200c}' | '\u{200d}' => is_in_question,
        _ => !is_visible(letter),
    };
    let coded = text.char_indices().filter(is_coded).collect_vec();
    let starts = std::iter::once(0).chain(coded.iter().map(|(at, it)| at + it.len_utf8())).collect_vec();
    html! {
        @for (&(at, letter), &start) in coded.iter().zip(&starts) { (text[start..at]) (code_of(letter)) }
        (text[starts[coded.len()]..])
    }
}

/// The start of a text that has no rival.
pub fn alone(text: &str, room: Room) -> Markup {
    Marked { text, ..Marked::default() }.show(room)
}

/// All of a key. What is not text shows as its bytes.
pub fn key(bytes: &[u8]) -> Markup {
    html! {
        @if bytes.is_empty() { i { "the empty key" } } @else {
            code.value dir="auto" {
                @for chunk in bytes.utf8_chunks() {
                    (plain(chunk.valid(), true))
                    @for byte in chunk.invalid() { bdi.code { (format!("⟨{byte:02X}⟩")) } }
                }
            }
        }
    }
}

/// The size of `value`, its first bytes in hexadecimal, and those from where it parts from each rival.
pub fn binary(value: &[u8], rivals: &[&[u8]]) -> Markup {
    let from = |at: usize| hex::encode(&value[at..value.len().min(at + BINARY_BYTES)]);
    let partings = rivals.iter().map(|rival| value.iter().zip(*rival).take_while(|(a, b)| a == b).count());
    html! {
        i { (bytes(value.len() as u64)) " of binary, from " } code { (from(0)) }
        @for at in partings.filter(|at| (BINARY_BYTES..value.len()).contains(at)).sorted().dedup() {
            i { ", and at byte " (number(at as u64)) ": " } code { mark { (from(at)) } }
        }
    }
}

#[test]
fn all_that_is_not_marked_is_common_to_both_texts() {
    let deadline = Instant::now() + std::time::Duration::from_secs(3600);
    let pieces = ["", "a", "ab", " ", ",", "é", "è", "1.5"];
    let texts = std::iter::repeat_n(pieces, 3).multi_cartesian_product().map(|it| it.concat()).unique();
    for (one, other) in texts.collect_vec().iter().tuple_combinations() {
        let both = Marked::rivals([&one[..], other], deadline);
        let unmarked = |it: &Marked| {
            let is_unmarked = |(at, _): &(usize, char)| !it.marks.iter().any(|mark| mark.contains(at));
            String::from_iter(it.text.char_indices().filter(is_unmarked).map(|it| it.1))
        };
        assert_eq!(unmarked(&both[0]), unmarked(&both[1]), "{one:?} and {other:?}");
        assert_ne!(both[0].show(Room::BRIEF).0, both[1].show(Room::BRIEF).0);
    }
}
