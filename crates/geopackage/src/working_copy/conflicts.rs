//! The layer of conflicts: a feature for each side, and a column that chooses one.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::feature::{KEY, Record, excerpt};
use larch_formats::short_hash;
use rusqlite::Connection;
use rusqlite::types::Value;

use super::About;
use super::age::Writing;
use super::bases::Bases;
use super::rows::{Cells, Reader, text_at};
use crate::Result;
use crate::columns::Kind;
use crate::error::refusal;
use crate::layer::{self, OwnColumns, Writer};
use crate::read::Table;
use crate::schema::lies_in;

pub const LAYER: &str = "larch_conflicts";
const KEEP: &str = "larch_keep";
const SIDE: &str = "larch_side";
/// What the row of a deletion shows, or of a value that is no feature.
const NO_FEATURE: &[u8] = br#"{"geometry":null,"properties":{},"type":"Feature"}"#;
const OWN: &OwnColumns = &[
    (KEY, Kind::Text),
    ("larch_authors", Kind::Text),
    ("larch_note", Kind::Text),
    (KEEP, Kind::Truth),
    (SIDE, Kind::Text),
];

/// A key whose writes disagree.
pub struct Conflict {
    /// The key.
    pub key: Bytes,
    /// Its sides.
    pub sides: Vec<Side>,
    /// Other keys that it is about. A file that has any of them shows it.
    pub concerns: Vec<String>,
}

/// One side of a [`Conflict`].
pub struct Side {
    /// There is none for a deletion.
    pub value: Option<Bytes>,
    /// Who wrote it.
    pub authors: Vec<String>,
    /// What to show for a value that is no feature.
    pub note: Option<String>,
}

impl Conflict {
    /// A name for each side. They all change when any side does.
    fn side_names(&self) -> impl Iterator<Item = String> {
        let digests = self.sides.iter().map(|side| side.value.as_deref().map_or([0; 16], short_hash));
        let digests = digests.chain([short_hash(&self.key)]).collect_vec();
        let all = u64::from_le_bytes(short_hash(digests.as_flattened()));
        (1..=self.sides.len()).map(move |side| format!("{side} of {all:x}"))
    }
}

/// A side that a crew has marked to be kept.
pub struct Choice {
    /// The key in conflict.
    pub key: String,
    side: String,
    fid: i64,
}

impl Choice {
    /// The chosen value, unless the conflict has other sides than the crew saw.
    pub fn among<'a>(&self, conflict: &'a Conflict) -> Option<&'a Option<Bytes>> {
        Some(&conflict.sides[conflict.side_names().position(|name| name == self.side)?].value)
    }
}

fn table_in(file: &Connection) -> Result<Option<Table>> {
    layer::has_table(file, LAYER)?.then(|| Table::read(file, LAYER)).transpose()
}

/// Each side that the layer shows, with whether it is marked.
fn shown(file: &Connection) -> Result<Vec<(Choice, bool)>> {
    let Some(table) = table_in(file)? else { return Ok(Vec::new()) };
    let columns = [KEY, SIDE, KEEP].map(|name| table.position(name));
    let mut select = file.prepare(&table.select("NOTNULL"))?;
    let sides = select.query_and_then([], |row| {
        let [key, side, keep] = columns.map(|at| text_at(row, at).unwrap_or_default());
        let is_marked = match &keep.to_ascii_lowercase()[..] {
            "1" | "true" => true,
            "" | "0" | "false" => false,
            _ => {
                return Err(refusal(format!(
                    "{KEEP} must be true or false, for {:?}",
                    excerpt(key.as_bytes())
                )));
            }
        };
        Ok((Choice { key, side, fid: row.get(0)? }, is_marked))
    })?;
    sides.collect()
}

/// The features and the deletions that the layer shows, with their keys.
pub(super) fn sides(file: &Connection) -> Result<Vec<(String, Option<Bytes>)>> {
    if table_in(file)?.is_none_or(|table| OWN.iter().any(|(name, _)| table.position(name).is_none())) {
        return Ok(Vec::new());
    }
    let mut select = file.prepare(&format!(
        "SELECT shown.{KEY}, side.feature FROM {LAYER} AS shown JOIN gpkg_larch_sides AS side ON side.name = shown.{SIDE}
         WHERE shown.{KEY} NOTNULL AND (side.feature NOTNULL OR shown.larch_note = 'deleted')"
    ))?;
    let side = |row: &rusqlite::Row| Ok((row.get(0)?, row.get::<_, Option<Vec<u8>>>(1)?.map(Bytes::from)));
    select.query_and_then([], side)?.collect()
}

