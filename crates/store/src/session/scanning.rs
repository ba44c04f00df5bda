//! Reading a whole tree once, in little memory.

use std::sync::Arc;

use larch_tree::{Link, Node, Nodes, Place, Result};

use super::Session;

/// Nodes from this level up are few, and every part of a scan passes through them.
const LOWEST_CACHED: u8 = 2;

struct Scanning<'a>(&'a Session);

impl Session {
    /// A view for a scan that is cut into many short parts. Each would otherwise leave its first nodes in the cache.
    pub fn scanning(&self) -> impl Nodes {
        Scanning(self)
    }
}

impl Nodes for Scanning<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        if link.level >= LOWEST_CACHED {
            return self.0.read(link);
        }
        let core = self.0.core();
        Ok(core.cache.get(link).map_or_else(|| core.load(link).map(Arc::new), Ok)?)
    }

    fn read_many(&self, links: &[Link]) -> Result<Vec<Arc<Node>>> {
        // Leaves that are read together stay out of the cache anyway.
        match links.iter().all(|link| link.level == 0) {
            true => self.0.read_many(links),
            false => links.iter().map(|link| self.read(link)).collect(),
        }
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.0.write(nodes)
    }
}
