//! What the stored records have in common, which gives new rows and blank fields their types.

use std::collections::BTreeMap;

use super::Overlay;
use crate::crs;
use crate::json::{Fields, Record};
use crate::spelling::Kind;

/// No more names are learnt, so that records which share none cannot fill memory.
const MAX_COLUMNS: usize = 1 << 16;
/// An example is needed for its type and its spelling, which a long value shows no better.
const LONGEST_EXAMPLE: usize = 64;

/// The columns of some stored records.
#[derive(Default)]
pub struct Shape {
    fields: Columns,
    members: Columns,
    has_features: bool,
    has_plain_records: bool,
    /// The features' first two coordinate systems, each with its `crs`.
    systems: BTreeMap<Option<String>, Option<String>>,
}

/// Each name, with a value that shows its type. That is text if the records disagree.
type Columns = BTreeMap<String, String>;

impl Shape {
    /// Learns from the stored record of one of the file's keys.
    pub fn add(&mut self, stored: &[u8]) {
        if let Some(record) = Record::parse(stored) {
            self.add_record(&record);
        }
    }

    /// Learns from a record that is stored near one of the file's keys, unless it is of another table.
    pub fn add_neighbour(&mut self, key: &[u8], stored: &[u8], file: &Overlay) {
        let Some(record) = Record::parse(stored) else { return };
        let names = record.fields.keys().chain(record.members.iter().flat_map(Fields::keys));
        let shared = names.filter(|name| file.has_column(name)).count();
        let columns = file.columns.iter().filter(|name| file.has_column(name)).count();
        if 2 * shared > columns.min(record.fields.len()) && file.key.may_have_made(key, &record) {
            self.add_record(&record);
        }
    }

    fn add_record(&mut self, record: &Record) {
        if record.members.is_some() {
            self.learn_system(record.member("crs").map(str::to_owned));
        }
        self.has_features |= record.members.is_some();
        self.has_plain_records |= record.members.is_none();
        record.fields.iter().for_each(|(name, json)| learn(&mut self.fields, name, json));
        record.members.iter().flatten().for_each(|(name, json)| learn(&mut self.members, name, json));
    }

    /// Learns all that `other` has.
    pub fn join(&mut self, other: Shape) {
        other.systems.into_values().for_each(|crs| self.learn_system(crs));
        self.has_features |= other.has_features;
        self.has_plain_records |= other.has_plain_records;
        other.fields.iter().for_each(|(name, json)| learn(&mut self.fields, name, json));
        other.members.iter().for_each(|(name, json)| learn(&mut self.members, name, json));
    }

    fn learn_system(&mut self, crs: Option<String>) {
        if self.systems.len() < 2 {
            self.systems.entry(crs::system(crs.as_deref())).or_insert(crs);
        }
    }

    /// Whether some feature names a coordinate system, so that a new one needs those next to it to tell its own.
    pub fn has_systems(&self) -> bool {
        self.systems.keys().any(Option::is_some)
    }

    /// The `crs` of the features, if there are any. It is an error if they differ.
    pub(super) fn crs(&self) -> Option<Result<Option<&str>, ()>> {
        let (_, crs) = self.systems.first_key_value()?;
        Some(if self.systems.len() == 1 { Ok(crs.as_deref()) } else { Err(()) })
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.has_features && !self.has_plain_records
    }

    pub(super) fn is_all_features(&self) -> bool {
        self.has_features && !self.has_plain_records
    }

    pub(super) fn field(&self, name: &str) -> Option<&str> {
        self.fields.get(name).map(|json| &json[..])
    }

    pub(super) fn member(&self, name: &str) -> Option<&str> {
        self.members.get(name).map(|json| &json[..])
    }

    pub(super) fn field_names(&self) -> impl Iterator<Item = &str> {
        self.fields.keys().map(|name| &name[..])
    }
}

fn learn(columns: &mut Columns, name: &str, json: &str) {
    let example = match Kind::of(json) {
        Some(Kind::Structure) if json.len() > LONGEST_EXAMPLE => "{}",
        Some(Kind::Text) if json.len() > LONGEST_EXAMPLE => "\"\"",
        _ => json,
    };
    let has_room = columns.len() < MAX_COLUMNS;
    match columns.get_mut(name) {
        None if has_room => _ = columns.insert(name.into(), example.into()),
        None => {}
        Some(known) => match (Kind::of(known), Kind::of(example)) {
            (None, _) => *known = example.into(),
            (Some(a), Some(b)) if a != b => *known = "\"\"".into(),
            // One fraction shows that the column is not of whole numbers.
            (_, Some(Kind::Number)) if example.contains('.') && !known.contains('.') => {
                *known = example.into()
            }
            _ => {}
        },
    }
}
