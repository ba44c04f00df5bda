//! The layer of conflicts: a feature for each side, and a column that chooses one.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::feature::{KEY, Record, excerpt};
use larch_formats::short_hash;
use rusqlite::Connection;
use rusqlite::types::Value;

use super::About;
use super::bases::Bases;
use super::rows::text_at;
use crate::Result;
use crate::columns::Kind;
use crate::error::refusal;
use crate::layer::{self, OwnColumns, Writer};
use crate::read::Table;
use crate::schema::lies_in;

pub const LAYER: &str = "larch_conflicts";
const KEEP: &str = "larch_keep";
const SIDE: &str = "larch_side";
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
}

impl Choice {
    /// The chosen value, unless the conflict has other sides than the crew saw.
    pub fn among<'a>(&self, conflict: &'a Conflict) -> Option<&'a Option<Bytes>> {
        Some(&conflict.sides[conflict.side_names().position(|name| name == self.side)?].value)
    }
}

/// Each side that the layer shows, with whether it is marked.
fn shown(file: &Connection) -> Result<Vec<(Choice, bool)>> {
    if !layer::has_table(file, LAYER)? {
        return Ok(Vec::new());
    }
    let table = Table::read(file, LAYER)?;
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
        Ok((Choice { key, side }, is_marked))
    })?;
    sides.collect()
}

pub(super) fn choices(file: &Connection) -> Result<Vec<Choice>> {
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
    about: &About,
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
    if !afresh && wanted.eq(shown(file)?.into_iter().map(|(choice, is_marked)| (choice.side, is_marked))) {
        return Ok(own.len() as u64);
    }
    layer::remove(file, LAYER)?;
    if !own.is_empty() {
        let mut writer = Writer::create(file, LAYER, &schema, OWN)?;
        let sides =
            own.iter().flat_map(|it| it.sides.iter().zip(it.side_names()).map(|side| (&it.key, side)));
        for (fid, (key, (Side { value, authors, note: given }, name))) in (1..).zip(sides) {
            let (feature, note) = match value.as_ref().map(|value| (schema.admit(key, value), value)) {
                Some((Ok(feature), _)) => (feature, None),
                Some((Err(_), value)) => (Record::default(), Some(excerpt(value))),
                None => (Record::default(), Some("deleted".to_owned())),
            };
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
    Ok(own.len() as u64)
}
