//! Counting a change by the fields of its records, so that an operator can tell a slip from a survey.

use std::collections::BTreeMap;

use larch_formats::json::{FieldChange, changed_fields};
use larch_history::{Change, FieldCounts};
use larch_tree::Nodes;

use crate::Result;

/// Records whose field names are data would otherwise give a line for each.
const MOST_FIELDS: usize = 200;

/// Only keys that hold a JSON object both before and after are counted.
pub fn count(nodes: &dyn Nodes, change: Change) -> Result<BTreeMap<String, FieldCounts>> {
    let mut all = BTreeMap::<String, FieldCounts>::new();
    for update in change.updates(nodes) {
        let update = update?;
        let values = update.old.value().zip(update.new.value());
        for FieldChange { path, old, new } in
            values.and_then(|(old, new)| changed_fields(old, new)).unwrap_or_default()
        {
            if all.len() < MOST_FIELDS || all.contains_key(&path) {
                let counts = all.entry(path).or_default();
                match [old, new].map(|text| matches!(text, None | Some("null" | "\"\""))) {
                    [true, false] => counts.added += 1,
                    [false, true] => counts.deleted += 1,
                    _ => counts.changed += 1,
                }
            }
        }
    }
    Ok(all)
}
