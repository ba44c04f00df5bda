//! Keeping the leaves that one stage has read for the next, since the store's cache lets bulk reads go.

use std::collections::HashMap;
use std::sync::Arc;

use itertools::{Itertools, izip};
use larch_tree::{Hash, Kind, Link, Node, Nodes, Place};
use parking_lot::Mutex;

use crate::history::{CommitId, HeldCommit};

/// The most that decoded commits hold while they wait to be merged: the leaves of a night's first steps, which
/// links are waiting for. Later ones are read again from the page cache.
const MOST_BYTES: usize = 512 << 20;

pub type Leaves = HashMap<Hash, Arc<Node>>;

/// Reads through `given`, and keeps the other leaves that are read in bulk, while it has room.
pub struct HeldLeaves<'a> {
    nodes: &'a dyn Nodes,
    given: &'a Leaves,
    /// With the bytes that it may still take.
    held: Mutex<(Leaves, usize)>,
}

impl<'a> HeldLeaves<'a> {
    pub fn new(nodes: &'a dyn Nodes, given: &'a Leaves, room: usize) -> HeldLeaves<'a> {
        HeldLeaves { nodes, given, held: Mutex::new((Leaves::new(), room)) }
    }

    /// How many leaves it has kept.
    pub fn count(&self) -> usize {
        self.held.lock().0.len()
    }
}

impl Nodes for HeldLeaves<'_> {
    fn read(&self, link: &Link) -> larch_tree::Result<Arc<Node>> {
        let held = self.given.get(&link.hash).cloned();
        held.or_else(|| self.held.lock().0.get(&link.hash).cloned()).map_or_else(|| self.nodes.read(link), Ok)
    }

    fn read_many(&self, links: &[Link]) -> larch_tree::Result<Vec<Arc<Node>>> {
        let hits = {
            let held = &self.held.lock().0;
            links.iter().map(|link| held.get(&link.hash).cloned()).collect_vec()
        };
        let misses =
            izip!(links, &hits).filter(|(_, hit)| hit.is_none()).map(|(link, _)| *link).collect_vec();
        let unread = misses.iter().filter(|link| !self.given.contains_key(&link.hash)).copied().collect_vec();
        let mut read = self.nodes.read_many(&unread)?.into_iter();
        let found = misses.iter().filter_map(|it| self.given.get(&it.hash).cloned().or_else(|| read.next()));
        let found = found.collect_vec();
        let (held, room) = &mut *self.held.lock();
        for (link, leaf) in
            izip!(&misses, &found).filter(|(link, _)| (link.level, link.kind) == (0, Kind::Keys))
        {
            if let Some(left) = room.checked_sub(leaf.heap_size()) {
                *room = left;
                held.insert(link.hash, leaf.clone());
            }
        }
        let mut found = found.into_iter();
        Ok(hits.into_iter().filter_map(|hit| hit.or_else(|| found.next())).collect())
    }

    fn write(&self, nodes: &[Arc<Node>]) -> larch_tree::Result<Vec<Place>> {
        self.nodes.write(nodes)
    }
}

/// The leaves that were read to decode each commit, until a step takes it.
#[derive(Default)]
pub struct DecodedLeaves(Mutex<HashMap<CommitId, (Leaves, usize)>>);

impl DecodedLeaves {
    pub fn decode<T>(
        &self,
        id: CommitId,
        edits: u64,
        nodes: &dyn Nodes,
        job: impl FnOnce(&dyn Nodes) -> T,
    ) -> T {
        let room = {
            let mut all = self.0.lock();
            let room =
                MOST_BYTES.saturating_sub(all.values().map(|it| it.1).sum()).min(edits as usize * 12_000);
            all.entry(id).or_default().1 += room;
            room
        };
        let none = Leaves::new();
        let reader = HeldLeaves::new(nodes, &none, room);
        let outcome = job(&reader);
        let (mut leaves, left) = reader.held.into_inner();
        leaves.retain(|_, leaf| leaf.places().is_empty());
        if let Some(entry) = self.0.lock().get_mut(&id) {
            entry.0.extend(leaves);
            entry.1 -= left;
        }
        outcome
    }

    pub fn take(&self, commits: &[HeldCommit]) -> Leaves {
        let taken = commits.iter().filter_map(|held| self.0.lock().remove(&held.id));
        taken.flat_map(|(leaves, _)| leaves).collect()
    }
}
