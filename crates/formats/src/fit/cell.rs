//! Whether one field of a file's record was edited, only respelt, or could be either.

use super::Overlay;
use crate::Format;
use crate::error::excerpt;
use crate::json::text_of;
use crate::key::{column_name, with_line_feeds};
use crate::spelling::date::{self, Orders};
use crate::spelling::{self, Kind, number, python, sheet};

/// The lengths in bytes of a text that a shapefile has cut, at a whole letter and with no space at its end.
const SHAPEFILE_TEXT: std::ops::RangeInclusive<usize> = 251..=254;

pub(super) struct Cell<'a> {
    pub overlay: &'a Overlay,
    pub name: &'a str,
    pub json: &'a str,
    /// What is stored.
    pub had: Option<&'a str>,
    /// It is in a table, or once was.
    pub untyped: bool,
    /// It had an apostrophe, so no program has touched it.
    pub is_guarded: bool,
    /// The format that its row's stamp names.
    pub exported_as: Option<Format>,
}

impl Cell<'_> {
    /// Whether a guard makes it text, whatever its `column` holds. A long number has one if it is a key.
    pub fn is_text(&self, column: Option<&str>) -> bool {
        let is_numeric_key = self.overlay.key.uses(self.name)
            && self.had.or(column).and_then(Kind::of) == Some(Kind::Number)
            && text_of(self.json).is_ok_and(|text| number::is_whole(&text) && !number::is_padded(&text));
        self.is_guarded && !is_numeric_key
    }

    /// It fails if the cell could be an edit or a respelling.
    pub fn is_unedited(&self) -> Result<bool, String> {
        let had = self.had.unwrap_or("null");
        if self.json == had {
            return Ok(true);
        }
        let (Ok(cell), Ok(stored)) = (text_of(self.json), text_of(had)) else { return Ok(false) };
        let is_cut = sheet::is_cut_short(&cell, &stored) && stored.starts_with(&*cell);
        let is_typed = !matches!(Kind::of(had), None | Some(Kind::Text)) && !self.overlay.key.uses(self.name);
        if self.is_guarded && self.had_guards() && is_typed {
            return Ok(false);
        }
        // A shapefile has no empty text.
        if (self.json, had) == ("null", "\"\"") && self.exported_as.is_some() {
            return Ok(true);
        }
        if self.untyped && (is_cut || with_line_feeds(&cell) == with_line_feeds(&stored)) {
            return Ok(true);
        }
        if self.is_guarded && !self.has_lost_letters(&cell, &stored) {
            // A program may have taken the guard off a text that starts with an apostrophe.
            return Ok(stored.strip_prefix('\'') == Some(&cell));
        }
        let is_quoted = Kind::of(self.json) == Some(Kind::Text)
            && matches!(Kind::of(had), Some(Kind::Number | Kind::Truth));
        // GDAL turns a whole column into text, and never one value.
        if is_quoted && !self.untyped && self.overlay.typed_columns.contains(self.name) {
            return Ok(false);
        }
        let is_same = spelling::is_same(self.json, had, self.untyped);
        let doubt = match is_same {
            true => self.doubt_of_respelling(&cell, &stored),
            false => self.doubt_of_edit(&cell, &stored),
        };
        let Some(doubt) = doubt else { return Ok(is_same) };
        let [cell, stored] = [cell, stored].map(|text| excerpt(text.as_bytes()));
        Err(format!("{:?} is stored as {stored:?}, and the file has {cell:?}. {doubt}", self.name))
    }

    fn doubt_of_respelling(&self, cell: &str, stored: &str) -> Option<&'static str> {
        if self.had_guards() && self.had.and_then(Kind::of) == Some(Kind::Text) && sheet::needs_guard(stored)
        {
            return Some(
                "The cell has lost its apostrophe, so either a person or a program changed it. Write the text \
                 that is meant, with an apostrophe before it",
            );
        }
        let assumed = Orders::assumed(cell, stored)?;
        let mut shown = self.overlay.date_orders.get(&*column_name(self.name)).copied().unwrap_or_default();
        if shown == Orders::default() {
            self.overlay.date_orders.values().for_each(|orders| shown.join(*orders));
        }
        (shown != assumed).then_some(
            "The file's other dates do not show that this is the same day, so day and month may have been \
             swapped. Write dates as in 2007-03-14",
        )
    }

    /// Whether its row was exported with a guard on each cell that needs one.
    fn had_guards(&self) -> bool {
        self.exported_as == Some(Format::Csv)
    }

    /// A row with no stamp changes a record only when asked to, so its texts are taken as they are.
    fn is_exported_text(&self) -> bool {
        self.exported_as.is_some() && self.had.and_then(Kind::of) == Some(Kind::Text)
    }

    /// A cell that had a guard was safe from this, so a person has cleared or retyped it.
    fn may_be_misread(&self, cell: &str, stored: &str) -> bool {
        self.is_exported_text()
            && !(self.had_guards() && sheet::needs_guard(stored))
            && sheet::may_be_misread(stored, cell, self.untyped)
    }

    /// LibreOffice drops tabs and other control characters. A shapefile drops the spaces around a text, and has `?` for
    /// each letter that Latin-1 lacks.
    fn has_lost_letters(&self, cell: &str, stored: &str) -> bool {
        let in_sheet = stored.chars().filter(|letter| *letter == '\n' || !letter.is_ascii_control());
        let kept = if self.had_guards() { stored } else { stored.trim_matches(' ') };
        let in_shapefile = || kept.chars().map(|letter| if letter > '\u{ff}' { '?' } else { letter });
        let is_lost =
            (self.untyped && in_sheet.eq(cell.chars())) || kept == cell || in_shapefile().eq(cell.chars());
        self.is_exported_text() && cell != stored && is_lost
    }

    fn doubt_of_edit(&self, cell: &str, stored: &str) -> Option<&'static str> {
        let is_cut = stored.len() > *SHAPEFILE_TEXT.end() && SHAPEFILE_TEXT.contains(&cell.len());
        if self.had.and_then(Kind::of) == Some(Kind::Structure) && python::is_abridged(cell) {
            Some(
                "NumPy has left out the middle of the list. Drop that column from the file, or write the whole list",
            )
        } else if (is_cut && (stored.starts_with(cell) || cell.len() == *SHAPEFILE_TEXT.end()))
            || date::has_lost_its_time(cell, stored)
        {
            Some(
                "A program may have cut it short, as a shapefile does. Drop that column from the file. If the value \
                 is meant, import that record alone with --exact",
            )
        } else if self.may_be_misread(cell, stored) || self.has_lost_letters(cell, stored) {
            Some(
                "A program may have taken the text for something else, or dropped what it could not hold. Drop that \
                 column from the file, or write the text as it is stored. If the value is meant, import that record \
                 alone with --exact",
            )
        } else {
            None
        }
    }
}
