//! Counting a change by the fields of its records, so that an operator can tell a slip from a survey.

use std::collections::BTreeMap;

use larch_formats::json::{FieldChange, changed_fields};
use larch_tree::Nodes;

use crate::Result;
use crate::history::{Change, Summary, Tally, Update};

/// Records whose field names are data would otherwise give a line for each.
const MOST_FIELDS: usize = 200;

/// How many keys a commit adds, deletes and changes, or the same for one field's values. Null and empty text are no value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "the type describes them")]
pub struct FieldCounts {
    pub added: u64,
    pub deleted: u64,
    pub changed: u64,
}

impl FieldCounts {
    pub(crate) fn of(Update { old, new, .. }: &Update) -> FieldCounts {
        let (was_there, is_there) = (old.value().is_some(), new.value().is_some());
        let (added, deleted) = (u64::from(is_there && !was_there), u64::from(was_there && !is_there));
        FieldCounts { added, deleted, changed: 1 - added - deleted }
    }

    pub(crate) fn minus(self, other: FieldCounts) -> FieldCounts {
        FieldCounts {
            added: self.added.saturating_sub(other.added),
            deleted: self.deleted.saturating_sub(other.deleted),
            changed: self.changed.saturating_sub(other.changed),
        }
    }

    pub(crate) fn total(self) -> u64 {
        self.added.saturating_add(self.deleted).saturating_add(self.changed)
    }

    pub(crate) fn plus(self, other: FieldCounts) -> FieldCounts {
        FieldCounts {
            added: self.added.saturating_add(other.added),
            deleted: self.deleted.saturating_add(other.deleted),
            changed: self.changed.saturating_add(other.changed),
        }
    }
}

impl std::iter::Sum for FieldCounts {
    fn sum<I: Iterator<Item = FieldCounts>>(all: I) -> FieldCounts {
        all.fold(FieldCounts::default(), FieldCounts::plus)
    }
}

impl Summary {
    /// Larch 0.1 did not tell its edits apart, so they all count as changes.
    pub(crate) fn counts(&self) -> FieldCounts {
        let Tally { added, deleted } = self.tally.unwrap_or_default();
        FieldCounts { added, deleted, changed: self.edits.saturating_sub(added).saturating_sub(deleted) }
    }
}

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
