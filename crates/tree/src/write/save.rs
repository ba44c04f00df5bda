//! Handing new nodes to the store.

use std::sync::Arc;

use crate::{
    Link, Node, Nodes, Place, Result, Revision,
    link::LinkBytes,
    node::{Draft, Entry},
    threads::Threads,
};

const WRITES_PER_TASK: usize = 64;

/// A link in the form that its parent will hold.
pub(super) struct Child {
    bytes: LinkBytes,
    place: Place,
}

impl Child {
    pub fn new(link: &Link, firm: bool) -> Child {
        Child { bytes: link.encode(firm), place: link.place }
    }

    pub fn entry<'a>(&'a self, key: &'a [u8]) -> Entry<'a> {
        Entry { key, payload: &self.bytes, place: Some(self.place) }
    }
}

/// Makes a node from each plan, and writes those that `existing` does not know the place of.
pub(super) fn save<P: Sync>(
    nodes: &dyn Nodes,
    threads: Threads,
    plans: &[P],
    make: impl Fn(&P) -> Draft + Sync,
    existing: impl Fn(&Node) -> Option<Place> + Sync,
    revision: impl Fn(&P) -> Option<Revision> + Sync,
) -> Result<Vec<Link>> {
    threads.flat_map(plans, WRITES_PER_TASK, |plans| {
        let (mut links, mut fresh, mut positions) = (Vec::with_capacity(plans.len()), Vec::new(), Vec::new());
        for node in Draft::finish_all(plans.iter().map(&make).collect()) {
            let node = node?;
            let place = existing(&node);
            links.push(node.link(place.unwrap_or_default()));
            if place.is_none() {
                positions.push(links.len() - 1);
                fresh.push(Arc::new(node));
            }
        }
        let revisions = Vec::from_iter(positions.iter().map(|&position| revision(&plans[position])));
        let places = if fresh.is_empty() { Vec::new() } else { nodes.write_revised(&fresh, &revisions)? };
        assert_eq!(places.len(), fresh.len(), "a store returns one place for each node");
        positions.into_iter().zip(places).for_each(|(position, place)| links[position].place = place);
        Ok(links)
    })
}
