//! Searching by place and by field: `find` and `index`.

use anyhow::Result;
use clap::{ArgGroup, Args, Subcommand};
use indicatif::{DecimalBytes, ProgressBar};
use larchdb::rows::{index_row, subject_row};
use larchdb::{Bounds, Query, Subject};

use super::read::{note_if_provisional, write_line};
use crate::context::Context;
use crate::options::{Range, Revision};
use crate::output::{OneLine, progress};

#[derive(Args)]
#[command(group(ArgGroup::new("conditions").required(true).multiple(true).args(["at", "bbox", "fields"])))]
pub struct Find {
    #[command(flatten)]
    revision: Revision,
    /// The records that this point lies in or on, in their own coordinates. Longitude comes first
    #[arg(long, value_name = "X,Y", allow_hyphen_values = true, value_parser = Bounds::parse_point)]
    at: Option<Bounds>,
    /// The records that touch this box
    #[arg(long, value_name = "W,S,E,N", allow_hyphen_values = true, conflicts_with = "at")]
    bbox: Option<Bounds>,
    /// The records whose field has just this text. It may be given many times
    #[arg(long = "where", value_name = "FIELD=TEXT", value_parser = Query::parse_field)]
    fields: Vec<(String, String)>,
    #[command(flatten)]
    range: Range,
    /// Stop after this many records
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<usize>,
    /// Leave out the values
    #[arg(long)]
    keys: bool,
}

pub fn find(
    context: &mut Context,
    Find { revision, at, bbox, fields, range, limit, keys }: Find,
) -> Result<()> {
    let (version, range) = (context.snapshot_of(&revision, range.keys()?)?, range.keys()?);
    let found = context.replica()?.find(&version, Query { area: at.or(bbox), fields }, range.clone())?;
    context.out.name_source(&version);
    context.out.note_if_partial(&version, &range);
    note_if_provisional(context, &version, &range)?;
    let mut bar = ProgressBar::hidden();
    if let Some(reason) = found.unindexed() {
        context.out.note(reason);
        bar = progress::bar("Scanning", progress::KEYS, version.count(range)?);
    }
    let (guesses, json, is_terminal) = (version.guesses()?, context.out.json, context.out.is_terminal);
    for record in found.matches_observed(counting(&bar)).take(limit.unwrap_or(usize::MAX)) {
        let record = record?;
        if is_terminal {
            bar.finish_and_clear();
        }
        let marks =
            [record.in_conflict, guesses.contains(&record.key)? || version.may_lack_save_of(&record.key)?];
        write_line(context.out.raw(), json, &record.key, (!keys).then_some(&record.value), marks)?;
    }
    bar.finish_and_clear();
    Ok(())
}

fn counting(bar: &ProgressBar) -> impl Fn(u64) -> std::io::Result<()> {
    |keys| {
        if keys > 0 {
            bar.inc(keys);
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct Index {
    #[command(subcommand)]
    change: Option<Change>,
}

impl Index {
    pub fn only_lists(&self) -> bool {
        self.change.is_none()
    }
}

#[derive(Subcommand)]
enum Change {
    /// Make an index, widen it to more keys, or build a lost one again
    Add {
        #[command(flatten)]
        of: Of,
        #[command(flatten)]
        range: Range,
    },
    /// Drop an index
    Drop(Of),
}

#[derive(Args)]
struct Of {
    /// What the index is of
    #[arg(value_parser = ["place", "field"])]
    kind: String,
    /// The name of the field
    name: Option<String>,
}

impl Of {
    fn subject(self) -> Result<Subject> {
        Subject::named(&self.kind, self.name).map_err(crate::exit::invalid)
    }
}

pub fn index(context: &mut Context, Index { change }: Index) -> Result<()> {
    let replica = context.replica()?;
    let listed = match change {
        None => replica.indexes().list()?,
        Some(Change::Add { of, range }) => {
            let count = replica.snapshot(replica.default_branch())?.skipping_gaps().count(range.keys()?)?;
            let bar = progress::bar("Indexing", progress::KEYS, count);
            let added = replica.indexes().add(of.subject()?, range.keys()?, counting(&bar));
            bar.finish_and_clear();
            vec![added?]
        }
        Some(Change::Drop(of)) => {
            let subject = of.subject()?;
            replica.indexes().remove(&subject)?;
            let name = subject.to_string();
            return context.out.emit(
                || subject_row(&subject),
                || format!("Dropped the index of {}", OneLine(name.as_bytes())),
            );
        }
    };
    for index in &listed {
        let size = if index.is_built { DecimalBytes(index.bytes).to_string() } else { "not built".into() };
        let name = index.subject.to_string();
        context
            .out
            .emit(|| index_row(index), || format!("{}\t{}\t{size}", OneLine(name.as_bytes()), index.keys))?;
    }
    Ok(())
}
