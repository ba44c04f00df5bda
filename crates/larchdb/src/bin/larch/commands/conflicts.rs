//! Open conflicts: `conflicts` and `resolve`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::Write;
use std::num::NonZeroUsize;

use anyhow::Result;
use clap::{ArgGroup, Args};
use indicatif::HumanCount;
use itertools::Itertools;
use larchdb::{
    Choice, ConflictFilter, ConflictSummary, ErrorKind, KeyRange, StoredConflict, date_in_utc, parse_time,
};

use super::write::print_save;
use crate::context::Context;
use crate::exit::{failure, invalid};
use crate::options::{Expect, Range, Revision};
use crate::output::show::Detail;
use crate::output::{OneLine, Output, Row, progress, show};

/// Of each kind, in the text of a summary.
const MOST_COUNTS: usize = 20;

#[derive(Args)]
struct Filter {
    #[command(flatten)]
    range: Range,
    /// Only conflicts in which this member wrote a side
    #[arg(long, value_name = "NAME")]
    author: Option<String>,
    /// Only those whose sides differ in this field, such as owner or geometry
    #[arg(long, value_name = "NAME")]
    field: Option<String>,
    /// Only those whose newest side was saved from this date on, such as 2027-03-01 (in UTC) or 2027-03-01T18:00Z
    #[arg(long, value_name = "DATE", value_parser = parse_time)]
    since: Option<u64>,
    /// Only those whose newest side was saved before this date
    #[arg(long, value_name = "DATE", value_parser = parse_time)]
    until: Option<u64>,
}

impl Filter {
    fn read(&self) -> Result<ConflictFilter> {
        let (author, field) = (self.author.clone(), self.field.clone());
        Ok(ConflictFilter { range: self.range.keys()?, author, field, since: self.since, until: self.until })
    }
}

#[derive(Args)]
pub struct List {
    #[command(flatten)]
    revision: Revision,
    #[command(flatten)]
    filter: Filter,
    /// Count them by author, field and date, and list none
    #[arg(long, conflicts_with_all = ["limit", "origins"])]
    summary: bool,
    /// Stop after this many
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<usize>,
    /// Start after this key, which was the last of the page before
    #[arg(long, value_name = "KEY", allow_hyphen_values = true)]
    after: Option<OsString>,
    /// Also give the value from which the sides parted, and the commits that wrote them
    #[arg(long)]
    origins: bool,
}

pub fn list(context: &mut Context, it: List) -> Result<()> {
    let (mut snapshot, mut filter) = (context.snapshot(&it.revision)?, it.filter.read()?);
    context.out.note_if_partial(&snapshot, &filter.range);
    if let Some(after) = it.after.map(|key| it.filter.range.spelling.bytes(&key)).transpose()? {
        (snapshot, filter) = filter.page_after(&snapshot, &after);
    }
    if it.summary {
        let summary = progress::busy("Counting", || snapshot.conflict_summary(&filter))?;
        return context.out.emit(|| show::conflict_summary_row(&summary), || summary_text(&summary));
    }
    let detail = if it.origins { Detail::Origins } else { Detail::Times };
    for conflict in snapshot.find_conflicts(&filter).take(it.limit.unwrap_or(usize::MAX)) {
        print(&mut context.out, &conflict?, detail)?;
    }
    if context.out.is_terminal && !context.out.json {
        context.out.note(match snapshot.conflict_count() {
            0 => "there are no conflicts",
            _ => "reads return the last side. Choose with `larch resolve KEY --side N`, or save a value with `larch put --resolve`",
        });
    }
    Ok(())
}

fn print(out: &mut Output, conflict: &StoredConflict, detail: Detail) -> Result<()> {
    let (is_json, out) = (out.json, out.raw());
    if is_json {
        let row = Row::new().bytes("key", &conflict.key);
        let rest = show::write_sides(row, conflict, detail, |piece| anyhow::Ok(out.write_all(&piece)?))?;
        out.write_all(&rest.finish())?;
    } else {
        match conflict.parent() {
            Some(parent) => write!(out, "{}\t(split or joined in different ways)", OneLine(parent))?,
            None => write!(out, "{}", OneLine(&conflict.key))?,
        }
        show::write_side_lines(out, &conflict.key, conflict.sides(), usize::MAX)?;
        show::write_times(out, conflict)?;
        if detail == Detail::Origins {
            show::write_origins(out, conflict)?;
        }
    }
    Ok(writeln!(out)?)
}

