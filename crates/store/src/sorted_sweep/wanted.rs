//! What one job wants of a sweep, and how it gets it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use larch_tree::{Link, Node, Nodes, Pick, Place, Result, Tree, Value};

/// A sweep can take any run of so many equal parts of each tree's ranks.
pub const LEGS: usize = 32;
pub(super) const POSITIONS_IN_A_LEG: u64 = 1 << 48;

type Slot = OnceLock<(Bytes, Value)>;

/// Some ranks of a tree, and the entries that [sweeps](crate::Session::sweep) have found there so far.
pub struct Wanted {
    tree: Tree,
    ranks: Vec<u64>,
    /// One for each rank. They are far larger than the ranks, so they are not made while the job only waits.
    found: OnceLock<Vec<Slot>>,
}

impl Wanted {
    /// The ranks may be in any order. Those that the tree lacks are left out.
    pub fn new(tree: Tree, mut ranks: Vec<u64>) -> Wanted {
        ranks.retain(|&rank| rank < tree.len());
        ranks.sort();
        ranks.dedup();
        Wanted { tree, ranks, found: OnceLock::new() }
    }

    /// How many ranks it has.
    pub fn len(&self) -> usize {
        self.ranks.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.ranks.is_empty()
    }

    /// A view of `nodes` in which [`Tree::select_entries`] reads nothing for what has been found.
    pub fn over<'a>(&'a self, nodes: &'a dyn Nodes) -> impl Nodes + 'a {
        Knowing { wanted: self, nodes }
    }

    /// How many of its ranks lie in each leg.
    pub fn ranks_by_leg(&self) -> [usize; LEGS] {
        let start = |leg: usize| leg as u64 * POSITIONS_IN_A_LEG;
        std::array::from_fn(|leg| self.indexes_in(start(leg)..start(leg + 1)).len())
    }

    /// How far through the tree a rank lies. Trees that share most of their nodes have about the same key there.
    pub(super) fn position(&self, rank: u64) -> u64 {
        (rank as f64 / self.tree.len() as f64 * (LEGS as u64 * POSITIONS_IN_A_LEG) as f64) as u64
    }

    fn indexes_in(&self, positions: Range<u64>) -> Range<usize> {
        let first_from = |bound| self.ranks.partition_point(|&rank| self.position(rank) < bound);
        first_from(positions.start)..first_from(positions.end)
    }

    pub(super) fn positions_in(&self, positions: Range<u64>) -> impl Iterator<Item = u64> {
        self.indexes_in(positions).map(|index| self.position(self.ranks[index]))
    }

    /// The root, each rank between two positions that is not found yet, and where its entry goes.
    pub(super) fn lacking_in(&self, positions: Range<u64>) -> impl Iterator<Item = (Link, u64, &Slot)> {
        let found = self.found.get_or_init(|| self.ranks.iter().map(|_| Slot::new()).collect());
        let lacking = self.indexes_in(positions).filter(|&index| found[index].get().is_none());
        lacking.filter_map(|index| Some((self.tree.root()?, self.ranks[index], &found[index])))
    }

    fn pick(&self, rank: u64) -> Option<Pick> {
        let (key, value) = self.found.get()?[self.ranks.binary_search(&rank).ok()?].get()?.clone();
        Some(Pick::Entry(key, value))
    }
}

struct Knowing<'a> {
    wanted: &'a Wanted,
    nodes: &'a dyn Nodes,
}

impl Nodes for Knowing<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        self.nodes.read(link)
    }

    fn read_many(&self, links: &[Link]) -> Result<Vec<Arc<Node>>> {
        self.nodes.read_many(links)
    }

    fn pick(&self, links: &[Link], ranks: &[&[u64]]) -> Result<Vec<Pick>> {
        if let (&[root], [ranks]) = (links, ranks)
            && Some(root) == self.wanted.tree.root()
            && let Some(picks) = ranks.iter().map(|&rank| self.wanted.pick(rank)).collect()
        {
            return Ok(picks);
        }
        self.nodes.pick(links, ranks)
    }

    fn begin_sweep(&self) -> Box<dyn Send + '_> {
        let lacks_some =
            self.wanted.found.get().is_none_or(|all| all.iter().any(|slot| slot.get().is_none()));
        if lacks_some { self.nodes.begin_sweep() } else { Box::new(()) }
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.nodes.write(nodes)
    }
}
