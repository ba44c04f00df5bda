//! Lays the records of a file over those that are stored.
//!
//! A file that comes back from another program is spelt that program's way, and may lack columns. So a
//! field that still shows what is stored changes nothing, and an edited one takes the type of its column.

mod ids;
mod lay;
mod merge;
mod shape;
mod value;

use std::collections::BTreeSet;

use bytes::Bytes;

pub use ids::{is_respellable_id, lookalike_keys, respelt_from};
pub use merge::{Merged, merge};
pub use shape::Shape;

use crate::error::excerpt;
use crate::json::Record;
use crate::key::KeyPattern;
use crate::{Error, PROVISIONAL, Result};

/// The one rule by which a record from a file is laid over the stored one.
#[derive(Clone, Debug)]
pub struct Overlay {
    pub(crate) key: KeyPattern,
    /// The records are rows of a table, in which everything is text.
    pub(crate) is_table: bool,
    /// The fields that any record of the file has. A geometry counts if one is not null.
    pub(crate) columns: BTreeSet<String>,
}

/// How many fields of some records are as stored, and how many are edited. Ids and blanks are in neither count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Agreement {
    /// The fields that are as stored, or only respelt.
    pub same: u64,
    /// The others.
    pub edited: u64,
}

impl Overlay {
    /// Whether rows change shape even when nothing is stored, as those with a `WKT` column do.
    pub fn makes_features(&self) -> bool {
        self.is_table && self.columns.iter().any(|name| lay::is_wkt(name))
    }

    /// Compares the file's record for `key` with a stored one.
    pub fn compare(&self, key: &[u8], row: &[u8], stored: &[u8]) -> Agreement {
        let Some((row, stored)) = Record::parse(row).zip(Record::parse(stored)) else {
            return Agreement { same: 0, edited: 1 };
        };
        let shape = Shape::default();
        lay::Laying { overlay: self, shape: &shape, key, is_edition: false }.compare(row, &stored)
    }

    /// The value to store for the file's record `row`. It is `stored` itself unless something was edited.
    ///
    /// A file that `is_edition` stands for the whole record, so a field that it has no column for is dropped.
    pub fn lay(
        &self,
        key: &[u8],
        row: &Bytes,
        stored: Option<&Bytes>,
        shape: &Shape,
        is_edition: bool,
    ) -> Result<Bytes> {
        if stored == Some(row) || (shape.is_empty() && !self.makes_features()) {
            return Ok(row.clone());
        }
        let Some(record) = Record::parse(row) else { return Ok(row.clone()) };
        let old = stored.and_then(|value| Record::parse(value));
        let laid = lay::Laying { overlay: self, shape, key, is_edition }.lay(record, old);
        let laid =
            laid.map_err(|problem| Error::File(format!("the record {:?}: {problem}", excerpt(key))))?;
        Ok(laid.map_or_else(|| stored.unwrap_or(row).clone(), |laid| laid.into_json().into()))
    }

    /// The stored fields that the file has no column for.
    pub fn absent_columns<'a>(&self, shape: &'a Shape) -> Vec<&'a str> {
        shape.field_names().filter(|name| !self.has_column(name)).collect()
    }

    /// A header's names have been trimmed.
    fn has_column(&self, name: &str) -> bool {
        name != PROVISIONAL && (self.columns.contains(name) || self.columns.contains(name.trim()))
    }
}
