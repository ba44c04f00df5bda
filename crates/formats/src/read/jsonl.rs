//! JSON Lines: Larch's own rows, or any objects with a key field.

use std::borrow::Cow;
use std::io::Read;
use std::mem::take;

use base64::prelude::{BASE64_STANDARD, Engine};
use larch_tree::{MAX_KEY, MAX_VALUE};
use memchr::{memchr_iter, memmem, memrchr};
use serde::Deserialize;

use super::text::NOT_UTF8;
use super::{Intake, Parsed, check_is_whole, records};
use crate::format::line_ending;
use crate::json::{self, Text};
use crate::key::KeyPattern;
use crate::marks::PROVISIONAL;
use crate::pipeline::{PIECE_BYTES, convert};
use crate::spelling::sheet::Guards;
use crate::{Error, Marks, Result, STAMP, Stamp};

/// The longest row that can be valid: every byte of it spelled as `\u0000`.
const MAX_LINE: usize = 6 * (MAX_KEY + MAX_VALUE) + 1024;

/// The longest without escapes: all of it in base64.
const MAX_PLAIN_LINE: usize = (MAX_KEY + MAX_VALUE) / 3 * 4 + 1024;

const SHAPE: &str = r#"A row is {"key": "...", "value": "..."} or {"key": "...", "delete": true}, on one line. For other records, name their id field with --key"#;

pub(super) fn read(
    head: &[u8],
    input: impl Read,
    key_field: Option<&KeyPattern>,
    intake: &mut Intake,
) -> Result<()> {
    let mut pieces = Pieces { input, ending: line_ending(head), rest: Vec::new(), line: 1 };
    let mut has_guards = None;
    let next = || {
        Ok(pieces.next()?.map(|(piece, size)| {
            let rows = piece.text.split(|&byte| byte == b'\n');
            let has_guards = *has_guards.get_or_insert_with(|| records::are_from_a_table(rows));
            ((piece, has_guards), size)
        }))
    };
    convert(next, |(piece, has_guards)| parse(&piece, key_field, has_guards), |parsed| intake.add(parsed))
}

/// Whole lines.
struct Piece {
    first_line: u64,
    text: Vec<u8>,
}

struct Pieces<R> {
    input: R,
    ending: u8,
    /// The start of the next line.
    rest: Vec<u8>,
    line: u64,
}

impl<R: Read> Pieces<R> {
    fn next(&mut self) -> Result<Option<(Piece, usize)>> {
        let mut text = take(&mut self.rest);
        let mut allowed = MAX_PLAIN_LINE + 5 * text.len();
        loop {
            let searched = text.len();
            text.reserve(PIECE_BYTES);
            let added = self.input.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut text)?;
            if self.ending == b'\r' {
                text[searched..].iter_mut().filter(|byte| **byte == b'\r').for_each(|byte| *byte = b'\n');
            }
            if added < PIECE_BYTES {
                break;
            }
            if let Some(at) = memrchr(b'\n', &text[searched..]) {
                self.rest = text.split_off(searched + at + 1);
                break;
            }
            if !text[..PIECE_BYTES].trim_ascii_start().starts_with(b"{") {
                return Err(Error::row(self.line, format!("this is not a JSON object. {SHAPE}")));
            }
            allowed += 5 * memchr_iter(b'\\', &text[searched..]).count();
            if text.len() > allowed.min(MAX_LINE) {
                return Err(refusal(
                    self.line,
                    &text,
                    "the line is too long: a value can have 64 MiB at most",
                ));
            }
        }
        let (first_line, size) = (self.line, text.len());
        self.line += memchr_iter(b'\n', &text).count() as u64;
        Ok((size > 0).then_some((Piece { first_line, text }, size)))
    }
}

