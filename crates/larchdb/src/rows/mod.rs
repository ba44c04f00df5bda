//! The JSON that `larch --json` and the HTTP API both give, so that the two cannot drift apart.

mod attachments;
mod conflicts;
mod indexes;
mod links;
mod review;

pub use conflicts::{Detail, conflict_row, conflict_summary_row, listed_conflict_row, write_sides};
pub use indexes::{index_row, subject_row};
pub use larch_core::row::Row;
use larch_formats::json::{FieldChange, changed_fields};
pub use review::{fate_row, held_row, policy_row, rejected_row, reverted_row};

pub use self::attachments::{attachment_row, attachments_row, fetched_row};
pub use self::links::{link_settings_row, transfers_row};
use crate::{Bytes, KeyWrite, LocalWork, LogEntry, Replica, Side, Snapshot, State, Status, Update, Waiting};

/// Who a replica is.
pub fn replica_row(replica: &Replica) -> Row {
    Row::new().with("name", replica.name()).text("role", replica.role()).text("fleet", replica.fleet())
}

/// Adds a version's root, stamp, size and place in history.
pub fn version_row(row: Row, version: &Snapshot) -> Row {
    let row = row.text("root", version.root()).text("stamp", version.stamp()).with("keys", version.len());
    partial(row.with("conflicts", version.conflict_count()).text("origin", version.origin()), version)
}

/// Adds the mark of a version that holds only a device's ranges, where it applies.
fn partial(row: Row, version: &Snapshot) -> Row {
    if version.coverage().is_some() { row.with("partial", true) } else { row }
}

/// The ranges that a replica holds, and those that it has been told to.
pub fn scope_row(scope: &crate::Scope) -> crate::Result<Row> {
    let row = with_ranges(Row::new().with("partial", scope.is_partial()?), "held", &scope.held()?);
    Ok(with_ranges(row, "wanted", &scope.wanted()?))
}

fn with_ranges(row: Row, name: &str, keys: &crate::Coverage) -> Row {
    let range = |(from, to): &(Bytes, Option<Bytes>)| {
        to.iter().fold(Row::new().bytes("from", from), |row, to| row.bytes("to", to))
    };
    row.rows(name, keys.spans().iter().map(range))
}

/// Adds which version a read came from.
pub fn source_row(row: Row, version: &Snapshot) -> Row {
    partial(
        row.text("root", version.root()).text("stamp", version.stamp()).text("origin", version.origin()),
        version,
    )
}

/// A version that a watch has reached, and can resume from.
pub fn position_row(version: &Snapshot) -> Row {
    version_row(Row::new(), version).with("cursor", version.watch_cursor())
}

/// Adds the mark of a provisional value, where it applies.
pub fn marked(row: Row, in_conflict: bool) -> Row {
    if in_conflict { row.with("conflict", true) } else { row }
}

/// Adds the mark of a state that only a depot can confirm, where it applies.
pub fn provisional(row: Row, is_provisional: bool) -> Row {
    if is_provisional { row.with("provisional", true) } else { row }
}

/// A commit, as a log lists it.
pub fn commit_row(entry: &LogEntry) -> Row {
    let summary = &entry.summary;
    let row =
        Row::new().text("commit", entry.id).with("author", &summary.author).with("branch", &summary.branch);
    let row = row.with("time", summary.time).with("message", &summary.message).with("edits", summary.edits);
    let row = row.with("in_mainline", entry.in_mainline).with("first_saved", summary.first_saved());
    let row = row
        .with("added", summary.tally.map(|it| it.added))
        .with("deleted", summary.tally.map(|it| it.deleted));
    row.with("taken", entry.taken.map(|it| it.time))
        .with("taken_into", entry.taken.map(|it| it.mainline.to_string()))
}

/// A value, or that there is none, as in a row for import.
pub fn value_row(row: Row, value: Option<&Bytes>) -> Row {
    match value {
        Some(value) => row.bytes("value", value),
        None => row.with("delete", true),
    }
}

/// Adds the sides of a conflict.
pub fn sides_row(row: Row, sides: &[Side]) -> Row {
    row.rows("sides", sides.iter().map(side_row))
}

fn side_row(side: &Side) -> Row {
    value_row(Row::new(), side.value.as_ref()).with("authors", &side.authors)
}

/// Adds a key's value, and its sides if it is in conflict.
pub fn state_row(row: Row, state: &State) -> Row {
    let row = value_row(row, state.value());
    match state {
        State::Settled(_) => row,
        State::Conflict(sides) => sides_row(row.with("conflict", true), sides),
    }
}

/// The fields that an update changed, if both values are JSON objects.
pub fn fields_of(update: &Update) -> Vec<FieldChange<'_>> {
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
    /// It was absent.
    Added,
    /// It has another value, or other sides.
    Changed,
    /// It is now absent.
    Deleted,
}

