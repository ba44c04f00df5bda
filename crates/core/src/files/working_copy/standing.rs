//! Where in history the version that a working copy shows stood, in terms that any replica can check.

use itertools::Itertools;
use larch_geopackage::Origin;
use larch_history::imports::{Imports, Notice};
use larch_history::{CommitId, Slice, Summary, held};
use larch_records::names;
use serde::{Deserialize, Serialize};

use crate::replica::watch::resume::origin_in;
use crate::{Branch, Result, Snapshot, tables};

#[derive(Serialize, Deserialize)]
pub struct Standing {
    member: String,
    branch: String,
    /// How many commits the fleet's mainline had.
    merged: u64,
    /// The last of those, and the newest that it lacked.
    newest: Vec<CommitId>,
    /// The least height of a commit that holds its saves, if some were in none.
    saves_height: Option<u32>,
    /// The name that the file had at its last check-in, if that is among those saves.
    checked_in_as: Option<String>,
}

fn merged_commits(version: &Snapshot) -> Result<u64> {
    let ledger = version.head().mainline.ledger;
    Ok(Slice::under(version.nodes(), ledger)?.map_or(ledger.len(), |slice| slice.of.commits))
}

/// What a file that shows `version` records of it. It may have been `checked_in_as` some name.
pub fn origin(branch: &Branch, version: &Snapshot, checked_in_as: Option<String>) -> Result<Origin> {
    let (session, head, replica) = (version.nodes(), version.head(), &branch.replica);
    let ledger = head.mainline.ledger;
    let last = ledger.len().checked_sub(1).map(|rank| ledger.at_rank(session, rank)).transpose()?.flatten();
    let last = last.map(|(id, _)| id).filter(|id| *id != Slice::ENTRY);
    let mut waiting = Imports::of(&replica.session()?, branch.name()).waiting_notices()?.into_notices();
    // A branch may show a newer mainline than the one that its saves will be committed on.
    let stint_start = tables::STINT_STARTS.get(session, &branch.name().into())?;
    let base = stint_start.as_ref().unwrap_or(head);
    let standing = Standing {
        checked_in_as: checked_in_as.filter(|name| waiting.any(|notice| notice.is_of(name))),
        member: replica.name().into(),
        branch: branch.name().into(),
        merged: merged_commits(version)?,
        newest: last.into_iter().chain(head.tips.iter().copied()).collect(),
        saves_height: head
            .has_saves()
            .then(|| base.mainline.ledger.next_height(session, &base.tips))
            .transpose()?,
    };
    let (fleet, cursor) = (replica.fleet().to_string(), version.watch_cursor());
    Ok(Origin { fleet, cursor, standing: serde_json::json!(standing) })
}

pub fn checked_in_as(origin: &Origin) -> Option<String> {
    Standing::deserialize(&origin.standing).ok()?.checked_in_as
}

/// The branch and replica that last wrote the file, unless that is known to be `branch`.
pub fn other_issuer(origin: &Origin, branch: &Branch) -> Option<String> {
    let Ok(shown) = Standing::deserialize(&origin.standing) else {
        return Some("a replica that it does not name".into());
    };
    (shown.member != branch.replica.name() || shown.branch != branch.name())
        .then(|| format!("{} of {}", shown.branch, shown.member))
}

/// The local branch of this replica that the file shows, if that is another than `branch`.
pub fn other_local_branch(origin: &Origin, branch: &Branch, version: &Snapshot) -> Result<Option<String>> {
    let (replica, Ok(shown)) = (&branch.replica, Standing::deserialize(&origin.standing)) else {
        return Ok(None);
    };
    let is_other = shown.member == replica.name()
        && ![branch.name(), replica.default_branch()].contains(&&shown.branch[..])
        && !names::is_shared(&shown.branch);
    Ok((is_other && tables::BRANCHES.has(version.nodes(), &shown.branch)?).then_some(shown.branch))
}

/// Whether `version` of `branch` is known to have all the work that the file shows.
pub fn is_covered(origin: &Origin, branch: &Branch, version: &Snapshot) -> Result<bool> {
    let (session, head) = (version.nodes(), version.head());
    let (ledger, pending) = (head.mainline.ledger, head.pending(session, &[])?);
    let has_all = |ids: &[CommitId]| {
        let merged = ids.iter().filter(|id| !pending.contains(id)).map(|id| ledger.lists(session, *id));
        merged.process_results(|mut merged| merged.all(|is_merged| is_merged))
    };
    let Ok(shown) = Standing::deserialize(&origin.standing) else {
        let Some((mainline, tips)) = origin_in(session, &origin.cursor)? else { return Ok(false) };
        return Ok(ledger.covers(session, mainline.ledger)? && has_all(&tips)?);
    };
    if merged_commits(version)? < shown.merged || !has_all(&shown.newest)? {
        return Ok(false);
    }
    // A replica that was restored has other saves under the same names.
    let receipts =
        shown.checked_in_as.as_ref().map(|name| Imports::of(session, branch.name()).receipts(name));
    let is_same_branch = shown.member == branch.replica.name()
        && shown.branch == branch.name()
        && receipts.transpose()?.is_none_or(|it| it.exist());
    let holds_saves = |summary: &Summary| match &shown.checked_in_as {
        Some(name) => Notice::all_in(summary).any(|notice| notice.is_of(name)),
        None => summary.author == shown.member,
    };
    let Some(height) = shown.saves_height.filter(|_| !(is_same_branch && head.has_saves())) else {
        return Ok(true);
    };
    let pending = pending
        .iter()
        .filter(|id| id.height >= height)
        .map(|&id| Ok((id, held(session, id)?.commit.summary)));
    let merged = (0..ledger.len()).rev().map(|rank| ledger.at_rank(session, rank)).flatten_ok();
    let merged = merged.take_while(|commit| !commit.as_ref().is_ok_and(|(id, _)| id.height < height));
    pending.chain(merged).process_results(|mut later| later.any(|(_, summary)| holds_saves(&summary)))
}
