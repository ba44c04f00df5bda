//! CSV as spreadsheets save it. Each row becomes a JSON object of strings.

use std::io::{BufReader, Read};

use itertools::Itertools;

use super::header::{Header, declared_delimiter, name};
use super::table::{Rows, Table};
use super::text::NOT_UTF8;
use super::{Intake, Parsed, Totals, check_is_record, check_is_whole, units};
use crate::error::excerpt;
use crate::json::write_string;
use crate::key::{KeyPattern, with_line_feeds};
use crate::marks::mark_named;
use crate::pipeline::{PIECE_BYTES, convert};
use crate::spelling::date::Orders;
use crate::spelling::number;
use crate::spelling::sheet::Guards;
use crate::{Error, Marks, Result, Stamp};

const MISQUOTED: &str = "a cell starts with a quote, but goes on after the quote that closes it. If the first \
    quote is a stray one, remove it. If it is part of the text, put quotes around the cell and double those inside";
const OTHER_HEADER: &str = "this looks like the header of a second table, with other columns or another order. \
    Import each table by itself, or give them the same columns";
/// The bytes of spaces or of a byte order mark that a header's name may have around it.
const MOST_PADDING: usize = 4;

pub(super) fn read(
    head: &[u8],
    input: impl Read,
    key: Option<&KeyPattern>,
    totals: Option<Totals>,
    intake: &mut Intake,
) -> Result<()> {
    if head.trim_ascii().is_empty() {
        return Ok(());
    }
    let header = Header::find(head, key)?;
    refuse_rows_above(head, &header)?;
    if header.line > 1 + u64::from(declared_delimiter(head).is_some()) {
        intake.notes.push(format!("the header is on line {}; the lines above it were left out", header.line));
    }
    let short_width = short_width(head, &header);
    let (present, omitted) = header.names.split_at(short_width.unwrap_or(header.names.len()));
    if !omitted.is_empty() {
        intake.notes.push(format!("no row has a cell for {omitted:?}, so only new records get an empty one"));
    }
    intake.columns.extend(present.iter().filter(|name| !name.is_empty()).cloned());
    if key.is_some() {
        intake.layout.columns = header.names.iter().filter(|name| is_stored(name)).cloned().collect();
    }
    let mut columns = Columns::of(header, key, totals)?;
    columns.short_width = short_width;
    if key.is_some() && totals != Some(Totals::Keep) {
        columns.units = units::find(head, &columns.header);
    }
    match columns.units {
        Some(line) if totals.is_none() => return Err(Error::row(line, units::REFUSAL)),
        Some(line) => intake.notes.push(format!("line {line}, a row of units, was left out")),
        None => {}
    }
    let mut table = Table::new(BufReader::with_capacity(PIECE_BYTES, input), columns.header.delimiter);
    let piece = || {
        let mut rows = Rows::default();
        while columns.stored_bytes(&rows) < PIECE_BYTES && table.read_row(&mut rows)? {}
        let size = columns.stored_bytes(&rows);
        Ok((size > 0).then_some((rows, size)))
    };
    convert(piece, |rows| columns.parse(&rows), |parsed| intake.add(parsed))
}

/// Sorting a sheet can move its header down among the rows, which must not pass for titles.
fn refuse_rows_above(head: &[u8], header: &Header) -> Result<()> {
    let (mut table, mut rows) = (Table::new(head, header.delimiter), Rows::default());
    while (rows.len() as u64) < header.line && table.read_row(&mut rows).unwrap_or(false) {}
    let width = full_width(header);
    let is_record = |cells: &[&[u8]]| {
        let stamp = header.stamp.and_then(|column| Stamp::parse(cells.get(column)?.trim_ascii()));
        stamp.is_some()
            || (width > 2 && cells.iter().take_while(|it| !it.trim_ascii().is_empty()).count() >= width)
    };
    match rows.iter().find(|(line, cells)| *line < header.line && is_record(cells)) {
        Some((line, _)) => Err(Error::row(
            line,
            format!(
                "this looks like a record, but the header is on line {}; move the header to the top, or remove this line",
                header.line
            ),
        )),
        None => Ok(()),
    }
}

