//! The text and the JSON of the things that several commands print.

use std::collections::BTreeSet;
use std::fmt::{self, Display};
use std::io::Write;

use anyhow::Result;
use indicatif::HumanCount;
use itertools::Itertools;
use larch_formats::json::{FieldChange, disputed_fields};
pub use larchdb::minute_in_utc as time;
pub use larchdb::rows::*;
use larchdb::{Bytes, LogEntry, Side, Snapshot, State, StoredConflict, Update};

use super::OneLine;

/// Such as "1 key" and "5,000 keys".
pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

pub fn version(version: &Snapshot) -> String {
    let conflicts = match version.conflict_count() {
        0 => String::new(),
        some => format!(", {}", count(some, "conflict")),
    };
    let partial = if version.coverage().is_some() { " (partial)" } else { "" };
    format!("{}{partial}{conflicts}, root {}", count(version.len(), "key"), version.root())
}

pub fn commit(entry: &LogEntry) -> String {
    const DATE: &str = "2027-01-31";
    let summary = &entry.summary;
    let (id, edits) = (entry.id.short(), count(summary.edits, "edit"));
    let time = match (time(summary.first_saved()), time(summary.time)) {
        (first, last) if first.get(..DATE.len()) == last.get(..DATE.len()) => last,
        (first, last) => format!("{first} to {last}"),
    };
    let standing = if entry.in_mainline { "" } else { " (not yet in mainline)" };
    let line = format!(
        "{id}  {time}  {}  {edits}{standing}  {}",
        OneLine(&summary.author),
        OneLine(&summary.message)
    );
    line.trim_end().into()
}

pub fn save(save: &larchdb::SaveInfo, edits: u64) -> String {
    let note: String = [&save.person, &save.message]
        .into_iter()
        .flatten()
        .map(|it| ["  ", &OneLine(it).to_string()].concat())
        .collect();
    format!("{}  {}  {}{note}", save.number, time(save.time), count(edits, "edit"))
}

pub fn value(value: Option<&Bytes>) -> OneLine<&[u8]> {
    OneLine(value.map_or(b"(deleted)", |value| value))
}

/// A line with the times of a conflict's sides, if any is known.
pub fn write_times(out: &mut impl Write, conflict: &StoredConflict) -> Result<()> {
    let known = (1..).zip(conflict.times()?).filter_map(|(number, saved)| Some((number, time(saved?))));
    let times = known.map(|(number, time)| format!("side {number} at {time}")).join(", ");
    Ok(if times.is_empty() { Ok(()) } else { write!(out, "\n    saved: {times}") }?)
}

/// Lines that say where a conflict came from: its base, and the commits behind each side.
pub fn write_origins(out: &mut impl Write, conflict: &StoredConflict) -> Result<()> {
    if let Some(base) = conflict.base()? {
        write!(out, "\n    base: {}", OneLine(base.as_deref().unwrap_or(b"(absent)")))?;
    }
    for (number, commits) in (1..).zip(conflict.commits()).filter(|(_, commits)| !commits.is_empty()) {
        write!(out, "\n    commits of side {number}: {}", OneLine(commits.join(", ")))?;
    }
    Ok(())
}

/// A line for each side, numbered as `resolve --side` takes them, and then the fields that they disagree on. Only
/// the `longest` bytes of a value are given.
pub fn write_side_lines(
    out: &mut impl Write,
    key: &[u8],
    sides: impl Iterator<Item = larchdb::Result<Side>>,
    longest: usize,
) -> Result<()> {
    let (mut fields, mut last) = (BTreeSet::new(), None::<Bytes>);
    for (number, side) in (1..).zip(sides) {
        let side = side?;
        let authors = if side.authors.is_empty() { "unknown".into() } else { side.authors.join(", ") };
        write!(out, "\n    side {number} ({}): ", OneLine(authors))?;
        match (side.in_words(key), &side.value) {
            (Some(words), _) => write!(out, "{}", OneLine(words))?,
            (_, Some(long)) if long.len() > longest => {
                write!(out, "{}... ({})", OneLine(&long[..longest]), count(long.len() as u64, "byte"))?
            }
            (_, short) => write!(out, "{}", value(short.as_ref()))?,
        }
        let changed = last.as_ref().zip(side.value.as_ref()).and_then(|(a, b)| disputed_fields(a, b));
        fields.extend(changed.into_iter().flatten());
        last = side.value;
    }
    if !fields.is_empty() {
        write!(out, "\n    fields that differ: {}", OneLine(fields.iter().join(", ")))?;
    }
    Ok(())
}

/// The same lines for a message, where a long value would help nobody.
pub fn sides_in_brief(conflict: &StoredConflict) -> Result<String> {
    side_lines(&conflict.key, conflict.sides(), 1024)
}

fn side_lines(
    key: &[u8],
    sides: impl Iterator<Item = larchdb::Result<Side>>,
    longest: usize,
) -> Result<String> {
    let mut text = Vec::new();
    write_side_lines(&mut text, key, sides, longest)?;
    Ok(String::from_utf8(text)?)
}

/// Two long texts, such as outlines, cut down to the place where they begin to differ.
fn abridged([old, new]: [&str; 2]) -> [String; 2] {
    const WIDTH: usize = 80;
    const CONTEXT: usize = 24;
    let shared = old.bytes().zip(new.bytes()).take_while(|(old, new)| old == new).count();
    let start = if old.len().max(new.len()) > WIDTH {
        old.floor_char_boundary(shared.saturating_sub(CONTEXT))
    } else {
        0
    };
    let dots = |is_cut| if is_cut { "..." } else { "" };
    [old, new].map(|text| {
        let end = text.floor_char_boundary(start + WIDTH);
        format!("{}{}{}", dots(start > 0), &text[start..end], dots(end < text.len()))
    })
}

pub const PROVISIONAL: &str =
    "provisional: only a depot can tell what this branch's unmerged work leaves there";

pub fn update_marked(change: &Update, is_provisional: bool) -> String {
    let text = update(change);
    if is_provisional {
        format!("{text}\n    (provisional: the result depends on other writes to this key)")
    } else {
        text.to_string()
    }
}

pub fn update(update: &Update) -> impl Display {
    fmt::from_fn(move |out| {
        let key = OneLine(&update.key);
        if let State::Conflict(conflict) = &update.new {
            let sides = side_lines(&update.key, conflict.iter().cloned().map(Ok), usize::MAX)
                .map_err(|_| fmt::Error)?;
            return write!(out, "! {key}\t(conflict){sides}");
        }
        let resolved = if update.old.is_conflict() { "\t(conflict resolved)" } else { "" };
        let (old, new) = (value(update.old.value()), value(update.new.value()));
        match (Change::of(update), fields_of(update)) {
            (Change::Added, _) => write!(out, "+ {key}\t{new}{resolved}"),
            (Change::Deleted, _) => write!(out, "- {key}\t{old}{resolved}"),
            _ if old.0 == new.0 => write!(out, "~ {key}\t{new}{resolved}"),
            (_, fields) if fields.is_empty() => write!(out, "~ {key}{resolved}\n    {old} -> {new}"),
            (_, fields) => {
                write!(out, "~ {key}{resolved}")?;
                fields.iter().try_for_each(|FieldChange { path, old, new }| {
                    let [old, new] = abridged([old, new].map(|text| text.unwrap_or("(none)"))).map(OneLine);
                    write!(out, "\n    {}: {old} -> {new}", OneLine(path))
                })
            }
        }
    })
}
