//! Finding a few ranks in each of many nodes, without unpacking those that are on the disk.

use itertools::{Itertools, izip};
use larch_tree::{Kind, Link, Nodes, Pick, Result};

use crate::segment::{Entry, fingerprint};
use crate::store::Core;

/// Fewer nodes are a small job, and are worth caching.
const FEWEST_NODES: usize = 16;

/// Whether these are many of a tree's plain leaves, or of their parents.
pub(crate) fn is_sparse_work(links: &[Link]) -> bool {
    links.len() >= FEWEST_NODES && links.iter().all(|link| link.level <= 1 && link.kind == Kind::Keys)
}

impl Core {
    pub fn pick_from_disk(&self, links: &[Link], ranks: &[&[u64]]) -> Vec<Option<Vec<Pick>>> {
        self.count_moved(links.len());
        let mut picks = vec![None; links.len()];
        self.visit_stored(links, |index, stored| {
            let link = &links[index];
            if Entry::is_intact(stored, fingerprint(link.hash), link.place) {
                picks[index] = Entry::pick_intact(stored, link, ranks[index]);
            }
        });
        picks
    }

    /// [`Nodes::pick`]. `from_stored` gets the nodes that are not cached, and gives the picks of those that it can.
    pub fn pick(
        &self,
        nodes: &dyn Nodes,
        (links, ranks): (&[Link], &[&[u64]]),
        from_stored: impl FnOnce(&[Link], &[&[u64]]) -> Vec<Option<Vec<Pick>>>,
    ) -> Result<Vec<Pick>> {
        let cached = self.cache.get_many(links);
        let missing = izip!(links, ranks, &cached).filter(|(.., node)| node.is_none());
        let (missing, their_ranks): (Vec<_>, Vec<_>) =
            missing.map(|(link, ranks, _)| (*link, *ranks)).unzip();
        let mut stored = from_stored(&missing, &their_ranks).into_iter();
        let picks = izip!(links, ranks, cached).map(|(link, ranks, node)| {
            let picks = node.map_or_else(|| stored.next().flatten(), |node| Some(node.pick(ranks)));
            // Any failure is met again, and reported, by reading that node alone.
            picks.map_or_else(|| nodes.pick(&[*link], &[ranks]), Ok)
        });
        picks.flatten_ok().collect()
    }
}
