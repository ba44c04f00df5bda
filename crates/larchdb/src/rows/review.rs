//! Rows about review, and about taking work back.

use super::{Row, version_row};
use crate::{Division, FieldCounts, HeldWork, Hold, Rejected, Reverted, ReviewPolicy, SavedWrite, TakenBack};

/// The fleet's policy.
pub fn policy_row(policy: &ReviewPolicy) -> Row {
    let row = Row::new().with("hold_deletes", policy.deletes).with("hold_percent", policy.deletes_percent);
    row.with("hold_edits", policy.edits).with("hold_members", &policy.members)
}

fn hold_row(hold: &Hold) -> Row {
    let row = Row::new().text("commit", hold.commit).with("author", &hold.author);
    row.with("reason", hold.reason.name()).text("why", hold.reason)
}

fn counted(row: Row, it: &FieldCounts) -> Row {
    row.with("added", it.added).with("deleted", it.deleted).with("changed", it.changed)
}

fn division(it: &Division) -> serde_json::Value {
    serde_json::json!({
        "commit": it.commit.to_string(), "first_save": it.saves.first, "last_save": it.saves.last,
        "save_count": it.save_count, "first_time": it.times[0], "last_time": it.times[1],
        "goes": it.goes, "stays": it.stays, "rewritten": it.rewritten, "in_doubt": it.is_in_doubt,
    })
}

fn write_row(it: &SavedWrite) -> Row {
    Row::new()
        .text("commit", it.commit)
        .with("save", it.save)
        .bytes("key", &it.key)
        .with("deletion", it.is_deletion)
}

/// A held commit, with what it does.
pub fn held_row(work: &HeldWork) -> Row {
    let row = hold_row(&work.hold).with("time", work.summary.time).with("message", &work.summary.message);
    let fields = work.fields.iter().map(|(name, counts)| counted(Row::new().with("field", name), counts));
    let row = counted(row, &work.keys).rows("fields", fields);
    row.with("waiting", work.waiting)
        .with("crew_is_told", work.is_crew_told)
        .with("may_hide_saves", work.may_hide_saves)
        .with("proposal", work.proposal.as_ref().map(division))
}

/// Adds what has been held of a replica's work, and what has been taken back.
pub fn fate_row(row: Row, held: &[Hold], taken_back: &[TakenBack]) -> Row {
    let taken = |it: &TakenBack| {
        let row = Row::new().text("commit", it.commit).with("by", &it.by);
        let row = row.with("how", if it.is_rejection { "rejected" } else { "reverted" });
        row.with("keys", it.keys).with("message", &it.message).with("heard", it.heard)
    };
    row.rows("held", held.iter().map(hold_row)).rows("taken_back", taken_back.iter().map(taken))
}

/// What a rejection did.
pub fn rejected_row(it: &Rejected) -> Row {
    let row = Row::new().with("rejection", it.rejection.map(|id| id.to_string())).with("author", &it.author);
    let row = row.with("commits", it.commits).with("withdrawn", it.keys);
    let row = row.texts("may_have_copies", &it.may_have_copies);
    let row = row.with("divisions", Vec::from_iter(it.divisions.iter().map(division)));
    row.with("still_held", it.still_held)
        .with("merged_since", it.merged_since)
        .with("may_hide_saves", it.may_hide_saves)
        .rows("writes", it.writes.iter().map(write_row))
}

/// What a revert of chosen writes did to `branch`, or would do.
pub fn reverted_row(it: &Reverted, branch: &str) -> Row {
    let row = Row::new().texts("reverted", &it.commits).with("withdrawn", it.keys);
    let row = row.texts("kept_withdrawals", &it.kept_withdrawals).texts("dated_outside", &it.dated_outside);
    let row = row
        .with("earlier_saves", it.earlier_saves)
        .with("rewritten", it.rewritten)
        .with("still_shown", it.still_shown)
        .rows("writes", it.writes.iter().map(write_row));
    version_row(row.with("branch", branch), &it.branch)
}
