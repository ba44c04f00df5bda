//! Reads a file into sorted edits.

mod csv;
mod geojson;
mod header;
mod jsonl;
mod records;
mod scanner;
mod table;
mod text;
mod units;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::Path;

use bytes::Bytes;

use crate::error::{EXAMPLES, excerpt};
use crate::fit::{Overlay, WholeValues};
use crate::key::KeyPattern;
use crate::marks::{LABEL, PROVISIONAL, mark_named};
use crate::sort::{Chunk, Repeats};
use crate::spelling::date::Orders;
use crate::{
    BadIds, Capacity, EntryDigest, Error, ExportId, Format, Layout, Lines, Marks, Result, STAMP, Sorted,
    Sorter, Stamp,
};

/// The names of no more fields are noted, so that records which share none cannot fill memory.
const MAX_COLUMNS: usize = 1 << 16;
/// Each takes a search of the replica.
const MAX_EXPORTS: usize = 1000;
/// How many [strays](Import::strays) are noted.
pub const MAX_STRAYS: usize = 1 << 20;

/// How to read a file. The default suits Larch's own rows.
#[derive(Clone, Debug, Default)]
pub struct ReadOptions {
    /// If absent, the start of the file decides.
    pub format: Option<Format>,
    /// The field whose value is each record's key, or a pattern such as `roads/{TOWN}/{ID}`. The whole record is
    /// then the value.
    pub key: Option<String>,
    /// Which of the records that share an id to keep. If absent, they are refused.
    pub keep: Option<Keep>,
    /// Leave out records that have no id, which are otherwise refused.
    pub skip_missing: bool,
    /// A label such as `windows-1252`. A byte order mark overrides it, and the default is UTF-8.
    pub encoding: Option<String>,
    /// What to do with a table's row of units, or one whose id is a word such as "Total". If absent, it is refused.
    pub totals: Option<Totals>,
    /// Store each record just as the file has it, whatever is stored. A table's cells are then all text.
    pub as_text: bool,
    /// Which layer of a GeoPackage to read, if it has several.
    pub layer: Option<String>,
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
    /// Present if the edits are records, to be laid over those that are stored.
    pub overlay: Option<Overlay>,
    /// Present if the edits are whole values, which a spreadsheet may have changed.
    pub whole_values: Option<WholeValues>,
    /// What the file has besides its records.
    pub layout: Layout,
    /// The exports that its rows' stamps name, each with one of its keys.
    pub exports: BTreeMap<ExportId, Bytes>,
    /// The entries whose stamps are on rows with another key. Those rows were copied, or their ids were changed.
    pub strays: BTreeSet<EntryDigest>,
    /// The entries that it could have had. Only Larch's own rows can hold anything.
    pub capacity: Capacity,
    /// How its keys were made, if they were made from fields. It could have had no others.
    pub key: Option<KeyPattern>,
    /// Whether it marks some values as provisional, as an export does.
    pub has_marks: bool,
    /// Whether some row has a place for a stamp, even a blank one. Larch then wrote it, so it may be out of date.
    pub was_read_from_larch: bool,
    /// Whether its rows were taken from a working copy, which alone knows how old they are.
    pub is_of_a_working_copy: bool,
    /// Whether some id has accents or line ends, which can be coded in several ways.
    pub has_lookalike_ids: bool,
    /// How many rows had a key, repeats included.
    pub rows: u64,
    /// The bytes of those rows' keys and values.
    pub bytes: u64,
    /// The records left out for having no id.
    pub skipped: Lines,
    /// What was done to the file that its owner may want to know.
    pub notes: Vec<String>,
}

/// Reads all of `input`, using a temporary file in `spill_dir` if it is large.
pub fn read(input: impl Read, options: &ReadOptions, spill_dir: &Path) -> Result<Import> {
    let (head, rest) = text::decode(input, options.encoding.as_deref())?;
    let pattern = options.key.as_deref().map(KeyPattern::parse).transpose()?;
    let key = pattern.as_ref();
    let format = options.format.unwrap_or_else(|| Format::of_text(&head, key.is_some()));
    let input = head.chain(rest);
    let mut intake = Intake {
        sorter: Sorter::new(spill_dir),
        rows: 0,
        bytes: 0,
        missing: Lines::default(),
        fields: Vec::new(),
        notes: Vec::new(),
        columns: BTreeSet::new(),
        typed_columns: BTreeSet::new(),
        unlisted_columns: BTreeSet::new(),
        date_orders: BTreeMap::new(),
        exports: BTreeMap::new(),
        strays: BTreeSet::new(),
        has_features: false,
        has_broken_geometry: false,
        open_outlines: Default::default(),
        has_lookalike_ids: false,
        layout: Layout::default(),
        late_crs: None,
    };
    match format {
        _ if options.layer.is_some() => return Err(Error::File("only a GeoPackage has layers".into())),
        Format::JsonLines => jsonl::read(&head, input, key, &mut intake)?,
        Format::GeoPackage => return Err(Error::File("the file is not a GeoPackage".into())),
        Format::Csv => csv::read(&head, input, key, options.totals, &mut intake)?,
        Format::GeoJson | Format::GeoJsonLines | Format::GeoJsonSeq => {
            geojson::read(input, format, key, &mut intake)?
        }
    }
    intake.finish(format, pattern, options)
}