fn parse(piece: &Piece, key_field: Option<&KeyPattern>, has_guards: bool) -> Result<Parsed> {
    let mut parsed = Parsed::with_capacity(piece.text.len());
    let text = str::from_utf8(&piece.text).map_err(|error| {
        let line = piece.first_line + memchr_iter(b'\n', &piece.text[..error.valid_up_to()]).count() as u64;
        Error::row(line, NOT_UTF8)
    })?;
    for (line, text) in (piece.first_line..).zip(text.split('\n')) {
        // Files that were joined end to end have byte order marks in the middle.
        let text = text.trim_start_matches('\u{feff}').trim_ascii();
        let added = match key_field {
            _ if text.is_empty() => Ok(()),
            Some(_) => records::add(&mut parsed, line, text.as_bytes(), key_field, None, has_guards),
            None => add_row(&mut parsed, line, text, has_guards),
        };
        added.map_err(|problem| refusal(line, text.as_bytes(), &problem))?;
    }
    Ok(parsed)
}

/// The start of a file does not show its line endings if they change later, or its first row is very long.
fn refusal(line: u64, text: &[u8], problem: &str) -> Error {
    let is_several = memmem::find(text, b"}\r{").is_some();
    Error::row(
        line,
        if is_several { "rows here end in CR alone; end every line of the file in LF" } else { problem },
    )
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Row<'a> {
    #[serde(borrow)]
    key: Option<Text<'a>>,
    key_base64: Option<Text<'a>>,
    value: Option<Text<'a>>,
    value_base64: Option<Text<'a>>,
    delete: Option<bool>,
    /// An export's mark on a provisional value.
    conflict: Option<bool>,
    /// The same, on a guess.
    provisional: Option<bool>,
    larch_base: Option<Text<'a>>,
}

fn add_row(parsed: &mut Parsed, line: u64, text: &str, has_guards: bool) -> Result<(), String> {
    if !text.starts_with('{') {
        return Err(format!("this is not a JSON object. {SHAPE}"));
    }
    let row: Row = serde_json::from_str(text)
        .map_err(|error| format!("{} at column {}. {SHAPE}", json::problem(&error), error.column()))?;
    let stamp = Stamp::in_cell(row.larch_base.as_ref().map_or("", |Text(text)| text))?;
    check_is_whole(stamp)?;
    let guards = stamp
        .map_or(if has_guards { Guards::Exported } else { Guards::None }, |it| Guards::of(it.export.format));
    let key = bytes("key", &row.key, &row.key_base64, guards)?
        .ok_or_else(|| format!("there is no key. {SHAPE}"))?;
    let value = bytes("value", &row.value, &row.value_base64, guards)?;
    if row.larch_base.is_some() {
        parsed.note_columns([STAMP].into_iter());
    }
    if row.conflict.or(row.provisional) == Some(true) {
        parsed.note_columns([PROVISIONAL].into_iter());
    }
    let mut marks = Marks::with(stamp);
    if row.value.as_ref().is_some_and(|Text(text)| guards.take_off(text).len() < text.len()) {
        marks.note_guard(0);
    }
    match (&value, row.delete == Some(true)) {
        (Some(_), true) => Err(format!("there is both a value and \"delete\". {SHAPE}")),
        (None, false) => Err(format!("there is neither a value nor \"delete\". {SHAPE}")),
        _ => parsed.add(line, &key, value.as_deref(), &marks),
    }
}

fn bytes<'a>(
    name: &str,
    text: &'a Option<Text>,
    base64: &Option<Text>,
    guards: Guards,
) -> Result<Option<Cow<'a, [u8]>>, String> {
    match (text, base64) {
        (None, None) => Ok(None),
        (Some(Text(text)), None) => Ok(Some(guards.take_off(text).as_bytes().into())),
        (None, Some(Text(encoded))) => match BASE64_STANDARD.decode(encoded.as_bytes()) {
            Ok(decoded) => Ok(Some(decoded.into())),
            Err(error) => Err(format!("{name}_base64 is not padded, standard base64: {error}")),
        },
        (Some(_), Some(_)) => Err(format!("there is both {name} and {name}_base64; keep one")),
    }
}