/// Form servers such as ODK's name last columns that no row has a cell for. A file that was cut short, or whose rows
/// have another delimiter, must not pass for such a one.
fn short_width(head: &[u8], header: &Header) -> Option<usize> {
    let whole_lines = &head[..=memchr::memrchr2(b'\r', b'\n', head)?];
    let (mut table, mut rows) = (Table::new(whole_lines, header.delimiter), Rows::default());
    while table.read_row(&mut rows).unwrap_or(false) {}
    let is_blank = |cells: &[&[u8]]| cells.iter().all(|cell| cell.trim_ascii().is_empty());
    let body = rows.iter().filter(|(line, cells)| *line > header.line && !is_blank(cells));
    let width = body.map(|(_, cells)| cells.len()).all_equal_value().ok()?;
    let has_key = header.key.iter().flatten().all(|&column| column < width);
    (has_key && (width + 1..2 * width).contains(&full_width(header))).then_some(width)
}

/// A row may stop before the columns that are not stored.
fn full_width(header: &Header) -> usize {
    header.names.iter().rposition(|name| is_stored(name)).map_or(0, |last| last + 1)
}

/// What spreadsheets, and the people who use them, call a row of sums.
fn names_totals(id: &str) -> bool {
    const WORDS: [&str; 8] =
        ["total", "totals", "grand total", "subtotal", "sum", "summe", "gesamt", "totaal"];
    let word = id.trim_end_matches([':', ' ']);
    WORDS.iter().any(|known| word.eq_ignore_ascii_case(known))
}

fn is_stored(name: &str) -> bool {
    !name.is_empty() && mark_named(name).is_none()
}

struct Columns<'a> {
    header: Header,
    /// With none, the columns are just `key` and `value`, and are taken as they are.
    pattern: Option<&'a KeyPattern>,
    key: Vec<usize>,
    /// The named columns in order of name, each with the JSON text that precedes its value.
    members: Vec<(usize, Vec<u8>)>,
    /// How many bytes the names add to each row.
    overhead: usize,
    totals: Option<Totals>,
    /// The line of a row of units, to be left out.
    units: Option<u64>,
    /// How many cells each row has, if they all omit the last columns.
    short_width: Option<usize>,
}

