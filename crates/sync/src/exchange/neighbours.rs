//! The entries beside a step's new keys, against which the encoder codes those keys and their values.
//!
//! The merge notes them while it has their leaves, so that the encoder need not go back to the disk.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Link, Node, Nodes, Pick, Place, Result, Tree, Value};
use tracing_mutex::parkinglot::Mutex;

/// A view of a session, which gives each entry that it has been told of once.
pub struct Neighbours {
    session: Session,
    base: Tree,
    by_rank: Mutex<HashMap<u64, (Bytes, Value)>>,
}

impl Neighbours {
    pub fn in_tree(base: Tree, session: &Session) -> Neighbours {
        Neighbours { session: session.clone(), base, by_rank: Mutex::default() }
    }

    /// `located` has the rank and the old value of each of some ascending keys, which were just sought in `nodes`.
    pub fn note(&self, nodes: &dyn Nodes, located: &[(u64, Option<Value>)]) -> Result<()> {
        let (edited, new): (Vec<_>, Vec<_>) = located.iter().partition(|(_, old)| old.is_some());
        let is_unknown =
            |rank: &u64| *rank < self.base.len() && edited.binary_search_by_key(rank, |it| it.0).is_err();
        let beside = new.iter().map(|it| it.0).dedup().flat_map(|rank| [rank.saturating_sub(1), rank]);
        let ranks = beside.dedup().filter(is_unknown).collect_vec();
        let entries = self.base.select_entries(nodes, &ranks)?;
        self.by_rank.lock().extend(ranks.into_iter().zip(entries));
        Ok(())
    }
}

impl Nodes for Neighbours {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        self.session.read(link)
    }

    fn read_many(&self, links: &[Link]) -> Result<Vec<Arc<Node>>> {
        self.session.read_many(links)
    }

    fn pick(&self, links: &[Link], ranks: &[&[u64]]) -> Result<Vec<Pick>> {
        let (&[ranks], true) = (ranks, links == self.base.root().as_slice()) else {
            return self.session.pick(links, ranks);
        };
        let mut by_rank = self.by_rank.lock();
        let noted = ranks.iter().map(|rank| by_rank.remove(rank)).collect_vec();
        drop(by_rank);
        let others = noted.iter().positions(Option::is_none).map(|index| ranks[index]).collect_vec();
        let mut others = self.base.select_entries(&self.session, &others)?.into_iter();
        let entries = noted.into_iter().filter_map(|entry| entry.or_else(|| others.next()));
        Ok(entries.map(|(key, value)| Pick::Entry(key, value)).collect())
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.session.write(nodes)
    }
}
