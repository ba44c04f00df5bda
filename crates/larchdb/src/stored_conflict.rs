//! Reading conflicts one side at a time. Each may be as large as any value, and there is one for each crew.

use bytes::Bytes;
use larch_tree::KeyRange;

use crate::history::conflict_entry::{SideValue, Unloaded};
use crate::{Result, Side, Snapshot};

/// An open conflict whose long values are read only when they are asked for.
pub struct StoredConflict<'a> {
    /// The key.
    pub key: Bytes,
    version: &'a Snapshot,
    entry: Unloaded,
}

impl Snapshot {
    /// [`conflicts`](Snapshot::conflicts), for those whose sides may not fit in memory together.
    pub fn stored_conflicts(&self, range: KeyRange) -> impl Iterator<Item = Result<StoredConflict<'_>>> {
        let entries = |range| self.version().conflicts.range(self.nodes(), range).map(|entry| Ok(entry?));
        self.bounds.reading(range, entries).map(|found| {
            let (key, entry) = found?;
            let entry = Unloaded::read(self.nodes(), self.version().long_sides, &entry)?;
            Ok(StoredConflict { key, version: self, entry })
        })
    }

    /// The key's conflict, if it has one.
    pub fn stored_conflict(&self, key: &[u8]) -> Result<Option<StoredConflict<'_>>> {
        self.bounds.require_key(key)?;
        self.stored_conflicts(KeyRange::from(key..=key)).next().transpose()
    }
}

impl StoredConflict<'_> {
    /// In ascending order of value, with a deletion first. Reads return the last.
    pub fn sides(&self) -> impl Iterator<Item = Result<Side>> {
        self.entry.sides.iter().map(|(side, value)| Ok(Side { value: self.load(value)?, ..side.clone() }))
    }

    /// The commits that wrote each side, where known.
    pub fn commits(&self) -> impl Iterator<Item = &[String]> {
        self.entry.sides.iter().map(|(side, _)| &side.commits[..])
    }

    /// As [`Sides::base`](crate::Sides::base).
    pub fn base(&self) -> Result<Option<Option<Bytes>>> {
        self.entry.base.as_ref().map(|base| self.load(base)).transpose()
    }

    fn load(&self, value: &SideValue) -> Result<Option<Bytes>> {
        value.clone().load(self.version.nodes(), self.version.version().long_sides)
    }
}
