//! Comparing versions that two handles on one replica have read.

use std::sync::Arc;

use larch_history::Update;
use larch_tree::{KeyRange, Link, Node, Nodes, Place};

use super::Snapshot;
use super::conflicts::Dating;
use crate::Result;

/// Two versions of one replica. Unlike [`Snapshot::diff`], it allows each to come from a handle of its own.
pub struct Comparison {
    /// The version to compare from.
    pub old: Snapshot,
    /// The version to compare to.
    pub new: Snapshot,
}

impl Comparison {
    /// The keys in `range` that differ, ascending.
    pub fn updates(&self, range: KeyRange) -> impl Iterator<Item = Result<Update>> + Send {
        let newer = std::cmp::max_by_key(&self.old.session, &self.new.session, |it| it.sequence());
        self.old.bounds.comparing(&self.new.bounds, range, move |range| {
            let (updates, dating) =
                (self.old.head.working.diff(self, self.new.head.working, range), Dating::default());
            updates.map(move |update| dating.shown_update(newer, update?))
        })
    }
}

/// A version that is rebuilt from commits has nodes that only its own handle can read.
impl Nodes for Comparison {
    fn read(&self, link: &Link) -> larch_tree::Result<Arc<Node>> {
        self.new.session.read(link).or_else(|_| self.old.session.read(link))
    }

    fn read_many(&self, links: &[Link]) -> larch_tree::Result<Vec<Arc<Node>>> {
        self.new.session.read_many(links).or_else(|_| links.iter().map(|link| self.read(link)).collect())
    }

    fn write(&self, nodes: &[Arc<Node>]) -> larch_tree::Result<Vec<Place>> {
        self.new.session.write(nodes)
    }
}
