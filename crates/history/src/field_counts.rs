//! A change, counted by what it does to keys.

use super::{Summary, Tally, Update};

/// How many keys a commit adds, deletes and changes, or the same for one field's values. Null and empty text are no value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "the type describes them")]
pub struct FieldCounts {
    pub added: u64,
    pub deleted: u64,
    pub changed: u64,
}

impl FieldCounts {
    #[doc(hidden)]
    pub fn of(Update { old, new, .. }: &Update) -> FieldCounts {
        let (was_there, is_there) = (old.value().is_some(), new.value().is_some());
        let (added, deleted) = (u64::from(is_there && !was_there), u64::from(was_there && !is_there));
        FieldCounts { added, deleted, changed: 1 - added - deleted }
    }

    #[doc(hidden)]
    pub fn minus(self, other: FieldCounts) -> FieldCounts {
        FieldCounts {
            added: self.added.saturating_sub(other.added),
            deleted: self.deleted.saturating_sub(other.deleted),
            changed: self.changed.saturating_sub(other.changed),
        }
    }

    #[doc(hidden)]
    pub fn total(self) -> u64 {
        self.added.saturating_add(self.deleted).saturating_add(self.changed)
    }

    #[doc(hidden)]
    pub fn plus(self, other: FieldCounts) -> FieldCounts {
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
    #[doc(hidden)]
    pub fn counts(&self) -> FieldCounts {
        let Tally { added, deleted } = self.tally.unwrap_or_default();
        FieldCounts { added, deleted, changed: self.edits.saturating_sub(added).saturating_sub(deleted) }
    }
}