fn summary_text(summary: &ConflictSummary) -> String {
    let largest_first = |counts: &BTreeMap<String, u64>| {
        counts.clone().into_iter().sorted_by_key(|(_, count)| Reverse(*count)).collect_vec()
    };
    let dates = summary.days.iter().rev().map(|(&day, &count)| (date_in_utc(day), count)).collect_vec();
    let width = HumanCount(summary.conflicts).to_string().len();
    let mut lines = vec![show::count(summary.conflicts, "conflict")];
    let kinds = [
        ("author", largest_first(&summary.authors)),
        ("field", largest_first(&summary.fields)),
        ("date", dates),
    ];
    for (kind, counts) in kinds.into_iter().filter(|(_, counts)| !counts.is_empty()) {
        lines.push(format!("By {kind}:"));
        for (name, count) in counts.iter().take(MOST_COUNTS) {
            lines.push(format!("  {:>width$}  {}", HumanCount(*count).to_string(), OneLine(name)));
        }
        if let more @ 1.. = counts.len().saturating_sub(MOST_COUNTS) {
            lines.push(format!("  and {} more, which --json gives", HumanCount(more as u64)));
        }
    }
    lines.join("\n")
}

const MANY: [&str; 7] = ["all", "prefix", "from", "to", "field", "since", "until"];

#[derive(Args)]
#[command(group(ArgGroup::new("which").required(true).multiple(true).arg("key").args(MANY)))]
#[command(group(ArgGroup::new("choice")))]
#[command(group(ArgGroup::new("kept").required(true).multiple(true).args(["side", "author", "newest", "provisional"])))]
#[command(
    override_usage = "larch resolve <KEY | --all | FILTERS> <--side <N> | --author <NAME> | --newest | --provisional>"
)]
#[command(
    after_help = "With no other choice, --author keeps that member's side. A conflict that has no such side stays open.\n\
                  With --field, only that field is chosen. Edits to other fields are kept, and a conflict stays open if those are at odds.\n\
                  To settle a key with a value of your own, or with none, use `larch put --resolve` or `larch delete --resolve`."
)]
pub struct Resolve {
    /// The key to settle
    #[arg(conflicts_with_all = MANY, allow_negative_numbers = true)]
    key: Option<OsString>,
    /// Settle every conflict
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    filter: Filter,
    /// Keep this side of one key, as `larch conflicts` numbers them
    #[arg(long, value_name = "N", group = "choice", conflicts_with_all = MANY, conflicts_with = "author")]
    side: Option<NonZeroUsize>,
    /// Keep the side that was saved last. A conflict stays open if that cannot be told
    #[arg(long, group = "choice")]
    newest: bool,
    /// Keep the value that reads return now
    #[arg(long, group = "choice")]
    provisional: bool,
    #[command(flatten)]
    expect: Expect,
}

pub fn resolve(context: &mut Context, it: Resolve) -> Result<()> {
    let (branch, range, mut filter) = (context.branch(&it.expect)?, &it.filter.range, it.filter.read()?);
    let key = it.key.map(|key| range.spelling.bytes(&key)).transpose()?;
    // An empty bound is far more often an unset variable than a wish to settle everything.
    if range.has_empty_bound() && !it.all {
        return Err(invalid("a bound of the range is empty; to settle every conflict in it, say --all"));
    }
    filter.range = key.as_ref().map_or(filter.range, |key| KeyRange::from(key..=key));
    let choice = match it.side {
        Some(side) => Choice::Side(side.get() - 1),
        None if it.newest => Choice::Newest,
        None if it.provisional => Choice::Provisional,
        None => Choice::Author(filter.author.take().expect("some choice is required")),
    };
    let (resolved, saved, notes) = progress::busy("Resolving", || branch.resolve_and_tell(&filter, &choice))?;
    notes.into_iter().for_each(|note| context.out.note(OneLine(&note)));
    let left_open = saved
        .find_conflicts(&filter.as_resolved_on(&saved))
        .take((resolved == 0 || it.newest || filter.field.is_some()).into())
        .next()
        .transpose()?;
    let why = choice.why_some_stay_open(&filter);
    match (left_open, key) {
        (Some(conflict), _) if resolved == 0 => {
            let mut sides = show::sides_in_brief(&conflict)?.into_bytes();
            show::write_times(&mut sides, &conflict)?;
            let (key, sides) = (OneLine(&conflict.key), String::from_utf8(sides)?);
            return Err(invalid(format!(
                "no side fits that choice. Conflicts stay open if {why}. \"{key}\" has:{sides}"
            )));
        }
        (None, Some(key)) if resolved == 0 && filter.author.is_none() => {
            let message = format!("\"{}\" is not in conflict on {}", OneLine(key), branch.name());
            return Err(failure(ErrorKind::NotFound, message));
        }
        (Some(_), None) => {
            context.out.note(format!("some stay open, because {why}"));
        }
        _ => {}
    }
    let done = format!("Resolved {}", show::count(resolved, "conflict"));
    print_save(context, &done, Row::new().with("resolved", resolved), branch.name(), &saved)
}
