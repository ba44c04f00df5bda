//! What a commit says of a key besides its old state and its new one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_records::encoding::{decode, encode};
use larch_tree::{Edit, KeyRange, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::CommitId;
use crate::Result;

/// What a commit says of a key besides its change. An ordinary write has no mark, and so costs nothing for them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mark {
    /// The new value is one more side, and replaces nothing.
    Join,
    /// Those commits' writes to the key no longer count. The new state is only what the author expected.
    Withdraw(Vec<CommitId>),
    /// Withdraws the author's own writes. The new state is the one from before them.
    PutBack(Vec<CommitId>),
    /// An ordinary write, which also writes these fields though its branch seemed to show them already. Each is
    /// given by the names that lead to it, and includes all that is inside it.
    Restate(Vec<Vec<String>>),
    /// A [`Withdraw`](Mark::Withdraw) in a rejection of Larch 0.4, except that the first commit loses only its saves from
    /// that number on.
    Cut(Vec<CommitId>, u32),
    /// A [`Withdraw`](Mark::Withdraw) in which each commit loses only the saves in its list, or all if that is empty. The
    /// commit then leaves the key as its last save did that no such mark names.
    Omit(Vec<CommitId>, Vec<Vec<u32>>),
}

impl Mark {
    /// Every depot reads a mark that makes no sense as a join, which can lose nothing.
    #[doc(hidden)]
    pub fn read(bytes: &[u8]) -> Mark {
        decode(bytes).unwrap_or(Mark::Join)
    }

    #[doc(hidden)]
    pub fn of(nodes: &dyn Nodes, marks: Tree, key: &[u8]) -> Result<Option<Mark>> {
        Ok(marks.get(nodes, key)?.map(|mark| Mark::read(&mark)))
    }

    /// The commits that any of `marks` names.
    #[doc(hidden)]
    pub fn all_targets(nodes: &dyn Nodes, marks: Tree) -> Result<BTreeSet<CommitId>> {
        let mut targets = BTreeSet::new();
        for entry in marks.range(nodes, KeyRange::ALL) {
            targets.extend(Mark::read(&entry?.1).targets());
        }
        Ok(targets)
    }

    /// Withdraws those saves of the ascending commits. No saves stand for all.
    #[doc(hidden)]
    pub fn withdrawing(named: impl IntoIterator<Item = (CommitId, Vec<u32>)>) -> Mark {
        let (targets, saves): (_, Vec<_>) = named.into_iter().unzip();
        if saves.iter().all(Vec::is_empty) { Mark::Withdraw(targets) } else { Mark::Omit(targets, saves) }
    }

    /// The same withdrawal, but of those saves of `target`. No saves stand for all.
    #[doc(hidden)]
    pub fn with_target(&self, target: CommitId, saves: Vec<u32>) -> Mark {
        let named = self.targets().iter().map(|&id| (id, self.saves_listed(id).to_vec()));
        Mark::withdrawing(BTreeMap::from_iter(named.chain([(target, saves)])))
    }

    /// The saves that it lists for `target`. There are none unless it is an [`Omit`](Mark::Omit).
    pub(crate) fn saves_listed(&self, target: CommitId) -> &[u32] {
        let Mark::Omit(targets, saves) = self else { return &[] };
        targets.iter().zip(saves).find(|(id, _)| **id == target).map_or(&[], |(_, saves)| saves)
    }

    /// Whether it withdraws that save of `target`.
    #[doc(hidden)]
    pub fn withdraws(&self, target: CommitId, save: u32) -> bool {
        match self {
            Mark::Cut(targets, first) if targets.first() == Some(&target) => save >= *first,
            _ => self.withdraws_all_of(target) || self.saves_listed(target).contains(&save),
        }
    }

    /// Whether it withdraws every save of `target`.
    #[doc(hidden)]
    pub fn withdraws_all_of(&self, target: CommitId) -> bool {
        match self {
            Mark::Cut(targets, _) => targets.iter().skip(1).any(|it| *it == target),
            _ => self.targets().contains(&target) && self.saves_listed(target).is_empty(),
        }
    }

    pub(crate) fn any(nodes: &dyn Nodes, marks: Tree, is_wanted: fn(&Mark) -> bool) -> Result<bool> {
        for entry in marks.range(nodes, KeyRange::ALL) {
            if is_wanted(&Mark::read(&entry?.1)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `marks` with more, whose keys ascend.
    #[doc(hidden)]
    pub fn add(
        nodes: &dyn Nodes,
        marks: Tree,
        more: impl IntoIterator<Item = (Bytes, Mark)>,
    ) -> Result<Tree> {
        let edit = |(key, mark)| Ok(Edit { key, value: Some(encode(&mark)) });
        Ok(marks.apply(nodes, more.into_iter().map(edit))?)
    }

    /// The word for it.
    pub fn name(&self) -> &'static str {
        match self {
            Mark::Join => "join",
            Mark::Withdraw(_) | Mark::Cut(..) | Mark::Omit(..) => "withdraw",
            Mark::PutBack(_) => "put_back",
            Mark::Restate(_) => "restate",
        }
    }

    /// Whether the key's other writes decide what it leaves, so that the commit's new state need not be the result.
    #[doc(hidden)]
    pub fn depends_on_others(&self) -> bool {
        !matches!(self, Mark::Restate(_))
    }

    /// The commits whose writes it withdraws.
    pub fn targets(&self) -> &[CommitId] {
        match self {
            Mark::Join | Mark::Restate(_) => &[],
            Mark::Withdraw(targets)
            | Mark::PutBack(targets)
            | Mark::Cut(targets, _)
            | Mark::Omit(targets, _) => targets,
        }
    }
}
