//! Lists of changed keys: `diff`, `show` and `watch`.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use indicatif::HumanCount;
use itertools::Itertools;
use larchdb::{ErrorKind, KeyRange, Snapshot, Update};

use crate::context::Context;
use crate::exit::failure;
use crate::options::{Range, Revision};
use crate::output::show::{self, Change};
use crate::output::{OneLine, Output, Row, to_stderr};

const CHECK_READER_EVERY: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Listing {
    #[command(flatten)]
    range: Range,
    /// Only count the keys that were added, changed and deleted
    #[arg(long)]
    summary: bool,
}

impl Listing {
    /// Prints the updates, each with whether it is provisional, and says whether that made any line. In JSON, each line starts as `start`
    /// makes it, which is told whether the line is the last.
    fn print(
        &self,
        out: &mut Output,
        start: impl Fn(bool) -> Row,
        updates: impl Iterator<Item = larchdb::Result<(Update, bool)>>,
    ) -> Result<bool> {
        if self.summary {
            let tally = Tally::of(updates.map_ok(|(update, _)| update).filter_ok(|it| it.old != it.new))?;
            out.emit(
                || tally.0.iter().fold(start(true), |row, (name, count)| row.with(name, count)),
                || &tally,
            )?;
            return Ok(true);
        }
        let mut updates = updates.peekable();
        let has_lines = updates.peek().is_some();
        while let Some((update, is_provisional)) = updates.next().transpose()? {
            out.emit(
                || {
                    show::provisional(
                        show::update_row(start(updates.peek().is_none()), &update),
                        is_provisional,
                    )
                },
                || show::update_marked(&update, is_provisional),
            )?;
        }
        Ok(has_lines)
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
    /// The version to compare from [default: the branch without the work that mainline lacks]
    old: Option<String>,
    /// The version to compare to [default: the branch being worked on]
    new: Option<String>,
    #[command(flatten)]
    listing: Listing,
}

pub fn diff(context: &mut Context, Diff { old, new, listing }: Diff) -> Result<()> {
    let (replica, range) = (context.replica()?, listing.range.keys()?);
    let old = old.map(|old| replica.snapshot_of(&old, range.clone())).transpose()?;
    let new = context.snapshot_of(&Revision { revision: new }, range)?;
    let old = old.map_or_else(|| new.without_unmerged_work(), Ok)?;
    match (old.coverage(), new.coverage()) {
        (Some(then), now) if now != Some(then) && listing.range.keys()? == KeyRange::ALL => {
            let both = now.map_or(then.clone(), |now| now.intersection(then));
            context
                .out
                .note(format_args!("this is partial: it compares only {both}, which both versions hold"));
        }
        _ => context.out.note_if_partial(&new, &listing.range.keys()?),
    }
    let (updates, guesses) = (old.diff(&new, listing.range.keys()?), new.guesses()?);
    listing.print(&mut context.out, |_| Row::new(), guesses.marking(updates)).map(drop)
}

#[derive(Args)]
pub struct Show {
    /// A commit as `larch log` names it, or a branch or tag for its newest [default: the branch being worked on]
    commit: Option<String>,
    /// In place of the change, list the keys whose writes it withdrew or whose conflicts it joined
    #[arg(long, conflicts_with = "summary")]
    marks: bool,
    /// In place of the change, list the saves that it is made of: number, time and how many keys each changed
    #[arg(long, conflicts_with_all = ["summary", "marks", "prefix", "from", "to"])]
    saves: bool,
    /// In place of the change, list what each save did to each key, including values that later saves replaced
    #[arg(long, conflicts_with_all = ["summary", "marks", "saves"])]
    writes: bool,
    #[command(flatten)]
    listing: Listing,
}

pub fn show(context: &mut Context, Show { commit, marks, saves, writes, listing }: Show) -> Result<()> {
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
    if (saves || writes) && !view.has_every_save()? {
        context.out.note("this commit does not list every save, so several may read as one");
    }
    if writes {
        return view.writes(listing.range.keys()?)?.try_for_each(|write| {
            let write = write?;
            context
                .out
                .emit(|| show::saved_write_row(&write), || format!("{}\t{}", write.0, show::update(&write.1)))
        });
    }
    if saves {
        return view.saves()?.iter().try_for_each(|(save, edits)| {
            context.out.emit(|| show::save_row(save, *edits), || show::save(save, *edits))
        });
    }
    let mut marked = view.marks(listing.range.keys()?)?;
    if marks {
        return marked.try_for_each(|item| {
            let (key, mark) = item?;
            let commits = mark.targets().iter().map(|id| format!(" {}", id.short())).join("");
            context.out.emit(
                || show::mark_row(&key, &mark),
                || format!("{}\t{}{commits}", OneLine(&key), mark.name()),
            )
        });
    } else if !context.out.json && marked.next().is_some() {
        context.out.note(
            "this commit withdraws writes, joins conflicts or restates fields; --marks lists those keys",
        );
    }
    listing.print(&mut context.out, |_| Row::new(), view.changes(listing.range.keys()?)?).map(drop)
}

#[derive(Args)]
pub struct Watch {
    #[command(flatten)]
    revision: Revision,
    /// First print what has changed since this cursor, stamp, tag or commit. Exits with 12 if it has expired
    #[arg(long, value_name = "CURSOR")]
    since: Option<String>,
    #[command(flatten)]
    listing: Listing,
}

pub fn watch(context: &mut Context, Watch { revision, since, listing }: Watch) -> Result<()> {
    let (name, range, replica) =
        (context.revision_name(&revision)?, listing.range.keys()?, context.replica()?);
    let mut watch = match &since {
        Some(since) => replica.watch_since(&name, since)?,
        None => replica.watch(&name)?,
    };
    watch.require_held(&range)?;
    // A name would resume from whatever it named by then.
    let fixed = since.filter(|since| since.starts_with(&watch.position().stamp().to_string()));
    let (out, mut last_printed) =
        (&mut context.out, fixed.unwrap_or_else(|| watch.position().watch_cursor()));
    out.note(format_args!("watching {name} from root {}", watch.position().root()));
    tell_cursor(out, &last_printed);
    loop {
        out.check_reader()?;
        let Some(changed) = watch.wait(CHECK_READER_EVERY)? else { continue };
        let (cursor, root) = (changed.new.watch_cursor(), changed.new.root().to_string());
        // Only a move's last line has a cursor that is new on standard output, so a reader knows where the move
        // ends, and one that stops midway gets the whole move again.
        let start = |is_last| {
            Row::new().with("root", &root).with("cursor", if is_last { &cursor } else { &last_printed })
        };
        let has_lines = listing.print(out, start, changed.updates(range.clone())?)?;
        out.flush()?;
        if out.json && has_lines {
            last_printed = cursor;
        } else {
            tell_cursor(out, &cursor);
        }
    }
}

fn tell_cursor(out: &mut Output, cursor: &str) {
    match out.json {
        true => to_stderr(&Row::new().with("cursor", cursor).finish()),
        false => out.note(format_args!("to resume from here: --since {cursor}")),
    }
}
