//! Open conflicts: `conflicts` and `resolve`.

use std::ffi::OsString;
use std::io::Write;
use std::num::NonZeroUsize;

use anyhow::Result;
use clap::{ArgGroup, Args};
use larchdb::{Choice, ErrorKind, KeyRange};

use super::write::print_save;
use crate::context::Context;
use crate::exit::{failure, invalid};
use crate::options::{Expect, Range, Revision};
use crate::output::{OneLine, Row, show};

#[derive(Args)]
pub struct List {
    #[command(flatten)]
    revision: Revision,
    #[command(flatten)]
    range: Range,
    /// Also give the value from which the sides parted, and the commits that wrote them
    #[arg(long)]
    origins: bool,
}

pub fn list(context: &mut Context, List { revision, range, origins }: List) -> Result<()> {
    let snapshot = context.snapshot(&revision)?;
    context.out.note_if_partial(&snapshot, &range.keys()?);
    for conflict in snapshot.stored_conflicts(range.keys()?) {
        let (conflict, is_json, out) = (conflict?, context.out.json, context.out.raw());
        if is_json {
            let row = Row::new().bytes("key", &conflict.key);
            let rest =
                show::write_sides(row, &conflict, origins, |piece| anyhow::Ok(out.write_all(&piece)?))?;
            out.write_all(&rest.finish())?;
        } else {
            write!(out, "{}", OneLine(&conflict.key))?;
            show::write_side_lines(out, conflict.sides(), usize::MAX)?;
            if origins {
                show::write_origins(out, &conflict)?;
            }
        }
        writeln!(out)?;
    }
    if context.out.is_terminal && !context.out.json {
        context.out.note(match snapshot.conflict_count() {
            0 => "there are no conflicts",
            _ => "reads return the last side. Choose with `larch resolve KEY --side N`, or save a value with `larch put --resolve`",
        });
    }
    Ok(())
}

#[derive(Args)]
#[command(group(ArgGroup::new("which").required(true).multiple(true).args(["key", "all", "prefix", "from", "to"])))]
#[command(group(ArgGroup::new("choice").required(true)))]
#[command(
    override_usage = "larch resolve <KEY | --all | --prefix <TEXT>> <--side <N> | --author <NAME> | --provisional>"
)]
#[command(
    after_help = "To settle a key with a value of your own, or with none, use `larch put --resolve` or `larch delete --resolve`."
)]
pub struct Resolve {
    /// The key to settle
    #[arg(conflicts_with_all = ["all", "prefix", "from", "to"], allow_negative_numbers = true)]
    key: Option<OsString>,
    /// Settle every conflict
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    range: Range,
    /// Keep this side, as `larch conflicts` numbers them. For one key only: the numbers follow the values
    #[arg(long, value_name = "N", group = "choice", conflicts_with_all = ["all", "prefix", "from", "to"])]
    side: Option<NonZeroUsize>,
    /// Keep what this replica wrote. Conflicts in which it has no side stay open
    #[arg(long, value_name = "NAME", group = "choice")]
    author: Option<String>,
    /// Keep the value that reads return now
    #[arg(long, group = "choice")]
    provisional: bool,
    #[command(flatten)]
    expect: Expect,
}

pub fn resolve(
    context: &mut Context,
    Resolve { key, all, range, side, author, expect, .. }: Resolve,
) -> Result<()> {
    let branch = context.branch(&expect)?;
    let key = key.map(|key| range.spelling.bytes(&key)).transpose()?;
    // An empty bound is far more often an unset variable than a wish to settle everything.
    if range.has_empty_bound() && !all {
        return Err(invalid("a bound of the range is empty; to settle every conflict in it, say --all"));
    }
    let range = key.as_ref().map_or_else(|| range.keys(), |key| Ok(KeyRange::from(key..=key)))?;
    let choice = side.map(|side| Choice::Side(side.get() - 1)).or(author.map(Choice::Author));
    let (resolved, saved) = branch.resolve(range.clone(), &choice.unwrap_or(Choice::Provisional))?;
    if resolved == 0 {
        if let Some(conflict) = saved.stored_conflicts(range).next().transpose()? {
            return Err(invalid(format!(
                "no side fits that choice. \"{}\" has:{}",
                OneLine(&conflict.key),
                show::sides_in_brief(&conflict)?
            )));
        } else if let Some(key) = key {
            let message = format!("\"{}\" is not in conflict on {}", OneLine(key), branch.name());
            return Err(failure(ErrorKind::NotFound, message));
        }
    }
    let done = format!("Resolved {}", show::count(resolved, "conflict"));
    print_save(context, &done, Row::new().with("resolved", resolved), branch.name(), &saved)
}
