//! Reading keys: `get`, `scan`, `count` and `root`.

use std::fmt;
use std::io::Write;

use anyhow::Result;
use clap::Args;
use itertools::Either;
use larchdb::{ErrorKind, State};

use crate::context::Context;
use crate::exit::failure;
use crate::options::{Key, Range, Revision};
use crate::output::{OneLine, Row, show};

#[derive(Args)]
pub struct Get {
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    revision: Revision,
}

pub fn get(context: &mut Context, Get { key, revision }: Get) -> Result<()> {
    let (key, snapshot) = (key.bytes()?, context.snapshot(&revision)?);
    let state = snapshot.state(&key)?;
    let Some(value) = state.value() else {
        let message = format!("{} has no key \"{}\"", context.revision_name(&revision)?, OneLine(&key));
        return Err(failure(ErrorKind::NotFound, message));
    };
    let out = &mut context.out;
    if out.json {
        let row = show::state_row(Row::new().bytes("key", &key), &state);
        return out.emit(|| row.text("root", snapshot.root()).text("origin", snapshot.origin()), || "");
    }
    out.raw().write_all(value)?;
    if out.is_terminal && !value.ends_with(b"\n") {
        writeln!(out.raw())?;
    }
    if let State::Conflict(sides) = &state {
        let sides = show::sides(sides);
        out.note(format_args!(
            "this key is in conflict, and the value is provisional. Settle it with `larch resolve`{sides}"
        ));
    }
    Ok(())
}

#[derive(Args)]
pub struct Scan {
    #[command(flatten)]
    revision: Revision,
    #[command(flatten)]
    range: Range,
    /// Start from the last key
    #[arg(short, long)]
    reverse: bool,
    /// Stop after this many keys
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<usize>,
    /// Leave out the values
    #[arg(long)]
    keys: bool,
}

pub fn scan(context: &mut Context, scan: Scan) -> Result<()> {
    let (snapshot, range) = (context.snapshot(&scan.revision)?, scan.range.keys()?);
    let mut conflicts = directed(snapshot.conflicts(range.clone()), scan.reverse);
    let mut next_conflict = conflicts.next().transpose()?;
    for entry in directed(snapshot.range(range), scan.reverse).take(scan.limit.unwrap_or(usize::MAX)) {
        let (key, value) = entry?;
        let value = Some(&value).filter(|_| !scan.keys);
        // A key in conflict always has a provisional value, so the scan meets every one.
        let in_conflict = next_conflict.as_ref().is_some_and(|conflict| conflict.key == key);
        if in_conflict {
            next_conflict = conflicts.next().transpose()?;
        }
        let row = || {
            let row =
                value.iter().fold(Row::new().bytes("key", &key), |row, value| row.bytes("value", value));
            if in_conflict { row.with("conflict", true) } else { row }
        };
        let text = fmt::from_fn(|out| {
            write!(out, "{}", OneLine(&key))?;
            value.iter().try_for_each(|value| write!(out, "\t{}", OneLine(value)))?;
            if in_conflict { out.write_str("\t(conflict)") } else { Ok(()) }
        });
        context.out.emit(row, || text)?;
    }
    Ok(())
}

fn directed<I: DoubleEndedIterator>(items: I, reverse: bool) -> impl Iterator<Item = I::Item> {
    if reverse { Either::Left(items.rev()) } else { Either::Right(items) }
}

#[derive(Args)]
pub struct Count {
    #[command(flatten)]
    revision: Revision,
    #[command(flatten)]
    range: Range,
}

pub fn count(context: &mut Context, Count { revision, range }: Count) -> Result<()> {
    let count = context.snapshot(&revision)?.count(range.keys()?)?;
    context.out.emit(|| Row::new().with("count", count), || count)
}

pub fn root(context: &mut Context, revision: Revision) -> Result<()> {
    let snapshot = context.snapshot(&revision)?;
    context.out.emit(|| show::version_row(Row::new(), &snapshot), || snapshot.root())
}
