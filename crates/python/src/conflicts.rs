//! Filtering and counting conflicts.

use std::collections::BTreeMap;

use larchdb::{Conflict, ConflictFilter, ConflictSummary, Side, StoredConflict, date_in_utc, parse_time};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyType;

use crate::arguments::Keys;
use crate::records::{Made, Record, record};
use crate::stream::Item;

/// The author, the field, and the two dates.
pub type Tests = [Option<String>; 4];

pub fn filter(keys: Keys, [author, field, since, until]: Tests) -> larchdb::Result<ConflictFilter> {
    let [since, until] = [since, until].map(|it| it.as_deref().map(parse_time).transpose());
    Ok(ConflictFilter { range: keys.0, author, field, since: since?, until: until? })
}

/// A conflict with the times of its sides.
pub struct Listed(Conflict, Vec<Option<u64>>);

impl Listed {
    pub fn read(conflict: larchdb::Result<StoredConflict>) -> larchdb::Result<Listed> {
        conflict.and_then(|it| Ok(Listed(it.whole()?, it.times()?)))
    }
}

impl Item for Listed {
    fn bytes(&self) -> usize {
        self.0.sides.iter().filter_map(|side| side.value.as_ref()).map(|value| value.len()).sum()
    }
}

impl Record for Listed {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let Listed(conflict, times) = self;
        let words = Vec::from_iter(conflict.sides.iter().map(|side| Side::in_words(side, &conflict.key)));
        let made = conflict.to_python(py)?;
        for ((side, time), words) in made.get_item(1)?.try_iter()?.zip(times).zip(words) {
            let side = side?;
            side.setattr(pyo3::intern!(py, "time"), time)?;
            words.map(|words| side.setattr("lineage", words)).transpose()?;
        }
        Ok(made)
    }
}

impl Record for ConflictSummary {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let dates = BTreeMap::from_iter(self.days.into_iter().map(|(day, count)| (date_in_utc(day), count)));
        record!(py, ConflictSummary(self.conflicts, self.authors, self.fields, dates))
    }
}
