//! What each export showed.
//!
//! That is a version, with overrides for some keys. It starts as the exported version and costs nothing. Each
//! collection moves it on to the branch's present version, and puts the old values of the keys that differ among the
//! overrides. So it never keeps a whole old version. Losing one costs refusals, and never a wrong edit.
//!
//! What a program's rows left in a range that they replaced is kept in the same way, under a name that is no export's.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::{ExportId, short_hash};
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::past::pending_commits;
use crate::encoding::encode;
use crate::history::{BranchHead, Change, CommitId, Ledger, Stored, Summary, Update, tables};
use crate::replica::{HeadEdit, Replica, commit_if_any};
use crate::streams::join;
use crate::tables::{BASELINES, EXPORTS, Key, Table};
use crate::{Error, Result, State};

const MOST_EXPORTS: usize = 1000;
/// A commit that is not noted counts as later than the export, which can only cost a refusal.
const MOST_PENDING: usize = 256;
/// All exports together keep the old values of one key in so many, or of `LEAST_ALLOWANCE` keys if that is more.
const KEYS_PER_OVERRIDE: u64 = 64;
const LEAST_ALLOWANCE: u64 = 250_000;
/// The override for a key that the export did not have.
const ABSENT: &[u8] = b"\0\xfflarch: absent\xff\0";
const ROWS: &str = "rows ";

#[derive(Clone, Serialize, Deserialize)]
pub struct Shown {
    /// Later ones have higher numbers.
    number: u64,
    /// The local branch that was exported. Its work is not an earlier state of any other.
    pub(super) branch: Option<String>,
    range: (Bound<Bytes>, Bound<Bytes>),
    /// The newest commits that the version held beyond its ledger.
    pending: BTreeSet<CommitId>,
    #[serde(skip)]
    ledger: Tree,
    #[serde(skip)]
    pub(super) version: Tree,
    #[serde(skip)]
    pub(super) overrides: Tree,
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

    /// Whether it is an earlier state of `branch`.
    pub fn is_for(&self, branch: &str) -> bool {
        self.branch.as_ref().is_none_or(|own| own == branch)
    }

    pub fn next_number(session: &Session) -> Result<u64> {
        Ok(newest_first(session)?.first().map_or(0, |(_, newest)| newest.number + 1))
    }

    /// Notes an export of `head`, which is a local `branch` if one is named. `source` holds it, and `session` is newer.
    pub fn store(
        (source, session): (&Session, &Session),
        id: ExportId,
        head: &BranchHead,
        branch: Option<String>,
        range: KeyRange,
    ) -> Result<()> {
        let (id, mut batch) = (id.to_string(), Batch::default());
        let mut shown =
            Shown { number: Shown::next_number(session)?, branch, ..Shown::of(head.working.contents, range) };
        match EXPORTS.get(session, &id)? {
            // Nothing tells the two files apart, so what came after the first counts as later than both.
            Some(first) => {
                shown.branch = shown.branch.filter(|own| first.branch.as_ref() == Some(own));
                (shown.ledger, shown.pending) = (first.ledger, first.pending);
            }
            None => shown.note_commits(head, head.pending(source, &[])?),
        }
        shown.keep(session, &mut batch, &id)?;
        Ok(source.commit(batch)?)
    }

    fn note_commits(&mut self, head: &BranchHead, pending: BTreeSet<CommitId>) {
        self.ledger = head.mainline.ledger.0;
        self.pending = pending.into_iter().rev().take(MOST_PENDING).collect();
    }

    /// What the last plain rows that replaced just this range of the branch left there.
    pub fn left_by_rows(session: &Session, branch: &str, range: &KeyRange) -> Result<Option<Shown>> {
        EXPORTS.get(session, &name_of_rows(branch, range))
    }

    /// Notes that for the import which `edit` has saved. It matters only beside an older export.
    pub fn note_rows(edit: &mut HeadEdit, branch: &str, range: &KeyRange) -> Result<()> {
        let (session, number) = (&edit.session, Shown::next_number(&edit.session)?);
        if number == 0 && BASELINES.keys(session)?.is_empty() {
            return Ok(());
        }
        let left = Shown::of(edit.head.working.contents, range.clone());
        let mut left = Shown { number: number.max(1), branch: Some(branch.into()), ..left };
        left.note_commits(&edit.head, edit.pending()?);
        left.keep(session, &mut edit.batch, &name_of_rows(branch, range))
    }

    /// Once other rows have replaced a part of its range, a key that is as such a note has it may have been changed back.
    pub fn forget_rows(edit: &mut HeadEdit, branch: &str, range: &KeyRange) -> Result<()> {
        for (name, left) in newest_first(&edit.session)? {
            let is_apart = comes_before(&left.range(), range) || comes_before(range, &left.range());
            if is_of_rows(&name) && left.is_for(branch) && !is_apart {
                EXPORTS.remove(&mut edit.batch, &name);
            }
        }
        Ok(())
    }

    /// For a branch whose last move is being undone. That may have been the import which left its present contents.
    pub fn forget_last_rows(session: &Session, batch: &mut Batch, branch: &str) -> Result<()> {
        let contents = tables::BRANCHES.get(session, &branch.into())?.map(|head| head.working.contents);
        for (name, left) in EXPORTS.starting_with(session, ROWS.as_bytes()).collect::<Result<Vec<_>>>()? {
            if left.is_for(branch) && Some(left.version) == contents {
                EXPORTS.remove(batch, &name);
            }
        }
        Ok(())
    }