impl Change {
    /// What `update` did.
    pub fn of(update: &Update) -> Change {
        match (update.old.value(), update.new.value()) {
            (_, None) => Change::Deleted,
            (None, _) => Change::Added,
            _ => Change::Changed,
        }
    }

    /// The word for it.
    pub fn name(self) -> &'static str {
        ["added", "changed", "deleted"][self as usize]
    }
}

/// Adds how one key differs between two versions.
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

/// One line of a key's history.
pub fn write_row(KeyWrite { entry, update, is_provisional, merged }: &KeyWrite) -> Row {
    let row = provisional(update_row(commit_row(entry), update), *is_provisional);
    merged.iter().fold(row, |row, state| row.row("merged", state_row(Row::new(), state)))
}

/// How a replica stands.
pub fn status_row(status: &Status, membership: &crate::Membership, replica: &Replica) -> Row {
    let mainline = version_row(Row::new().text("id", status.mainline.origin().mainline), &status.mainline);
    let mainline = mainline.with("commits", status.mainline_commits).with("arrived", status.mainline_arrived);
    let branch = version_row(Row::new().with("name", replica.default_branch()), &status.branch);
    let waiting = |it: &Waiting| {
        let row = Row::new().text("commit", it.id).texts("needs", &it.needs).texts("missing", it.missing());
        let row = row.with("needs_mainline", it.needs_mainline.map(|id| id.to_string()));
        row.with("unknown_rules", &it.unknown_rules).with("failure", &it.failure)
    };
    let unmerged = |entry: &LogEntry| {
        let holder = status.holders.get(&entry.id);
        let role = holder.map(|holder| holder.role.to_string());
        commit_row(entry).with("held_by", holder.map(|holder| &holder.name)).with("held_by_role", role)
    };
    let local = |work: &LocalWork| Row::new().with("name", &work.name).with("edits", work.edits);
    let mainline = mainline.with("commits_behind", status.commits_behind());
    let mainline = status.overnight.iter().fold(mainline, |mainline, it| {
        let night =
            Row::new().with("since", it.since).text("evening", it.evening).with("commits", it.commits);
        mainline.row("overnight", night.with("edits", it.edits).with("deleted", it.deleted))
    });
    let mainline = status.tree_comparisons.iter().fold(mainline, |mainline, it| {
        let last = Row::new().with("time", it.time).with("peer", &it.peer).with("reason", it.reason.name());
        mainline.row("compared_trees", last.with("count", it.counts.values().sum::<u64>()))
    });
    let row = fate_row(replica_row(replica), &status.held, &status.taken_back);
    let row = attachments_row(row, &status.attachments);
    transfers_row(link_settings_row(row, &status.links), status.transfers.as_ref())
        .row("mainline", mainline)
        .row("branch", branch.with("uncommitted_edits", status.unsealed_edits))
        .rows("inbox", status.inbox.iter().map(unmerged))
        .rows("local_work", status.local_work.iter().map(local))
        .rows("waiting", status.waiting.iter().map(waiting))
        .with("history_to_come", status.history_to_come.map_or(0, |it| it.commits))
        .with("copies_awaited", status.missing_copies.awaited)
        .with("copies_given_up", status.missing_copies.given_up)
        .with("copies_left_to_depots", status.missing_copies.left_to_depots)
        .with("disk_bytes", status.usage.disk_bytes)
        .with("free_bytes", status.usage.free_bytes)
        .with("shut_out", membership.shut_out.is_some())
        .with("warnings", &membership.warnings)
}

/// One entry of a scan. `value` is left out when only keys were asked for. The blank stamp tells an import that the
/// value is of some earlier time, and is not a program's own write.
pub fn entry_row(key: &[u8], value: Option<&[u8]>, in_conflict: bool) -> Row {
    let row = Row::new().bytes("key", key);
    let row =
        if let Some(value) = value { row.bytes("value", value).text(larch_formats::STAMP, "") } else { row };
    marked(row, in_conflict)
}

/// A key whose conflict a commit joined, or whose earlier writes it withdrew.
pub fn mark_row(key: &[u8], mark: &crate::Mark) -> Row {
    Row::new().bytes("key", key).with("mark", mark.name()).texts("commits", mark.targets())
}

/// What the save of that number did to one key.
pub fn saved_write_row((save, update): &(u32, Update)) -> Row {
    update_row(Row::new().with("save", save), update)
}

/// One of a commit's saves, which changed so many keys.
pub fn save_row(save: &crate::SaveInfo, edits: u64) -> Row {
    let row = Row::new().with("save", save.number).with("time", save.time).with("edits", edits);
    row.with("person", &save.person).with("message", &save.message)
}
