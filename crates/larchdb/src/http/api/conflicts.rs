//! Listing, counting and resolving conflicts.

use itertools::Itertools;

use super::{read_from, saved};
use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::{Outcome, Problem};
use crate::http::query::Query;
use crate::rows::{Detail, Row, conflict_summary_row, listed_conflict_row};
use crate::{Choice, ConflictFilter, KeyRange, parse_time};

fn filter_in(query: &Query) -> Outcome<ConflictFilter> {
    let [since, until] = ["since", "until"].map(|name| query.text(name).map(parse_time).transpose());
    let (author, field) = (query.parsed("author"), query.parsed("field"));
    Ok(ConflictFilter { range: query.range(), author, field, since: since?, until: until? })
}

pub fn list(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let (version, filter) = (call.snapshot()?, filter_in(&call.query)?);
    lines.come_from(&version);
    let detail = if call.query.flag("origins") { Detail::Origins } else { Detail::Times };
    lines.whole(|out| {
        let all = version.sift_conflicts(&filter);
        let rows = all.map(|found| found?.map(|it| listed_conflict_row(&it, detail)).transpose());
        out.sifted_rows(rows, call.query.limit())
    })
}

pub fn summary(call: &mut Call) -> Outcome {
    let (version, filter) = (call.snapshot()?, filter_in(&call.query)?);
    let summary = call.shared.conflicts.lock().search(&version, &filter, drop)?;
    Ok(read_from(&version, conflict_summary_row(&summary)))
}

pub fn resolve(call: &mut Call) -> Outcome {
    let (query, mut filter) = (&call.query, filter_in(&call.query)?);
    let key = query.bytes("key");
    let branch = key.map_or_else(|| call.branch(), |key| call.branch_for(key))?;
    let given = |names: &[&str]| names.iter().filter_map(|name| query.bytes(name)).collect_vec();
    let bounds = given(&["prefix", "from", "after", "to"]);
    // An empty bound is far more often an unset variable than a wish to settle everything.
    if bounds.iter().any(|bound| bound.is_empty()) && !query.flag("all") {
        return Err(Problem::invalid(
            "a bound of the range is empty; to settle every conflict, say all=true",
        ));
    }
    let is_for_many =
        query.flag("all") || !bounds.is_empty() || !given(&["field", "since", "until"]).is_empty();
    if key.is_some() == is_for_many {
        return Err(Problem::invalid(
            "say which conflicts to settle: either one key, or a range, a field, dates or all=true",
        ));
    }
    filter.range = key.map_or(filter.range, |key| KeyRange::from(key..=key));
    let choice = match (query.parsed::<usize>("side"), query.flag("newest"), query.flag("provisional")) {
        (Some(side @ 1..), false, false) if key.is_some() && filter.author.is_none() => {
            Some(Choice::Side(side - 1))
        }
        (None, true, false) => Some(Choice::Newest),
        (None, false, true) => Some(Choice::Provisional),
        (None, false, false) => filter.author.take().map(Choice::Author),
        _ => None,
    };
    let choice = choice.ok_or_else(|| {
        Problem::invalid(
            "give one of author, newest=true, provisional=true, or side (counting from 1, for one key only)",
        )
    })?;
    let (resolved, version, notes) = branch.resolve_and_tell(&filter, &choice)?;
    if resolved == 0 && version.find_conflicts(&filter.as_resolved_on(&version)).next().is_some() {
        return Err(Problem::invalid("no side fits that choice; /v1/conflicts lists the sides"));
    } else if resolved == 0 && key.is_some() && filter.author.is_none() {
        return Err(Problem::not_found(format!("that key is not in conflict on {}", branch.name())));
    }
    let row = Row::new().with("resolved", resolved);
    Ok(saved(if notes.is_empty() { row } else { row.texts("notes", &notes) }, &branch, &version))
}
