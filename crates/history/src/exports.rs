//! What each export showed.
//!
//! That is a version, with overrides for some keys. It starts as the exported version and costs nothing. Once
//! nothing else keeps that version, a collection moves it on to the branch's present version, and puts the old values of
//! the keys that differ among the overrides. So it never keeps a whole old version by itself.
//! Losing one costs refusals, and never a wrong edit.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::{ExportId, short_hash};
use larch_records::encoding::encode;
use larch_records::streams::join;
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::imports::{HeardImports, Imports, Notice};
use super::{BranchHead, CommitId, Ledger, Slice, Stored, Summary, Update, held, tables};
use crate::Result;
use crate::tables::{BASELINES, BULK, EXPORTS};

crate::tables::own_tables!();

const MOST_EXPORTS: usize = 1000;
/// A commit that is not noted counts as later than the export, which can only cost a refusal.
const MOST_PENDING: usize = 256;
/// All exports together keep the old values of one key in so many, or of `LEAST_ALLOWANCE` keys if that is more.
const KEYS_PER_OVERRIDE: u64 = 64;
const LEAST_ALLOWANCE: u64 = 250_000;
/// The override for a key that the export did not have.
const ABSENT: &[u8] = b"\0\xfflarch: absent\xff\0";

#[derive(Clone, Serialize, Deserialize)]
pub struct Shown {
    /// Later ones have higher numbers.
    number: u64,
    /// The local branch that was exported. Its work is not an earlier state of any other.
    branch: Option<String>,
    range: (Bound<Bytes>, Bound<Bytes>),
    /// The newest commits that the version held beyond its ledger.
    pending: BTreeSet<CommitId>,
    #[serde(skip)]
    ledger: Tree,
    #[serde(skip)]
    version: Tree,
    #[serde(skip)]
    overrides: Tree,
}

impl Stored for Shown {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.ledger, &mut self.version, &mut self.overrides]
    }
}

/// The [`ExportId::view`] of a range of these contents.
pub fn view_of(contents: Tree, range: &KeyRange) -> [u8; 4] {
    short_hash(&encode(&(contents.hash(), &range.start, &range.end)))
}

impl Shown {
    /// Of a range of some contents, with nothing known of the commits that made them.
    pub fn of(version: Tree, KeyRange { start, end }: KeyRange) -> Shown {
        let (ledger, overrides) = Default::default();
        Shown {
            number: 0,
            branch: None,
            range: (start, end),
            pending: BTreeSet::new(),
            ledger,
            version,
            overrides,
        }
    }

    pub fn find(session: &Session, id: ExportId, branch: &str) -> Result<Option<Shown>> {
        let found = EXPORTS.get(session, &id.to_string())?;
        Ok(found.filter(|shown| shown.is_for(branch)))
    }

    /// All that are remembered, newest first.
    pub fn all(session: &Session) -> Result<Vec<(ExportId, Shown)>> {
        let all = newest_first(session)?.into_iter();
        Ok(all.filter_map(|(id, shown)| Some((ExportId::parse(&id)?, shown))).collect())
    }

    /// The different sets of keys that earlier states of `branch` were exported with.
    pub fn all_of(session: &Session, branch: &str) -> Result<Vec<Shown>> {
        let all = Shown::all(session)?.into_iter().map(|(_, shown)| shown);
        let all = all.filter(|it| it.is_for(branch) && !(it.version.is_empty() && it.overrides.is_empty()));
        Ok(all.unique_by(|it| (it.version.hash(), it.overrides.hash(), it.range.clone())).collect())
    }

    /// Whether it is an earlier state of `branch`.
    fn is_for(&self, branch: &str) -> bool {
        self.branch.as_ref().is_none_or(|own| own == branch)
    }

    pub fn next_number(session: &Session) -> Result<u64> {
        Ok(newest_first(session)?.first().map_or(0, |(_, newest)| newest.number + 1))
    }