/// What a parser made of one piece of the file.
#[derive(Default)]
struct Parsed {
    chunk: Chunk,
    bytes: u64,
    /// The records with no id.
    missing: Vec<u64>,
    /// The fields of the first of them, in case the key field is misspelt.
    fields: Vec<String>,
    note: Option<String>,
    /// The names of the records' fields, ascending.
    columns: Vec<String>,
    /// Those that hold a number or a truth in some record.
    typed_columns: BTreeSet<String>,
    /// Those that hold a text, a number or a truth in some stamped record.
    unlisted_columns: BTreeSet<String>,
    date_orders: Vec<(String, Orders)>,
    exports: BTreeMap<ExportId, Bytes>,
    strays: Vec<EntryDigest>,
    has_features: bool,
    has_broken_geometry: bool,
    /// The keys of the features with no stamp whose outlines are open or too short.
    open_outlines: Vec<String>,
    has_geometry: bool,
    has_lookalike_ids: bool,
}

impl Parsed {
    fn with_capacity(bytes: usize) -> Parsed {
        Parsed { chunk: Chunk::with_capacity(bytes), ..Parsed::default() }
    }

    fn add_record(&mut self, row: u64, key: &str, value: &[u8], marks: &Marks) -> Result<(), String> {
        self.has_lookalike_ids |= key.bytes().any(|byte| byte == b'\n' || !byte.is_ascii());
        self.add(row, key.as_bytes(), Some(value), marks)
    }

    fn add(&mut self, row: u64, key: &[u8], value: Option<&[u8]>, marks: &Marks) -> Result<(), String> {
        match marks.stamp {
            Some(stamp) if stamp.is_for(key) => {
                self.exports.entry(stamp.export).or_insert_with(|| Bytes::copy_from_slice(key));
            }
            stray => self.strays.extend(stray.map(|stamp| stamp.entry())),
        }
        self.bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
        self.chunk.push(row, key, value, marks).map_err(|error| error.to_string())
    }

    /// `names` ascend, and are nearly always known already.
    fn note_columns<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        let mut at = 0;
        for name in names {
            if self.columns.get(at).is_none_or(|known| known != name) {
                at += self.columns[at..].partition_point(|known| &known[..] < name);
                if self.columns.get(at).is_none_or(|known| known != name) {
                    self.columns.insert(at, name.into());
                }
            }
            at += 1;
        }
    }
}

/// Where parsed pieces go, in order.
struct Intake {
    sorter: Sorter,
    rows: u64,
    bytes: u64,
    missing: Lines,
    fields: Vec<String>,
    notes: Vec<String>,
    columns: BTreeSet<String>,
    typed_columns: BTreeSet<String>,
    unlisted_columns: BTreeSet<String>,
    date_orders: BTreeMap<String, Orders>,
    exports: BTreeMap<ExportId, Bytes>,
    strays: BTreeSet<EntryDigest>,
    has_features: bool,
    has_broken_geometry: bool,
    /// How many there are, and the first of them.
    open_outlines: (usize, Vec<String>),
    has_lookalike_ids: bool,
    layout: Layout,
    late_crs: Option<String>,
}

impl Intake {
    fn add(&mut self, parsed: Parsed) -> Result<()> {
        self.rows += parsed.chunk.rows;
        self.bytes += parsed.bytes;
        parsed.missing.into_iter().for_each(|line| self.missing.add(line));
        if self.fields.is_empty() {
            self.fields = parsed.fields;
        }
        self.notes.extend(parsed.note.filter(|_| self.notes.len() < EXAMPLES));
        let room = MAX_COLUMNS.saturating_sub(self.columns.len());
        self.columns.extend(
            parsed.columns.into_iter().take(room).chain(parsed.has_geometry.then(|| "geometry".into())),
        );
        let room = MAX_COLUMNS.saturating_sub(self.typed_columns.len());
        self.typed_columns.extend(parsed.typed_columns.into_iter().take(room));
        let room = MAX_COLUMNS.saturating_sub(self.unlisted_columns.len());
        self.unlisted_columns.extend(parsed.unlisted_columns.into_iter().take(room));
        for (name, orders) in parsed.date_orders {
            self.date_orders.entry(name).or_default().join(orders);
        }
        let room = MAX_STRAYS - self.strays.len();
        self.strays.extend(parsed.strays.into_iter().take(room));
        self.exports.extend(parsed.exports);
        if self.exports.len() > MAX_EXPORTS {
            return Err(Error::File(format!(
                "the file has rows of over {MAX_EXPORTS} exports; import it in parts"
            )));
        }
        self.has_broken_geometry |= parsed.has_broken_geometry;
        let (count, first) = &mut self.open_outlines;
        *count += parsed.open_outlines.len();
        first.extend(parsed.open_outlines.into_iter().take(EXAMPLES - first.len()));
        self.has_features |= parsed.has_features;
        self.has_lookalike_ids |= parsed.has_lookalike_ids;
        self.sorter.push_chunk(parsed.chunk)
    }

