//! A first pass over the entries, which learns their fields.

use std::collections::BTreeSet;

use super::{Source, fold_parts};
use crate::Result;
use crate::json::{Record, text_of};
use crate::key::id_of;
use crate::marks::mark_named;

/// As many as a spreadsheet can hold.
const MAX_COLUMNS: usize = 16_384;

pub(super) struct Table {
    pub names: Vec<String>,
    /// The column that shows the key: a field that holds it, or else one of its own.
    pub key: String,
}

/// What a first pass learns of the values.
#[derive(Default)]
pub(super) struct Survey {
    names: BTreeSet<String>,
    /// The fields that have held the key in every record so far. Absent before the first.
    key_fields: Option<Vec<String>>,
    /// How many more values are JSON objects than are not.
    lead_of_records: i64,
}

impl Survey {
    /// Learns from the entries whose values `counts` accepts.
    pub fn of(source: &impl Source, counts: impl Fn(&[u8]) -> bool + Sync) -> Result<Survey> {
        let mut survey = Survey::default();
        let add = |part: &mut Survey, key: &[u8], value: &[u8]| {
            if counts(value) {
                part.add_entry(key, value);
            }
            Ok(())
        };
        fold_parts(source, add, |part| {
            survey.add(part);
            Ok(())
        })?;
        Ok(survey)
    }

    /// Whether one field holds the key in every record.
    pub fn has_key_field(&self) -> bool {
        self.key_fields.as_ref().is_none_or(|names| !names.is_empty())
    }

    fn add_entry(&mut self, key: &[u8], value: &[u8]) {
        let Some(mut cells) = Record::parse(value).map(Record::into_cells) else {
            self.lead_of_records -= 1;
            return;
        };
        cells.retain(|name, _| mark_named(name).is_none());
        self.lead_of_records += 1;
        for name in cells.keys() {
            if !self.names.contains(&name[..]) {
                self.names.insert(name.to_string());
            }
        }
        let key = String::from_utf8_lossy(key);
        let is_key = |json: &str| {
            text_of(json)
                .is_ok_and(|text| text.trim() == key || (key.trim() == key && id_of(&text) == id_of(&key)))
        };
        let holds_key = |name: &str| cells.get(name).is_some_and(|json| is_key(json));
        let names =
            self.key_fields.get_or_insert_with(|| cells.keys().map(|name| name.to_string()).collect());
        names.retain(|name| holds_key(name));
    }

    fn add(&mut self, later: Survey) {
        self.lead_of_records += later.lead_of_records;
        if self.names.len() < MAX_COLUMNS {
            self.names.extend(later.names);
        }
        match (&mut self.key_fields, later.key_fields) {
            (Some(names), Some(later)) => names.retain(|name| later.contains(name)),
            (names @ None, later) => *names = later,
            (Some(_), None) => {}
        }
    }

    /// Columns come in the `order` of the file that they were imported from. Failing that the key is first.
    pub fn columns(mut self, order: &[String]) -> Option<Table> {
        if self.lead_of_records <= 0 || self.names.len() >= MAX_COLUMNS {
            return None;
        }
        // Just `key,value` would be read back as keys and values.
        let mut own = String::from(if self.names.iter().eq(["value"]) { "_key" } else { "key" });
        while self.names.contains(&own) {
            own.insert(0, '_');
        }
        let key = self.key_fields?.into_iter().next().unwrap_or(own);
        let mut names: Vec<_> = order.iter().filter_map(|name| self.names.take(name)).collect();
        if !names.contains(&key) {
            self.names.remove(&key);
            names.insert(0, key.clone());
        }
        names.extend(self.names);
        Some(Table { names, key })
    }
}
