//! Ranges and whole versions.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use hyper::StatusCode;
use larch_formats::fold_parts;

use super::read_from;
use crate::Snapshot;
use crate::files::Selection;
use crate::http::call::Call;
use crate::http::lines::{Lines, Writer};
use crate::http::problem::Outcome;
use crate::http::reply;
use crate::rows::{Row, entry_row, provisional, status_row, version_row};

/// Fewer keys than this are not worth waking other cores for.
const LEAST_PARALLEL_KEYS: u64 = 20_000;

pub fn scan(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let version = call.snapshot()?;
    call.replica().note_scan(&version);
    lines.set_header("larch-cursor", &version.watch_cursor());
    lines.come_from(&version);
    if version.is_range_provisional(&call.query.range())? {
        lines.mark_provisional();
    }
    lines.whole(|out| write_scan(call, &version, out))
}

fn write_scan(call: &Call, version: &Snapshot, out: &mut Writer) -> Outcome<()> {
    let (range, limit) = (call.query.range(), call.query.limit());
    let (reverse, has_values) = (call.query.flag("reverse"), !call.query.flag("keys"));
    let guesses = version.guesses()?;
    if !reverse
        && !version.is_range_provisional(&range)?
        && limit == usize::MAX
        && version.count(range.clone())? >= LEAST_PARALLEL_KEYS
        && version.stored_conflicts(range.clone()).next().is_none()
        && let Ok(_turn) = call.shared.parallel_scans.try_acquire()
    {
        let line = |text: &mut Vec<u8>, key: &[u8], value: &[u8]| {
            entry_row(key, has_values.then_some(value), false).write_line(text);
            Ok(())
        };
        let mut sent = Ok(());
        let send = |text| {
            sent = out.text(text);
            if sent.is_ok() { Ok(()) } else { Err(std::io::Error::other("the answer was given up").into()) }
        };
        let folded = fold_parts(&Selection::new(version, range), line, send);
        return sent.and(folded.map(drop).map_err(Into::into));
    }
    let mut cursor = version.cursor(range, reverse);
    for _ in 0..limit {
        let Some(entry) = cursor.advance()? else { break };
        let row = entry_row(entry.key, has_values.then_some(entry.value), entry.in_conflict);
        out.row(provisional(row, guesses.contains(entry.key)? || version.may_lack_save_of(entry.key)?))?;
    }
    Ok(())
}

pub fn count(call: &mut Call) -> Outcome {
    let version = call.snapshot()?;
    let row = Row::new().with("count", version.count(call.query.range())?);
    let is_marked = version.is_range_provisional(&call.query.range())?;
    let mut reply = read_from(&version, provisional(row, is_marked));
    if is_marked {
        reply::tag_as_marked(reply.headers_mut());
    }
    Ok(reply)
}

pub fn root(call: &mut Call) -> Outcome {
    let version = call.snapshot()?;
    Ok(reply::json_from(&version, version_row(Row::new(), &version)))
}

pub fn status(call: &mut Call) -> Outcome {
    Ok(reply::json(status_row(&call.replica().status()?, &call.replica().membership()?, call.replica())))
}

const LOOK_FOR_A_STALL_EVERY: Duration = Duration::from_millis(250);

/// Anyone may ask, so the answer has no names, paths or sizes.
pub fn health(call: &mut Call) -> Outcome {
    let (node, (done, checked)) = (&call.shared.node, mpsc::channel());
    // The check reads the disk, which may have hung a moment ago. Once the node knows that, it needs no disk.
    let checking = node.clone();
    call.shared.pool.spawn_blocking(move || done.send(checking.health()).ok());
    let health = loop {
        match checked.recv_timeout(LOOK_FOR_A_STALL_EVERY) {
            Ok(health) => break health,
            Err(RecvTimeoutError::Timeout) if !node.is_stalled() => {}
            Err(_) => break node.health(),
        }
    };
    let problems = health.map_or(vec!["failing"], |health| health.problems());
    let status = if problems.is_empty() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    let row = Row::new().with("healthy", problems.is_empty()).with("problems", problems);
    Ok(reply::with_status(status, reply::json(row)))
}

pub fn members(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let members = call.shared.node.overview()?.members;
    lines.rows(|| {
        members.iter().map(|it| {
            let row =
                Row::new().with("name", &it.name).text("role", it.role).with("standing", it.standing.name());
            let row =
                row.with("connected", it.is_connected).with("seen", it.seen).with("seen_by", &it.seen_by);
            let row = row.with("commits_behind", it.commits_behind).with("bytes_behind", it.bytes_behind);
            let row = row
                .with("commits_ahead", it.commits_ahead)
                .with("commits_to_fetch", it.commits_to_fetch)
                .with("last_work", it.last_work);
            let row = row.with("recent_edits", it.recent_edits).with("recent_sent", it.recent_traffic.sent);
            let row = row.with("recent_added", it.recent_added).with("recent_deleted", it.recent_deleted);
            Ok(row.with("recent_received", it.recent_traffic.received).with("version", &it.version))
        })
    })
}
