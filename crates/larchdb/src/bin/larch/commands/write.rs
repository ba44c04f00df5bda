//! Saving keys: `put`, `delete`, `commit` and `undo`.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::Result;
use clap::{ArgGroup, Args};
use larchdb::{Branch, MAX_VALUE, Snapshot};

use super::changes::Tally;
use crate::context::Context;
use crate::options::{Expect, Key, Settles, read_bounded};
use crate::output::{Row, show};

#[derive(Args)]
#[command(group(ArgGroup::new("source").required(true)), override_usage = "larch put [OPTIONS] <KEY> <VALUE>\n       larch put [OPTIONS] <KEY> --file <FILE>")]
pub struct Put {
    #[command(flatten)]
    key: Key,
    /// The value
    #[arg(group = "source", allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Take the value from a file, or from standard input for -
    #[arg(short, long, group = "source")]
    file: Option<PathBuf>,
    #[command(flatten)]
    settles: Settles,
    #[command(flatten)]
    expect: Expect,
}

pub fn put(context: &mut Context, Put { key, value, file, settles, expect }: Put) -> Result<()> {
    if file.is_none() {
        larchdb::sync::expect_little_work();
    }
    let branch = settles.on(context.branch(&expect)?);
    let value = match file {
        Some(file) => read_bounded(&file, "value", MAX_VALUE)?.into(),
        None => key.spelling.bytes(&value.unwrap_or_default())?,
    };
    print_root(context, &branch, &branch.put(key.bytes()?, value)?)
}

#[derive(Args)]
pub struct Delete {
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    settles: Settles,
    #[command(flatten)]
    expect: Expect,
}

pub fn delete(context: &mut Context, Delete { key, settles, expect }: Delete) -> Result<()> {
    larchdb::sync::expect_little_work();
    let branch = settles.on(context.branch(&expect)?);
    print_root(context, &branch, &branch.delete(key.bytes()?)?)
}

/// Only the root, which the next save can expect.
fn print_root(context: &mut Context, branch: &Branch, saved: &Snapshot) -> Result<()> {
    context.out.emit(|| show::version_row(Row::new().with("branch", branch.name()), saved), || saved.root())
}

/// Says what was done, and how it left the branch.
pub fn print_save(context: &mut Context, done: &str, row: Row, branch: &str, saved: &Snapshot) -> Result<()> {
    let text = || format!("{done}. {branch} has {}", show::version(saved));
    context.out.emit(|| show::version_row(row.with("branch", branch), saved), text)?;
    if saved.conflict_count() > 0 && !context.out.json {
        context.out.note(format_args!("`larch conflicts {branch}` lists what is in conflict"));
    }
    Ok(())
}

#[derive(Args)]
pub struct Commit {
    /// What the work was
    #[arg(short, long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    message: String,
    #[command(flatten)]
    expect: Expect,
}

pub fn commit(context: &mut Context, Commit { message, expect }: Commit) -> Result<()> {
    let branch = context.branch(&expect)?;
    let id = branch.commit(&message)?.map(|id| id.to_string());
    if id.is_none() && !context.out.json {
        context.out.note(format_args!("nothing has changed on {} since its last commit", branch.name()));
        return Ok(());
    }
    context.out.emit(|| Row::new().with("commit", &id), || id.as_deref().unwrap_or_default())
}

pub fn undo(context: &mut Context, expect: Expect) -> Result<()> {
    let branch = context.branch(&expect)?;
    let (before, after) = (branch.snapshot()?, branch.undo()?);
    let (bound, tally) = Tally::of_save(&before, &after)?;
    let mut done = format!("Took back a change to {bound}{}", show::count(tally.total(), "key"));
    if let Some(Ok(first)) = before.diff(&after, larchdb::KeyRange::ALL).next() {
        let which = if tally.total() > 1 { "The first" } else { "It" };
        done += &format!(". {which} is \"{}\"", crate::output::OneLine(&first.key));
    }
    print_save(context, &done, Row::new().with("undone", tally.total()), branch.name(), &after)
}
