//! A set of facts' ids, with a digest of those under each prefix.
//!
//! Copies share their nodes, and adding an id costs time in proportion to the depth alone.

use std::sync::{Arc, OnceLock};

use crate::FactId;
use crate::keys::{digest, shorten};

/// How many ids there are, and a digest of them.
pub type Summary = (u32, [u8; 16]);

/// A node with more ids than this divides them by their next hexadecimal digit. The digests depend on it.
const MOST_IN_A_LEAF: usize = 32;

/// The ids that share their first `depth` hexadecimal digits.
#[derive(Clone, Debug, Default)]
pub(crate) struct Listing {
    depth: usize,
    node: Arc<Node>,
}

#[derive(Clone, Debug, Default)]
struct Node {
    /// Ascending. Empty if there are `parts`.
    ids: Vec<FactId>,
    parts: Option<Box<[Listing; 16]>>,
    summary: OnceLock<Summary>,
}

fn digit(id: &FactId, depth: usize) -> usize {
    usize::from(if depth.is_multiple_of(2) { id[depth / 2] >> 4 } else { id[depth / 2] & 15 })
}

/// The summary of a listing that has just these ids, if they fit in a leaf.
pub(crate) fn summarise(ascending: &[FactId]) -> Summary {
    (ascending.len() as u32, shorten(digest("larch 2 facts", &[ascending.as_flattened()])))
}

impl Listing {
    pub fn insert(&mut self, id: FactId) {
        let node = Arc::make_mut(&mut self.node);
        node.summary.take();
        if let Some(parts) = &mut node.parts {
            return parts[digit(&id, self.depth)].insert(id);
        }
        if let Err(place) = node.ids.binary_search(&id) {
            node.ids.insert(place, id);
        }
        if node.ids.len() > MOST_IN_A_LEAF {
            self.node = Arc::new(Node { parts: Some(Box::new(self.parts())), ..Node::default() });
        }
    }

    pub fn depth(&self) -> usize {
        self.depth
    }

    /// The listings of each next digit.
    pub fn parts(&self) -> [Listing; 16] {
        if let Some(parts) = &self.node.parts {
            return (**parts).clone();
        }
        std::array::from_fn(|next| {
            let ids = self.node.ids.iter().filter(|id| digit(id, self.depth) == next).copied().collect();
            Listing { depth: self.depth + 1, node: Arc::new(Node { ids, ..Node::default() }) }
        })
    }

    pub fn ids(&self) -> Vec<FactId> {
        match &self.node.parts {
            Some(parts) => parts.iter().flat_map(Listing::ids).collect(),
            None => self.node.ids.clone(),
        }
    }

    pub fn summary(&self) -> Summary {
        *self.node.summary.get_or_init(|| {
            let Some(parts) = &self.node.parts else { return summarise(&self.node.ids) };
            let below = parts.each_ref().map(Listing::summary);
            let digests = below.map(|(_, digest)| digest);
            (below.iter().map(|it| it.0).sum(), shorten(digest("larch 3 parts", &[digests.as_flattened()])))
        })
    }
}
