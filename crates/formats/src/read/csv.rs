//! CSV as spreadsheets save it. Each row becomes a JSON object of strings.

use std::cmp::Reverse;
use std::io::{BufReader, Read};

use super::table::{Rows, Table};
use super::text::NOT_UTF8;
use super::{Intake, Parsed, Totals, no_such_field};
use crate::error::excerpt;
use crate::json::write_string;
use crate::pipeline::{PIECE_BYTES, convert};
use crate::{Error, Result};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// How far down the header may be, under titles and notes.
const MAX_TITLE_ROWS: usize = 20;

pub(super) fn read(
    head: &[u8],
    input: impl Read,
    key_field: Option<&str>,
    totals: Option<Totals>,
    intake: &mut Intake,
) -> Result<()> {
    if head.trim_ascii().is_empty() {
        return Ok(());
    }
    let header = Header::find(head, key_field)?;
    if header.line > 1 + u64::from(declared_delimiter(head).is_some()) {
        intake.notes.push(format!("the header is on line {}; the lines above it were left out", header.line));
    }
    let columns = Columns::of(header, key_field.is_none(), totals)?;
    let mut table = Table::new(BufReader::with_capacity(PIECE_BYTES, input), columns.header.delimiter);
    let piece = || {
        let mut rows = Rows::default();
        while columns.stored_bytes(&rows) < PIECE_BYTES && table.read_row(&mut rows)? {}
        let size = columns.stored_bytes(&rows);
        Ok((size > 0).then_some((rows, size)))
    };
    convert(piece, |rows| columns.parse(&rows), |parsed| intake.add(parsed))
}

/// Excel's way of naming the delimiter, on the first line.
fn declared_delimiter(head: &[u8]) -> Option<u8> {
    let line = head.strip_prefix(b"\"").unwrap_or(head);
    line.get(..4)?.eq_ignore_ascii_case(b"sep=").then(|| line.get(4).copied())?
}

struct Header {
    delimiter: u8,
    line: u64,
    names: Vec<String>,
    key: Option<usize>,
    /// A space follows every delimiter, and is no part of the next cell.
    is_spaced: bool,
}

