//! Lists of commits: `log` and `history`.

use anyhow::Result;
use clap::Args;
use itertools::Itertools;
use larchdb::{CommitId, KeyWrite, State};

use crate::context::Context;
use crate::options::{Key, Revision};
use crate::output::show;

#[derive(Args)]
pub struct Log {
    #[command(flatten)]
    revision: Revision,
    /// Stop after this many commits
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<usize>,
    /// Only the commits of this replica
    #[arg(long, value_name = "NAME")]
    author: Option<String>,
    /// Only those that mainline took from this date on, such as 2027-03-01 (in UTC) or 2027-03-01T18:00+01:00
    #[arg(long, value_name = "DATE", value_parser = larchdb::parse_time)]
    since: Option<u64>,
    /// Only those that it took before this date
    #[arg(long, value_name = "DATE", value_parser = larchdb::parse_time)]
    until: Option<u64>,
    /// Go on from this commit, which an earlier `log` ended with
    #[arg(long, value_name = "COMMIT")]
    after: Option<String>,
}

pub fn log(context: &mut Context, Log { revision, limit, author, since, until, after }: Log) -> Result<()> {
    let snapshot = context.snapshot(&revision)?;
    if snapshot.coverage().is_some() {
        context.out.note("this is partial: a device lists only its own commits");
    }
    if snapshot.origin().has_saves && !context.out.json {
        context.out.note("the newest saves are not in a commit yet; `larch commit` makes one");
    }
    let after: Option<CommitId> =
        after.map(|name| anyhow::Ok(context.replica()?.show(&name)?.entry.id)).transpose()?;
    let entries = snapshot
        .log_within(since.unwrap_or(0)..until.unwrap_or(u64::MAX), after)?
        .filter_ok(|entry| author.as_ref().is_none_or(|name| *name == entry.summary.author));
    for entry in entries.take(limit.unwrap_or(usize::MAX)) {
        let entry = entry?;
        context.out.emit(|| show::commit_row(&entry), || show::commit(&entry))?;
    }
    Ok(())
}

#[derive(Args)]
pub struct History {
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    revision: Revision,
    /// Ask the replica that serves at this host:port about its mainline. A depot knows every write
    #[arg(long, value_name = "ADDRESS", value_parser = crate::options::address, conflicts_with = "revision")]
    pub from: Option<String>,
    /// Stop after this many writes
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<usize>,
}

pub fn history(context: &mut Context, History { key, revision, from, limit }: History) -> Result<()> {
    let snapshot = context.snapshot(&revision)?;
    let commits_not_here = match &from {
        Some(address) => {
            let mut writes = context.replica()?.writes_from(address, key.bytes()?)?;
            list(context, &mut writes, limit).map(|()| writes.commits_not_here())?
        }
        None => {
            let mut writes = snapshot.writes(key.bytes()?, None)?;
            list(context, &mut writes, limit).map(|()| writes.commits_not_here())?
        }
    };
    if commits_not_here > 0 {
        let commits = show::count(commits_not_here, "commit");
        context.out.note(format_args!("{commits} could not be searched; ask a depot, with --from ADDRESS"));
    }
    if from.is_none() && snapshot.origin().has_saves {
        context.out.note("saves that are not in a commit yet are not listed; `larch diff` shows them");
    }
    Ok(())
}

fn list(
    context: &mut Context,
    writes: impl Iterator<Item = larchdb::Result<KeyWrite>>,
    limit: Option<usize>,
) -> Result<()> {
    for write in writes.take(limit.unwrap_or(usize::MAX)) {
        let write = write?;
        context.out.emit(|| show::write_row(&write), || text_of(&write))?;
    }
    Ok(())
}

fn text_of(KeyWrite { entry, update, is_provisional, merged }: &KeyWrite) -> String {
    let text = format!("{}\n  {}", show::commit(entry), show::update_marked(update, *is_provisional));
    match merged {
        None => text,
        Some(State::Settled(value)) => {
            format!("{text}\n    merged with other writes, to {}", show::value(value.as_ref()))
        }
        Some(State::Conflict(sides)) => {
            let values = sides.iter().map(|side| show::value(side.value.as_ref())).format("\n      ");
            format!("{text}\n    merged with other writes, to a conflict of\n      {values}")
        }
    }
}
