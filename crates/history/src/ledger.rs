//! The ledger: the set of commits in a mainline, as a tree, so that equal sets have equal roots
//! and two sets are compared in time proportional to their difference.

use std::ops::{Bound, RangeInclusive};

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Edit, Hash, KeyRange, Nodes, Tree};

use super::index::Tiers;
use super::{CommitId, HeldCommit, Purpose, Slice, Stored, Summary};
use crate::Result;

/// Commit ids with their summaries. A commit that was written off has an empty entry.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ledger(pub Tree);

/// A ledger's root, and a height that all its commits are below. It is much like that part of any later ledger.
pub type LedgerName = (Hash, u32);

/// How another ledger differs from this one. All lists ascend.
#[derive(Default)]
pub struct LedgerDifference {
    /// Commits that only the other ledger has merged.
    pub gained: Vec<CommitId>,
    /// Commits that only this ledger lists.
    pub lost: Vec<CommitId>,
    /// Commits that this ledger merged and the other wrote off.
    pub written_off: Vec<CommitId>,
}

impl Ledger {
    pub fn hash(&self) -> Hash {
        self.0.hash()
    }

    pub fn name(self, nodes: &dyn Nodes) -> Result<LedgerName> {
        Ok((self.hash(), self.next_height(nodes, &[])?))
    }

    #[expect(clippy::len_without_is_empty, reason = "nothing asks that")]
    pub fn len(&self) -> u64 {
        self.0.len()
    }

    /// Whether the commit is merged or written off.
    pub fn lists(&self, nodes: &dyn Nodes, id: CommitId) -> Result<bool> {
        Ok(self.0.get(nodes, &id.to_bytes())?.is_some())
    }

    /// The commit's summary, if it is merged.
    pub fn summary(&self, nodes: &dyn Nodes, id: CommitId) -> Result<Option<Summary>> {
        self.0.get(nodes, &id.to_bytes())?.map_or(Ok(None), |entry| read_entry(&entry))
    }

    pub fn has_merged(&self, nodes: &dyn Nodes, id: CommitId) -> Result<bool> {
        Ok(self.0.get(nodes, &id.to_bytes())?.is_some_and(|entry| !entry.is_empty()))
    }

    pub fn has_written_off(&self, nodes: &dyn Nodes, id: CommitId) -> Result<bool> {
        Ok(self.0.get(nodes, &id.to_bytes())?.is_some_and(|entry| entry.is_empty()))
    }

