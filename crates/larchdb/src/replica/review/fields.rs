//! Counting a change by the fields of its records, so that an operator can tell a slip from a survey.

use std::collections::BTreeMap;

use larch_tree::Nodes;
use serde_json::{Map, Value};

use crate::Result;
use crate::history::{Change, State};

/// Records whose field names are data would otherwise give a line for each.
const MOST_FIELDS: usize = 200;

/// In how many records a commit gives a field a value, takes it away, or changes it. Null and empty text are no value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the type describes them")]
pub struct FieldCounts {
    pub added: u64,
    pub deleted: u64,
    pub changed: u64,
}

/// Only keys that hold a JSON object both before and after are counted.
pub fn count(nodes: &dyn Nodes, change: Change) -> Result<BTreeMap<String, FieldCounts>> {
    let mut all = BTreeMap::<String, FieldCounts>::new();
    for update in change.updates(nodes) {
        let update = update?;
        let Some(new) = fields_of(&update.new) else { continue };
        let Some(old) = fields_of(&update.old) else { continue };
        for name in old.keys().chain(new.keys().filter(|name| !old.contains_key(*name))) {
            let (old, new) = (old.get(name), new.get(name));
            if old != new && (all.len() < MOST_FIELDS || all.contains_key(name)) {
                let counts = all.entry(name.clone()).or_default();
                match (old, new) {
                    (None, _) => counts.added += 1,
                    (_, None) => counts.deleted += 1,
                    _ => counts.changed += 1,
                }
            }
        }
    }
    Ok(all)
}

/// The fields that have values. Each property of a GeoJSON feature is one.
fn fields_of(state: &State) -> Option<Map<String, Value>> {
    let mut fields: Map<_, _> = serde_json::from_slice(state.value()?).ok()?;
    if let Some(Value::Object(properties)) =
        fields.get_mut("properties").filter(|it| it.is_object()).map(Value::take)
    {
        fields.extend(properties.into_iter().map(|(name, value)| (format!("properties.{name}"), value)));
    }
    fields.retain(|_, value| !value.is_null() && *value != "");
    Some(fields)
}
