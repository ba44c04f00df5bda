//! The record that one row of a working copy stands for.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::feature::{
    Fields, KeyPattern, Record, check_geometry, has_broken_outline, has_lost_a_dimension, is_same_geometry,
    text_of, unwrapped, with_stored_digits,
};
use larch_formats::fit::edit_in_a_layer;
use larch_geometry::Blob;
use rusqlite::types::ValueRef;

use super::age::Writing;
use crate::columns::{Kind, means};
use crate::read::{Table, geometry_in};
use crate::schema::Schema;

pub fn key_of(pattern: Option<&KeyPattern>, feature: &Record) -> Option<String> {
    let json = |field| {
        feature.fields.get(field).map(|json| &json[..]).or(feature.member(field).filter(|_| field == "id"))
    };
    let texts = pattern?.fields().map(|field| text_of(json(field)?).ok()).collect::<Option<_>>()?;
    pattern?.key_of(texts, None).map(Cow::into_owned)
}

/// The text of a cell, unless it is blank or has no column.
pub fn text_at(row: &rusqlite::Row, position: Option<usize>) -> Option<String> {
    let json = Kind::Integer.json(row.get_ref_unwrap(position?), "\"\"").ok()?;
    Some(text_of(&json).ok()?.into_owned()).filter(|text| !text.trim().is_empty())
}

/// A row's cells, kept after its query has moved on. Text need not be UTF-8.
pub struct Cells(Vec<Cell>);

enum Cell {
    Null,
    Integer(i64),
    Real(f64),
    Text(Vec<u8>),
    Blob(Vec<u8>),
}

impl Cells {
    pub fn of(row: &rusqlite::Row) -> Cells {
        let cell = |at| match row.get_ref_unwrap(at) {
            ValueRef::Null => Cell::Null,
            ValueRef::Integer(number) => Cell::Integer(number),
            ValueRef::Real(number) => Cell::Real(number),
            ValueRef::Text(text) => Cell::Text(text.into()),
            ValueRef::Blob(bytes) => Cell::Blob(bytes.into()),
        };
        Cells((0..row.as_ref().column_count()).map(cell).collect())
    }

    pub fn bytes(&self) -> usize {
        let bytes = |at| size_of::<Cell>() + self.get(at).as_bytes().map_or(0, <[u8]>::len);
        (0..self.0.len()).map(bytes).sum()
    }

    fn get(&self, at: usize) -> ValueRef<'_> {
        match &self.0[at] {
            Cell::Null => ValueRef::Null,
            Cell::Integer(number) => ValueRef::Integer(*number),
            Cell::Real(number) => ValueRef::Real(*number),
            Cell::Text(text) => ValueRef::Text(text),
            Cell::Blob(bytes) => ValueRef::Blob(bytes),
        }
    }
}

/// Reads rows as the layer now has them.
pub struct Reader<'a> {
    schema: &'a Schema,
    /// Where each of the schema's columns is. A field whose column has been dropped stays as it is.
    positions: Vec<Option<usize>>,
    key: Option<&'a KeyPattern>,
    /// Whether a program has written every row, and so may have respelt cells that nobody edited.
    is_rewritten: bool,
    /// The columns in which it has.
    respelt: Mutex<BTreeSet<&'a str>>,
    /// Those in which an edit may be its damage.
    doubted: Mutex<BTreeSet<&'a str>>,
}

