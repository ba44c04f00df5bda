//! Many keys as one save.

use itertools::Itertools;
use larch_formats::{Format, Keep, ReadOptions};

use super::saved;
use crate::Error;
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::rows::Row;

/// A body up to this size is saved from memory, and so shares a write to the disk with other requests.
const LARGEST_GROUPED: usize = 256 << 10;

pub fn save(call: &mut Call) -> Outcome {
    save_file(call, &ReadOptions { format: Some(Format::JsonLines), ..ReadOptions::default() })
}

pub fn import(call: &mut Call) -> Outcome {
    let query = &call.query;
    let options = ReadOptions {
        format: query.parsed("format"),
        key: query.parsed("key"),
        keep: query.text("keep").map(|word| if word == "first" { Keep::First } else { Keep::Last }),
        skip_missing: query.flag("skip_missing"),
        encoding: query.parsed("encoding"),
        totals: query.parsed("totals"),
        as_text: query.flag("as_text"),
    };
    save_file(call, &options)
}

fn save_file(call: &mut Call, options: &ReadOptions) -> Outcome {
    let (branch, replace) = (call.branch()?, call.query.flag("replace"));
    let is_small = (1..=LARGEST_GROUPED).contains(&call.upload.bytes.len());
    let read = larch_formats::read(&mut call.upload, options, call.shared.node.replica().dir())?;
    let (read_rows, skipped, notes) = (read.rows, read.skipped.count, read.notes.clone());
    let (keys, version) = if is_small && !replace && read.table.is_none() {
        let edits: Vec<_> = read.edits.try_collect().map_err(Error::from)?;
        (edits.len() as u64, branch.save(edits)?)
    } else {
        branch.import_file(read, replace, || Ok(())).map(|done| (done.rows, done.saved))?
    };
    let row = Row::new().with("imported", keys).with("repeats", read_rows - keys);
    Ok(saved(row.with("skipped", skipped).with("notes", &notes), &branch, &version))
}