impl Header {
    /// The header is the first row that names the key field, and the delimiter is the one that shows it.
    fn find(head: &[u8], key_field: Option<&str>) -> Result<Header> {
        let declared = declared_delimiter(head);
        let mut candidates = Vec::new();
        for &delimiter in if declared.is_some() { declared.as_slice() } else { &DELIMITERS } {
            let (mut table, mut rows) = (Table::new(head, delimiter), Rows::default());
            (0..=MAX_TITLE_ROWS).take_while(|_| table.read_row(&mut rows).unwrap_or(false)).for_each(drop);
            candidates.extend(rows.iter().skip(declared.iter().count()).map(|(line, cells)| {
                let names: Vec<_> = cells.iter().map(|cell| name(cell)).collect();
                let key = names.iter().position(|name| name == key_field.map_or("key", str::trim));
                let is_usable = key_field.is_some() || names == ["key", "value"];
                let is_spaced = cells.len() > 1 && cells[1..].iter().all(|cell| cell.starts_with(b" "));
                Header { delimiter, line, key: key.filter(|_| is_usable), names, is_spaced }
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
            other => Err(no_such_field(key_field, &other.map(|header| header.names).unwrap_or_default())),
        }
    }
}

fn name(cell: &[u8]) -> String {
    String::from_utf8_lossy(cell).trim_start_matches('\u{feff}').trim().replace("\r\n", "\n")
}

/// What spreadsheets, and the people who use them, call a row of sums.
fn names_totals(id: &str) -> bool {
    const WORDS: [&str; 8] =
        ["total", "totals", "grand total", "subtotal", "sum", "summe", "gesamt", "totaal"];
    let word = id.trim_end_matches([':', ' ']);
    WORDS.iter().any(|known| word.eq_ignore_ascii_case(known))
}

struct Columns {
    header: Header,
    key: usize,
    /// The named columns in order of name, each with the JSON text that precedes its value.
    members: Vec<(usize, Vec<u8>)>,
    /// How many bytes the names add to each row.
    overhead: usize,
    /// The columns are just `key` and `value`, and are taken as they are.
    is_plain: bool,
    totals: Option<Totals>,
}

impl Columns {
    fn of(header: Header, is_plain: bool, totals: Option<Totals>) -> Result<Columns> {
        let mut named: Vec<_> = header.names.iter().zip(0..).filter(|(name, _)| !name.is_empty()).collect();
        named.sort();
        if let Some([(name, a), (_, b)]) = named.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            let problem = format!("columns {} and {} are both named {name:?}; rename one", a + 1, b + 1);
            return Err(Error::row(header.line, problem));
        }
        let member = |(position, (name, column)): (usize, (&String, usize))| {
            let mut text = vec![if position == 0 { b'{' } else { b',' }];
            write_string(&mut text, name);
            text.push(b':');
            (column, text)
        };
        let members: Vec<_> = named.into_iter().enumerate().map(member).collect();
        let overhead = members.iter().map(|(_, text)| text.len()).sum();
        Ok(Columns { key: header.key.unwrap_or_default(), header, members, overhead, is_plain, totals })
    }

    fn stored_bytes(&self, rows: &Rows) -> usize {
        rows.bytes() + rows.len() * self.overhead
    }

    fn parse(&self, rows: &Rows) -> Result<Parsed> {
        let mut parsed = Parsed::with_capacity(self.stored_bytes(rows));
        let mut value = Vec::new();
        for (line, cells) in rows.iter().filter(|(line, _)| *line > self.header.line) {
            self.add(&mut parsed, line, &cells, &mut value).map_err(|problem| Error::row(line, problem))?;
        }
        Ok(parsed)
    }

    fn add(
        &self,
        parsed: &mut Parsed,
        line: u64,
        cells: &[&[u8]],
        value: &mut Vec<u8>,
    ) -> Result<(), String> {
        let mut cells: Vec<&str> =
            cells.iter().map(|cell| str::from_utf8(cell)).collect::<Result<_, _>>().map_err(|_| NOT_UTF8)?;
        // DOS programs end a file with Ctrl-Z.
        if cells.iter().all(|cell| matches!(cell.trim(), "" | "\x1a")) {
            return Ok(());
        }
        for cell in cells.iter_mut().skip(1).filter(|_| self.header.is_spaced) {
            if cell.starts_with(" \"") {
                return Err(
                    "a space comes before an opening quote; remove the spaces after the delimiters".into()
                );
            }
            *cell = cell.strip_prefix(' ').unwrap_or(cell);
        }
        self.check_shape(&cells)?;
        if self.is_plain {
            return parsed
                .chunk
                .push(line, cells[0].as_bytes(), Some(cells[1].as_bytes()))
                .map_err(|e| e.to_string());
        }
        let id = cells[self.key].trim();
        if id.is_empty() {
            parsed.missing.push(line);
            return Ok(());
        }
        // Files that were joined end to end repeat their header.
        let names = &self.header.names;
        if id.ends_with(&names[self.key]) && cells.iter().zip(names).all(|(a, b)| name(a.as_bytes()) == *b) {
            return Ok(());
        }
        if self.totals != Some(Totals::Keep) && names_totals(id) {
            if self.totals.is_none() {
                return Err(format!(
                    "{id:?} looks like a row of totals. Leave it out with --totals skip, or import it as a \
                     record with --totals keep"
                ));
            }
            parsed.note = Some(format!("line {line}, a row of totals, was left out"));
            return Ok(());
        }
        value.clear();
        for (column, before) in &self.members {
            value.extend_from_slice(before);
            match cells[*column] {
                cell if cell.contains('\r') => {
                    write_string(value, &cell.replace("\r\n", "\n").replace('\r', "\n"))
                }
                cell => write_string(value, cell),
            }
        }
        value.push(b'}');
        parsed.chunk.push(line, id.as_bytes(), Some(value)).map_err(|error| error.to_string())
    }

    fn check_shape(&self, cells: &[&str]) -> Result<(), String> {
        let names = &self.header.names;
        let width = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        if cells.len() < width {
            let (found, start) = (cells.len(), excerpt(cells[0].as_bytes()));
            return Err(format!(
                "the header has {width} columns, but the row that starts {start:?} has {found}; complete it or remove it"
            ));
        }
        let is_unnamed = |column: usize| names.get(column).is_none_or(String::is_empty);
        match cells.iter().enumerate().find(|&(column, cell)| is_unnamed(column) && !cell.trim().is_empty()) {
            Some((column, cell)) => Err(format!(
                "{:?} is in column {}, which has no name in the header. Name the column, or put quotes \
                 around any cell that contains {:?}",
                excerpt(cell.as_bytes()),
                column + 1,
                self.header.delimiter as char
            )),
            None => Ok(()),
        }
    }
}
