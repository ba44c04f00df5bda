//! Lists of changed keys: `diff`, `show` and `watch`.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use indicatif::HumanCount;
use itertools::Itertools;
use larchdb::{Changed, ErrorKind, KeyRange, Snapshot, Update};

use crate::context::Context;
use crate::exit::failure;
use crate::options::{Range, Revision};
use crate::output::show::{self, Change};
use crate::output::{Output, Row};

#[derive(Args)]
pub struct Listing {
    #[command(flatten)]
    range: Range,
    /// Only count the keys that were added, changed and deleted
    #[arg(long)]
    summary: bool,
}

impl Listing {
    /// Prints the updates. In JSON, each line starts as `start` makes it.
    fn print(
        &self,
        out: &mut Output,
        start: impl Fn() -> Row,
        updates: impl Iterator<Item = larchdb::Result<Update>>,
    ) -> Result<()> {
        if self.summary {
            let tally = Tally::of(updates)?;
            return out.emit(
                || tally.0.iter().fold(start(), |row, (name, count)| row.with(name, count)),
                || &tally,
            );
        }
        for update in updates {
            let update = update?;
            out.emit(|| show::update_row(start(), &update), || show::update(&update))?;
        }
        Ok(())
    }
}

/// How many keys were added, changed and deleted.
pub struct Tally([(&'static str, u64); 3]);

impl Tally {
    fn of(updates: impl Iterator<Item = larchdb::Result<Update>>) -> Result<Tally> {
        let mut counts = [Change::Added, Change::Changed, Change::Deleted].map(|change| (change.name(), 0));
        for update in updates {
            counts[Change::of(&update?) as usize].1 += 1;
        }
        Ok(Tally(counts))
    }

    /// What a save did. Counting stops early for a bulk one, and the text is then "at least ".
    pub fn of_save(before: &Snapshot, after: &Snapshot) -> Result<(&'static str, Tally)> {
        const MOST_COUNTED: usize = 100_000;
        let tally = Tally::of(before.diff(after, KeyRange::ALL).take(MOST_COUNTED))?;
        Ok((if tally.total() == MOST_COUNTED as u64 { "at least " } else { "" }, tally))
    }

    pub fn total(&self) -> u64 {
        self.0.iter().map(|(_, count)| count).sum()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0.iter().map(|(name, count)| format!("{} {name}", HumanCount(*count))).join(", "))
    }
}

#[derive(Args)]
pub struct Diff {
    /// The version to compare from [default: mainline, which shows the work that it lacks]
    old: Option<String>,
    /// The version to compare to [default: the branch being worked on]
    new: Option<String>,
    #[command(flatten)]
    listing: Listing,
}

pub fn diff(context: &mut Context, Diff { old, new, listing }: Diff) -> Result<()> {
    let replica = context.replica()?;
    let old = match old {
        Some(old) => replica.snapshot(&old)?,
        None => replica.status()?.mainline,
    };
    let new = context.snapshot(&Revision { revision: new })?;
    listing.print(&mut context.out, Row::new, old.diff(&new, listing.range.keys()?))
}

#[derive(Args)]
pub struct Show {
    /// A commit as `larch log` names it, or a branch or tag for its newest [default: the branch being worked on]
    commit: Option<String>,
    #[command(flatten)]
    listing: Listing,
}

pub fn show(context: &mut Context, Show { commit, listing }: Show) -> Result<()> {
    let (replica, name) = (context.replica()?, context.revision_name(&Revision { revision: commit })?);
    let view = match replica.show(&name) {
        Err(larchdb::Error::NotFound { .. }) => {
            let newest = replica.snapshot(&name)?.log()?.next().transpose()?;
            let none = || {
                failure(ErrorKind::NotFound, format!("{name} has no commit yet; `larch commit` makes one"))
            };
            replica.show(&newest.ok_or_else(none)?.id.to_string())?
        }
        found => found?,
    };
    context.out.emit(|| show::commit_row(&view.entry), || show::commit(&view.entry))?;
    listing.print(&mut context.out, Row::new, view.updates(listing.range.keys()?)?)
}

#[derive(Args)]
pub struct Watch {
    #[command(flatten)]
    revision: Revision,
    #[command(flatten)]
    listing: Listing,
}

pub fn watch(context: &mut Context, Watch { revision, listing }: Watch) -> Result<()> {
    let (name, range) = (context.revision_name(&revision)?, listing.range.keys()?);
    let mut watch = context.replica()?.watch(&name)?;
    context.out.note(format_args!("watching {name} from root {}", watch.position().root()));
    loop {
        if let Some(Changed { old, new }) = watch.wait(Duration::MAX)? {
            listing.print(
                &mut context.out,
                || Row::new().text("root", new.root()),
                old.diff(&new, range.clone()),
            )?;
            context.out.flush()?;
        }
    }
}
