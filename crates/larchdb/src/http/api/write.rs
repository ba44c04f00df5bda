//! Many keys as one save.

use itertools::Itertools;
use larch_formats::{Format, Keep, ReadOptions};

use super::saved;
use crate::Error;
use crate::http::call::Call;
use crate::http::problem::{Outcome, Problem};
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
    };
    save_file(call, &options)
}

fn save_file(call: &mut Call, options: &ReadOptions) -> Outcome {
    let (branch, replace) = (call.branch()?, call.query.flag("replace"));
    let is_small = (1..=LARGEST_GROUPED).contains(&call.upload.bytes.len());
    let read = larch_formats::read(&mut call.upload, options, call.shared.node.replica().dir())?;
    // An empty body is far more often a failed pipe than a wish to delete everything.
    if replace && read.rows == 0 {
        return Err(Problem::invalid("the body has no rows, so replace would delete every key"));
    }
    let mut keys = 0;
    let edits = read.edits.inspect(|_| keys += 1);
    let version = match (replace, is_small) {
        (true, _) => branch.replace(edits)?,
        (false, false) => branch.import(edits)?,
        (false, true) => branch.save(edits.try_collect::<_, Vec<_>, _>().map_err(Error::from)?)?,
    };
    let row = Row::new().with("imported", keys).with("repeats", read.rows - keys);
    Ok(saved(row.with("skipped", read.skipped.count).with("notes", &read.notes), &branch, &version))
}
