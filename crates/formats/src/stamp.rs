//! What an exported row carries, so that an import can prove which record the row was made from.

use std::fmt;

use larch_tree::Hash;

use crate::Format;

/// The column, property or member that holds a stamp. A shapefile keeps ten letters of a name.
pub const STAMP: &str = "larch_base";

/// Stamps are written in these for the digits 0 to 15, so that no program takes one for a number, a date or a word.
const DIGITS: &[u8; 16] = b"bcdfghjkmnpqrstv";
/// Formats that hold the same entries share a letter.
const FORMATS: [(u8, Format); 6] = [
    (b'j', Format::JsonLines),
    (b'c', Format::Csv),
    (b'g', Format::GeoJson),
    (b'g', Format::GeoPackage),
    (b's', Format::GeoJsonLines),
    (b's', Format::GeoJsonSeq),
];
/// In place of CSV's letter, in a table of keys and whole values.
const WHOLE_VALUES: u8 = b'v';

/// Names one export.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExportId {
    /// What it was written as. The file may have been converted since.
    pub format: Format,
    /// A digest of the fleet.
    pub fleet: [u8; 2],
    /// A digest of the version and the range.
    pub view: [u8; 4],
    /// Tells exports of one view apart.
    pub turn: [u8; 2],
}

impl ExportId {
    /// The `turn` that marks an export of only the records in a box, or in the ranges that a device holds.
    /// Any release can read a stamp that has it.
    pub fn turn_of_a_box(&self) -> [u8; 2] {
        let [first, second] = short_hash(&self.view);
        [first | 1, second]
    }

    /// Whether it showed only such a part of its range.
    pub fn is_of_a_box(&self) -> bool {
        self.turn == self.turn_of_a_box()
    }

    /// Whether another replica's export of the same data may have this id too.
    pub fn may_be_shared(&self) -> bool {
        self.format == Format::JsonLines && (self.turn == [0; 2] || self.is_of_a_box())
    }

    /// The id that is displayed so.
    pub fn parse(text: &str) -> Option<ExportId> {
        Some(Stamp::parse(&[text.as_bytes(), &[DIGITS[0]; 16]].concat())?.export)
    }
}

/// The digests of a key and its value, as a stamp has them.
pub type EntryDigest = ([u8; 2], [u8; 6]);

/// Stands for the sides of a value that is in no conflict, but is only a guess.
pub const GUESSED: SidesDigest = [0; _];
/// A digest of the sides of a conflict.
pub type SidesDigest = [u8; 4];

/// Which export a row is from, and digests of what it showed there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The export.
    pub export: ExportId,
    key: [u8; 2],
    value: [u8; 6],
    /// Present if the key was in conflict.
    pub sides: Option<SidesDigest>,
    /// The row has the whole value as one text, and not its fields.
    pub(crate) is_whole: bool,
}

/// The start of the hash of `bytes`.
pub fn short_hash<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let hash = Hash::of(bytes).0;
    std::array::from_fn(|at| hash[at])
}

impl Stamp {
    /// The stamp of a row that shows this entry.
    pub fn new(export: ExportId, key: &[u8], value: &[u8], sides: Option<SidesDigest>) -> Stamp {
        let (key, value) = Stamp::digest_of(key, value);
        Stamp { export, key, value, sides, is_whole: export.format == Format::JsonLines }
    }

    /// The entry that the export showed.
    pub fn entry(&self) -> EntryDigest {
        (self.key, self.value)
    }

    /// The [`entry`](Stamp::entry) of a stamp for this key and value.
    pub fn digest_of(key: &[u8], value: &[u8]) -> EntryDigest {
        (short_hash(key), short_hash(value))
    }

    /// False for a row that was copied from another, or whose id has changed.
    pub fn is_for(&self, key: &[u8]) -> bool {
        self.key == short_hash(key)
    }

    /// Whether the export showed this value.
    pub fn is_of(&self, value: &[u8]) -> bool {
        self.value == short_hash(value)
    }

    /// The stamp in a cell, which is blank in a row that was added.
    pub(crate) fn in_cell(cell: &str) -> Result<Option<Stamp>, String> {
        let damaged = || {
            format!(
                "{STAMP} has been changed to {:?}. Put back what was exported, or empty it if the record is new",
                crate::error::excerpt(cell.as_bytes())
            )
        };
        let text = cell.trim().as_bytes();
        (!text.is_empty()).then(|| Stamp::parse(text).ok_or_else(damaged)).transpose()
    }

    /// Whether some word of `text` has the form of a stamp. It may be part of a value.
    pub(crate) fn may_be_in(text: &[u8]) -> bool {
        text.split(|byte| !byte.is_ascii_alphabetic()).any(|word| Stamp::parse(word).is_some())
    }

    pub(crate) fn parse(text: &[u8]) -> Option<Stamp> {
        let (letter, digits) = text.split_first().filter(|(_, digits)| matches!(digits.len(), 32 | 40))?;
        let letter = letter.to_ascii_lowercase();
        let mut formats = FORMATS.into_iter().chain([(WHOLE_VALUES, Format::Csv)]);
        let (_, format) = formats.find(|(known, _)| *known == letter)?;
        let is_whole = letter == WHOLE_VALUES || format == Format::JsonLines;
        let mut bytes = [0; 20];
        for (at, digit) in digits.iter().enumerate() {
            let value = DIGITS.iter().position(|known| known.eq_ignore_ascii_case(digit))?;
            bytes[at / 2] = bytes[at / 2] << 4 | value as u8;
        }
        let (&fleet, rest) = bytes.split_first_chunk()?;
        let (&view, rest) = rest.split_first_chunk()?;
        let (&turn, rest) = rest.split_first_chunk()?;
        let (&key, rest) = rest.split_first_chunk()?;
        let (&value, rest) = rest.split_first_chunk()?;
        let sides = rest.first_chunk().copied().filter(|_| digits.len() == 40);
        Some(Stamp { export: ExportId { format, fleet, view, turn }, key, value, sides, is_whole })
    }
}

fn write_digits(out: &mut fmt::Formatter, parts: &[&[u8]]) -> fmt::Result {
    let digits = parts.iter().copied().flatten().flat_map(|byte| [byte >> 4, byte & 15]);
    out.write_str(&String::from_iter(digits.map(|digit| char::from(DIGITS[usize::from(digit)]))))
}

impl fmt::Display for ExportId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (letter, _) = FORMATS.into_iter().find(|(_, format)| *format == self.format).ok_or(fmt::Error)?;
        write!(out, "{}", char::from(letter))?;
        write_digits(out, &[&self.fleet, &self.view, &self.turn])
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let ExportId { format, fleet, view, turn } = &self.export;
        if self.is_whole && *format == Format::Csv {
            write!(out, "{}", char::from(WHOLE_VALUES))?;
            write_digits(out, &[fleet, view, turn])?;
        } else {
            self.export.fmt(out)?;
        }
        write_digits(out, &[&self.key, &self.value, self.sides.as_slice().as_flattened()])
    }
}
