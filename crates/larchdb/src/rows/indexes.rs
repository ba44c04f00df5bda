//! Indexes.

use super::Row;
use crate::{Index, Subject};

/// What an index is of.
pub fn subject_row(subject: &Subject) -> Row {
    match subject {
        Subject::Place => Row::new().with("index", "place"),
        Subject::Field(name) => Row::new().with("index", "field").with("field", name),
    }
}

/// An index, as a list of them has it.
pub fn index_row(Index { subject, keys, is_built, bytes }: &Index) -> Row {
    super::with_ranges(subject_row(subject), "keys", keys).with("built", is_built).with("bytes", bytes)
}
