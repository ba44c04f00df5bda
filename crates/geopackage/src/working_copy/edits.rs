//! Finding what has been done to a working copy's rows.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::feature::{KEY, KeyPattern, Record, excerpt};
use rusqlite::{Connection, params};

use super::bases::{Base, Bases};
use super::batches::map_in_batches;
use super::rows::{Cells, Reader, as_copy, key_of, text_at};
use super::{About, Choice, LABEL, PARENTS, Token, WorkingCopy, conflicts, pragma};
use crate::error::refusal;
use crate::layer::quote;
use crate::read::Table;
use crate::schema::Schema;
use crate::{Error, Result};

/// What a crew has done to one key.
pub struct Edit {
    /// The key.
    pub key: String,
    /// The record that the crew saw, or none for a new feature.
    pub base: Option<Bytes>,
    /// What it made of that, or none for a deletion.
    pub edited: Option<Bytes>,
    /// The keys that its row names as those that it was split or joined from.
    pub parents: Vec<String>,
    base_id: Option<i64>,
    /// The number of its row, if that does not name this base yet.
    unlabelled: Option<i64>,
}

/// All that has been done to a working copy.
pub struct Edits {
    /// It names the file as it was last refreshed or recovered. Copies that were made since then share it.
    pub file: Token,
    /// In order of key.
    pub edits: Vec<Edit>,
    /// The sides that are marked in the layer of conflicts.
    pub choices: Vec<Choice>,
    /// Whether over half of the features are deleted, and the layer is left two or more short.
    pub deletes_most: bool,
    /// What the file's owner may want to know.
    pub notes: Vec<String>,
    pub(super) table: Table,
    /// With the columns that have been added.
    pub(super) schema: Schema,
    /// Whether the triggers have seen every change.
    pub(super) is_tracked: bool,
    /// The keys whose rows must be written afresh, each with its row's number if it has a row.
    pub(super) dirty: BTreeMap<String, Option<i64>>,
    /// The generation that the rows were read from. It is an earlier one if a program has written old rows back.
    seen: i64,
}

/// A row that is new, is a copy, or has been given another key.
struct Stranger {
    fid: i64,
    key: String,
    value: Bytes,
}

/// What Larch's own columns say of a row.
struct Labels {
    fid: i64,
    typed: Option<String>,
    named_parents: Option<String>,
    base: Option<Base>,
}

fn in_row(fid: i64, key: Option<&str>) -> impl Fn(String) -> Error {
    move |problem| {
        let key = key.map(|key| format!(" ({:?})", excerpt(key.as_bytes()))).unwrap_or_default();
        refusal(format!("feature {fid}{key}: {problem}"))
    }
}