    /// What notes an export of `head`, which is a local `branch` if one is named. `source` holds it, and `session` is newer.
    pub fn note(
        (source, session): (&Session, &Session),
        id: ExportId,
        head: &BranchHead,
        branch: Option<String>,
        range: KeyRange,
    ) -> Result<Batch> {
        let (id, mut batch) = (id.to_string(), Batch::default());
        let mut shown =
            Shown { number: Shown::next_number(session)?, branch, ..Shown::of(head.working.contents, range) };
        match EXPORTS.get(session, &id)? {
            // Nothing tells the two files apart, so what came after the first counts as later than both.
            Some(first) => {
                shown.branch = shown.branch.filter(|own| first.branch.as_ref() == Some(own));
                (shown.ledger, shown.pending) = (first.ledger, first.pending);
            }
            None => {
                shown.ledger = head.mainline.ledger.0;
                shown.pending = head.pending(source, &[])?.into_iter().rev().take(MOST_PENDING).collect();
            }
        }
        let others = newest_first(session)?.into_iter().filter(|(other, _)| *other != id);
        others.skip(MOST_EXPORTS - 1).for_each(|(other, _)| EXPORTS.remove(&mut batch, &other));
        EXPORTS.set(&mut batch, &id, &shown);
        Ok(batch)
    }

    pub fn range(&self) -> KeyRange {
        KeyRange { start: self.range.0.clone(), end: self.range.1.clone() }
    }

    pub fn covers_key(&self, key: &[u8]) -> bool {
        self.range().contains(key)
    }