/// Refuses any edit of the layer but a mark, since the next refresh would wipe it.
fn check_is_unedited(file: &Connection, about: &About, notes: &mut Vec<String>) -> Result<()> {
    let mut select = file.prepare("SELECT name, feature FROM gpkg_larch_sides")?;
    let mut sides: HashMap<String, Option<Vec<u8>>> =
        select.query_map([], |row| row.try_into())?.try_collect()?;
    // Larch 0.3.0 kept no record of what the layer showed.
    let (Some(schema), Some(table)) = (&about.conflicts_schema, table_in(file)?) else { return Ok(()) };
    let refuse = |what: String| {
        Err(refusal(format!(
            "{what} in the layer {LAYER}, where only {KEEP} is checked in. Make that edit in {:?}, and undo or delete it here",
            about.layer
        )))
    };
    let known = || schema.columns.iter().map(|it| &it.name[..]).chain(OWN.iter().map(|(name, _)| *name));
    if let Some((name, _)) =
        table.columns.iter().find(|(name, _)| !known().any(|it| it.eq_ignore_ascii_case(name)))
    {
        return refuse(format!("the column {name:?} was added"));
    }
    let (reader, mut select) =
        (Reader::new(schema, &table, None, Writing::InPlace), file.prepare(&table.select("NOTNULL"))?);
    let (mut rows, mut names) = (select.query([])?, HashSet::new());
    while let Some(row) = rows.next()? {
        let fid: i64 = row.get(0)?;
        let Some(name) = text_at(row, table.position(SIDE)).filter(|name| names.insert(name.clone())) else {
            return refuse(format!("feature {fid} was added"));
        };
        // A script may have written back the sides of a conflict that has changed since.
        let Some(feature) = sides.remove(&name) else { continue };
        let feature = feature.map_or(Bytes::from_static(NO_FEATURE), Bytes::from);
        if reader.lay(&Cells::of(row), Some(&feature)).as_ref() != Ok(&feature) {
            return refuse(format!("feature {fid} was edited"));
        }
    }
    notes.extend(
        (!sides.is_empty())
            .then(|| format!("deleting a row of {LAYER} settles nothing; set {KEEP} on the side to keep")),
    );
    Ok(())
}

pub(super) fn choices(file: &Connection, about: &About, notes: &mut Vec<String>) -> Result<Vec<Choice>> {
    check_is_unedited(file, about, notes)?;
    let choices =
        shown(file)?.into_iter().filter_map(|(choice, is_marked)| is_marked.then_some(choice)).collect_vec();
    if let Some(key) = choices.iter().map(|choice| &choice.key).duplicates().next() {
        return Err(refusal(format!(
            "{KEEP} is set on two sides of {:?}; choose one",
            excerpt(key.as_bytes())
        )));
    }
    Ok(choices)
}

/// Makes the layer show those of `conflicts` that concern the file, and counts them. With none, there is no layer.
/// It is made `afresh` after the main layer has been, since programs open a file's first layer.
pub(super) fn show(
    file: &Connection,
    about: &mut About,
    conflicts: impl Iterator<Item = larch_tree::Result<Conflict>>,
    afresh: bool,
) -> Result<u64> {
    let (mut schema, mut own) = (about.schema.clone(), Vec::new());
    for conflict in conflicts {
        let conflict = conflict?;
        let Ok(key) = str::from_utf8(&conflict.key) else { continue };
        let values = conflict.sides.iter().filter_map(|side| side.value.as_ref());
        let features = values.filter_map(|value| about.schema.admit(&conflict.key, value).ok()).collect_vec();
        let keys = conflict.concerns.iter().map(|key| &key[..]).chain([key]);
        let is_in_file = keys.map(|key| Bases(file).current(key)).flatten_ok().next().transpose()?.is_some();
        if features.iter().any(|feature| lies_in(feature, about.bbox)) || is_in_file {
            features.iter().try_for_each(|feature| schema.add(feature))?;
            own.push(conflict);
        }
    }
    let wanted = own.iter().flat_map(Conflict::side_names).map(|name| (name, false));
    let earlier = shown(file)?;
    if !afresh && wanted.eq(earlier.iter().map(|(choice, is_marked)| (choice.side.clone(), *is_marked))) {
        return Ok(own.len() as u64);
    }
    // A side keeps its number, and no other ever gets it, since an open program saves a mark by number.
    for (Choice { fid, side, .. }, _) in earlier.iter().filter(|_| about.conflicts_schema.is_none()) {
        file.execute("INSERT OR REPLACE INTO gpkg_larch_sides VALUES (?, ?, NULL)", (fid, side))?;
    }
    let names = serde_json::Value::from_iter(own.iter().flat_map(Conflict::side_names)).to_string();
    file.execute("DELETE FROM gpkg_larch_sides WHERE name NOT IN (SELECT value FROM json_each(?))", [names])?;
    let mut number = file.prepare(
        "INSERT INTO gpkg_larch_sides VALUES (NULL, ?1, ?2) ON CONFLICT DO UPDATE SET feature = ?2 RETURNING fid",
    )?;
    let table = table_in(file)?;
    layer::remove(file, LAYER)?;
    if !own.is_empty() {
        let mut writer = Writer::in_place_of(table.as_ref(), file, LAYER, &schema, OWN)?;
        let sides =
            own.iter().flat_map(|it| it.sides.iter().zip(it.side_names()).map(|side| (&it.key, side)));
        for (key, (Side { value, authors, note: given }, name)) in sides {
            let (feature, note) = match value.as_ref().map(|value| (schema.admit(key, value), value)) {
                Some((Ok(feature), _)) => (feature, None),
                Some((Err(_), value)) => (Record::default(), Some(excerpt(value))),
                None => (Record::default(), Some("deleted".to_owned())),
            };
            let fid =
                number.query_row((&name, value.as_deref().filter(|_| note.is_none())), |row| row.get(0))?;
            let key = String::from_utf8_lossy(key).into_owned();
            let cells: [Value; 5] = [
                key.into(),
                authors.join(", ").into(),
                given.clone().or(note).into(),
                false.into(),
                name.into(),
            ];
            writer.add(file, fid, schema.row(&feature, cells))?;
        }
        writer.finish(file)?;
    }
    about.conflicts_schema = (!own.is_empty()).then_some(schema);
    Ok(own.len() as u64)
}
