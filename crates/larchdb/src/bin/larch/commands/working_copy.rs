//! A GeoPackage to work in: `checkout` and `checkin`.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::Args;
use larchdb::files::{self, Bounds, CheckedIn, CheckinOptions, Extent};

use super::files::{advance, note_left_out};
use super::write::print_save;
use crate::context::Context;
use crate::options::{Expect, Range};
use crate::output::{Row, progress, show};

#[derive(Args)]
pub struct Checkout {
    /// The GeoPackage to make, such as work.gpkg
    file: PathBuf,
    #[command(flatten)]
    range: Range,
    /// Only the features that touch this box, in their own coordinates
    #[arg(long, value_name = "W,S,E,N", allow_hyphen_values = true)]
    bbox: Option<Bounds>,
    /// The field that names new features, or a pattern such as 'roads/{TOWN}/{ID}' [default: the field that holds
    /// every key]
    #[arg(short, long, value_name = "FIELD")]
    key: Option<String>,
}

pub fn checkout(context: &mut Context, Checkout { file, range, bbox, key }: Checkout) -> Result<()> {
    let branch = context.replica()?.branch(&context.branch_name()?)?;
    let extent = Extent { range: range.keys()?, bbox, key };
    let bar = progress::bar("Checking out", progress::KEYS, branch.snapshot()?.count(extent.range.clone())?);
    let done = files::checkout(&branch, &file, &extent, |keys| advance(&bar, keys));
    bar.finish_and_clear();
    let done = done?;
    let row = || {
        show::source_row(
            Row::new().with("checked_out", done.keys).with("left_out", done.left_out_count),
            &done.from,
        )
    };
    context
        .out
        .emit(row, || format!("Checked out {} to {}", show::count(done.keys, "feature"), file.display()))?;
    note_left_out(context, &done);
    done.notes.iter().for_each(|note| context.out.note(note));
    context.out.note_if_partial(&done.from, &extent.range);
    if done.has_conflicts {
        context
            .out
            .note("the range has conflicts, and the layer larch_conflicts shows those of these features");
    }
    Ok(())
}

#[derive(Args)]
pub struct Checkin {
    /// The working copy
    file: PathBuf,
    /// Save even what looks like a slip, such as deleting most of its features
    #[arg(long)]
    force: bool,
    /// Say what would be added, changed and deleted, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    expect: Expect,
}

pub fn checkin(context: &mut Context, Checkin { file, force, dry_run, expect }: Checkin) -> Result<()> {
    let branch = context.branch(&expect)?;
    let count = progress::counter(progress::bar("Checking in", progress::BUSY, 0));
    let done = match files::checkin(&branch, &file, CheckinOptions { force, dry_run }, count) {
        Err(error) if error.is_outcome_unknown() => return Err(error.into()),
        done => done.with_context(|| format!("nothing was saved from {}", file.display()))?,
    };
    done.notes.iter().for_each(|note| context.out.note(note));
    let CheckedIn { added, changed, deleted, .. } = done;
    let verb = if dry_run { "Would check in" } else { "Checked in" };
    let mut text = format!("{verb} {}: {added} added, {changed} changed, {deleted} deleted", file.display());
    for (count, noun, ending) in [
        (done.joined.len() as u64, "edit", "clashed with other work"),
        (done.resolved, "conflict", "resolved"),
        (done.refreshed, "feature", "brought up to date"),
        (done.conflicts, "conflict", "in the layer larch_conflicts"),
    ] {
        text.extend((count > 0).then(|| format!(". {} {ending}", show::count(count, noun))));
    }
    let row =
        done.row().keys("joined_keys", &done.joined).with("notes", &done.notes).with("dry_run", dry_run);
    print_save(context, &text, row, branch.name(), &done.saved)
}
