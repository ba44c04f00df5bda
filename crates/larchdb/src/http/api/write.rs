//! Many keys as one save.

use itertools::Itertools;
use larch_formats::{Format, Import, Keep, ReadOptions};

use super::saved;
use crate::Error;
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::rows::Row;

/// A body up to this size is saved from memory, and so shares a write to the disk with other requests.
const LARGEST_GROUPED: usize = 256 << 10;

/// Unlike an import, every row is meant, so one for a key in conflict is treated as a put is.
pub fn save(call: &mut Call) -> Outcome {
    let branch = call.branch()?;
    let is_small = (1..=LARGEST_GROUPED).contains(&call.upload.bytes.len());
    let file = read(call, &ReadOptions { format: Some(Format::JsonLines), ..ReadOptions::default() })?;
    let mut keys = 0;
    let edits = file.edits.inspect(|_| keys += 1);
    let version = if is_small {
        branch.save(edits.try_collect::<_, Vec<_>, _>().map_err(Error::from)?)?
    } else {
        branch.import(edits)?
    };
    Ok(saved(counts(keys, file.rows - keys, 0, &[]), &branch, &version))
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
    let branch = call.branch()?;
    let done = branch.import_file(read(call, &options)?, call.query.flag("replace"), || Ok(()))?;
    Ok(saved(counts(done.rows, done.repeats, done.skipped, &done.notes), &branch, &done.saved))
}

fn read(call: &mut Call, options: &ReadOptions) -> larch_formats::Result<Import> {
    larch_formats::read(&mut call.upload, options, call.shared.node.replica().dir())
}

fn counts(keys: u64, repeats: u64, skipped: u64, notes: &[String]) -> Row {
    Row::new().with("imported", keys).with("repeats", repeats).with("skipped", skipped).with("notes", notes)
}
