//! Finds a table's header, and with it the delimiter.

use std::cmp::Reverse;

use super::no_such_field;
use super::table::{Rows, Table};
use super::text::NOT_UTF8;
use crate::key::{KeyPattern, column_name};
use crate::marks::mark_named;
use crate::spelling::sheet::Guards;
use crate::{Error, Format, Result, STAMP, Stamp};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// How far down the header may be, under titles and notes.
const MAX_TITLE_ROWS: usize = 20;

/// Excel's way of naming the delimiter, on the first line.
pub(super) fn declared_delimiter(head: &[u8]) -> Option<u8> {
    let line = head.strip_prefix(b"\"").unwrap_or(head);
    line.get(..4)?.eq_ignore_ascii_case(b"sep=").then(|| line.get(4).copied())?
}

pub(super) struct Header {
    pub delimiter: u8,
    pub line: u64,
    pub names: Vec<String>,
    /// The columns of the key's fields, or else of `key` and `value`. A row that lacks one is no header.
    pub key: Option<Vec<usize>>,
    /// A space follows every delimiter, and is no part of the next cell.
    pub is_spaced: bool,
    /// The column of stamps.
    pub stamp: Option<usize>,
    pub guards: Guards,
}

impl Header {
    /// The header is the first row that names the key field, and the delimiter is the one that shows it.
    pub fn find(head: &[u8], pattern: Option<&KeyPattern>) -> Result<Header> {
        let declared = declared_delimiter(head);
        let mut candidates = Vec::new();
        for &delimiter in if declared.is_some() { declared.as_slice() } else { &DELIMITERS } {
            let (mut table, mut rows) = (Table::new(head, delimiter), Rows::default());
            (0..=MAX_TITLE_ROWS).take_while(|_| table.read_row(&mut rows).unwrap_or(false)).for_each(drop);
            candidates.extend(rows.iter().skip(declared.iter().count()).map(|(line, cells)| {
                let stamp =
                    cells.iter().position(|cell| mark_named(&name(cell, Guards::None)) == Some(STAMP));
                let guards =
                    stamp.map_or(Guards::Unknown, |column| Guards::of(exported_as(head, delimiter, column)));
                let names: Vec<_> = cells.iter().map(|cell| name(cell, guards)).collect();
                let column = |field: &str| names.iter().position(|name| *name == column_name(field));
                let stored = names.iter().filter(|name| !name.is_empty() && mark_named(name).is_none());
                let key = match pattern {
                    Some(key) => key.fields().map(column).collect(),
                    None => (stored.count() == 2)
                        .then(|| ["key", "value"].map(column).into_iter().collect())
                        .flatten(),
                };
                let is_spaced = cells.len() > 1 && cells[1..].iter().all(|cell| cell.starts_with(b" "));
                Header { delimiter, line, key, names, is_spaced, stamp, guards }
            }));
        }
        let width = |header: &Header| header.names.iter().filter(|name| !name.is_empty()).count();
        candidates.sort_by_key(|header| match header.key {
            Some(_) => (false, header.line, Reverse(width(header))),
            None => (true, if width(header) > 1 { header.line } else { u64::MAX }, Reverse(width(header))),
        });
        match candidates.into_iter().next() {
            Some(header) if header.names.iter().any(|name| name.contains('\u{fffd}')) => {
                Err(Error::row(header.line, NOT_UTF8))
            }
            Some(header) if header.key.is_some() => Ok(header),
            other => Err(no_such_field(pattern, &other.map(|header| header.names).unwrap_or_default())),
        }
    }
}

/// The format that the first stamp in `column` names. The table may have been converted from it.
fn exported_as(head: &[u8], delimiter: u8, column: usize) -> Format {
    let (mut table, mut rows) = (Table::new(head, delimiter), Rows::default());
    while table.read_row(&mut rows).unwrap_or(false) {}
    let first = rows.iter().find_map(|(_, cells)| Stamp::parse(cells.get(column)?.trim_ascii()));
    first.map_or(Format::Csv, |stamp| stamp.export.format)
}

pub(super) fn name(cell: &[u8], guards: Guards) -> String {
    column_name(guards.take_off(String::from_utf8_lossy(cell).trim_start_matches('\u{feff}'))).into()
}