impl WorkingCopy {
    /// Compares the touched rows with their bases, or all rows if the triggers may have missed some. `each_row` can
    /// report progress, or fail to call it off.
    pub fn edits(&self, mut each_row: impl FnMut() -> std::io::Result<()>) -> Result<Edits> {
        let (WorkingCopy { file, about }, bases) = (self, Bases(&self.file));
        let mut found = self.survey()?;
        let (schema, pattern) =
            (found.schema.clone(), about.key.as_deref().map(KeyPattern::parse).transpose()?);
        let reader = Reader::new(&schema, &found.table);
        let [label_at, key_at, parents_at] = [LABEL, KEY, PARENTS].map(|name| found.table.position(name));
        let (mut keys, mut strangers, mut parents) = (HashMap::new(), Vec::new(), BTreeMap::new());

        let mut select = file.prepare(&found.table.select(if found.is_tracked {
            "IN gpkg_larch_touched"
        } else {
            "NOTNULL"
        }))?;
        let rows = select.query_and_then([], |row| -> Result<_> {
            let id = text_at(row, label_at).and_then(|label| label.strip_prefix(&about.tag)?.parse().ok());
            let base = id.map(|id| bases.by_id(id)).transpose()?.flatten();
            let [typed, named_parents] = [key_at, parents_at].map(|at| text_at(row, at));
            Ok((Cells::of(row), Labels { fid: row.get(0)?, typed, named_parents, base }))
        })?;
        let laid = map_in_batches(
            rows,
            |row| {
                row.as_ref().map_or(0, |(cells, it)| cells.bytes() + it.base.as_ref().map_or(0, Base::bytes))
            },
            |row| {
                row.map(|(cells, it)| {
                    (reader.lay(&cells, it.base.as_ref().and_then(|base| base.value.as_ref())), it)
                })
            },
        );
        for row in laid {
            each_row().map_err(larch_formats::Error::Io)?;
            let (value, Labels { fid, typed, named_parents, base }) = row?;
            found.seen = base
                .as_ref()
                .and_then(|base| base.until)
                .map_or(found.seen, |until| found.seen.min(until - 1));
            let base = base.filter(|base| base.value.is_some());
            let value = value.map_err(in_row(fid, typed.as_deref()))?;
            let key = key_of_row(pattern.as_ref(), base.as_ref(), typed, &value).ok_or_else(|| {
                let fields = pattern.iter().flat_map(KeyPattern::fields).join(" and ");
                refusal(format!(
                    "feature {fid} has no key; fill in {}",
                    if fields.is_empty() { KEY } else { &fields }
                ))
            })?;
            let may_be_untouched = found.is_tracked && !found.dirty.contains_key(&key);
            let untouched =
                if may_be_untouched { bases.current(&key)?.and_then(|base| base.fid) } else { None };
            if let Some(other) = keys.insert(key.clone(), fid).or(untouched) {
                return Err(shared_key(&key, other, fid));
            }
            parents.extend(named_parents.map(|cell| (key.clone(), cell)));
            match base.filter(|base| base.key == key) {
                // After a check-in that was cut short, even a row that equals its base may be out of date.
                Some(base)
                    if found.is_tracked || base.until.is_some() || base.value.as_ref() != Some(&value) =>
                {
                    found.dirty.insert(key.clone(), Some(fid));
                    found.add(key, Some(base), Some(value), None);
                }
                Some(_) => {}
                None => strangers.push(Stranger { fid, key, value: as_copy(value) }),
            }
        }

        let mut select = file.prepare(&found.table.select("= ?"))?;
        for Stranger { fid, key, mut value } in strangers {
            // A row in the place of one that has gone is an edit of that record.
            let base = bases.in_generation(&key, found.seen)?;
            if let Some(old) = base.as_ref().and_then(|base| base.value.as_ref()) {
                value = select
                    .query_row([fid], |row| Ok(reader.lay(&Cells::of(row), Some(old))))?
                    .map_err(in_row(fid, Some(&key)))?;
            }
            found.dirty.insert(key.clone(), Some(fid));
            found.add(key, base, Some(value), Some(fid));
        }

        let is_missing = |key: &String| !keys.contains_key(key);
        let missing = match found.is_tracked {
            true => found.dirty.keys().filter(|key| is_missing(key)).cloned().collect(),
            false => bases.all(|all| all.map(|base| base.key).filter(is_missing).collect())?,
        };
        found.add_deletions(bases, missing)?;
        found.edits.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        for edit in &mut found.edits {
            edit.parents = parents.remove(&edit.key).as_deref().map(keys_in).unwrap_or_default();
        }
        let unused = parents
            .keys()
            .map(|key| format!("{key:?} is not new or changed, so its {PARENTS} is passed over"));
        found.notes.extend(unused.take(10));
        Ok(found)
    }

    /// Finds the layer, and what has become of its columns.
    fn survey(&self) -> Result<Edits> {
        let WorkingCopy { file, about } = self;
        let mut layers = Table::names(file, "features")?;
        layers.retain(|name| name != conflicts::LAYER);
        // A file's only layer may have been renamed.
        let own = layers.iter().position(|name| *name == about.layer || layers.len() == 1);
        let own = own.ok_or_else(|| refusal(format!("the layer {:?} is gone", about.layer)))?;
        let table = Table::read(file, &layers.remove(own))?;
        if table.srs != about.schema.srs() {
            return Err(refusal(
                "the layer has lost the coordinate system that it was checked out in; convert it back",
            ));
        }
        if about.generation > 0 && table.position(LABEL).is_none() {
            return Err(refusal(format!(
                "the column {LABEL} is gone, so nothing shows how old the rows are; write them with it"
            )));
        }
        let ignored = |name| format!("the layer {name:?} is not checked in; only {:?} is", table.name);
        let mut notes = layers.iter().map(ignored).collect_vec();
        let dropped = about.schema.columns.iter().filter(|column| table.position(&column.name).is_none());
        notes.extend(dropped.map(|it| {
            format!("the column {:?} was missing, and is back; to clear a field, empty its cells", it.name)
        }));
        let mut schema = about.schema.clone();
        for (name, kind) in &table.columns {
            let is_known = schema.columns.iter().any(|column| column.name.eq_ignore_ascii_case(name));
            if !is_known && !name.to_ascii_lowercase().starts_with("larch_") {
                schema.add_field(name, *kind)?;
                if !schema.columns.iter().any(|column| column.name == *name) {
                    return Err(refusal(format!("a new column may not be called {name:?}; rename it")));
                }
            }
        }
        let is_tracked = pragma(file, "schema_version")? == about.schema_version;
        let touched = if is_tracked { Bases(file).touched()? } else { Vec::new() };
        Ok(Edits {
            file: about.name(),
            edits: Vec::new(),
            choices: conflicts::choices(file)?,
            deletes_most: false,
            notes,
            table,
            schema,
            is_tracked,
            dirty: touched.into_iter().map(|key| (key, None)).collect(),
            seen: about.generation,
        })
    }
}

