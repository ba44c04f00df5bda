//! The text and the JSON of the things that several commands print.

use std::fmt::{self, Display};

use indicatif::HumanCount;
use itertools::Itertools;
use larch_formats::json::{FieldChange, changed_fields};
use larchdb::{Bytes, LogEntry, Replica, Side, Snapshot, State, Update};

use super::{OneLine, Row};

/// Such as "1 key" and "5,000 keys".
pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

pub fn time(seconds: u64) -> String {
    let time = seconds.try_into().ok().and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    time.map_or_else(|| seconds.to_string(), |time| time.strftime("%F %R UTC").to_string())
}

pub fn replica_row(replica: &Replica) -> Row {
    Row::new().with("name", replica.name()).text("role", replica.role()).text("fleet", replica.fleet())
}

pub fn version_row(row: Row, version: &Snapshot) -> Row {
    let row = row.text("root", version.root()).with("keys", version.len());
    row.with("conflicts", version.conflict_count()).text("origin", version.origin())
}

pub fn version(version: &Snapshot) -> String {
    let conflicts = match version.conflict_count() {
        0 => String::new(),
        some => format!(", {}", count(some, "conflict")),
    };
    format!("{}{conflicts}, root {}", count(version.len(), "key"), version.root())
}

pub fn commit_row(entry: &LogEntry) -> Row {
    let summary = &entry.summary;
    let row =
        Row::new().text("commit", entry.id).with("author", &summary.author).with("branch", &summary.branch);
    let row = row.with("time", summary.time).with("message", &summary.message).with("edits", summary.edits);
    row.with("in_mainline", entry.in_mainline)
}

pub fn commit(entry: &LogEntry) -> String {
    let summary = &entry.summary;
    let (id, time, edits) = (entry.id.short(), time(summary.time), count(summary.edits, "edit"));
    let standing = if entry.in_mainline { "" } else { " (not yet in mainline)" };
    let line = format!(
        "{id}  {time}  {}  {edits}{standing}  {}",
        OneLine(&summary.author),
        OneLine(&summary.message)
    );
    line.trim_end().into()
}

/// A value, or that there is none, as in a row for import.
pub fn value_row(row: Row, value: Option<&Bytes>) -> Row {
    match value {
        Some(value) => row.bytes("value", value),
        None => row.with("delete", true),
    }
}

pub fn value(value: Option<&Bytes>) -> OneLine<&[u8]> {
    OneLine(value.map_or(b"(deleted)", |value| value))
}

pub fn sides_row(row: Row, sides: &[Side]) -> Row {
    let side = |side: &Side| value_row(Row::new(), side.value.as_ref()).with("authors", &side.authors);
    row.rows("sides", sides.iter().map(side))
}

/// A line for each side, numbered as `resolve --side` takes them, and then the fields that they disagree on.
pub fn sides(sides: &[Side]) -> impl Display {
    fmt::from_fn(move |out| {
        for (number, side) in (1..).zip(sides) {
            let authors = if side.authors.is_empty() { "unknown".into() } else { side.authors.join(", ") };
            write!(out, "\n    side {number} ({}): {}", OneLine(authors), value(side.value.as_ref()))?;
        }
        let pairs = sides.iter().filter_map(|side| side.value.as_ref()).tuple_windows();
        let fields = pairs.filter_map(|(a, b)| changed_fields(a, b)).flatten().map(|field| field.path);
        match fields.sorted().dedup().join(", ") {
            fields if fields.is_empty() => Ok(()),
            fields => write!(out, "\n    fields that differ: {}", OneLine(fields)),
        }
    })
}

pub fn state_row(row: Row, state: &State) -> Row {
    let row = value_row(row, state.value());
    match state {
        State::Settled(_) => row,
        State::Conflict(sides) => sides_row(row.with("conflict", true), sides),
    }
}

fn fields_of(update: &Update) -> Vec<FieldChange<'_>> {
    update
        .old
        .value()
        .zip(update.new.value())
        .and_then(|(old, new)| changed_fields(old, new))
        .unwrap_or_default()
}

/// What became of a key.
#[derive(Clone, Copy)]
pub enum Change {
    Added,
    Changed,
    Deleted,
}

impl Change {
    pub fn of(update: &Update) -> Change {
        match (update.old.value(), update.new.value()) {
            (None, _) => Change::Added,
            (_, None) => Change::Deleted,
            _ => Change::Changed,
        }
    }

    pub fn name(self) -> &'static str {
        ["added", "changed", "deleted"][self as usize]
    }
}

pub fn update_row(row: Row, update: &Update) -> Row {
    let mut row = row.bytes("key", &update.key).with("change", Change::of(update).name());
    for (name, state) in [("old", &update.old), ("new", &update.new)] {
        row = match state.value() {
            Some(value) => row.bytes(name, value),
            None => row.with(name, ()),
        };
    }
    if let State::Conflict(sides) = &update.new {
        row = sides_row(row.with("conflict", true), sides);
    } else if update.old.is_conflict() {
        row = row.with("resolved", true);
    }
    match fields_of(update) {
        fields if fields.is_empty() => row,
        fields => row.texts("fields", fields.iter().map(|field| &field.path)),
    }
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

pub fn update(update: &Update) -> impl Display {
    fmt::from_fn(move |out| {
        let key = OneLine(&update.key);
        if let State::Conflict(conflict) = &update.new {
            return write!(out, "! {key}\t(conflict){}", sides(conflict));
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
