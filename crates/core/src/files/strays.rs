//! Rows whose stamps are for another key.
//!
//! A row that was copied to make a new record leaves its source in the file. If the source is gone, the id was changed:
//! by a person, by a program that took it for a date, or by a wrong `--key`.

use std::collections::BTreeSet;

use larch_formats::{EntryDigest, MAX_STRAYS, Row, Stamp};

#[derive(Default)]
pub struct Strays {
    /// The exported entries that the file has only under other keys.
    moved: BTreeSet<EntryDigest>,
    /// There were too many to note, so any entry may be among them.
    is_partial: bool,
}

impl Strays {
    pub fn new(strays: BTreeSet<EntryDigest>) -> Strays {
        Strays { is_partial: strays.len() >= MAX_STRAYS, moved: strays }
    }

    pub fn needs_rows(&self) -> bool {
        !self.moved.is_empty()
    }

    pub fn add(&mut self, row: &Row) {
        if let Some(stamp) = row.marks.stamp.filter(|stamp| stamp.is_for(&row.edit.key)) {
            self.moved.remove(&stamp.entry());
        }
    }

    pub fn is_moved(&self, entry: EntryDigest) -> bool {
        self.is_partial || self.moved.contains(&entry)
    }

    /// Whether a key that the file lacks, and that was exported with `value`, may be in it under another id.
    pub fn may_have_moved(&self, key: &[u8], value: &[u8]) -> bool {
        self.needs_rows() && self.is_moved(Stamp::digest_of(key, value))
    }
}
