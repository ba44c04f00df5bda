//! `scope`, and the options that name a device's ranges.

use std::ffi::OsString;

use anyhow::Result;
use clap::{Args, Subcommand};
use larchdb::{Coverage, KeyRange};

use crate::context::Context;
use crate::exit::invalid;
use crate::options::Spelling;
use crate::output::show;

#[derive(Args)]
pub struct Only {
    /// The keys that start with this. It may be given many times
    #[arg(long, value_name = "PREFIX")]
    only: Vec<OsString>,
    /// The keys from FROM up to, but not including, TO. It may be given many times
    #[arg(long, num_args = 2, value_names = ["FROM", "TO"])]
    only_range: Vec<OsString>,
    #[command(flatten)]
    spelling: Spelling,
}

impl Only {
    pub fn with_prefixes(mut self, prefixes: Vec<OsString>) -> Only {
        self.only.extend(prefixes);
        self
    }

    /// `None` if no range was given.
    pub fn keys(&self) -> Result<Option<Coverage>> {
        let mut ranges = Vec::new();
        for prefix in &self.only {
            // That is far more often an unset variable than a wish for every key.
            if prefix.is_empty() {
                return Err(invalid("a prefix is empty, and so would stand for every key"));
            }
            ranges.push(KeyRange::prefix(&self.spelling.bytes(prefix)?));
        }
        for [from, to] in self.only_range.as_chunks().0 {
            let range = self.spelling.bytes(from)?..self.spelling.bytes(to)?;
            if range.is_empty() {
                return Err(invalid(format!(
                    "no key lies from {from:?} up to {to:?}; give the lower one first"
                )));
            }
            ranges.push(range.into());
        }
        Ok((!ranges.is_empty()).then(|| Coverage::from_iter(ranges)))
    }
}

#[derive(Args)]
pub struct Scope {
    #[command(subcommand)]
    change: Option<Change>,
}

impl Scope {
    pub fn only_lists(&self) -> bool {
        self.change.is_none()
    }
}

#[derive(Subcommand)]
enum Change {
    /// Hold these ranges too
    Add(Ranges),
    /// Stop holding these ranges, once this device's work in them is in mainline. No key is deleted
    Drop(Ranges),
    /// Hold just these ranges
    Set(Ranges),
}

#[derive(Args)]
struct Ranges {
    /// The keys that start with any of these
    prefix: Vec<OsString>,
    #[command(flatten)]
    only: Only,
}

impl Ranges {
    fn keys(self) -> Result<Coverage> {
        self.only
            .with_prefixes(self.prefix)
            .keys()?
            .ok_or_else(|| invalid("name a range, by a prefix or with --only-range FROM TO"))
    }
}

pub fn scope(context: &mut Context, Scope { change }: Scope) -> Result<()> {
    let scope = context.replica()?.scope();
    match change {
        Some(Change::Add(ranges)) => scope.add(&ranges.keys()?)?,
        Some(Change::Drop(ranges)) => scope.remove(&ranges.keys()?)?,
        Some(Change::Set(ranges)) => scope.set(&ranges.keys()?)?,
        None => {}
    }
    let (held, wanted, row) = (scope.held()?, scope.wanted()?, show::scope_row(&scope)?);
    let mut lines = vec![format!("Holds {held}")];
    let changes = [
        ("The next sync adds", wanted.without(&held)),
        ("Once this device's work there is in mainline, a sync drops", held.without(&wanted)),
    ];
    lines.extend(
        changes.iter().filter(|(_, keys)| !keys.is_empty()).map(|(when, keys)| format!("{when} {keys}")),
    );
    if scope.is_widening()? {
        lines.push(
            "`larch serve` fills in the rest. It then becomes a full van, once it has no local branch or tag"
                .into(),
        );
    }
    context.out.emit(|| row, || lines.join("\n"))
}
