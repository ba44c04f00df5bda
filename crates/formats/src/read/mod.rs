//! Reads a file into sorted edits.

mod csv;
mod geojson;
mod jsonl;
mod records;
mod scanner;
mod table;
mod text;

use std::io::Read;
use std::path::Path;

use crate::error::{EXAMPLES, excerpt};
use crate::sort::{Chunk, Repeats};
use crate::{BadIds, Error, Format, Lines, Result, Sorted, Sorter, Table};

/// How to read a file. The default suits Larch's own rows.
#[derive(Clone, Debug, Default)]
pub struct ReadOptions {
    /// If absent, the start of the file decides.
    pub format: Option<Format>,
    /// The field whose value is each record's key. The whole record is then the value.
    pub key: Option<String>,
    /// Which of the records that share an id to keep. If absent, they are refused.
    pub keep: Option<Keep>,
    /// Leave out records that have no id, which are otherwise refused.
    pub skip_missing: bool,
    /// A label such as `windows-1252`. A byte order mark overrides it, and the default is UTF-8.
    pub encoding: Option<String>,
    /// What to do with a row of a table whose id is a word such as "Total". If absent, it is refused.
    pub totals: Option<Totals>,
    /// Store every cell of a table as text, whatever types the stored records have.
    pub as_text: bool,
}

/// What to do with a row that looks like a spreadsheet's totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Totals {
    /// Leave it out.
    Skip,
    /// It is a record like any other.
    Keep,
}

impl std::str::FromStr for Totals {
    type Err = Error;

    fn from_str(word: &str) -> Result<Totals> {
        match word {
            "skip" => Ok(Totals::Skip),
            "keep" => Ok(Totals::Keep),
            _ => Err(Error::File(format!("totals is \"skip\" or \"keep\", not {word:?}"))),
        }
    }
}

/// Which of several records with one id to keep, in the order of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    /// The earliest.
    First,
    /// The latest.
    Last,
}

/// A file that has been read to its end.
pub struct Import {
    /// Its edits. A repeated id is found only here, as an error that holds [`Error::Ids`].
    pub edits: Sorted,
    /// Present if the edits are rows of text that should be [fitted](Table::fit) to what is stored.
    pub table: Option<Table>,
    /// How many rows had a key, repeats included.
    pub rows: u64,
    /// The records left out for having no id.
    pub skipped: Lines,
    /// What was done to the file that its owner may want to know.
    pub notes: Vec<String>,
}

/// Reads all of `input`, using a temporary file in `spill_dir` if it is large.
pub fn read(input: impl Read, options: &ReadOptions, spill_dir: &Path) -> Result<Import> {
    let (head, rest) = text::decode(input, options.encoding.as_deref())?;
    let key = options.key.as_deref();
    let format = options.format.unwrap_or_else(|| Format::of_text(&head, key.is_some()));
    let input = head.chain(rest);
    let mut intake = Intake {
        sorter: Sorter::new(spill_dir),
        rows: 0,
        missing: Lines::default(),
        fields: Vec::new(),
        notes: Vec::new(),
    };
    match format {
        Format::JsonLines => jsonl::read(&head, input, key, &mut intake)?,
        Format::Csv => csv::read(&head, input, key, options.totals, &mut intake)?,
        Format::GeoJson => geojson::read(input, key, &mut intake)?,
    }
    intake.finish(format, options)
}

/// What a parser made of one piece of the file.
#[derive(Default)]
struct Parsed {
    chunk: Chunk,
    /// The records with no id.
    missing: Vec<u64>,
    /// The fields of the first of them, in case the key field is misspelt.
    fields: Vec<String>,
    note: Option<String>,
}

impl Parsed {
    fn with_capacity(bytes: usize) -> Parsed {
        Parsed { chunk: Chunk::with_capacity(bytes), ..Parsed::default() }
    }
}

/// Where parsed pieces go, in order.
struct Intake {
    sorter: Sorter,
    rows: u64,
    missing: Lines,
    fields: Vec<String>,
    notes: Vec<String>,
}

impl Intake {
    fn add(&mut self, parsed: Parsed) -> Result<()> {
        self.rows += parsed.chunk.rows;
        parsed.missing.into_iter().for_each(|line| self.missing.add(line));
        if self.fields.is_empty() {
            self.fields = parsed.fields;
        }
        self.notes.extend(parsed.note.filter(|_| self.notes.len() < EXAMPLES));
        self.sorter.push_chunk(parsed.chunk)
    }

    fn finish(self, format: Format, options: &ReadOptions) -> Result<Import> {
        let Intake { sorter, rows, missing, fields, notes } = self;
        let field = options.key.as_deref().unwrap_or("key");
        if rows == 0 && !fields.is_empty() && !fields.iter().any(|name| name == field) {
            return Err(no_such_field(options.key.as_deref(), &fields));
        }
        let unit = if format == Format::GeoJson { "feature" } else { "line" };
        let mut report = Box::new(BadIds { field: field.into(), unit, ..BadIds::default() });
        let rows_apply_in_order = format == Format::JsonLines && options.key.is_none();
        let keep = options.keep.or(rows_apply_in_order.then_some(Keep::Last));
        let mut edits = sorter.finish_with(match keep {
            Some(Keep::First) => Repeats::KeepFirst,
            Some(Keep::Last) => Repeats::KeepLast,
            None => Repeats::Refuse(report.clone()),
        })?;
        if missing.count > 0 && !options.skip_missing {
            report.missing = missing;
            if keep.is_none() {
                edits.find_repeats(&mut report)?;
            }
            return Err(Error::Ids(report));
        }
        let is_table = format == Format::Csv && options.key.is_some() && !options.as_text;
        let table = is_table.then(|| Table { key_field: field.trim().into() });
        Ok(Import { edits, table, rows, skipped: missing, notes })
    }
}

fn no_such_field(key: Option<&str>, fields: &[String]) -> Error {
    if let Some((key, near)) =
        key.and_then(|key| Some((key, fields.iter().find(|name| name.eq_ignore_ascii_case(key))?)))
    {
        return Error::File(format!("there is no field {key:?}, but there is {near:?}: give that to --key"));
    }
    let names: Vec<_> = fields.iter().take(40).map(|name| excerpt(name.as_bytes())).collect();
    let problem = key.map_or("a key is needed".into(), |key| format!("there is no field {key:?}"));
    Error::File(format!(
        "{problem}: name the field that identifies each record with --key. The file starts with the fields {names:?}"
    ))
}