    /// The oldest of its own kind make way.
    fn keep(&self, session: &Session, batch: &mut Batch, name: &String) -> Result<()> {
        let others = newest_first(session)?.into_iter().map(|(other, _)| other);
        let alike = others.filter(|other| other != name && is_of_rows(other) == is_of_rows(name));
        alike.skip(MOST_EXPORTS - 1).for_each(|other| EXPORTS.remove(batch, &other));
        EXPORTS.set(batch, name, self);
        Ok(())
    }

    pub fn is_later_than(&self, other: &Shown) -> bool {
        self.number > other.number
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
        Ok(pending_commits(session, head)?.chain(merged).filter_ok(|(id, _)| !self.pending.contains(id)))
    }

    /// For a `head` that has the exported contents: whether it may have had others since, or the export came back.
    pub fn may_be_overtaken(&self, session: &Session, head: &BranchHead) -> Result<bool> {
        for commit in self.commits_since(session, head)? {
            let (id, summary) = commit?;
            let Some(held) = tables::COMMITS.get(session, &id)?.filter(|_| summary.imports.is_none()) else {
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

    /// The changes of `head` that have since given a key of the range another state than this has. `None` if a commit
    /// is not here to tell.
    pub fn departures(&self, session: &Session, head: &BranchHead) -> Result<Option<Vec<Change>>> {
        let mut departures = Vec::new();
        for commit in self.commits_since(session, head)?.filter_ok(|(_, summary)| summary.edits > 0) {
            let Some(held) = tables::COMMITS.get(session, &commit?.0)? else { return Ok(None) };
            for update in held.change.before.diff(session, held.change.after, self.range()) {
                let Update { key, new, .. } = update?;
                if new != State::Settled(self.get(session, &key)?) {
                    departures.push(held.change);
                    break;
                }
            }
        }
        Ok(Some(departures))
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

fn comes_before(low: &KeyRange, high: &KeyRange) -> bool {
    matches!(&high.start, Bound::Included(key) | Bound::Excluded(key) if low.ends_before(key))
}

fn name_of_rows(branch: &str, range: &KeyRange) -> String {
    format!("{ROWS}{}", Hash::of(&encode(&(branch, &range.start, &range.end))))
}

fn is_of_rows(name: &str) -> bool {
    name.starts_with(ROWS)
}

fn newest_first(session: &Session) -> Result<Vec<(String, Shown)>> {
    let mut all: Vec<_> = EXPORTS.all(session).try_collect()?;
    all.sort_by_key(|(_, shown)| Reverse(shown.number));
    Ok(all)
}

/// Moves every export on to its branch's present version, so that a collection can free the older ones.
pub fn trim(replica: &Replica) -> Result<()> {
    let (session, mut batch, mut kept) = (replica.session()?, Batch::default(), 0);
    super::receipts::trim(&session, &mut batch)?;
    let mut move_on = |shown: Shown| -> Result<Option<Shown>> {
        let branch = shown.branch.clone().unwrap_or_else(|| replica.default_branch().into());
        let version = tables::BRANCHES.get(&session, &branch)?.map(|head| head.working.contents);
        let allowance =
            |version: Tree| (version.len() / KEYS_PER_OVERRIDE).max(LEAST_ALLOWANCE).saturating_sub(kept);
        let moved = match version.map(|version| shown.clone().moved_to(&session, version, allowance(version)))
        {
            Some(Err(error)) if error.is_failing_disk() => Some(shown),
            Some(Err(error)) if error.is_on_this_disk() => None,
            moved => moved.transpose()?.flatten(),
        };
        kept += moved.as_ref().map_or(0, |moved| moved.overrides.len());
        Ok(moved)
    };
    // Exports have the first call on the allowance.
    for (id, shown) in newest_first(&session)?.into_iter().sorted_by_key(|(id, _)| is_of_rows(id)) {
        let (before, moved) = (shown.version, move_on(shown)?);
        if moved.as_ref().is_none_or(|moved| moved.version != before) {
            replace(&session, &mut batch, EXPORTS, &id, moved)?;
        }
    }
    let baselines: Vec<_> = BASELINES.all(&session).try_collect()?;
    for (id, baseline) in baselines.into_iter().sorted_by_key(|(_, it)| Reverse(it.number)) {
        let before = baseline.shown().map(|shown| shown.version);
        let moved = baseline.shown().map(&mut move_on).transpose()?.flatten();
        if moved.as_ref().is_none_or(|moved| Some(moved.version) != before) {
            replace(&session, &mut batch, BASELINES, &id, moved.map(|moved| baseline.resting_on(&moved)))?;
        }
    }
    match commit_if_any(&session, batch) {
        // An export came between, and the next collection will try again.
        Err(Error::Store(larch_store::Error::Changed { .. })) => Ok(()),
        done => done,
    }
}

fn replace<K: Key, V: Stored>(
    session: &Session,
    batch: &mut Batch,
    table: Table<K, V>,
    id: &K,
    value: Option<V>,
) -> Result<()> {
    table.expect_unchanged(batch, session, id)?;
    match value {
        Some(value) => table.set(batch, id, &value),
        None => table.remove(batch, id),
    }
    Ok(())
}