    /// The merged commits whose ids start with `prefix`, lowest first.
    pub fn commits<'a>(
        self,
        nodes: &'a dyn Nodes,
        prefix: &[u8],
    ) -> impl DoubleEndedIterator<Item = Result<(CommitId, Summary)>> + use<'a> {
        self.0.range(nodes, KeyRange::prefix(prefix)).filter_map(|entry| read_merged(entry).transpose())
    }

    /// The written-off commits of that height.
    pub fn written_off_at(self, nodes: &dyn Nodes, height: u32) -> impl Iterator<Item = Result<CommitId>> {
        let entries = self.0.range(nodes, KeyRange::prefix(&height.to_be_bytes()[..]));
        entries.filter_ok(|(_, entry)| entry.is_empty()).map(|entry| CommitId::from_bytes(&entry?.0))
    }

    /// Whether a commit of those `heights` is written off, or one of the `more` that come just before or after them.
    pub(super) fn has_written_off_near(
        self,
        nodes: &dyn Nodes,
        heights: RangeInclusive<u32>,
        more: usize,
    ) -> Result<bool> {
        let [low, end] = [*heights.start(), heights.end().saturating_add(1)].map(u32::to_be_bytes);
        let before = self.0.range(nodes, (..&low[..]).into()).rev().take(more);
        let after = self.0.range(nodes, (&end[..]..).into()).take(more);
        let entries = self.0.range(nodes, (&low[..]..&end[..]).into()).chain(before).chain(after);
        Ok(entries.process_results(|mut all| all.any(|(_, entry)| entry.is_empty()))?)
    }

    /// The merged commits of at least that height, highest first.
    pub fn purposes_down_to(
        self,
        nodes: &dyn Nodes,
        height: u32,
    ) -> impl Iterator<Item = Result<(CommitId, Purpose)>> {
        self.purposes(nodes, &[]).take_while(move |item| !matches!(item, Ok((id, _)) if id.height < height))
    }

    /// `None` unless the commit has merged.
    pub fn purpose(self, nodes: &dyn Nodes, id: CommitId) -> Result<Option<Purpose>> {
        self.purposes(nodes, &id.to_bytes()).map_ok(|it| it.1).next().transpose()
    }

    /// The merged commits whose ids start with `prefix`, highest first.
    pub(super) fn purposes<'a>(
        self,
        nodes: &'a dyn Nodes,
        prefix: &[u8],
    ) -> impl Iterator<Item = Result<(CommitId, Purpose)>> + use<'a> {
        let merged = self
            .0
            .range(nodes, KeyRange::prefix(prefix))
            .rev()
            .filter_ok(|(key, entry)| !entry.is_empty() && !is_slice(key));
        merged.map(|item| {
            let (key, entry) = item?;
            let (summary, end) = Summary::from_entry(&entry)?;
            Ok((CommitId::from_bytes(&key)?, Purpose::in_entry(&summary, end)?))
        })
    }

    /// The stand-ins and the reverts that may concern an original of that `height`, or a higher one.
    pub fn concerning(self, session: &Session, height: u32) -> Result<Vec<(CommitId, Purpose)>> {
        // A stand-in is lower than those of its originals that were built on others.
        let lowest = height.saturating_sub(Purpose::MOST_NAMED as u32);
        Tiers::read(session)?.with_purposes(session, self, lowest)
    }

    /// The commit that has `rank` entries below it, if that one is merged.
    pub fn at_rank(self, nodes: &dyn Nodes, rank: u64) -> Result<Option<(CommitId, Summary)>> {
        self.0.select_many(nodes, &[rank])?.pop().map_or(Ok(None), |entry| read_merged(Ok(entry)))
    }

    /// The merged commits that `old` has not merged, lowest first.
    pub fn gained_since(
        self,
        nodes: &dyn Nodes,
        old: Ledger,
    ) -> impl Iterator<Item = Result<(CommitId, Summary)>> {
        let gained = old.changes_within(nodes, self).filter_ok(|(id, _)| *id != Slice::ENTRY).map(|change| {
            let (id, entry) = change?;
            Ok(read_entry(&entry.unwrap_or_default())?.map(|summary| (id, summary)))
        });
        gained.filter_map(Result::transpose)
    }

    /// The first of those. A comparison reads far ahead, so it begins with the entries that must include one.
    pub fn first_gained_since(self, nodes: &dyn Nodes, old: Ledger) -> Result<Option<CommitId>> {
        let beyond = if old.len() < self.len() { self.at_rank(nodes, old.len())? } else { None };
        let near =
            beyond.map(|(id, _)| old.changes_up_to(nodes, self, Bound::Included(id.to_bytes().into())));
        let near = near.into_iter().flatten().filter_map_ok(|(id, entry)| (!entry?.is_empty()).then_some(id));
        let far = std::iter::once_with(|| self.gained_since(nodes, old)).flatten().map_ok(|(id, _)| id);
        near.filter_ok(|id| *id != Slice::ENTRY).chain(far).next().transpose()
    }

    /// Those commits, with what each is for.
    pub fn purposes_since(
        self,
        nodes: &dyn Nodes,
        old: Ledger,
    ) -> impl Iterator<Item = Result<(CommitId, Summary, Purpose)>> {
        self.entries_since(nodes, old, Purpose::in_entry)
    }

    /// The same, with what each takes from the totals of edits.
    pub fn undone_since(
        self,
        nodes: &dyn Nodes,
        old: Ledger,
    ) -> impl Iterator<Item = Result<(CommitId, Summary, super::Undone)>> {
        self.entries_since(nodes, old, |_, end| Purpose::undone_in_entry(end))
    }

    fn entries_since<T>(
        self,
        nodes: &dyn Nodes,
        old: Ledger,
        read_end: fn(&Summary, &[u8]) -> Result<T>,
    ) -> impl Iterator<Item = Result<(CommitId, Summary, T)>> {
        let merged =
            old.changes(nodes, self).filter_map_ok(|(id, it)| Some((id, it.filter(|it| !it.is_empty())?)));
        merged.filter_ok(|(id, _)| *id != Slice::ENTRY).map(move |item| {
            let (id, entry) = item?;
            let (summary, end) = Summary::from_entry(&entry)?;
            let more = read_end(&summary, end)?;
            Ok((id, summary, more))
        })
    }

    /// The same for those of at least that height.
    pub(super) fn purposes_from(
        self,
        nodes: &dyn Nodes,
        height: u32,
    ) -> impl Iterator<Item = Result<(CommitId, Summary, Purpose)>> {
        let entries = self.0.range(nodes, (&height.to_be_bytes()[..]..).into());
        entries.filter_ok(|(key, entry)| !entry.is_empty() && !is_slice(key)).map(|item| {
            let (key, entry) = item?;
            let (summary, end) = Summary::from_entry(&entry)?;
            let purpose = Purpose::in_entry(&summary, end)?;
            Ok((CommitId::from_bytes(&key)?, summary, purpose))
        })
    }

    /// The height of a commit that has seen this ledger and `parents`.
    pub fn next_height(&self, nodes: &dyn Nodes, parents: &[CommitId]) -> Result<u32> {
        let last = self.highest(nodes)?;
        Ok(parents.iter().chain(&last).map(|id| id.height).max().unwrap_or(0).saturating_add(1))
    }

    pub(super) fn highest(&self, nodes: &dyn Nodes) -> Result<Option<CommitId>> {
        let last = self.0.range(nodes, KeyRange::ALL).next_back().transpose()?;
        last.map(|(key, _)| CommitId::from_bytes(&key)).transpose()
    }

    pub fn difference(self, nodes: &dyn Nodes, other: Ledger) -> Result<LedgerDifference> {
        self.difference_in(nodes, other, KeyRange::ALL)
    }

    fn difference_in(self, nodes: &dyn Nodes, other: Ledger, ids: KeyRange) -> Result<LedgerDifference> {
        let mut found = LedgerDifference::default();
        for difference in self.0.diff(nodes, other.0, ids) {
            let difference = difference?;
            let id = CommitId::from_bytes(&difference.key)?;
            match (difference.old, difference.new) {
                (_, None) => found.lost.push(id),
                // An earlier slice lacks other members' commits that a later one has.
                (old, new) if id == Slice::ENTRY => found.lost.extend((new < old).then_some(id)),
                (_, Some(entry)) if !entry.is_empty() => found.gained.push(id),
                (Some(_), Some(_)) => found.written_off.push(id),
                (None, Some(_)) => {}
            }
        }
        Ok(found)
    }

    /// The commits whose entries differ in `other`, each with its entry there.
    pub(super) fn changes(
        self,
        nodes: &dyn Nodes,
        other: Ledger,
    ) -> impl Iterator<Item = Result<(CommitId, Option<Bytes>)>> {
        self.changes_up_to(nodes, other, Bound::Unbounded)
    }

    /// The same, as far as the highest commit of `other`. So an old ledger costs no more than a recent one.
    pub(super) fn changes_within(
        self,
        nodes: &dyn Nodes,
        other: Ledger,
    ) -> impl Iterator<Item = Result<(CommitId, Option<Bytes>)>> {
        let highest = if self == other { None } else { other.highest(nodes).transpose() };
        let up_to =
            move |id: CommitId| self.changes_up_to(nodes, other, Bound::Included(id.to_bytes().into()));
        highest.into_iter().map_ok(up_to).flatten_ok().map(Result::flatten)
    }

    fn changes_up_to(
        self,
        nodes: &dyn Nodes,
        other: Ledger,
        end: Bound<Bytes>,
    ) -> impl Iterator<Item = Result<(CommitId, Option<Bytes>)>> {
        self.0.diff(nodes, other.0, KeyRange { start: Bound::Unbounded, end }).map(|it| {
            let it = it?;
            Ok((CommitId::from_bytes(&it.key)?, it.new))
        })
    }

    /// How many edits the commits that `later` has gained hold.
    pub fn edits_until(self, nodes: &dyn Nodes, later: Ledger) -> Result<u64> {
        self.difference(nodes, later)?.gained.into_iter().try_fold(0u64, |edits, id| {
            Ok(edits.saturating_add(later.summary(nodes, id)?.map_or(0, |summary| summary.edits)))
        })
    }

    /// Whether every commit of `other` is listed here too.
    pub fn covers(self, nodes: &dyn Nodes, other: Ledger) -> Result<bool> {
        if other.len() > self.len() || other == self {
            return Ok(other == self);
        }
        let Some(highest) = other.highest(nodes)? else { return Ok(true) };
        let within = KeyRange { start: Bound::Unbounded, end: Bound::Included(highest.to_bytes().into()) };
        Ok(other.difference_in(nodes, self, within)?.lost.is_empty())
    }

    /// Whether it has also merged all that `other` has merged, as any later ledger of the same depot has.
    pub fn includes(self, nodes: &dyn Nodes, other: Ledger) -> Result<bool> {
        Ok(self.covers(nodes, other)? && other.gained_since(nodes, self).next().transpose()?.is_none())
    }

    /// Whether a van may move from `old` to this ledger. It gives up a commit that has been written off
    /// only for a longer ledger, so it never returns to one that it has left.
    pub fn succeeds(self, nodes: &dyn Nodes, old: Ledger) -> Result<bool> {
        let LedgerDifference { lost, written_off, .. } = old.difference(nodes, self)?;
        Ok(lost.is_empty() && (written_off.is_empty() || self.len() > old.len()))
    }

    /// This ledger with `commits` merged, and whatever they write off.
    pub fn with(self, nodes: &dyn Nodes, commits: &[HeldCommit]) -> Result<Ledger> {
        let mut entries = std::collections::BTreeMap::new();
        for &lost in commits.iter().flat_map(|held| &held.commit.writes_off) {
            if !self.lists(nodes, lost)? {
                entries.insert(lost, Bytes::new());
            }
        }
        entries.extend(commits.iter().map(|held| (held.id, entry_of(held))));
        let edit =
            |(id, entry): (CommitId, Bytes)| Ok(Edit { key: id.to_bytes().into(), value: Some(entry) });
        Ok(Ledger(self.0.apply(nodes, entries.into_iter().map(edit))?))
    }
}

fn read_merged(entry: larch_tree::Result<(Bytes, Bytes)>) -> Result<Option<(CommitId, Summary)>> {
    let (key, value) = entry?;
    if is_slice(&key) {
        return Ok(None);
    }
    read_entry(&value)?.map(|summary| Ok((CommitId::from_bytes(&key)?, summary))).transpose()
}

fn is_slice(key: &[u8]) -> bool {
    CommitId::from_bytes(key).is_ok_and(|id| id == Slice::ENTRY)
}

fn read_entry(entry: &[u8]) -> Result<Option<Summary>> {
    (!entry.is_empty()).then(|| Ok(Summary::from_entry(entry)?.0)).transpose()
}

fn entry_of(HeldCommit { commit, .. }: &HeldCommit) -> Bytes {
    [commit.summary.to_entry(), Purpose::end_of_entry(commit)].concat().into()
}

/// A ledger in a record of its own.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct KeptLedger {
    #[serde(skip)]
    pub ledger: Ledger,
}

impl Stored for KeptLedger {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.ledger.0]
    }
}
