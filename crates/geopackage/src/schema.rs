//! What a layer needs in order to show some features: its columns, its type of geometry and its coordinate system.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use larch_formats::feature::{Record, needs_underscore, system, text_of};
use larch_formats::{Source, fold_parts};
use larch_geometry::{self as geometry, Blob};
use larch_tree::KeyRange;
use rusqlite::types::Value;
use serde::{Deserialize, Serialize};

use crate::columns::Kind;
use crate::error::refusal;
use crate::system::{UNDEFINED, number_of};
use crate::{Bounds, Result};

/// SQLite allows 2,000, and the layer has some of its own.
const MOST_COLUMNS: usize = 1990;
/// How many entries are searched for the system of a range that has none.
pub const NEIGHBOURS: usize = 1000;
pub const OTHER_SYSTEM: &str = "has another coordinate system than the other features";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredColumn", into = "StoredColumn")]
pub struct Column {
    pub name: String,
    /// The property that it shows.
    pub field: String,
    pub kind: Kind,
}

/// Larch 0.4 knows no [`Kind::Number`], and a working copy may be checked in there.
#[derive(Serialize, Deserialize)]
struct StoredColumn {
    name: String,
    field: String,
    kind: Kind,
    #[serde(default)]
    has_whole_numbers: bool,
}

impl From<Column> for StoredColumn {
    fn from(Column { name, field, kind }: Column) -> StoredColumn {
        let has_whole_numbers = kind == Kind::Number;
        StoredColumn {
            name,
            field,
            kind: if has_whole_numbers { Kind::Real } else { kind },
            has_whole_numbers,
        }
    }
}

impl From<StoredColumn> for Column {
    fn from(StoredColumn { name, field, kind, has_whole_numbers }: StoredColumn) -> Column {
        Column { name, field, kind: if has_whole_numbers { Kind::Number } else { kind } }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub columns: Vec<Column>,
    /// A position in [`geometry::TYPES`], once some feature has a geometry.
    pub geometry: Option<usize>,
    /// The features' member of that name.
    pub crs: Option<String>,
}

impl Schema {
    /// Makes room for the field, under a name that no other column has in any case.
    pub fn add_field(&mut self, field: &str, kind: Kind) -> Result<()> {
        if let Some(column) = self.columns.iter_mut().find(|column| column.field == field) {
            column.kind = column.kind.with(kind);
            return Ok(());
        }
        if self.columns.len() == MOST_COLUMNS {
            return Err(refusal(format!(
                "the features have over {MOST_COLUMNS} fields; choose a narrower range"
            )));
        }
        let mut name = field.replace('\0', " ");
        if needs_underscore(&name) {
            name.insert(0, '_');
        }
        while self.columns.iter().any(|it| it.name.eq_ignore_ascii_case(&name)) {
            name.insert(0, '_');
        }
        self.columns.push(Column { name, field: field.into(), kind });
        Ok(())
    }

    pub fn add(&mut self, feature: &Record) -> Result<()> {
        self.add_geometry(feature.member("geometry").and_then(geometry::type_of));
        feature.fields.iter().try_for_each(|(field, json)| self.add_field(field, Kind::of(json)))
    }

    /// Whether its columns can show the feature with the types that they have.
    pub fn has_columns_for(&self, feature: &Record) -> bool {
        feature.fields.iter().all(|(field, json)| {
            let is_wide_enough =
                |kind: Kind| kind == Kind::Empty || kind.with(Kind::of(json)).sql() == kind.sql();
            self.columns.iter().any(|column| column.field == *field && is_wide_enough(column.kind))
        })
    }

    fn add_geometry(&mut self, kind: Option<usize>) {
        self.geometry = self.geometry.into_iter().chain(kind).reduce(|a, b| if a == b { a } else { 0 });
    }

    /// The number of the coordinate system in the file.
    pub fn srs(&self) -> i32 {
        number_of(self.crs.as_deref())
    }

    /// The entry as a feature of this layer, or why it cannot be one.
    pub fn admit<'a>(&self, key: &[u8], value: &'a [u8]) -> Result<Record<'a>, &'static str> {
        let feature = feature_in(key, value)?;
        let (own, layers) = (feature.member("crs"), self.crs.as_deref());
        match own == layers || system(own) == system(layers) {
            true => Ok(feature),
            false => Err(OTHER_SYSTEM),
        }
    }

