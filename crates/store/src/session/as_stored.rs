//! Moving nodes between stores in the form in which they are stored, so that neither end compresses anything.

use std::sync::Arc;

use bytes::Bytes;
use larch_tree::{Link, Node, Place};

use crate::segment::Entry;
use crate::{Result, Session};

/// A copy is seldom read soon, and its lower nodes would only flush the cache.
const LOWEST_CACHED: u8 = 2;

/// A node that has come from [`Session::read_packed`].
pub struct PackedNode {
    /// It has been checked and hashed. Its children have no places yet.
    pub node: Node,
    packed: Bytes,
}

impl PackedNode {
    /// `None` if the bytes are no node's.
    pub fn new(packed: Bytes) -> Option<PackedNode> {
        Some(PackedNode { node: Node::from_canonical(Entry::canonical_of(&packed)?).ok()?, packed })
    }
}

impl Session {
    /// The stored bytes of each node, less all that is particular to this store.
    pub fn read_packed(&self, links: &[Link]) -> Result<Vec<Bytes>> {
        let mut found = vec![None; links.len()];
        self.core().visit_stored(links, |index, stored| {
            found[index] = Entry::packed_in(stored, &links[index]).map(Bytes::copy_from_slice);
        });
        // Any failure is met again, and reported, by reading that node alone.
        let afresh = |link| Ok(Entry::encode_all(&[Arc::new(self.core().load(link)?)])?[0].packed());
        found.into_iter().zip(links).map(|(packed, link)| packed.map_or_else(|| afresh(link), Ok)).collect()
    }

    /// Keeps `nodes`, whose `children` are at those places, one node's after another's.
    pub fn write_packed(&self, nodes: Vec<PackedNode>, mut children: &[Place]) -> Result<Vec<Place>> {
        let (mut placed, mut bodies) = (Vec::new(), Vec::new());
        for PackedNode { node, packed } in nodes {
            let own = children.split_off(..node.places().len()).unwrap_or_default();
            placed.push(Arc::new(node.with_places(own)?));
            bodies.push(packed);
        }
        let encode = |first: usize, group: &[Arc<Node>]| {
            group.iter().zip(&bodies[first..]).map(|(node, packed)| Entry::around(node, packed)).collect()
        };
        Ok(self.write_nodes(
            &placed,
            super::Keeping { lowest_cached: LOWEST_CACHED, ..super::Keeping::ALL },
            &encode,
        )?)
    }
}
