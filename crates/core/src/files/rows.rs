//! An import's rows, in batches that all cores can work on.

use std::sync::mpsc::sync_channel;

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_formats::{Marks, Sorted};
use larch_records::streams::batches_of;
use larch_tree::Edit;
use rayon::prelude::*;

use crate::Result;

const BATCH_ROWS: usize = 4096;
const BATCH_BYTES: usize = 8 << 20;
/// Below this, threads cost more than they save.
const PARALLEL_ROWS: usize = 256;
const FEWEST_TO_READ_AHEAD: u64 = 100_000;
const BATCHES_AHEAD: usize = 2;
const BYTES_AHEAD: usize = 4 << 20;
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

/// The edits, of which there are about `count`. Many are unpacked on another thread, a few batches ahead.
pub fn read_ahead(edits: Sorted, count: u64) -> Result<impl Iterator<Item = larch_tree::Result<Edit>>> {
    if count < FEWEST_TO_READ_AHEAD {
        return Ok(Either::Left(edits));
    }
    let weight = |edit: &Edit| size_of::<Edit>() + edit.key.len() + edit.value.as_ref().map_or(0, Bytes::len);
    let (sender, batches) = sync_channel(BATCHES_AHEAD);
    let read = move || {
        _ = batches_of(BYTES_AHEAD / BATCHES_AHEAD, edits, weight).try_for_each(|it| sender.send(it).ok())
    };
    let mut reader = Some(std::thread::Builder::new().spawn(read)?);
    // A reader that panicked must not look like the end of the file.
    let end =
        std::iter::from_fn(move || reader.take()?.join().err().map(|panic| std::panic::resume_unwind(panic)));
    Ok(Either::Right(batches.into_iter().chain(end).flatten_ok()))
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

#[cfg(test)]
#[test]
fn edits_that_are_read_ahead_all_come_in_order() {
    let (dir, count) = (tempfile::tempdir().unwrap(), FEWEST_TO_READ_AHEAD);
    let edit = |number: u64| Edit::put(number.to_be_bytes().to_vec(), number.to_string());
    let mut sorter = larch_formats::Sorter::new(dir.path());
    (0..count).rev().for_each(|number| sorter.push(edit(number)).unwrap());
    let edits = read_ahead(sorter.finish().unwrap(), count).unwrap();
    assert!(edits.map(Result::unwrap).eq((0..count).map(edit)));
}