impl<'a> Reader<'a> {
    pub fn new(
        schema: &'a Schema,
        table: &Table,
        key: Option<&'a KeyPattern>,
        writing: Writing,
    ) -> Reader<'a> {
        Reader {
            schema,
            positions: schema.columns.iter().map(|column| table.position(&column.name)).collect(),
            key,
            is_rewritten: writing != Writing::InPlace,
            respelt: Mutex::default(),
            doubted: Mutex::default(),
        }
    }

    /// Why some edits look like a slip, if they do.
    pub fn doubt(&self) -> Option<String> {
        let columns = self.doubted.lock().unwrap_or_else(PoisonError::into_inner);
        (!columns.is_empty())
            .then(|| format!("the program that wrote the layer may have cut short some cells of {columns:?}"))
    }

    /// A note on the cells that differed, and were taken for no edit.
    pub fn note(&self) -> Option<String> {
        let columns = self.respelt.lock().unwrap_or_else(PoisonError::into_inner);
        (!columns.is_empty()).then(|| {
            format!(
                "some cells of {} were taken for another program's spelling of what is stored. To change only a \
                 spelling, edit the cell in place",
                columns.iter().map(|name| format!("{name:?}")).join(", ")
            )
        })
    }

    /// `base` with the row's edits, and its very bytes if there are none.
    pub fn lay(&self, row: &Cells, base: Option<&Bytes>) -> Result<Bytes, String> {
        let crs = self.schema.crs.as_deref().map(|crs| ("crs".into(), crs.into()));
        let blank = || Record { fields: Fields::new(), members: Some(Fields::from_iter(crs)) };
        let mut record = base.and_then(|base| Record::parse(base)).unwrap_or_else(blank);
        let mut is_edited = false;
        for (column, position) in self.schema.columns.iter().zip(&self.positions) {
            let Some(cell) = position.map(|at| row.get(at)) else { continue };
            let had = record.fields.get(&column.field[..]).map_or("null", |json| json);
            if !means(cell, had) {
                // Lot 3 must not get the key `3.0` because another lot is 2.5.
                let is_id =
                    column.kind == Kind::Number && self.key.is_some_and(|key| key.uses(&column.field));
                let kind = if is_id { Kind::Integer } else { column.kind };
                let mut json =
                    kind.json(cell, had).map_err(|problem| format!("{:?} {problem}", column.name))?;
                if self.is_rewritten {
                    let Some(edited) = edit_in_a_layer(&column.name, &json, had).unwrap_or_else(|_| {
                        self.doubted.lock().unwrap_or_else(PoisonError::into_inner).insert(&column.name);
                        Some(json.clone())
                    }) else {
                        self.respelt.lock().unwrap_or_else(PoisonError::into_inner).insert(&column.name);
                        continue;
                    };
                    json = edited;
                }
                record.fields.insert(column.field[..].into(), json.into());
                is_edited = true;
            }
        }
        if let Some(moved) = self.moved(row.get(1), record.member("geometry").unwrap_or("null"))? {
            let members = record.members.get_or_insert_default();
            members.insert("geometry".into(), moved.into());
            members.remove("bbox");
            is_edited = true;
        }
        Ok(base.filter(|_| !is_edited).cloned().unwrap_or_else(|| record.into_json().into()))
    }

    /// The geometry to store, unless the cell still means `had`.
    fn moved(&self, cell: ValueRef, had: &str) -> Result<Option<String>, String> {
        let shown = Blob::of(had, self.schema.srs());
        let shown = shown.as_ref().map_or(ValueRef::Null, |blob| ValueRef::Blob(&blob.bytes));
        if cell == shown {
            return Ok(None);
        }
        let new = geometry_in(cell)?;
        if is_same_geometry(&new, had) || is_same_geometry(&new, &geometry_in(shown)?) {
            return Ok(None);
        }
        check_geometry(&new).map_err(|problem| format!("its geometry is broken: {problem}"))?;
        if has_broken_outline(&new) {
            return Err(
                "its geometry is broken: a ring is open, or a ring or line has too few positions".into()
            );
        }
        if has_lost_a_dimension(&new, had) {
            return Err(
                "its geometry has lost its heights or measures; edit it in a program that keeps them".into(),
            );
        }
        Ok(Some(with_stored_digits(&unwrapped(&new, had).unwrap_or(new), had)))
    }
}

/// A copy of a feature has everything but its own `id`.
pub fn as_copy(value: Bytes) -> Bytes {
    let Some(mut record) = Record::parse(&value) else { return value };
    record.members.get_or_insert_default().remove("id");
    record.into_json().into()
}
