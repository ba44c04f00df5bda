//! What an export's layer cannot say itself: the fields whose names no column may have, and which texts are JSON.

use std::collections::HashMap;

use itertools::Itertools;
use larch_formats::feature::{Record, needs_underscore};
use rusqlite::Connection;

use crate::columns::Kind;
use crate::schema::Schema;
use crate::{Result, layer};

#[derive(Default)]
pub struct Legend {
    fields: HashMap<String, String>,
    /// The columns that show JSON as text, and whether each does so in all its rows.
    json: HashMap<String, bool>,
}

impl Legend {
    pub fn write(file: &Connection, schema: &Schema) -> Result<()> {
        file.execute_batch(
            "CREATE TABLE gpkg_larch_fields (name TEXT PRIMARY KEY, field TEXT);
             CREATE TABLE gpkg_larch_json (name TEXT, stamp TEXT, PRIMARY KEY (name, stamp)) WITHOUT ROWID",
        )?;
        for column in &schema.columns {
            file.execute("INSERT INTO gpkg_larch_fields VALUES (?, ?)", [&column.name, &column.field])?;
            if column.kind == Kind::Json {
                Legend::note_json(file, &column.name, "")?;
            }
        }
        Ok(())
    }

    /// The columns of text in which this feature has something else.
    pub fn json_among_text<'a>(schema: &'a Schema, feature: &Record) -> Vec<&'a str> {
        let is_other = |json: &str| !matches!(Kind::of(json), Kind::Text | Kind::Empty);
        let of_text = schema.columns.iter().filter(|it| it.kind == Kind::Text);
        let found = of_text.filter(|it| feature.fields.get(&it.field[..]).is_some_and(|json| is_other(json)));
        found.map(|it| &it.name[..]).collect()
    }

    /// A blank stamp stands for every row.
    pub fn note_json(file: &Connection, column: &str, stamp: &str) -> Result<()> {
        file.prepare_cached("INSERT OR IGNORE INTO gpkg_larch_json VALUES (?, ?)")?
            .execute([column, stamp])?;
        Ok(())
    }

    pub fn read(file: &Connection) -> Result<Legend> {
        let mut legend = Legend::default();
        if layer::has_table(file, "gpkg_larch_fields")? {
            let mut all = file.prepare("SELECT name, field FROM gpkg_larch_fields")?;
            legend.fields = all.query_map([], |row| <(String, String)>::try_from(row))?.try_collect()?;
        }
        if layer::has_table(file, "gpkg_larch_json")? {
            let mut all = file.prepare("SELECT name, min(stamp) = '' FROM gpkg_larch_json GROUP BY 1")?;
            legend.json = all.query_map([], |row| <(String, bool)>::try_from(row))?.try_collect()?;
        }
        Ok(legend)
    }

    /// An export that a program has saved as a new file has lost its legend.
    pub fn field_of(&self, column: &str, is_export: bool) -> String {
        let plain = || column.strip_prefix('_').filter(|field| is_export && needs_underscore(field));
        self.fields.get(column).map(String::as_str).or_else(plain).unwrap_or(column).into()
    }

    pub fn shows_json<'a>(
        &self,
        file: &Connection,
        column: &str,
        stamp: impl FnOnce() -> Option<&'a str>,
    ) -> rusqlite::Result<bool> {
        match self.json.get(column) {
            Some(false) => file
                .prepare_cached("SELECT 1 FROM gpkg_larch_json WHERE name = ? AND stamp = ?")?
                .exists((column, stamp())),
            in_all_rows => Ok(in_all_rows.is_some()),
        }
    }
}
