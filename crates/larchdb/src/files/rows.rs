//! An import's rows, in batches that all cores can work on.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::{Marks, Sorted};
use larch_tree::Edit;
use rayon::prelude::*;

use crate::Result;

const BATCH_ROWS: usize = 4096;
const BATCH_BYTES: usize = 8 << 20;
/// Below this, threads cost more than they save.
const PARALLEL_ROWS: usize = 256;
/// How many keys a message names.
pub const EXAMPLES: usize = 10;

/// One key of an import.
pub struct Row {
    pub edit: Edit,
    pub marks: Marks,
    /// If not, the key is one that the file lacks, in a range that it replaces.
    pub is_in_file: bool,
}

pub fn rows_of(edits: Sorted) -> impl Iterator<Item = Result<Row>> {
    edits.rows().map(|row| Ok(row.map(|row| Row { edit: row.edit, marks: row.marks, is_in_file: true })?))
}

pub fn batches(mut rows: impl Iterator<Item = Result<Row>>) -> impl Iterator<Item = Result<Vec<Row>>> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let has_room = |row: &Result<Row>| {
            bytes += row.as_ref().map_or(BATCH_BYTES, |row| row.edit.value.as_ref().map_or(0, Bytes::len));
            bytes < BATCH_BYTES
        };
        let batch: Result<Vec<_>> = rows.by_ref().take(BATCH_ROWS).take_while_inclusive(has_room).collect();
        (!batch.as_ref().is_ok_and(Vec::is_empty)).then_some(batch)
    })
}

pub fn in_parts<T: Send>(batch: &[Row], work: impl Fn(&[Row]) -> Result<T> + Sync + Send) -> Result<Vec<T>> {
    if batch.len() <= PARALLEL_ROWS {
        return Ok(vec![work(batch)?]);
    }
    batch.par_chunks(PARALLEL_ROWS / 2).map(work).collect()
}

pub fn keys_of(rows: &[Row]) -> Vec<Bytes> {
    rows.iter().map(|row| row.edit.key.clone()).collect()
}

/// How many keys a report names.
pub const NAMED_KEYS: usize = 1000;

/// Some keys: how many, and the first of them.
#[derive(Default)]
pub struct Keys {
    pub count: u64,
    pub first: Vec<Bytes>,
}

impl Keys {
    pub fn add(&mut self, key: &[u8]) {
        self.count += 1;
        self.first.extend((self.first.len() < NAMED_KEYS).then(|| Bytes::copy_from_slice(key)));
    }

    /// The first few, for a message. `None` if there are none.
    pub fn named(&self) -> Option<String> {
        let mut named =
            self.first.iter().take(EXAMPLES).map(|key| format!("{:?}", String::from_utf8_lossy(key)));
        (self.count > 0).then(|| match self.count.saturating_sub(EXAMPLES as u64) {
            0 => named.join(", "),
            more => format!("{} and {more} more", named.join(", ")),
        })
    }
}
