//! Making commits, moving work between branches, and reading what was done.

use itertools::Itertools;

use super::{read_from, saved};
use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::Outcome;
use crate::http::reply;
use crate::rows::{Row, commit_row, update_row, version_row};
use crate::{Branch, Snapshot};

pub fn commit(call: &mut Call) -> Outcome {
    let id = call.branch()?.commit(call.query.text("message").unwrap_or_default())?;
    Ok(reply::json(Row::new().with("commit", id.map(|id| id.to_string()))))
}

pub fn merge(call: &mut Call) -> Outcome {
    bring_in(call, "revision", Branch::merge)
}

pub fn revert(call: &mut Call) -> Outcome {
    bring_in(call, "commit", Branch::revert)
}

pub fn cherry_pick(call: &mut Call) -> Outcome {
    bring_in(call, "commit", Branch::cherry_pick)
}

fn bring_in(call: &Call, parameter: &str, how: fn(&Branch, &str) -> crate::Result<Snapshot>) -> Outcome {
    let branch = call.branch()?;
    Ok(saved(Row::new(), &branch, &how(&branch, call.query.required(parameter)?)?))
}

pub fn undo(call: &mut Call) -> Outcome {
    let branch = call.branch()?;
    Ok(saved(Row::new(), &branch, &branch.undo()?))
}

pub fn integrate(call: &mut Call) -> Outcome {
    let done = call.replica().integrate()?;
    Ok(reply::json_from(&done.main, version_row(Row::new().with("integrated", done.commits), &done.main)))
}

pub fn log(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let (version, author) = (call.snapshot()?, call.query.text("author"));
    lines.come_from(&version);
    let entries = version.log()?.filter_ok(|entry| author.is_none_or(|name| name == entry.summary.author));
    lines.rows(entries.take(call.query.limit()).map_ok(|entry| commit_row(&entry)))
}

pub fn of_key(call: &mut Call) -> Outcome {
    let (key, version) = (call.query.key()?, call.snapshot()?);
    let history = version.history(key)?;
    let writes = history.writes.iter().map(|write| update_row(commit_row(&write.entry), &write.update));
    Ok(read_from(
        &version,
        Row::new().rows("writes", writes).with("commits_not_here", history.commits_not_here),
    ))
}
