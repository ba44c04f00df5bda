//! JSON Lines, CSV and GeoJSON. To import, [`read`] a file and give it to [`Branch::import_with`]. To export,
//! call [`Replica::export`](crate::Replica::export).

pub(crate) mod baseline;
mod export;
mod foreign;
mod import;
pub(crate) mod layouts;
mod outcome;
mod past;
mod recognise;
mod respelt_ids;
mod rows;
mod selection;
mod tally;

use std::fmt;

pub(crate) use baseline::{forget_move, trim};
use bytes::Bytes;
pub use larch_formats::{Error as FileError, Format, Import, Keep, LeftOut, ReadOptions, Totals, read};
use larch_tree::KeyRange;
pub use selection::Selection;

#[cfg(doc)]
use crate::Branch;
use crate::rows::Row;
use crate::{Error, Result, Snapshot};

/// How many keys a report names.
const NAMED_KEYS: usize = 1000;

/// How to save a file. The default adds and changes records, and deletes none that the file merely lacks.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// Delete the keys in this range that the file lacks.
    pub replace: Option<KeyRange>,
    /// Do so even if they are most of the range.
    pub force: bool,
    /// What to do if the file was exported before other work was saved.
    pub if_stale: IfStale,
    /// Report what would happen, and save nothing.
    pub dry_run: bool,
    /// The file's name, without its folder. It helps to tell which export the file came from.
    pub name: Option<String>,
}

impl ImportOptions {
    /// The value of `replace` for a flag and a range. A range without the flag is refused, since it would limit nothing.
    pub fn range_to_replace(replace: bool, range: KeyRange) -> Result<Option<KeyRange>> {
        if !replace && range != KeyRange::ALL {
            return Err(Error::Invalid(
                "a range says where --replace may delete, so it needs --replace".into(),
            ));
        }
        Ok(replace.then_some(range))
    }
}

/// What to do with a file that was exported before other work was saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IfStale {
    /// Save only the file's own edits. Refuse it if an old value could be an edit, as in another replica's export.
    #[default]
    MergeIfSure,
    /// Save only the file's own edits, and never take an old value for one.
    Merge,
    /// Save all that differs from the branch, which undoes the other work.
    Overwrite,
}

impl IfStale {
    /// The choice that the options `overwrite` and `keep_newer` make.
    pub fn from_flags(overwrite: bool, keep_newer: bool) -> Result<IfStale> {
        match (overwrite, keep_newer) {
            (true, true) => Err(Error::Invalid("choose one of --overwrite and --keep-newer".into())),
            (true, false) => Ok(IfStale::Overwrite),
            (false, true) => Ok(IfStale::Merge),
            (false, false) => Ok(IfStale::MergeIfSure),
        }
    }
}

/// What an import did, or would do.
#[derive(Clone, Debug)]
pub struct Imported {
    /// The file's rows, apart from repeats and those with no id.
    pub rows: u64,
    /// What became of the records.
    pub counts: Counts,
    /// The rows that gave way to another with the same key.
    pub repeats: u64,
    /// The records left out for having no id.
    pub skipped: u64,
    /// The first thousand keys on which the file's value became one side of a conflict.
    pub joined: Vec<Bytes>,
    /// What was done to the file that its owner may want to know.
    pub notes: Vec<String>,
    /// The branch afterwards.
    pub saved: Snapshot,
}

impl Imported {
    /// The report as the command line and the HTTP API give it.
    pub fn row(&self) -> Row {
        let Counts { added, changed, deleted, unchanged, stale, joined } = self.counts;
        let row = Row::new().with("imported", self.rows).with("added", added).with("changed", changed);
        let row = row.with("deleted", deleted).with("unchanged", unchanged).with("stale", stale);
        let keys: Vec<_> = self.joined.iter().map(|key| String::from_utf8_lossy(key)).collect();
        let row = row.with("joined", joined).with("joined_keys", keys).with("repeats", self.repeats);
        row.with("skipped", self.skipped).with("notes", &self.notes)
    }
}

/// How many records an import touched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// New keys.
    pub added: u64,
    /// Keys that were edited.
    pub changed: u64,
    /// Keys that were deleted.
    pub deleted: u64,
    /// Records that were left alone.
    pub unchanged: u64,
    /// Those of all the above in which work saved since the file's export was kept.
    pub stale: u64,
    /// Those of the added, changed and deleted whose edit became one side of a conflict.
    pub joined: u64,
}

impl Counts {
    /// Whether the import leaves the branch as it was.
    pub fn is_idle(&self) -> bool {
        self.added + self.changed + self.deleted == 0
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Counts { added, changed, deleted, unchanged, .. } = self;
        write!(out, "{added} added, {changed} changed, {deleted} deleted, {unchanged} unchanged")
    }
}

/// What to export.
#[derive(Clone, Debug)]
pub struct ExportOptions {
    /// The file's format.
    pub format: Format,
    /// The keys.
    pub range: KeyRange,
    /// The file's name, without its folder. It helps an import to tell that a file came from this export.
    pub name: Option<String>,
}

/// What an export wrote.
#[derive(Clone, Debug)]
pub struct Exported {
    /// How many records.
    pub keys: u64,
    /// How many entries have no form in the format, and are not in the file.
    pub left_out_count: u64,
    /// The first thousand of those.
    pub left_out: Vec<LeftOut>,
    /// Whether the file marks some values as provisional.
    pub has_conflicts: bool,
    /// What the file's owner may want to know.
    pub notes: Vec<String>,
    /// The version that was read.
    pub from: Snapshot,
}