    /// The commits of `head` that the export did not have.
    pub fn commits_since<'a>(
        &'a self,
        session: &'a Session,
        head: &BranchHead,
    ) -> Result<impl Iterator<Item = Result<(CommitId, Summary)>> + use<'a>> {
        let merged = head.mainline.ledger.gained_since(session, Ledger(self.ledger));
        let pending = head.pending(session, &[])?.into_iter();
        let pending = pending.map(|id| Ok((id, held(session, id)?.commit.summary)));
        Ok(pending.chain(merged).filter_ok(|(id, _)| !self.pending.contains(id)))
    }

    /// For a `head` that has the exported contents: whether it may have had others since, or the export came back.
    pub fn may_be_overtaken(&self, session: &Session, head: &BranchHead) -> Result<bool> {
        for commit in self.commits_since(session, head)? {
            let (id, summary) = commit?;
            let Some(held) = tables::COMMITS.get(session, &id)?.filter(|_| !Notice::any_in(&summary)) else {
                return Ok(true);
            };
            for update in held.change.updates(session) {
                let Update { key, new, .. } = update?;
                if !new.values().eq(head.working.state(session, &key)?.values()) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// On a device, the imports that it has heard of since the export.
    pub fn heard_since(&self, session: &Session) -> Result<Vec<Notice>> {
        HeardImports::since(session, Ledger(self.ledger))
    }

    /// On a device, the height of a commit that is made on the export's mainline. It is 0 if that is not known.
    pub fn next_height(&self, session: &Session) -> Result<u32> {
        Ok(Slice::under(session, Ledger(self.ledger))?.map_or(0, |slice| slice.of.next_height))
    }

    /// Whether the export had all the commits of `ledger`.
    pub fn covers(&self, session: &Session, ledger: Ledger) -> Result<bool> {
        Ledger(self.ledger).covers(session, ledger)
    }

    /// The value that the version had for a key in the range.
    pub fn get(&self, session: &Session, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(match self.overrides.get(session, key)? {
            Some(value) => Some(value).filter(|value| value != ABSENT),
            None => self.version.get(session, key)?,
        })
    }

    /// The keys of `range` that the version had and `contents` lacks, in order.
    pub fn keys_gone_from<'a>(
        &'a self,
        session: &'a Session,
        contents: Tree,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<Bytes>> + 'a {
        let changed = self.version.diff(session, contents, range.clone()).map_ok(|it| it.key);
        let overridden = self.overrides.range(session, range).map_ok(|(key, _)| key);
        let is_gone = move |key: &Bytes| -> Result<bool> {
            let is_absent = self.range().contains(key) && contents.get_unloaded(session, key)?.is_none();
            Ok(is_absent && self.get(session, key)?.is_some())
        };
        join(changed, overridden, Ord::cmp)
            .map(move |pair| {
                let key = pair?.into_left();
                Ok(is_gone(&key)?.then_some(key))
            })
            .flatten_ok()
    }

    /// The same, resting on `version`. `None` if that takes more than `allowance` overrides.
    fn moved_to(self, session: &Session, version: Tree, allowance: u64) -> Result<Option<Shown>> {
        let differences = self.version.diff(session, version, self.range()).map(|difference| {
            let larch_tree::Difference { key, old, .. } = difference?;
            let is_new = self.overrides.get_unloaded(session, &key)?.is_none();
            Ok(is_new.then(|| Edit::put(key, old.unwrap_or(ABSENT.into()))))
        });
        let room = allowance.saturating_sub(self.overrides.len()) as usize + 1;
        let overrides =
            self.overrides.apply(session, differences.filter_map(|edit| edit.transpose()).take(room))?;
        Ok((overrides.len() <= allowance).then_some(Shown { version, overrides, ..self }))
    }
}

fn newest_first(session: &Session) -> Result<Vec<(String, Shown)>> {
    let mut all: Vec<_> = EXPORTS.all(session).try_collect()?;
    all.sort_by_key(|(_, shown)| Reverse(shown.number));
    Ok(all)
}

/// The whole versions that stay on the disk in any case. An export costs nothing while it rests on one.
struct KeptVersions {
    roots: BTreeSet<Hash>,
    /// Mainlines' contents, by their ledgers.
    mainlines: BTreeMap<Hash, Tree>,
}

impl KeptVersions {
    fn read(session: &Session) -> Result<KeptVersions> {
        let retained = tables::RETAINED.all(session).map_ok(|(_, it)| it.mainline);
        let mainlines: BTreeMap<_, _> =
            retained.map_ok(|it| (it.ledger.hash(), it.version.contents)).try_collect()?;
        let mut roots = BTreeSet::from_iter(mainlines.values().map(|it| it.hash()));
        for id in BULK.keys(session)? {
            let change = tables::COMMITS.get(session, &id)?.map(|held| held.change);
            roots.extend(change.iter().flat_map(|it| [it.before, it.after]).map(|it| it.contents.hash()));
        }
        Ok(KeptVersions { roots, mainlines })
    }

    /// Its own version if that is kept. Otherwise the nearer of its mainline and the branch's `present` version.
    fn base_for(&self, session: &Session, shown: &Shown, present: Tree) -> Result<Tree> {
        if self.roots.contains(&shown.version.hash()) {
            return Ok(shown.version);
        }
        let Some(&mainline) = self.mainlines.get(&shown.ledger.hash()) else { return Ok(present) };
        let [mut ahead, mut back] =
            [present, mainline].map(|it| shown.version.diff(session, it, shown.range()));
        while ahead.next().transpose()?.is_some() {
            if back.next().transpose()?.is_none() {
                return Ok(mainline);
            }
        }
        Ok(present)
    }
}

/// What moves every export on to a version that is kept anyway, so that a collection can free the others, and drops
/// the imports of deleted branches. It fails to commit if an export comes between.
pub fn trim(session: &Session, default_branch: &str) -> Result<Batch> {
    let (mut batch, mut kept) = (Batch::default(), 0);
    Imports::trim(session, &mut batch)?;
    for record in session.scan(&BASELINES.name(&())) {
        batch.remove(record?.0);
    }
    let exports = newest_first(session)?;
    if exports.is_empty() {
        return Ok(batch);
    }
    let versions = KeptVersions::read(session)?;
    for (id, shown) in exports {
        let branch = shown.branch.clone().unwrap_or_else(|| default_branch.into());
        // Larch 0.2 also kept records here that are of no export.
        let head = tables::BRANCHES.get(session, &branch)?.filter(|_| ExportId::parse(&id).is_some());
        let moved = head.map(|head| head.working.contents).map(|version| {
            let allowance = (version.len() / KEYS_PER_OVERRIDE).max(LEAST_ALLOWANCE).saturating_sub(kept);
            let moved =
                shown.clone().moved_to(session, versions.base_for(session, &shown, version)?, allowance)?;
            // An export of a box is far from every version, and small.
            let size = shown.version.len() + shown.overrides.len();
            let stays =
                moved.is_none() && size <= allowance && !versions.roots.contains(&shown.version.hash());
            kept += if stays { shown.version.len() } else { 0 };
            Ok::<_, crate::Error>(if stays { Some(shown.clone()) } else { moved })
        });
        let moved = match moved {
            Some(Err(error)) if error.is_failing_disk() => Some(shown.clone()),
            Some(Err(error)) if error.is_on_this_disk() => None,
            moved => moved.transpose()?.flatten(),
        };
        kept += moved.as_ref().map_or(0, |moved| moved.overrides.len());
        if moved.as_ref().is_none_or(|moved| moved.version != shown.version) {
            EXPORTS.expect_unchanged(&mut batch, session, &id)?;
            match moved {
                Some(moved) => EXPORTS.set(&mut batch, &id, &moved),
                None => EXPORTS.remove(&mut batch, &id),
            }
        }
    }
    Ok(batch)
}