    /// `own` are the cells that follow those of the fields.
    pub fn row(&self, feature: &Record, own: impl IntoIterator<Item = Value>) -> Row {
        let cell =
            |it: &Column| feature.fields.get(&it.field[..]).map_or(Value::Null, |json| it.kind.cell(json));
        Row {
            geometry: feature.member("geometry").and_then(|json| Blob::of(json, self.srs())),
            cells: self.columns.iter().map(cell).chain(own).collect(),
        }
    }
}

pub struct Row {
    pub geometry: Option<Blob>,
    pub cells: Vec<Value>,
}

fn feature_in<'a>(key: &[u8], value: &'a [u8]) -> Result<Record<'a>, &'static str> {
    str::from_utf8(key).map_err(|_| "has a key that is not text")?;
    Record::parse(value).filter(|record| record.members.is_some()).ok_or("is not a GeoJSON feature")
}

/// The `crs` of the first feature from `start` on, or else of the very first.
pub fn crs_near(source: &impl Source, start: Bound<Bytes>) -> Option<String> {
    let ranges = [KeyRange { start, end: Bound::Unbounded }, KeyRange::ALL];
    // A device may not hold them.
    let mut entries = ranges
        .into_iter()
        .flat_map(|range| source.entries(range).map_while(|entry| entry.ok()).take(NEIGHBOURS));
    entries.find_map(|(key, value)| Some(feature_in(&key, &value).ok()?.member("crs").map(Into::into)))?
}

pub fn lies_in(feature: &Record, area: Option<Bounds>) -> bool {
    let blob = || Blob::of(feature.member("geometry")?, UNDEFINED);
    area.is_none_or(|area| blob().is_some_and(|blob| blob.touches(area)))
}

/// What a first pass learns of the features in one coordinate system.
#[derive(Default)]
pub struct Survey {
    pub schema: Schema,
    /// The fields that end the key in every feature, each with the one text that comes before it.
    pub key_fields: Vec<(String, String)>,
    pub features: u64,
}

impl Survey {
    /// Of the system that most features in `area` have. Columns come in `order`, and then by name.
    pub fn of(source: &impl Source, area: Option<Bounds>, order: &[String]) -> Result<Survey> {
        type BySystem = BTreeMap<Option<String>, Survey>;
        let add = |part: &mut BySystem, key: &[u8], value: &[u8]| {
            let Ok(feature) = feature_in(key, value) else { return Ok(()) };
            let survey = part.entry(system(feature.member("crs"))).or_default();
            // An empty area still has the system of the features around it.
            survey.schema.crs = survey.schema.crs.take().or_else(|| feature.member("crs").map(Into::into));
            if lies_in(&feature, area) {
                survey.add(key, &feature)?;
            }
            Ok(())
        };
        let mut all = BySystem::new();
        fold_parts(source, add, |part| {
            Ok(part.into_iter().try_for_each(|(system, later)| all.entry(system).or_default().join(later))?)
        })?;
        let mut survey = all.into_values().max_by_key(|survey| survey.features).unwrap_or_default();
        let place = |field: &String| order.iter().position(|name| name == field).unwrap_or(order.len());
        survey.schema.columns.sort_by_cached_key(|column| (place(&column.field), column.field.clone()));
        Ok(survey)
    }

    pub fn has_key_field(&self) -> bool {
        self.key_fields.iter().any(|(prefix, _)| prefix.is_empty())
    }

    fn add(&mut self, key: &[u8], feature: &Record) -> Result<()> {
        let prefix = |field: &str| {
            let text = text_of(feature.fields.get(field)?).ok().filter(|text| !text.is_empty())?;
            let prefix = str::from_utf8(key).ok()?.strip_suffix(&*text)?;
            (!prefix.ends_with(char::is_alphanumeric)).then_some(prefix)
        };
        if self.features == 0 {
            let found =
                feature.fields.keys().filter_map(|field| Some((prefix(field)?.into(), field.to_string())));
            self.key_fields = found.collect();
        }
        self.key_fields.retain(|(before, field)| prefix(field) == Some(before));
        self.features += 1;
        self.schema.add(feature)
    }

    fn join(&mut self, Survey { schema, key_fields, features }: Survey) -> Result<()> {
        match self.features {
            0 => self.key_fields = key_fields,
            _ => self.key_fields.retain(|field| features == 0 || key_fields.contains(field)),
        }
        self.features += features;
        self.schema.crs = self.schema.crs.take().or(schema.crs);
        self.schema.add_geometry(schema.geometry);
        schema.columns.iter().try_for_each(|column| self.schema.add_field(&column.field, column.kind))
    }
}