impl<'a> Columns<'a> {
    fn of(header: Header, pattern: Option<&'a KeyPattern>, totals: Option<Totals>) -> Result<Columns<'a>> {
        let mut named: Vec<_> = header.names.iter().zip(0..).filter(|(name, _)| is_stored(name)).collect();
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
        Ok(Columns {
            key: header.key.clone().unwrap_or_default(),
            header,
            pattern,
            members,
            overhead,
            totals,
            units: None,
            short_width: None,
        })
    }

    fn stored_bytes(&self, rows: &Rows) -> usize {
        rows.bytes() + rows.len() * self.overhead
    }

    fn parse(&self, rows: &Rows) -> Result<Parsed> {
        let mut parsed = Parsed::with_capacity(self.stored_bytes(rows));
        let (mut value, mut orders) = (Vec::new(), vec![Orders::default(); self.header.names.len()]);
        for (line, cells) in
            rows.iter().filter(|(line, _)| *line > self.header.line && Some(*line) != self.units)
        {
            orders.iter_mut().zip(&cells).for_each(|(orders, cell)| orders.learn(cell));
            if rows.misquoted.contains(&line) {
                return Err(Error::row(line, MISQUOTED));
            }
            self.add(&mut parsed, line, &cells, &mut value).map_err(|problem| Error::row(line, problem))?;
        }
        let shown = self.header.names.iter().zip(orders).filter(|(_, orders)| *orders != Orders::default());
        parsed.date_orders = shown.map(|(name, orders)| (name.clone(), orders)).collect();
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
        let (Header { names, guards, stamp: stamp_column, .. }, width) = (&self.header, cells.len());
        // Files that were joined end to end repeat their header.
        let is_header =
            |cells: &[&str]| cells.iter().zip(names).all(|(a, b)| name(a.as_bytes(), *guards) == *b);
        let may_be_header = (self.pattern.is_some() || stamp_column.is_some())
            && cells.get(self.key[0]).is_some_and(|id| id.trim().ends_with(&names[self.key[0]]));
        if may_be_header && is_header(&cells) {
            return Ok(());
        }
        let stamp = Stamp::in_cell(stamp_column.and_then(|column| cells.get(column)).unwrap_or(&""));
        if self.pattern.is_some() && !matches!(stamp, Ok(Some(_))) && self.is_another_header(&cells) {
            return Err(OTHER_HEADER.into());
        }
        let stamp = stamp?;
        // DOS programs end a file with Ctrl-Z.
        let is_blank =
            |column: usize| Some(column) == *stamp_column || matches!(cells[column].trim(), "" | "\x1a");
        if (0..width).all(is_blank) && !stamp.is_some_and(|stamp| stamp.is_for(cells[0].as_bytes())) {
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
        cells.resize(width.max(names.len()), "");
        let (mut marks, guards) =
            (Marks::with(stamp), stamp.map_or(*guards, |it| Guards::of(it.export.format)));
        let Some(pattern) = self.pattern else {
            check_is_whole(stamp)?;
            let [key, value] = [0, 1].map(|at| cells[self.key[at]]);
            let exported = number::parse(value).map(|it| it.to_string()).filter(|it| it != value);
            if let Some(exported) =
                exported.filter(|it| stamp.is_some_and(|stamp| stamp.is_of(it.as_bytes())))
            {
                return Err(format!(
                    "{:?} was exported as {exported}, and the file has {}, as a program may write it. Put the exported \
                     text back, or an apostrophe before the new one",
                    key, value
                ));
            }
            if guards.take_off(value).len() < value.len() {
                marks.note_guard(0);
            }
            let [key, value] = [key, value].map(|cell| guards.take_off(cell).as_bytes());
            return parsed.add(line, key, Some(value), &marks);
        };
        check_is_record(stamp, names.iter().map(|name| &name[..]))?;
        let ids = self.key.iter().map(|&column| guards.take_off(cells[column]).into());
        let Some(key) = pattern.key_of(ids.collect(), stamp) else {
            parsed.missing.push(line);
            return Ok(());
        };
        let id = cells[self.key[0]].trim();
        let is_exported = || stamp.is_some_and(|stamp| stamp.is_for(key.as_bytes()));
        if self.totals != Some(Totals::Keep) && names_totals(id) && !is_exported() {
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
        value.extend(self.members.is_empty().then_some(b'{'));
        for (field, (column, before)) in self.members.iter().enumerate() {
            value.extend_from_slice(before);
            let text = guards.take_off(cells[*column]);
            if text.len() < cells[*column].len() {
                marks.note_guard(field);
            }
            match text {
                cell if memchr::memchr2(b'\r', b'\n', cell.as_bytes()).is_some() => {
                    let cell = with_line_feeds(cell);
                    if parsed.note.is_none() && self.looks_like_rows(&cell, id) {
                        parsed.note = Some(format!(
                            "line {line} has a quoted cell that looks like several rows; is its quote a stray one?"
                        ));
                    }
                    write_string(value, &cell);
                }
                cell => write_string(value, cell),
            }
        }
        value.push(b'}');
        parsed.add_record(line, &key, value, &marks)
    }

    /// Whether the row names the key's column, and at least half of its cells name some column.
    fn is_another_header(&self, cells: &[&str]) -> bool {
        let names = &self.header.names;
        let is =
            |cell: &str, name: &str| cell.trim_start_matches('\u{feff}').trim().eq_ignore_ascii_case(name);
        let id = &names[self.key[0]];
        if !cells.iter().any(|cell| cell.len() <= id.len() + MOST_PADDING && is(cell, id)) {
            return false;
        }
        let filled = cells.iter().filter(|cell| !cell.trim().is_empty());
        let named = names.iter().filter(|name| filled.clone().any(|cell| is(cell, name))).count();
        named > 1 && 2 * named >= filled.count()
    }

    /// Two stray quotes can also make a table that is well formed.
    fn looks_like_rows(&self, cell: &str, id: &str) -> bool {
        let is_digit = |text: &str| text.starts_with(|first: char| first.is_ascii_digit());
        let (delimiter, mut lines) = (self.header.delimiter as char, cell.lines().skip(1).peekable());
        lines.peek().is_some()
            && lines.all(|line| {
                line.contains(delimiter)
                    && line.split(delimiter).nth(self.key[0]).is_some_and(|it| is_digit(it) == is_digit(id))
            })
    }

    fn check_shape(&self, cells: &[&str]) -> Result<(), String> {
        let names = &self.header.names;
        let (width, found) = (full_width(&self.header), cells.len());
        if let Some(short) = self.short_width.filter(|short| found > *short) {
            return Err(format!(
                "the header has {width} columns and this row has {found}, but the rows above it have {short}; complete those"
            ));
        }
        if found < self.short_width.unwrap_or(width) {
            let start = excerpt(cells[0].as_bytes());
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
