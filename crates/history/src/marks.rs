//! What a commit says of a key besides its old state and its new one.

use std::collections::BTreeSet;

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
    /// A rejection's [`Withdraw`](Mark::Withdraw), except that the first commit loses only its saves from that number
    /// on. The new state is the one that its earlier saves had left.
    Cut(Vec<CommitId>, u32),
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

    pub(crate) fn any_puts_back(nodes: &dyn Nodes, marks: Tree) -> Result<bool> {
        for entry in marks.range(nodes, KeyRange::ALL) {
            if let Mark::PutBack(_) = Mark::read(&entry?.1) {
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
            Mark::Withdraw(_) | Mark::Cut(..) => "withdraw",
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
            Mark::Withdraw(targets) | Mark::PutBack(targets) | Mark::Cut(targets, _) => targets,
        }
    }
}
