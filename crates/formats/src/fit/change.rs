//! A cell that differs from what is stored, and the ways in which a program may have made it so.

use encoding_rs::{WINDOWS_1250, WINDOWS_1251};

use crate::Format;
use crate::error::excerpt;
use crate::key::with_line_feeds;
use crate::spelling::{Kind, date, number, python, sheet};

/// The lengths in bytes of a text that a shapefile has cut, at a whole letter and with no space at its end.
const SHAPEFILE_TEXT: std::ops::RangeInclusive<usize> = 251..=254;

/// It is of a record's field or of a whole value.
pub(super) struct Change<'a> {
    pub cell: &'a str,
    pub stored: &'a str,
    /// Of the cell.
    pub kind: Option<Kind>,
    /// Of what is stored.
    pub had: Option<Kind>,
    /// Of what other records have in that field.
    pub column: Option<Kind>,
    /// It is in a table, or once was.
    pub untyped: bool,
    /// The format that its row's stamp names.
    pub exported_as: Option<Format>,
}

impl Change<'_> {
    /// Whether a table has only cut it short, or changed its line ends.
    pub fn is_a_tables_doing(&self) -> bool {
        let Change { cell, stored, .. } = *self;
        let is_cut = sheet::is_cut_short(cell, stored) && stored.starts_with(cell);
        self.untyped && (is_cut || with_line_feeds(cell) == with_line_feeds(stored))
    }

    /// Whether its row was exported with a guard on each cell that needs one.
    pub fn had_guards(&self) -> bool {
        self.exported_as == Some(Format::Csv)
    }

    /// Whether it was exported with a guard.
    pub fn had_a_guard(&self) -> bool {
        self.had_guards() && self.had == Some(Kind::Text) && sheet::needs_guard(self.stored)
    }

    /// A row with no stamp changes a record only when asked to, so its cells are taken as they are. One that had a guard
    /// was safe, so a person has cleared or retyped it.
    fn was_exposed(&self) -> bool {
        self.exported_as.is_some() && !self.had_a_guard()
    }

    fn may_be_misread(&self) -> bool {
        let Change { cell, stored, .. } = *self;
        self.was_exposed()
            && self.had == Some(Kind::Text)
            && (sheet::may_be_misread(stored, cell, self.untyped)
                || (self.kind == Some(Kind::Number) && date::starts_with_figure(stored, cell)))
    }

    /// LibreOffice drops tabs and other control characters. A shapefile drops the spaces around a text. Both have `?` for
    /// each letter that their code page lacks. No guard stops any of this.
    pub fn has_lost_letters(&self) -> bool {
        let Change { cell, stored, .. } = *self;
        let has_marks_for = |text: &str| {
            let is_kept = |(old, new): (char, char)| old == new || (new == '?' && !old.is_ascii());
            text.chars().count() == cell.chars().count() && text.chars().zip(cell.chars()).all(is_kept)
        };
        let is_lost_in_sheet = || {
            let mut kept = with_line_feeds(stored).into_owned();
            kept.retain(|letter| letter == '\n' || !letter.is_ascii_control());
            let without_controls = stored.replace(|it: char| it != '\n' && it.is_ascii_control(), "");
            has_marks_for(&kept) || has_marks_for(&without_controls) || sheet::may_be_cut_from(cell, stored)
        };
        let kept = if self.had_guards() { stored } else { stored.trim_matches(' ') };
        self.exported_as.is_some()
            && self.had == Some(Kind::Text)
            && cell != stored
            && (has_marks_for(kept) || self.is_garbled() || (self.untyped && is_lost_in_sheet()))
    }

    /// Whether it is the stored text's UTF-8, read as if each byte were a letter.
    fn is_garbled(&self) -> bool {
        // Programs differ on the bytes that Latin-1 leaves out.
        let is_read_as = |(byte, letter): (u8, char)| {
            letter == byte.into() || (0x80..0xa0).contains(&byte) && !letter.is_ascii()
        };
        let Change { cell, stored, .. } = *self;
        self.exported_as.is_some()
            && !stored.is_ascii()
            && cell.chars().count() == stored.len()
            && (stored.bytes().zip(cell.chars()).all(is_read_as)
                || [WINDOWS_1250, WINDOWS_1251]
                    .iter()
                    .any(|it| it.decode_without_bom_handling(stored.as_bytes()).0 == cell))
    }

    /// Why it may be no edit, though it is no mere respelling.
    pub fn doubt(&self) -> Option<&'static str> {
        let Change { cell, stored, .. } = *self;
        let is_cut = stored.len() > *SHAPEFILE_TEXT.end() && SHAPEFILE_TEXT.contains(&cell.len());
        let may_be_a_number = self.exported_as.is_some() && (self.untyped || self.kind == Some(Kind::Number));
        // That is refused for its type, unless the caller has asked for texts.
        let is_no_number =
            self.had == Some(Kind::Number) && self.column == self.had && number::parse(cell).is_none();
        if self.had == Some(Kind::Structure) && python::is_abridged(cell) {
            Some(
                "NumPy has left out the middle of the list. Drop that column from the file, or write the whole list",
            )
        } else if (is_cut && (stored.starts_with(cell) || cell.len() == *SHAPEFILE_TEXT.end()))
            || date::has_lost_its_time(cell, stored)
        {
            Some(
                "A program may have cut it short, as a shapefile does. Drop that column from the file. If the value \
                 is meant, import that record alone with --exact, as GeoJSON or JSON Lines",
            )
        } else if self.is_garbled() {
            Some(
                "A program has opened the export in another encoding. Open it as UTF-8, and make the edits again",
            )
        } else if may_be_a_number && self.had == Some(Kind::Number) && number::has_been_a_double(cell, stored)
        {
            Some(
                "JavaScript and jq 1.6 round a whole number over 2^53. Use a program that keeps every digit. If the \
                 value is meant, import that record alone with --exact, as GeoJSON or JSON Lines",
            )
        } else if self.may_be_misread() || self.has_lost_letters() {
            Some(
                "A program may have taken the text for something else, or dropped what it could not hold. Drop that \
                 column from the file, or write the text as it is stored. If the value is meant, import that record \
                 alone with --exact, as GeoJSON or JSON Lines",
            )
        } else if self.was_exposed() && self.untyped && date::has_lost_its_seconds(cell, stored) {
            Some(
                "A spreadsheet may have left out the seconds. Have it show them, or drop that column from the file. If \
                 the time is meant, end it with :00",
            )
        } else if self.was_exposed()
            && self.untyped
            && !is_no_number
            && number::has_other_separators(cell, stored)
        {
            Some(
                "A spreadsheet may have read or written the number with another language's separators. Open and save the \
                 file in English, with no separators of thousands. If the value is meant, write a number as in 1234.0 \
                 or 1.2500. For a text, export the record as CSV and put an apostrophe before the text",
            )
        } else if may_be_a_number && number::is_rounded(cell, stored) {
            Some(
                "A program may have rounded it. Have it write every digit, or drop that column from the file. If the \
                 value is meant, write it with more zeros after its last decimal, and no capital E",
            )
        } else {
            None
        }
    }

    pub fn refusal(&self, name: &str, doubt: &str) -> String {
        let [cell, stored] = [self.cell, self.stored].map(|text| excerpt(text.as_bytes()));
        format!("{name:?} is stored as {stored:?}, and the file has {cell:?}. {doubt}")
    }
}
