//! JSON Lines, CSV, GeoJSON and GeoPackage. To import, [`read`] a file and give it to [`Branch::import_with`]. To export,
//! call [`Replica::export`](crate::Replica::export). A working copy is made by [`checkout`], and saved by [`checkin`].

mod batch;
mod export;
pub mod geopackage;
mod import;
pub(crate) mod layouts;
mod origins;
mod outcome;
mod overtaken;
mod past;
mod respelt_ids;
mod rows;
mod selection;
mod strays;
mod successors;
mod tally;
pub mod working_copy;

use std::fmt;

use bytes::Bytes;
pub use geopackage::{check_may_be_opened, check_may_be_replaced, read, read_at};
pub use larch_formats::fit::Respelt;
pub use larch_formats::{Error as FileError, Format, Import, Keep, LeftOut, ReadOptions, Totals};
pub use larch_geopackage::{Bounds, Extent};
use larch_tree::KeyRange;
pub use selection::Selection;
pub use successors::supersede;
pub use working_copy::{CheckedIn, CheckinOptions, checkin, checkout};

#[cfg(doc)]
use crate::Branch;
use crate::row::Row;
use crate::{Error, Result, Snapshot};

/// How to save a file. The default saves the edits that it can prove, and deletes no key that the file merely lacks.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// Delete the keys in this range that the file lacks, and that its export showed. A file with no stamps also needs
    /// [`IfStale::Overwrite`] to change, delete or bring back a key.
    // This, `force` and all but the default `if_stale` are off because each can delete or undo other crews' work. They
    // gain no speed, and nothing has been measured: each lets in a file that would be refused, or deletes what it lacks.
    // Turn one on for a single import whose dry run shows what was meant: journal/stale-exports.md.
    pub replace: Option<KeyRange>,
    /// Do so even if they are most of the range.
    pub force: bool,
    /// What to do with rows that are not proven to be edits of what is stored.
    pub if_stale: IfStale,
    /// Report what would happen, and save nothing.
    pub dry_run: bool,
    /// Give every respelt cell in the report, and not just the first ten.
    pub list_respelt: bool,
    /// What messages call the file. It has no effect on the result.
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

    /// Refuses a range that was given an empty bound. That is far more often an unset variable than a wish to replace
    /// every key, and the range itself may no longer show it.
    pub fn check_bounds(has_empty_bound: bool) -> Result<()> {
        if has_empty_bound {
            return Err(Error::Invalid(
                "a bound of the range is empty; to replace every key on that side, leave it out".into(),
            ));
        }
        Ok(())
    }

    /// Whether the file stands for whole records, so that they lose the fields that it lacks.
    fn is_edition(&self, has_stamps: bool) -> bool {
        self.replace.is_some() && self.if_stale == IfStale::Overwrite && !has_stamps
    }
}

/// What to do with a row that may or may not be meant to replace what is stored: one with no stamp, one whose
/// exported record cannot be found, or one that differs from an earlier import of the same export.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IfStale {
    /// Refuse the file.
    #[default]
    MergeIfSure,
    /// Leave what is stored, and save the file's other edits. This is `--keep-newer`.
    Merge,
    /// Save the file's side of those rows, and keep later work on all others. This is `--keep-mine`.
    KeepMine,
    /// Save all that differs from the branch, which undoes any work since the file's export.
    Overwrite,
}

impl IfStale {
    /// The choice that the options `overwrite` and `keep_newer` make.
    pub fn from_flags(overwrite: bool, keep_newer: bool) -> Result<IfStale> {
        IfStale::default().or_flag(overwrite, IfStale::Overwrite)?.or_flag(keep_newer, IfStale::Merge)
    }

    /// `choice` if its flag `is_given`. Two choices are refused.
    pub fn or_flag(self, is_given: bool, choice: IfStale) -> Result<IfStale> {
        match (is_given, self) {
            (false, _) => Ok(self),
            (true, IfStale::MergeIfSure) => Ok(choice),
            (true, _) => {
                Err(Error::Invalid("choose one of --overwrite, --keep-newer and --keep-mine".into()))
            }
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
    /// The first thousand keys that [`IfStale`] decided, or that a dry run would be refused for.
    pub doubted: Vec<Bytes>,
    /// The cells that were taken for respellings: the first ten, or all with [`ImportOptions::list_respelt`].
    pub respelt: Vec<Respelt>,
    /// What was done to the file that its owner may want to know.
    pub notes: Vec<String>,
    /// The branch afterwards.
    pub saved: Snapshot,
}

impl Imported {
    /// The report as the command line and the HTTP API give it.
    pub fn row(&self) -> Row {
        let Counts { added, changed, deleted, unchanged, stale, joined, restated, doubted, respelt } =
            self.counts;
        let row = Row::new().with("imported", self.rows).with("added", added).with("changed", changed);
        let row = row.with("deleted", deleted).with("unchanged", unchanged).with("stale", stale);
        let row = row.with("restated", restated);
        let row = row.with("joined", joined).keys("joined_keys", &self.joined);
        let row = row.with("doubted", doubted).keys("doubted_keys", &self.doubted);
        let cell = |it: &Respelt| {
            let row = Row::new().with("field", &it.field).with("found", &it.found);
            row.bytes("key", &it.key).with("stored", &it.stored)
        };
        let row = row.with("respelt", respelt).rows("respelt_cells", self.respelt.iter().map(cell));
        let row = row.with("repeats", self.repeats);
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
    /// Those of the unchanged that were saved all the same, because the branch showed their values only provisionally.
    pub restated: u64,
    /// The records that nothing proved to be edits of what is stored.
    pub doubted: u64,
    /// The cells that differ from what is stored, and were taken for another program's spelling of it.
    pub respelt: u64,
}

impl Counts {
    /// Whether the import saves nothing.
    pub fn is_idle(&self) -> bool {
        self.added + self.changed + self.deleted + self.restated == 0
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
    /// What messages call the file.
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
