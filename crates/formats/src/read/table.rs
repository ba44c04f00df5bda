//! Splits delimited text into rows of cells, knowing the line on which each row starts.

use std::io::BufRead;

use csv_core::ReadRecordResult;
use larch_tree::MAX_VALUE;

use crate::{Error, Result};

/// Four times what a spreadsheet can hold.
const MAX_COLUMNS: usize = 1 << 16;

/// Rows of unquoted cells, end to end.
#[derive(Default)]
pub(super) struct Rows {
    text: Vec<u8>,
    /// Where each cell ends, counted from the start of its row.
    ends: Vec<usize>,
    /// For each row: its line, and where it starts in `text` and in `ends`.
    starts: Vec<(u64, usize, usize)>,
    /// The lines of the rows in which a quoted cell goes on after its closing quote.
    pub misquoted: Vec<u64>,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.starts.len()
    }

    pub fn bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.ends[..]) + size_of_val(&self.starts[..])
    }

    /// Each row's line and cells.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Vec<&[u8]>)> {
        self.starts.iter().enumerate().map(|(index, &(line, text, first))| {
            let last = self.starts.get(index + 1).map_or(self.ends.len(), |next| next.2);
            let mut start = 0;
            let cell = |&end| &self.text[text..][std::mem::replace(&mut start, end)..end];
            (line, self.ends[first..last].iter().map(cell).collect())
        })
    }
}

pub(super) struct Table<R> {
    input: R,
    parser: csv_core::Reader,
    delimiter: u8,
    /// The row as the file has it, if it spans several reads.
    raw: Vec<u8>,
    line: u64,
    after_return: bool,
    text: Vec<u8>,
    ends: Vec<usize>,
}

impl<R: BufRead> Table<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        let parser = csv_core::ReaderBuilder::new().delimiter(delimiter).build();
        Table {
            input,
            parser,
            delimiter,
            raw: Vec::new(),
            line: 1,
            after_return: false,
            text: vec![0; 4096],
            ends: vec![0; MAX_COLUMNS],
        }
    }

    /// Appends the next row to `rows`, or returns false at the end.
    pub fn read_row(&mut self, rows: &mut Rows) -> Result<bool> {
        if !self.skip_line_ends()? {
            return Ok(false);
        }
        let (line, mut length, mut cells) = (self.line, 0, 0);
        self.raw.clear();
        loop {
            let buffer = self.input.fill_buf()?;
            let at_end = buffer.is_empty();
            // A line break ends the last row, unless it falls in an open quote.
            let input = if at_end { b"\n" } else { buffer };
            let (outcome, read, written, ended) =
                self.parser.read_record(input, &mut self.text[length..], &mut self.ends[cells..]);
            self.after_return = input[..read].ends_with(b"\r");
            let is_whole = matches!(outcome, ReadRecordResult::Record | ReadRecordResult::End);
            if !is_whole || !self.raw.is_empty() {
                self.raw.extend_from_slice(&input[..read]);
            }
            let raw = if self.raw.is_empty() { &input[..read] } else { &self.raw };
            // With no quotes, each cell is as long as in the file, where one byte ends it.
            if is_whole && raw.len() != length + written + cells + ended && is_misquoted(raw, self.delimiter)
            {
                rows.misquoted.push(line);
            }
            self.input.consume(if at_end { 0 } else { read });
            (length, cells) = (length + written, cells + ended);
            let problem = match outcome {
                ReadRecordResult::Record | ReadRecordResult::End => break,
                ReadRecordResult::InputEmpty if at_end => "a quote is opened and never closed",
                ReadRecordResult::InputEmpty => continue,
                ReadRecordResult::OutputEndsFull => "the row has too many cells",
                ReadRecordResult::OutputFull if length > MAX_VALUE => {
                    "the row is over the limit of 64 MiB; is a quote opened and never closed?"
                }
                ReadRecordResult::OutputFull => {
                    self.text.resize((2 * length).min(MAX_VALUE + 4096), 0);
                    continue;
                }
            };
            return Err(Error::row(line, problem));
        }
        self.line += 1 + memchr::memchr_iter(b'\n', &self.text[..length]).count() as u64;
        rows.starts.push((line, rows.text.len(), rows.ends.len()));
        rows.text.extend_from_slice(&self.text[..length]);
        rows.ends.extend_from_slice(&self.ends[..cells]);
        Ok(true)
    }

    /// The parser would skip blank lines too, but without saying how many.
    fn skip_line_ends(&mut self) -> Result<bool> {
        while let Some(&byte) = self.input.fill_buf()?.first() {
            match byte {
                b'\n' if self.after_return => {}
                b'\n' | b'\r' => self.line += 1,
                _ => return Ok(true),
            }
            self.after_return = byte == b'\r';
            self.input.consume(1);
        }
        Ok(false)
    }
}

/// The parser takes `"a" b` for `a b`, so two stray quotes would silently swallow the rows between them.
fn is_misquoted(row: &[u8], delimiter: u8) -> bool {
    let mut quotes = memchr::memchr_iter(b'"', row);
    while let Some(opening) = quotes.next() {
        if opening > 0 && row[opening - 1] != delimiter {
            continue;
        }
        while let Some(closing) = quotes.next() {
            if row.get(closing + 1) == Some(&b'"') {
                quotes.next();
                continue;
            }
            match row[closing + 1..].iter().find(|&&byte| byte != b' ' || byte == delimiter) {
                Some(&next) if next != delimiter && next != b'\r' && next != b'\n' => return true,
                _ => break,
            }
        }
    }
    false
}
