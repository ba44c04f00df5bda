//! Differences and conflicts.

use hyper::header::HeaderName;
use itertools::Itertools;

use super::saved;
use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::{Outcome, Problem};
use crate::http::reply;
use crate::rows::{
    Row, commit_row, conflict_row, conflict_row_with_origins, mark_row, provisional, update_row,
};
use crate::{Choice, KeyRange, Update};

pub fn diff(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let (replica, query) = (call.replica(), &call.query);
    let old = query.text("old").map(|old| replica.snapshot_of(old, query.range())).transpose()?;
    let new = replica.snapshot_of(query.text("new").unwrap_or(call.branch_name()), query.range())?;
    let old = old.map_or_else(|| new.without_unmerged_work(), Ok)?;
    let (old, new) = (call.for_paging(old), call.for_paging(new));
    lines.come_from(&new);
    reply::set(&mut lines.headers, HeaderName::from_static("larch-old-root"), old.root());
    lines.whole(|out| {
        out.rows(new.guesses()?.marking(old.diff(&new, query.range())).take(query.limit()).map_ok(change_row))
    })
}

pub fn show(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let commit = call.replica().show(call.query.required("commit")?)?;
    lines.whole(|out| {
        out.row(commit_row(&commit.entry))?;
        if call.query.flag("marks") {
            let marks = commit.marks(call.query.range())?.take(call.query.limit());
            return out.rows(marks.map_ok(|(key, mark)| mark_row(&key, &mark)));
        }
        out.rows(commit.changes(call.query.range())?.take(call.query.limit()).map_ok(change_row))
    })
}

fn change_row((update, is_provisional): (Update, bool)) -> Row {
    provisional(update_row(Row::new(), &update), is_provisional)
}

pub fn conflicts(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let version = call.snapshot()?;
    lines.come_from(&version);
    let row = if call.query.flag("origins") { conflict_row_with_origins } else { conflict_row };
    lines.rows(|| version.conflicts(call.query.range()).take(call.query.limit()).map_ok(|it| row(&it)))
}

pub fn resolve(call: &mut Call) -> Outcome {
    let query = &call.query;
    let branch = query.bytes("key").map_or_else(|| call.branch(), |key| call.branch_for(key))?;
    let bounds = ["prefix", "from", "after", "to"].iter().filter_map(|name| query.bytes(name)).collect_vec();
    // An empty bound is far more often an unset variable than a wish to settle everything.
    if bounds.iter().any(|bound| bound.is_empty()) && !query.flag("all") {
        return Err(Problem::invalid(
            "a bound of the range is empty; to settle every conflict, say all=true",
        ));
    }
    let has_range = !bounds.is_empty();
    let range = match (query.bytes("key"), has_range || query.flag("all")) {
        (Some(key), false) => KeyRange::from(key..=key),
        (None, true) => query.range(),
        _ => {
            return Err(Problem::invalid(
                "say which conflicts to settle: either one key, or a range or all=true",
            ));
        }
    };
    let choice = match (query.parsed::<usize>("side"), query.parsed("author"), query.flag("provisional")) {
        (Some(side @ 1..), None, false) if query.bytes("key").is_some() => Choice::Side(side - 1),
        (None, Some(author), false) => Choice::Author(author),
        (None, None, true) => Choice::Provisional,
        _ => {
            return Err(Problem::invalid(
                "give one of author, provisional=true, or side (counting from 1, for one key only)",
            ));
        }
    };
    let (resolved, version) = branch.resolve(range.clone(), &choice)?;
    if resolved == 0 && version.conflicts(range).next().is_some() {
        return Err(Problem::invalid("no side fits that choice; /v1/conflicts lists the sides"));
    } else if resolved == 0 && query.bytes("key").is_some() {
        return Err(Problem::not_found(format!("that key is not in conflict on {}", branch.name())));
    }
    Ok(saved(Row::new().with("resolved", resolved), &branch, &version))
}
