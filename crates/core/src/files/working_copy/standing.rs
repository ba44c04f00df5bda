//! Where in history the version that a working copy shows stood, in terms that any replica can check.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_formats::short_hash;
use larch_geopackage::Origin;
use larch_history::imports::{HeardImports, Imports, Notice};
use larch_history::{CommitId, Slice, Summary, Whole, held};
use larch_records::names;
use larch_tree::{Hash, KeyRange};
use serde::{Deserialize, Serialize};

use crate::replica::copies::life;
use crate::replica::save_times::last_sealed;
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
    /// Some of those that a restore would lose first, and then the newest that it lacked.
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
    /// The name that the file had at its last check-in with edits. A device hears of that, and of no other commit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_check_in: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    kept: Vec<Kept>,
    /// Of a commit that is made on its mainline.
    #[serde(default)]
    next_height: u32,
    /// The start of the root of the fleet's ledger.
    #[serde(default)]
    ledger: String,
    /// The latest that a commit of its mainline was sealed.
    #[serde(default)]
    last_sealed: u64,
}

/// Rows that a device has left as they were.
#[derive(Serialize, Deserialize)]
pub struct Kept {
    /// That of the version which they show.
    pub standing: Option<Standing>,
    pub keys: BTreeSet<String>,
}

/// A version that some of a file's rows show, and that may have work which a branch lacks.
pub struct Ahead {
    pub standing: Option<Standing>,
    /// The keys in which it may.
    pub suspects: Suspects,
    /// The rows, if they are [`Kept`].
    pub kept_keys: Option<BTreeSet<String>>,
    /// Whether the branch is a device's, which cannot tell if it lacks that work however often it syncs.
    pub is_unknown: bool,
}

/// Some keys, by their digests. `None` is every key.
#[derive(Clone, Default, Serialize, Deserialize)]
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

/// The fleet's mainline, of which a device has only a slice.
fn whole_of(version: &Snapshot) -> Result<Whole> {
    let (session, mainline) = (version.nodes(), version.head().mainline);
    Slice::under(session, mainline.ledger)?
        .map_or_else(|| Whole::describing(session, mainline), |it| Ok(it.of))
}

fn name_of(ledger: Hash) -> String {
    hex::encode(&ledger.0[..8])
}