    fn finish(self, format: Format, key: Option<KeyPattern>, options: &ReadOptions) -> Result<Import> {
        let Intake {
            sorter,
            rows,
            missing,
            fields,
            mut notes,
            columns,
            has_lookalike_ids,
            layout,
            exports,
            ..
        } = self;
        let field = options.key.as_deref().unwrap_or("key");
        if rows == 0
            && !fields.is_empty()
            && (key.is_none() || unknown_field(key.as_ref(), &fields).is_some())
        {
            return Err(no_such_field(key.as_ref(), &fields));
        }
        let unit = if matches!(format, Format::JsonLines | Format::Csv) { "line" } else { "feature" };
        let mut report = Box::new(BadIds { field: field.into(), unit, ..BadIds::default() });
        let rows_apply_in_order = format == Format::JsonLines && options.key.is_none();
        let keep = options.keep.or((rows_apply_in_order && exports.is_empty()).then_some(Keep::Last));
        let mut edits = sorter.finish_with(match keep {
            Some(Keep::First) => Repeats::KeepFirst,
            Some(Keep::Last) => Repeats::KeepLast,
            None if rows_apply_in_order => {
                Repeats::KeepEdited(BadIds { are_edits: true, ..*report.clone() }.into())
            }
            None => Repeats::Refuse(report.clone()),
        })?;
        if missing.count > 0 && !options.skip_missing {
            report.missing = missing;
            if keep.is_none() {
                edits.find_repeats(&mut report)?;
            }
            return Err(Error::Ids(report));
        }
        edits.late_crs = self.late_crs;
        let (count, first) = self.open_outlines;
        notes.extend((count > 0).then(|| {
            format!("some programs cannot read the outlines of {first:?} ({count} in all), since a ring is open, or a ring or line has too few positions")
        }));
        let (has_marks, is_table) =
            (columns.iter().any(|name| mark_named(name) == Some(PROVISIONAL)), format == Format::Csv);
        let is_of_a_working_copy = columns.contains(LABEL);
        let was_read_from_larch = columns.contains(STAMP) || !exports.is_empty();
        let capacity = match key {
            Some(_) if self.has_features => Capacity::Features,
            Some(_) => Capacity::Records,
            None if is_table => Capacity::Text,
            None => Capacity::Anything,
        };
        let whole_values = (key.is_none() && !options.as_text).then_some(WholeValues { is_table });
        let overlay = key.clone().filter(|_| !options.as_text).map(|key| Overlay {
            key,
            unit,
            has_broken_geometry: self.has_broken_geometry,
            is_table,
            was_table: is_table || exports.keys().any(|export| export.format == Format::Csv),
            columns,
            typed_columns: self.typed_columns,
            unlisted_columns: self.unlisted_columns,
            date_orders: self.date_orders,
            was_layer: exports
                .keys()
                .any(|export| matches!(export.format, Format::GeoJson | Format::GeoPackage)),
            row_numbers: None,
            renamed: BTreeMap::new(),
        });
        Ok(Import {
            edits,
            overlay,
            whole_values,
            layout,
            exports,
            strays: self.strays,
            capacity,
            key,
            has_marks,
            was_read_from_larch,
            is_of_a_working_copy,
            has_lookalike_ids,
            rows,
            bytes: self.bytes,
            skipped: missing,
            notes,
        })
    }
}

/// A row that was exported with a whole value would be laid over that value, as a record with one more field.
fn check_is_record<'a>(stamp: Option<Stamp>, mut names: impl Iterator<Item = &'a str>) -> Result<(), String> {
    if stamp.is_some_and(|stamp| stamp.is_whole) && names.any(|name| matches!(name, "value" | "value_base64"))
    {
        return Err("this export has keys and whole values, not records. Import it without --key".into());
    }
    Ok(())
}

/// A record's field that is called `value` would replace the whole record.
fn check_is_whole(stamp: Option<Stamp>) -> Result<(), String> {
    if stamp.is_some_and(|stamp| !stamp.is_whole) {
        return Err("this export has records, not whole values. Name their id field with --key".into());
    }
    Ok(())
}

fn unknown_field<'a>(key: Option<&'a KeyPattern>, fields: &[String]) -> Option<&'a str> {
    key?.fields().find(|field| !fields.iter().any(|name| name == field))
}

fn no_such_field(key: Option<&KeyPattern>, fields: &[String]) -> Error {
    let key = unknown_field(key, fields);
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
