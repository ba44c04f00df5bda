//! Reading keys: `get`, `scan`, `count` and `root`.

use std::io::{self, Write};

use anyhow::Result;
use clap::Args;
use larch_formats::fold_parts;
use larchdb::files::Selection;
use larchdb::{ErrorKind, KeyRange, Snapshot};

use crate::context::Context;
use crate::exit::{failure, from_formats};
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
    larchdb::sync::expect_little_work();
    let key = key.bytes()?;
    let snapshot = context.snapshot_of(&revision, (&key[..]..=&key[..]).into())?;
    let (conflict, is_provisional) = (snapshot.stored_conflict(&key)?, snapshot.is_provisional(&key)?);
    let Some(value) = snapshot.get(&key)? else {
        let message = format!("{} has no key \"{}\"", context.revision_name(&revision)?, OneLine(&key));
        let message = if is_provisional { format!("{message} ({})", show::PROVISIONAL) } else { message };
        context.out.name_source(&snapshot);
        return Err(failure(ErrorKind::NotFound, message));
    };
    let out = &mut context.out;
    if out.json {
        let mut row =
            show::marked(show::value_row(Row::new().bytes("key", &key), Some(&value)), conflict.is_some());
        if let Some(conflict) = &conflict {
            let write = |piece: Vec<u8>| anyhow::Ok(out.raw().write_all(&piece)?);
            row = show::write_sides(row, conflict, show::Detail::Plain, write)?;
        }
        return out.emit(|| show::source_row(show::provisional(row, is_provisional), &snapshot), || "");
    }
    out.raw().write_all(&value)?;
    if out.is_terminal && !value.ends_with(b"\n") {
        writeln!(out.raw())?;
    }
    if is_provisional {
        out.note(format_args!("this value is {}; `larch sync` settles it", show::PROVISIONAL));
    }
    if let Some(conflict) = &conflict {
        let sides = show::sides_in_brief(conflict)?;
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
    let (snapshot, range) = (context.snapshot_of(&scan.revision, scan.range.keys()?)?, scan.range.keys()?);
    // Only then is the stamp given.
    if context.out.json {
        context.replica()?.note_scan(&snapshot);
    }
    context.out.name_position(&snapshot);
    context.out.note_if_partial(&snapshot, &range);
    let has_marks = note_if_provisional(context, &snapshot, &range)?;
    let (json, out) = (context.out.json, context.out.raw());
    let guesses = snapshot.guesses()?;
    // With no place to stop and no keys to mark, every core can take a part.
    if !scan.reverse
        && scan.limit.is_none()
        && !has_marks
        && snapshot.stored_conflicts(range.clone()).next().is_none()
    {
        let source = Selection::new(&snapshot, range);
        let line = |text: &mut Vec<u8>, key: &[u8], value: &[u8]| {
            Ok(write_line(text, json, key, (!scan.keys).then_some(value), [false; 2])?)
        };
        return fold_parts(&source, line, |text| Ok(out.write_all(&text)?)).map(drop).map_err(from_formats);
    }
    let mut cursor = snapshot.cursor(range, scan.reverse);
    for _ in 0..scan.limit.unwrap_or(usize::MAX) {
        let Some(entry) = cursor.advance()? else { break };
        let is_provisional = guesses.contains(entry.key)? || snapshot.may_lack_save_of(entry.key)?;
        write_line(
            out,
            json,
            entry.key,
            (!scan.keys).then_some(entry.value),
            [entry.in_conflict, is_provisional],
        )?;
    }
    Ok(())
}

/// Says why the answer for `range` is provisional, and returns whether it is.
pub fn note_if_provisional(context: &mut Context, snapshot: &Snapshot, range: &KeyRange) -> Result<bool> {
    let is_provisional = snapshot.is_range_provisional(range)?;
    if snapshot.may_lack_saves(range) {
        context.out.note("this is provisional: damage on this disk may have taken saves in that range");
    } else if is_provisional {
        context.out.note(format_args!("some keys in that range are {}", show::PROVISIONAL));
    }
    Ok(is_provisional)
}

pub fn write_line(
    out: &mut impl Write,
    json: bool,
    key: &[u8],
    value: Option<&[u8]>,
    [in_conflict, is_provisional]: [bool; 2],
) -> io::Result<()> {
    if json {
        out.write_all(&show::provisional(show::entry_row(key, value, in_conflict), is_provisional).finish())?;
    } else {
        write!(out, "{}", OneLine(key))?;
        if let Some(value) = value {
            write!(out, "\t{}", OneLine(value))?;
        }
        out.write_all(if in_conflict { b"\t(conflict)" } else { b"" })?;
        out.write_all(if is_provisional { b"\t(provisional)" } else { b"" })?;
    }
    out.write_all(b"\n")
}

#[derive(Args)]
pub struct Count {
    #[command(flatten)]
    revision: Revision,
    #[command(flatten)]
    range: Range,
}

pub fn count(context: &mut Context, Count { revision, range }: Count) -> Result<()> {
    let snapshot = context.snapshot_of(&revision, range.keys()?)?;
    let count = snapshot.count(range.keys()?)?;
    context.out.note_if_partial(&snapshot, &range.keys()?);
    let is_provisional = note_if_provisional(context, &snapshot, &range.keys()?)?;
    let row =
        || show::source_row(show::provisional(Row::new().with("count", count), is_provisional), &snapshot);
    context.out.emit(row, || count)
}

pub fn root(context: &mut Context, revision: Revision) -> Result<()> {
    let snapshot = context.snapshot(&revision)?;
    context.out.note_if_partial(&snapshot, &KeyRange::ALL);
    context.out.emit(|| show::version_row(Row::new(), &snapshot), || snapshot.root())
}
