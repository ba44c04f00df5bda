//! Many keys as one save.

use itertools::Itertools;
use larch_formats::{Format, Import, Keep, ReadOptions};

use super::saved;
use crate::Error;
use crate::files::{IfStale, ImportOptions};
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::http::query::Query;
use crate::http::row_conditions;
use crate::rows::Row;

/// A body up to this size is saved from memory, and so shares a write to the disk with other requests.
const LARGEST_GROUPED: usize = 256 << 10;

/// Unlike an import, every row is meant, so one for a key in conflict is treated as a put is.
pub fn save(call: &mut Call) -> Outcome {
    let branch = call.branch()?;
    let branch = row_conditions::take(&mut call.upload.bytes, branch)?;
    let is_small = (1..=LARGEST_GROUPED).contains(&call.upload.bytes.len());
    let file = read(call, &ReadOptions { format: Some(Format::JsonLines), ..ReadOptions::default() })?;
    if !file.exports.is_empty() {
        let problem =
            "these rows are an export, and saving them all would undo any later work; send them to import";
        return Err(Error::Invalid(problem.into()).into());
    }
    let mut keys = 0;
    let edits = file.edits.inspect(|_| keys += 1);
    let version = if is_small {
        branch.save(edits.try_collect::<_, Vec<_>, _>().map_err(Error::from)?)?
    } else {
        branch.import(edits)?
    };
    let row = Row::new().with("imported", keys).with("repeats", file.rows - keys).with("skipped", 0);
    Ok(saved(row.with("notes", [""; 0]), &branch, &version))
}

pub fn import(call: &mut Call) -> Outcome {
    let query = &call.query;
    let options = read_options(query);
    let mut bounds = ["prefix", "from", "after", "to"].into_iter().filter_map(|name| query.bytes(name));
    ImportOptions::check_bounds(bounds.any(|bound| bound.is_empty()))?;
    let how = ImportOptions {
        replace: ImportOptions::range_to_replace(query.flag("replace"), query.range())?,
        force: query.flag("force"),
        if_stale: IfStale::from_flags(query.flag("overwrite"), query.flag("keep_newer"))?
            .or_flag(query.flag("keep_mine"), IfStale::KeepMine)?,
        list_respelt: query.flag("list_respelt"),
        dry_run: query.flag("dry_run"),
        name: query.parsed("name"),
    };
    let branch = call.branch()?;
    let done = branch.import_with(read(call, &options)?, &how, || Ok(()))?;
    Ok(saved(done.row().with("dry_run", how.dry_run), &branch, &done.saved))
}

pub fn supersede(call: &mut Call) -> Outcome {
    let (query, branch) = (&call.query, call.branch()?);
    let old: Vec<String> = serde_json::from_str(query.required("old")?)
        .map_err(|_| Error::Invalid(r#"old is a JSON list of keys, such as ["7","8"]"#.into()))?;
    let options = read_options(query);
    let (_, version) =
        crate::files::supersede(&branch, &old.into_iter().map_into().collect_vec(), read(call, &options)?)?;
    Ok(saved(Row::new(), &branch, &version))
}

fn read_options(query: &Query) -> ReadOptions {
    ReadOptions {
        format: query.parsed("format"),
        key: query.parsed("key"),
        keep: query.text("keep").map(|word| if word == "first" { Keep::First } else { Keep::Last }),
        skip_missing: query.flag("skip_missing"),
        encoding: query.parsed("encoding"),
        totals: query.parsed("totals"),
        as_text: query.flag("as_text"),
        layer: query.parsed("layer"),
    }
}

fn read(call: &mut Call, options: &ReadOptions) -> larch_formats::Result<Import> {
    crate::files::read(&mut call.upload, options, call.shared.node.replica().dir())
}
