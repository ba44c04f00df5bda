//! One row of a table, laid over one stored record.

use std::borrow::Cow;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};

use super::kind::{Kind, shows};
use crate::error::excerpt;
use crate::json::{Cell, Cells, Object, text_of, write_string};

/// What some stored records have in common.
#[derive(Default)]
pub(super) struct Shape {
    /// One for each column of the table, in order of name. Empty until a record has been met.
    columns: Vec<Column>,
    has_plain_records: bool,
}

#[derive(Clone, Copy, Default)]
struct Column {
    is_stored: bool,
    is_outer: bool,
    /// Text if the records disagree.
    kind: Option<Kind>,
}

impl Shape {
    pub fn is_known(&self) -> bool {
        !self.columns.is_empty()
    }

    pub fn join(&mut self, other: Shape) {
        self.has_plain_records |= other.has_plain_records;
        self.columns.resize(self.columns.len().max(other.columns.len()), Column::default());
        self.columns.iter_mut().zip(other.columns).for_each(|(column, other)| column.join(other));
    }
}

impl Column {
    fn join(&mut self, other: Column) {
        self.is_stored |= other.is_stored;
        self.is_outer |= other.is_outer;
        self.kind =
            self.kind.into_iter().chain(other.kind).reduce(|a, b| if a == b { a } else { Kind::Text });
    }

    /// A cell keeps the type that it had, or else takes its column's.
    fn read(self, name: &str, cell: &str, had: Option<Kind>) -> Result<Vec<u8>, String> {
        let kind = self.kind.unwrap_or(Kind::Text);
        had.and_then(|had| had.read(cell)).or_else(|| kind.read(cell)).ok_or_else(|| {
            format!(
                "{name:?} holds {}, but the file has {:?}. Correct the cell, or store every cell of the \
                 file as text with --as-text",
                kind.name(),
                excerpt(cell.as_bytes())
            )
        })
    }
}

pub(super) struct Row<'a> {
    as_text: &'a Bytes,
    /// Names and cells, in order of name.
    cells: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    key_field: &'a str,
}

struct Field<'a> {
    name: &'a str,
    json: Cow<'a, [u8]>,
    is_outer: bool,
}

impl<'a> Row<'a> {
    pub fn parse(as_text: &'a Bytes, key_field: &'a str) -> serde_json::Result<Row<'a>> {
        let cells =
            Object::parse(as_text)?.0.into_iter().map(|(name, json)| Ok((name, text_of(json.get())?)));
        Ok(Row { as_text, cells: cells.collect::<serde_json::Result<_>>()?, key_field })
    }

    /// Pairs the stored cells with the positions of this row's. A header's names have been trimmed.
    fn pair<'b>(&self, old: &'b [Cell<'b>]) -> impl Iterator<Item = EitherOrBoth<&'b Cell<'b>, usize>> {
        let old = old.iter().sorted_by_key(|cell| cell.name.trim());
        old.merge_join_by(0..self.cells.len(), |old, &at| old.name.trim().cmp(&self.cells[at].0))
    }

    pub fn survey(&self, old: &[u8], shape: &mut Shape) {
        let Some(old) = Cells::of(old) else { return };
        shape.has_plain_records |= !old.is_feature;
        shape.columns.resize(self.cells.len(), Column::default());
        for (cell, at) in self.pair(&old.cells).filter_map(EitherOrBoth::both) {
            let kind = Kind::of(cell.json.get());
            shape.columns[at].join(Column { is_stored: true, is_outer: cell.is_outer, kind });
        }
    }

    /// The value to store in place of `stored`.
    pub fn fit(&self, stored: Option<&Bytes>, shape: &Shape, replaces: bool) -> Result<Bytes, String> {
        let old = stored.and_then(|value| Cells::of(value));
        // A new edition of a table must give the root of a fresh import, even if it has more columns.
        let is_text = |column: &Column| column.kind.is_none_or(|kind| kind == Kind::Text);
        let is_from_a_table = |old: &Cells| {
            !old.is_feature && old.cells.iter().all(|cell| Kind::of(cell.json.get()) == Some(Kind::Text))
        };
        if replaces
            && old.as_ref().is_some_and(is_from_a_table)
            && shape.columns.iter().all(is_text)
            && !(0..self.cells.len()).any(|at| self.is_added_key(at, shape))
        {
            return Ok(self.as_text.clone());
        }

        let is_feature = old.as_ref().map_or(!shape.has_plain_records, |old| old.is_feature);
        let (mut fields, mut is_changed) = (Vec::new(), false);
        for pair in self.pair(old.as_ref().map_or(&[], |old| &old.cells)) {
            match pair.left_and_right() {
                (Some(cell), at)
                    if at.map_or(cell.is_outer, |at| shows(&self.cells[at].1, cell.json.get())) =>
                {
                    let json = cell.json.get().as_bytes().into();
                    fields.push(Field { name: &cell.name, json, is_outer: cell.is_outer });
                }
                (None, Some(at)) if self.says_nothing(at, shape, old.is_some()) => {}
                (cell, Some(at)) => {
                    let ((name, text), column) = (&self.cells[at], shape.columns[at]);
                    let json =
                        column.read(name, text, cell.and_then(|cell| Kind::of(cell.json.get())))?.into();
                    let is_outer = cell.map_or(is_feature && column.is_outer, |cell| cell.is_outer);
                    fields.push(Field { name: cell.map_or(name, |cell| &cell.name), json, is_outer });
                    is_changed = true;
                }
                (_, None) => is_changed = true,
            }
        }
        Ok(match stored {
            Some(stored) if old.is_some() && !is_changed => stored.clone(),
            _ => assemble(fields, is_feature).into(),
        })
    }

    /// An export adds such a column when no field holds the key.
    fn is_added_key(&self, at: usize, shape: &Shape) -> bool {
        let name = &self.cells[at].0;
        name == self.key_field && name.trim_start_matches('_') == "key" && !shape.columns[at].is_stored
    }

    /// Whether a cell is no reason to give a record a field that it lacks.
    fn says_nothing(&self, at: usize, shape: &Shape, is_old_record: bool) -> bool {
        self.is_added_key(at, shape)
            || (self.cells[at].1.is_empty() && (is_old_record || shape.columns[at].is_outer))
    }
}

fn assemble(fields: Vec<Field>, is_feature: bool) -> Vec<u8> {
    if !is_feature {
        return object(fields);
    }
    let (mut outer, properties): (Vec<_>, Vec<_>) = fields.into_iter().partition(|field| field.is_outer);
    let member = |name, json: Vec<u8>| Field { name, json: json.into(), is_outer: true };
    if !outer.iter().any(|field| field.name == "geometry") {
        outer.push(member("geometry", b"null".into()));
    }
    outer.extend([member("properties", object(properties)), member("type", b"\"Feature\"".into())]);
    object(outer)
}

fn object(mut fields: Vec<Field>) -> Vec<u8> {
    fields.sort_by_key(|field| field.name);
    let mut json = vec![b'{'];
    for field in fields {
        if json.len() > 1 {
            json.push(b',');
        }
        write_string(&mut json, field.name);
        json.push(b':');
        json.extend_from_slice(&field.json);
    }
    json.push(b'}');
    json
}
