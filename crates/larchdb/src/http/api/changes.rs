//! Differences.

use hyper::header::HeaderName;
use itertools::Itertools;

use crate::Update;
use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::Outcome;
use crate::http::reply;
use crate::rows::{Row, commit_row, mark_row, provisional, save_row, saved_write_row, update_row};

pub fn diff(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let (replica, query) = (call.replica(), &call.query);
    let old = query.text("old").map(|old| replica.snapshot_of(old, query.range())).transpose()?;
    let new = replica.snapshot_of(query.text("new").unwrap_or(call.branch_name()), query.range())?;
    let old = old.map_or_else(|| new.without_unmerged_work(), Ok)?;
    let (old, new) = (call.for_paging(old), call.for_paging(new));
    lines.come_from(&new);
    reply::mark_if_partial(&mut lines.headers, &old);
    reply::set(&mut lines.headers, HeaderName::from_static("larch-old-root"), old.root());
    lines.whole(|out| {
        out.rows(new.guesses()?.marking(old.diff(&new, query.range())).take(query.limit()).map_ok(change_row))
    })
}

pub fn show(call: &Call, lines: &mut Lines) -> Outcome<()> {
    if ["marks", "saves", "writes"].into_iter().filter(|it| call.query.flag(it)).count() > 1 {
        return Err(crate::Error::Invalid("give only one of marks, saves and writes".into()).into());
    }
    let commit = call.replica().show(call.query.required("commit")?)?;
    lines.whole(|out| {
        out.row(commit_row(&commit.entry))?;
        if call.query.flag("saves") {
            let saves = commit.saves()?.into_iter().take(call.query.limit());
            return out.rows(saves.map(|(save, edits)| Ok(save_row(&save, edits))));
        }
        if call.query.flag("writes") {
            let writes = commit.writes(call.query.range())?.take(call.query.limit());
            return out.rows(writes.map_ok(|write| saved_write_row(&write)));
        }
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