/// Keys with commas between them, or a JSON list of keys.
fn keys_in(cell: &str) -> Vec<String> {
    let split = || cell.split(',').map(str::trim).filter(|key| !key.is_empty()).map(String::from).collect();
    serde_json::from_str(cell).unwrap_or_else(|_| split())
}

fn shared_key(key: &str, first: i64, second: i64) -> Error {
    refusal(format!(
        "features {first} and {second} both have the key {:?}; give one of them another",
        excerpt(key.as_bytes())
    ))
}

/// A row keeps the key of its base until somebody changes the fields that make keys, or the key that is `typed` in it.
fn key_of_row(
    pattern: Option<&KeyPattern>,
    base: Option<&Base>,
    typed: Option<String>,
    value: &Bytes,
) -> Option<String> {
    let made = |value: &Bytes| key_of(pattern, &Record::parse(value)?);
    let typed =
        typed.filter(|typed| base.is_none_or(|base| base.key != *typed)).map(|typed| typed.trim().into());
    match base.and_then(|base| Some((&base.key, base.value.as_ref()?))) {
        Some((key, old)) if old == value || made(old) == made(value) => typed.or_else(|| Some(key.clone())),
        _ => made(value).or(typed),
    }
}

impl Edits {
    fn add(&mut self, key: String, base: Option<Base>, edited: Option<Bytes>, unlabelled: Option<i64>) {
        let (base_id, base) = base.map_or((None, None), |base| (Some(base.id), base.value));
        if base != edited {
            self.edits.push(Edit { key, base, edited, parents: Vec::new(), base_id, unlabelled });
        }
    }

    /// Only a record that the rows' author has seen is deleted.
    fn add_deletions(&mut self, bases: Bases, missing: Vec<String>) -> Result<()> {
        let (edits, mut unseen) = (self.edits.len(), Vec::new());
        for key in missing {
            let base = bases.in_generation(&key, self.seen)?;
            unseen.extend(base.is_none().then(|| excerpt(key.as_bytes())));
            self.dirty.insert(key.clone(), None);
            self.add(key, base, None, None);
        }
        let deleted = self.edits.len() - edits;
        let added = self.edits.iter().filter(|edit| edit.base.is_none()).count();
        self.deletes_most = deleted > added + 1 && !bases.number_at_least(2 * deleted)?;
        self.notes.extend(unseen.first().map(|key| {
            format!("the layer was written from rows that are older than {key:?}, so that is not deleted ({} in all)", unseen.len())
        }));
        Ok(())
    }

    pub(super) fn note_intent(&self, file: &Connection, about: &About) -> Result<()> {
        let (bases, Table { name, fid, .. }) = (Bases(file), &self.table);
        let relabel = format!("UPDATE {} SET {LABEL} = ?, {KEY} = ? WHERE {} = ?", quote(name), quote(fid));
        for column in [LABEL, KEY].into_iter().filter(|column| self.table.position(column).is_none()) {
            file.execute_batch(&format!("ALTER TABLE {} ADD COLUMN {column} TEXT", quote(name)))?;
        }
        for Edit { key, edited, base_id, unlabelled, .. } in &self.edits {
            let generations = (self.seen, (self.seen < about.generation).then_some(self.seen + 1));
            let add = || bases.add(key, None, unlabelled.filter(|_| self.is_tracked), generations);
            let id = base_id.map_or_else(add, Ok)?;
            bases.intend(id, edited.as_deref())?;
            if let Some(fid) = unlabelled {
                file.prepare_cached(&relabel)?.execute(params![about.label(id), key, fid])?;
            }
        }
        Ok(())
    }
}