/// What a file that shows `version` records of it. It may have been `checked_in_as` some name, and have `kept` rows.
pub fn origin(
    branch: &Branch,
    version: &Snapshot,
    checked_in_as: Option<String>,
    kept: Vec<Kept>,
) -> Result<Origin> {
    let (session, head, replica) = (version.nodes(), version.head(), &branch.replica);
    let ledger = head.mainline.ledger;
    let last = ledger.len().checked_sub(1).map(|rank| ledger.at_rank(session, rank)).transpose()?.flatten();
    let last_sealed = last_sealed(session)?.max(last.as_ref().map_or(0, |(_, summary)| summary.sealed()));
    let last = last.map(|(id, _)| id).filter(|id| *id != Slice::ENTRY);
    // A device lists only its own commits, but has heard of others' check-ins.
    let own_check_in = |notice: &Notice| checked_in_as.as_ref().is_some_and(|name| notice.is_of(name));
    let heard =
        [HeardImports::last_merged(session, |_| true)?, HeardImports::last_merged(session, own_check_in)?];
    let whole = whole_of(version)?;
    let mut waiting = Imports::of(&replica.session()?, branch.name()).waiting_notices()?.into_notices();
    // A branch may show a newer mainline than the one that its saves will be committed on.
    let stint_start = tables::STINT_STARTS.get(session, &branch.name().into())?;
    let base = stint_start.as_ref().unwrap_or(head);
    let imports = Imports::of(session, branch.name());
    let receipts = checked_in_as.as_ref().map(|name| imports.receipts(name)).transpose()?;
    let standing = Standing {
        last_check_in: checked_in_as.clone().filter(|_| receipts.is_none_or(|it| it.undone_count() == 0)),
        kept,
        checked_in_as: checked_in_as.filter(|name| waiting.any(|notice| notice.is_of(name))),
        member: replica.name().into(),
        branch: branch.name().into(),
        merged: whole.commits,
        next_height: whole.next_height,
        ledger: name_of(whole.ledger),
        last_sealed,
        newest: last
            .into_iter()
            .chain(heard.into_iter().flatten().dedup())
            .chain(head.tips.iter().copied())
            .collect(),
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
    let shown = Standing::deserialize(&origin.standing).ok()?;
    shown.checked_in_as.or(shown.last_check_in)
}

/// That of the file's next check-in, on a replica that is not behind it. It is 0 if the file does not say.
pub fn next_height(origin: &Origin) -> u32 {
    Standing::deserialize(&origin.standing).map_or(0, |it| it.next_height)
}

pub fn has_kept_rows(origin: &Origin) -> bool {
    Standing::deserialize(&origin.standing).is_ok_and(|it| !it.kept.is_empty())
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

/// The versions that the file shows, less those that `version` of `branch` is known to have all the work of.
pub fn ahead_of(origin: &Origin, branch: &Branch, version: &Snapshot) -> Result<Vec<Ahead>> {
    let (session, head) = (version.nodes(), version.head());
    let Ok(mut shown) = Standing::deserialize(&origin.standing) else {
        let is_covered = match origin_in(session, &origin.cursor)? {
            Some((mainline, tips)) => {
                head.mainline.ledger.covers(session, mainline.ledger)? && lacking(version, &tips)?.is_empty()
            }
            None => false,
        };
        let ahead =
            Ahead { standing: None, suspects: Suspects::default(), kept_keys: None, is_unknown: false };
        return Ok(Vec::from_iter((!is_covered).then_some(ahead)));
    };
    let kept =
        std::mem::take(&mut shown.kept).into_iter().filter_map(|it| Some((it.standing?, Some(it.keys))));
    let mut all = Vec::new();
    for (standing, kept_keys) in kept.chain([(shown, None)]) {
        if let Some((suspects, is_unknown)) = standing.keys_ahead(branch, version)? {
            all.push(Ahead { standing: Some(standing), suspects, kept_keys, is_unknown });
        }
    }
    Ok(all)
}

/// Those of the commits that `version` does not list. A device lists only its own.
fn lacking(version: &Snapshot, ids: &[CommitId]) -> Result<Vec<CommitId>> {
    let (session, head) = (version.nodes(), version.head());
    let (ledger, pending) = (head.mainline.ledger, head.pending(session, &[])?);
    let unlisted = |&id| Ok((!pending.contains(&id) && !ledger.lists(session, id)?).then_some(id));
    ids.iter().map(unlisted).flatten_ok().collect()
}

impl Standing {
    /// The keys in which it may have work that `version` lacks, and whether that [is unknown](Ahead::is_unknown).
    fn keys_ahead(&self, branch: &Branch, version: &Snapshot) -> Result<Option<(Suspects, bool)>> {
        let (session, head) = (version.nodes(), version.head());
        let slice = Slice::under(session, head.mainline.ledger)?;
        let (last, tips) =
            self.newest.split_at(self.tips.map_or(0, |it| self.newest.len().saturating_sub(it)));
        if whole_of(version)?.commits < self.merged || slice.is_none() && !lacking(version, last)?.is_empty()
        {
            return Ok(Some((Suspects::default(), false)));
        }
        // The device's own file names no commit that a van could look for.
        if slice.is_some() && self.member != branch.replica.name() && self.may_be_lost(version)? {
            return Ok(Some((Suspects::default(), true)));
        }
        for &id in last {
            if HeardImports::may_be_lost(session, id)? {
                return Ok(Some((Suspects::default(), true)));
            }
        }
        let (is_own, mut absent) = (self.is_of(branch, version)?, Vec::new());
        // A device lists no other member's commits. But if it has heard of the check-in's, it has all that came before.
        let name = self.last_check_in.as_ref();
        let heard =
            name.map(|name| HeardImports::last_merged(session, |it| it.is_of(name))).transpose()?.flatten();
        let has_merged = |id: &CommitId| heard.is_some_and(|it| it == *id || self.checked_in_as.is_some());
        for id in lacking(version, tips)?.into_iter().filter(|id| !has_merged(id)) {
            // A branch that has dropped a commit of its own, as an undo may, did so knowingly.
            absent.extend((!(is_own && tables::COMMITS.has(session, &id)?)).then_some(id));
        }
        let lacks_saves = !is_own && !self.has_saves_in(version, &head.pending(session, &[])?)?;
        let mut heights = absent.iter().map(|id| id.height).chain(self.saves_height.filter(|_| lacks_saves));
        let may_have_merged = |it: &Slice| {
            heights.all(|height| height < it.of.next_height) && !(lacks_saves && self.checked_in_as.is_some())
        };
        let is_unknown = !is_own && slice.as_ref().is_some_and(may_have_merged);
        // A depot that was restored may have merged as many commits again.
        if is_unknown
            && !self.last_check_in.as_ref().map_or(Ok(true), |name| has_heard_of(name, branch, version))?
        {
            return Ok(Some((Suspects::default(), true)));
        }
        Ok((lacks_saves || !absent.is_empty()).then(|| (self.unmerged.clone(), is_unknown)))
    }

    /// On a device: whether a depot's restore may have lost some of this mainline. Only a van can tell if it has.
    fn may_be_lost(&self, version: &Snapshot) -> Result<bool> {
        let (session, ledger) = (version.nodes(), version.head().mainline.ledger);
        Ok(Some(self.last_sealed) <= tables::DEPOT_RESTORED.get(session, &())?
            && Slice::trail(session, ledger)?.into_iter().all(|root| name_of(root) != self.ledger))
    }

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
        if self.checked_in_as.as_ref().map_or(Ok(false), |name| is_among_notices(name, version))? {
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

fn is_among_notices(file: &str, version: &Snapshot) -> Result<bool> {
    Ok(HeardImports::last_merged(version.nodes(), |notice| notice.is_of(file))?.is_some())
}

/// Whether a device knows of a check-in of that file, its own or another member's.
fn has_heard_of(file: &str, branch: &Branch, version: &Snapshot) -> Result<bool> {
    let (session, ledger) = (version.nodes(), version.head().mainline.ledger);
    let is_of_it =
        |(_, summary): (CommitId, Summary)| Notice::all_in(&summary).any(|notice| notice.is_of(file));
    Ok(Imports::of(session, branch.name()).receipts(file)?.exist()
        || is_among_notices(file, version)?
        // A restore takes the receipts of its own, which its ledger lists again.
        || ledger.commits(session, &[]).rev().process_results(|mut own| own.any(is_of_it))?)
}
