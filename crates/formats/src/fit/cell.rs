//! Whether one field of a file's record was edited, only respelt, or could be either.

use std::sync::LazyLock;

use super::change::Change;
use super::{Overlay, value};
use crate::Format;
use crate::json::text_of;
use crate::key::{KeyPattern, column_name};
use crate::marks::KEY;
use crate::spelling::date::Orders;
use crate::spelling::{self, Kind, number};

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

/// What a cell of a working copy stores in the place of `had`, if a program has written its whole layer. `None` if that
/// only respelt it.
pub fn edit_in_a_layer(name: &str, json: &str, had: &str) -> Result<Option<String>, String> {
    static LAYER: LazyLock<Overlay> = LazyLock::new(|| Overlay {
        key: KeyPattern::parse(KEY).expect("it names one field"),
        unit: "feature",
        has_broken_geometry: false,
        is_table: false,
        was_table: false,
        columns: Default::default(),
        typed_columns: Default::default(),
        unlisted_columns: Default::default(),
        date_orders: Default::default(),
        was_layer: false,
        renamed: Default::default(),
        row_numbers: None,
    });
    let had = Some(had);
    let cell =
        Cell { overlay: &LAYER, name, json, had, untyped: false, is_guarded: false, exported_as: None };
    // The column has given a number its type already.
    let example = had.filter(|_| Kind::of(json) == Some(Kind::Text));
    Ok((!cell.is_unedited(None)?).then(|| value::from_json(json, example)))
}

impl Cell<'_> {
    /// Whether a guard makes it text, whatever its `column` holds. A long number has one if it is a key.
    pub fn is_text(&self, column: Option<&str>) -> bool {
        let is_numeric_key = self.overlay.key.uses(self.name)
            && self.had.or(column).and_then(Kind::of) == Some(Kind::Number)
            && text_of(self.json).is_ok_and(|text| number::is_whole(&text) && !number::is_padded(&text));
        self.is_guarded && !is_numeric_key
    }

    /// Whether it is another text than the stored one, though both read as numbers, as `7` and `007` do.
    pub fn has_other_figures(&self) -> bool {
        let figures = |json| {
            text_of(json)
                .ok()
                .filter(|text| Kind::of(json) == Some(Kind::Text) && number::parse(text).is_some())
        };
        figures(self.json).zip(self.had.and_then(figures)).is_some_and(|(cell, stored)| cell != stored)
    }

    /// It fails if the cell could be an edit or a respelling.
    pub fn is_unedited(&self, column: Option<&str>) -> Result<bool, String> {
        let had = self.had.unwrap_or("null");
        // To GDAL an id of -1 is none, so it makes up a number, as for a null.
        let is_made_up = self.overlay.row_numbers.as_deref() == Some(self.name) && had == "-1";
        if self.json == had || is_made_up {
            return Ok(true);
        }
        let (Ok(cell), Ok(stored)) = (text_of(self.json), text_of(had)) else { return Ok(false) };
        let (untyped, exported_as) = (self.untyped, self.exported_as);
        let change = Change {
            cell: &cell,
            stored: &stored,
            kind: Kind::of(self.json),
            had: Kind::of(had),
            column: column.and_then(Kind::of),
            untyped,
            exported_as,
        };
        let is_typed = !matches!(Kind::of(had), None | Some(Kind::Text)) && !self.overlay.key.uses(self.name);
        if self.is_guarded && change.had_guards() && is_typed {
            return Ok(false);
        }
        // A shapefile has no empty text, and a table has nothing else for a null.
        if matches!((self.json, had), ("null", "\"\"") | ("\"\"", "null")) && self.exported_as.is_some() {
            return Ok(true);
        }
        if change.is_a_tables_doing() {
            return Ok(true);
        }
        if self.is_guarded && !change.has_lost_letters() {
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
            true => self.doubt_of_respelling(&change),
            false => self.doubt_of_list().or_else(|| change.doubt()),
        };
        doubt.map_or(Ok(is_same), |doubt| Err(change.refusal(self.name, doubt)))
    }

    fn doubt_of_respelling(&self, change: &Change) -> Option<&'static str> {
        if change.had_a_guard() {
            return Some(
                "The cell has lost its apostrophe, so either a person or a program changed it. Write the text \
                 that is meant, with an apostrophe before it",
            );
        }
        let assumed = Orders::assumed(change.cell, change.stored)?;
        let mut shown = self.overlay.date_orders.get(&*column_name(self.name)).copied().unwrap_or_default();
        if shown == Orders::default() {
            self.overlay.date_orders.values().for_each(|orders| shown.join(*orders));
        }
        (shown != assumed).then_some(
            "The file's other dates do not show that this is the same day, so day and month may have been \
             swapped. Write dates as in 2007-03-14",
        )
    }

    /// If one record has a list in a field, GDAL makes a list of each value of that field.
    fn doubt_of_list(&self) -> Option<&'static str> {
        let is_among_lists =
            Kind::of(self.json) == Some(Kind::Text) || !self.overlay.unlisted_columns.contains(self.name);
        (matches!(self.exported_as, Some(Format::GeoJson | Format::GeoJsonLines))
            && is_among_lists
            && spelling::is_list_of(self.json, self.had?))
        .then_some(
            "GDAL makes a list of every value in a field if one record has a list there. Drop that column from the \
             file. If the list is meant, import that record alone with --exact, as GeoJSON or JSON Lines",
        )
    }
}
