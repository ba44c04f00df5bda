//! Where in history the version that a working copy shows stood, in terms that any replica can check.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_formats::short_hash;
use larch_geopackage::Origin;
use larch_history::imports::{HeardImports, Imports, Notice};
use larch_history::{CommitId, Ledger, Slice, Summary, held};
use larch_records::names;
use larch_tree::KeyRange;
use serde::{Deserialize, Serialize};

use crate::replica::copies::life;
use crate::replica::watch::resume::origin_in;
use crate::{Branch, Result, Snapshot, tables};

/// Every check-in lists the unmerged keys afresh, so more than this stand for every key.
const MOST_LISTED: usize = 4096;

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
    /// That of the replica. Larch 0.4.0 left out this and the rest.
    #[serde(default)]
    life: Option<u32>,
    /// How many of the `newest` its mainline lacked.
    #[serde(default)]
    tips: Option<usize>,
    /// The keys in which it differed from its mainline.
    #[serde(default)]
    unmerged: Suspects,
}

/// Some keys, by their digests. `None` is every key.
#[derive(Default, Serialize, Deserialize)]
pub struct Suspects(Option<BTreeSet<u32>>);

impl Suspects {
    fn digest(key: &[u8]) -> u32 {
        u32::from_le_bytes(short_hash(key))
    }

    fn unmerged_in(version: &Snapshot) -> Result<Suspects> {
        let updates =
            version.head().mainline.version.diff(version.nodes(), version.head().working, KeyRange::ALL);
        let keys: Vec<_> =
            updates.take(MOST_LISTED + 1).map_ok(|it| Suspects::digest(&it.key)).try_collect()?;
        Ok(Suspects((keys.len() <= MOST_LISTED).then(|| keys.into_iter().collect())))
    }

    pub fn include(&self, key: &str) -> bool {
        self.0.as_ref().is_none_or(|keys| keys.contains(&Suspects::digest(key.as_bytes())))
    }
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
        life: Some(life(session)?),
        tips: Some(head.tips.len()),
        unmerged: Suspects::unmerged_in(version)?,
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

/// Whether another branch of this very replica wrote the file, and is still there to keep the work that it shows.
pub fn is_kept_beside(origin: &Origin, branch: &Branch, version: &Snapshot) -> Result<bool> {
    let (session, Ok(shown)) = (version.nodes(), Standing::deserialize(&origin.standing)) else {
        return Ok(false);
    };
    Ok(shown.member == branch.replica.name()
        && shown.life == Some(life(session)?)
        && shown.branch != branch.name()
        && tables::BRANCHES.has(session, &shown.branch)?)
}

/// The keys in which the file may show work that `version` of `branch` lacks. `None` if that is known to have it all.
pub fn keys_ahead(origin: &Origin, branch: &Branch, version: &Snapshot) -> Result<Option<Suspects>> {
    let (session, head) = (version.nodes(), version.head());
    let (ledger, pending) = (head.mainline.ledger, head.pending(session, &[])?);
    let lacking = |ids: &[CommitId]| -> Result<Vec<CommitId>> {
        let unlisted = |&id| Ok((!pending.contains(&id) && !ledger.lists(session, id)?).then_some(id));
        ids.iter().map(unlisted).flatten_ok().collect()
    };
    let Ok(shown) = Standing::deserialize(&origin.standing) else {
        let is_covered = match origin_in(session, &origin.cursor)? {
            Some((mainline, tips)) => ledger.covers(session, mainline.ledger)? && lacking(&tips)?.is_empty(),
            None => false,
        };
        return Ok((!is_covered).then(Suspects::default));
    };
    let (last, tips) =
        shown.newest.split_at(shown.tips.map_or(0, |it| shown.newest.len().saturating_sub(it)));
    // A device lists no other member's commits, so it can only count them.
    let lacks_last = Slice::under(session, ledger)?.is_none() && !lacking(last)?.is_empty();
    if merged_commits(version)? < shown.merged || lacks_last {
        return Ok(Some(Suspects::default()));
    }
    let is_own = shown.is_of(branch, version)?;
    for id in lacking(tips)? {
        // A branch that has dropped a commit of its own, as an undo may, did so knowingly.
        if !(is_own && tables::COMMITS.has(session, &id)?) {
            return Ok(Some(shown.unmerged));
        }
    }
    Ok((!is_own && !shown.has_saves_in(version, &pending)?).then_some(shown.unmerged))
}

impl Standing {
    /// Whether `version` comes from the very branch that the file shows. A replica that was restored, or cloned again,
    /// has other saves under the same names.
    fn is_of(&self, branch: &Branch, version: &Snapshot) -> Result<bool> {
        let session = version.nodes();
        let receipts =
            self.checked_in_as.as_ref().map(|name| Imports::of(session, branch.name()).receipts(name));
        let (own, has_receipts) = (life(session)?, receipts.transpose()?.map(|it| it.exist()));
        Ok(self.member == branch.replica.name()
            && self.branch == branch.name()
            && self.life.is_none_or(|it| it == own)
            && has_receipts != Some(false))
    }

    /// Whether some commit of `version` holds the saves that were in none.
    fn has_saves_in(&self, version: &Snapshot, pending: &BTreeSet<CommitId>) -> Result<bool> {
        let (session, ledger) = (version.nodes(), version.head().mainline.ledger);
        let Some(height) = self.saves_height else { return Ok(true) };
        if let Some(name) = &self.checked_in_as
            && HeardImports::since(session, Ledger::default())?.iter().any(|notice| notice.is_of(name))
        {
            return Ok(true);
        }
        let holds_saves = |summary: &Summary| match &self.checked_in_as {
            Some(name) => Notice::all_in(summary).any(|notice| notice.is_of(name)),
            None => {
                summary.author == self.member
                    && summary.branch == self.branch
                    && self.life.is_none_or(|it| it == summary.life)
            }
        };
        let pending = pending
            .iter()
            .filter(|id| id.height >= height)
            .map(|&id| Ok((id, held(session, id)?.commit.summary)));
        let merged = (0..ledger.len()).rev().map(|rank| ledger.at_rank(session, rank)).flatten_ok();
        let merged = merged.take_while(|commit| !commit.as_ref().is_ok_and(|(id, _)| id.height < height));
        pending.chain(merged).process_results(|mut later| later.any(|(_, summary)| holds_saves(&summary)))
    }
}
