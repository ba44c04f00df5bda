//! Reading and writing for many small saves at once, whose batches would otherwise be taken for bulk work.

use std::sync::Arc;

use larch_tree::{Found, Link, Node, Nodes, Place, Result};

use super::Session;
use crate::segment::{Chooser, Entry};

struct SmallSaves(Session);

impl Session {
    /// A view that caches all that it reads, and packs each leaf the quick way, as a single save does.
    pub fn for_small_saves(&self) -> impl Nodes + use<> {
        SmallSaves(self.clone())
    }
}

impl Nodes for SmallSaves {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        self.0.read(link)
    }

    fn find(&self, root: &Link, key: &[u8], value: &mut Vec<u8>) -> Result<Found> {
        self.0.find(root, key, value)
    }

    fn read_many(&self, links: &[Link]) -> Result<Vec<Arc<Node>>> {
        Ok(self.0.core().read_many_within(links, u64::MAX)?)
    }

    fn replaced(&self, link: &Link) {
        self.0.replaced(link);
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.0.write_nodes(nodes, super::Keeping::ALL, &|_, group| {
            let mut chooser = Chooser::default().for_batch(1);
            group.iter().map(|node| Entry::encode(node, &mut chooser, None)).collect()
        })
    }
}
