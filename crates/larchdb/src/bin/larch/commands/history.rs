//! Lists of commits: `log` and `history`.

use anyhow::Result;
use clap::Args;
use itertools::Itertools;
use larchdb::KeyWrite;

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
}

pub fn log(context: &mut Context, Log { revision, limit, author }: Log) -> Result<()> {
    let snapshot = context.snapshot(&revision)?;
    if snapshot.origin().has_saves && !context.out.json {
        context.out.note("the newest saves are not in a commit yet; `larch commit` makes one");
    }
    let entries =
        snapshot.log()?.filter_ok(|entry| author.as_ref().is_none_or(|name| *name == entry.summary.author));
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
    from: Option<String>,
}

pub fn history(context: &mut Context, History { key, revision, from }: History) -> Result<()> {
    let snapshot = context.snapshot(&revision)?;
    let history = match &from {
        Some(address) => context.replica()?.history_from(address, key.bytes()?)?,
        None => snapshot.history(key.bytes()?)?,
    };
    for KeyWrite { entry, update } in &history.writes {
        let text = || format!("{}\n  {}", show::commit(entry), show::update(update));
        context.out.emit(|| show::update_row(show::commit_row(entry), update), text)?;
    }
    if history.commits_not_here > 0 {
        let commits = show::count(history.commits_not_here, "commit");
        context.out.note(format_args!("{commits} could not be searched; ask a depot, with --from ADDRESS"));
    }
    if from.is_none() && snapshot.origin().has_saves {
        context.out.note("saves that are not in a commit yet are not listed; `larch diff` shows them");
    }
    Ok(())
}
