//! Making commits, moving work between branches, and reading what was done.

use hyper::header::CONTENT_TYPE;
use itertools::Itertools;

use super::saved;
use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::Outcome;
use crate::http::reply;
use crate::rows::{Row, commit_row, source_row, version_row, write_row};
use crate::{Branch, CommitId, LogEntry, Snapshot};

pub fn commit(call: &mut Call) -> Outcome {
    let id = call.branch()?.commit(call.query.text("message").unwrap_or_default())?;
    Ok(reply::json(Row::new().with("commit", id.map(|id| id.to_string()))))
}

pub fn merge(call: &mut Call) -> Outcome {
    bring_in(call, "revision", Branch::merge)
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
    let time = |name, default| call.query.text(name).map_or(Ok(default), crate::parse_time);
    let times = time("since", 0)?..time("until", u64::MAX)?;
    lines.come_from(&version);
    lines.whole(|out| {
        let is_wanted = |entry: &LogEntry| author.is_none_or(|name| name == entry.summary.author);
        let entries = version.sift_log(times.clone(), after(call)?)?;
        out.sifted_rows(
            entries.map_ok(|it| it.filter(is_wanted).as_ref().map(commit_row)),
            call.query.limit(),
        )
    })
}

/// One object, sent a write at a time.
pub fn of_key(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let (key, version, after) = (call.query.key()?, call.snapshot()?, after(call)?);
    lines.come_from(&version);
    reply::set(&mut lines.headers, CONTENT_TYPE, reply::JSON);
    lines.whole(|out| {
        let (mut writes, mut text) = (version.writes(&key, after)?, br#"{"writes":["#.to_vec());
        for write in writes.by_ref().take(call.query.limit()) {
            let row = write_row(&write?);
            out.text(std::mem::replace(&mut text, b",".into()))?;
            out.text(row.finish())?;
        }
        text.pop_if(|last| *last == b',');
        let rest =
            source_row(Row::new().with("commits_not_here", writes.commits_not_here()), &version).finish();
        out.text([&text[..], b"],", &rest[1..], b"\n"].concat())
    })
}

/// The last commit of the page before.
fn after(call: &Call) -> Outcome<Option<CommitId>> {
    Ok(call.query.text("after").map(str::parse).transpose()?)
}
