//! Somewhere to make the nodes that are never stored, since they can always be made again.

use std::sync::Arc;

use larch_tree::{Link, Node, Nodes, Place};
use parking_lot::Mutex;

use crate::session::is_in_memory;

/// Gives a node its place, given how many were made before it.
type Placing<'a> = &'a (dyn Fn(usize, &Node) -> Place + Sync);

pub(crate) type Made = Vec<(Place, Arc<Node>)>;

pub(crate) struct Workbench<'a> {
    place: Placing<'a>,
    /// Reads the nodes that the new ones rest on.
    stored: Option<&'a dyn Nodes>,
    made: Mutex<Made>,
}

impl<'a> Workbench<'a> {
    pub fn new(place: Placing<'a>, stored: Option<&'a dyn Nodes>) -> Workbench<'a> {
        Workbench { place, stored, made: Mutex::default() }
    }

    pub fn into_nodes(self) -> Made {
        self.made.into_inner()
    }
}

impl Nodes for Workbench<'_> {
    fn read(&self, link: &Link) -> larch_tree::Result<Arc<Node>> {
        if let Some(stored) = self.stored.filter(|_| !is_in_memory(link.place)) {
            return stored.read(link);
        }
        let found =
            self.made.lock().iter().map(|(_, node)| node).find(|node| node.is_named_by(link)).cloned();
        found.ok_or(larch_tree::Error::Damaged { hash: link.hash, reason: "it could not be made again" })
    }

    fn write(&self, nodes: &[Arc<Node>]) -> larch_tree::Result<Vec<Place>> {
        let mut made = self.made.lock();
        let places =
            Vec::from_iter((made.len()..).zip(nodes).map(|(number, node)| (self.place)(number, node)));
        made.extend(places.iter().copied().zip(nodes.iter().cloned()));
        Ok(places)
    }
}
