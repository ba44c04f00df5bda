//! Reading a tree, or a large value, by level and rank.

use std::{ops::Range, sync::Arc};

use itertools::Itertools;
use larch_tree::{Link, Node, Nodes, Result};

/// An entry of a leaf, or a link in an inner node.
pub struct Item {
    node: Arc<Node>,
    index: usize,
    /// The ranks of the keys that it stands for.
    pub ranks: Range<u64>,
}

impl Item {
    /// The entry's key, or the last key below the link.
    pub fn key(&self) -> &[u8] {
        self.node.key(self.index)
    }

    /// The child or the large value.
    pub fn link(&self) -> Option<Link> {
        self.node.child(self.index)
    }

    /// The value, if there is no link.
    pub fn value(&self) -> &[u8] {
        self.node.payload(self.index)
    }

    /// Some of its bytes, without copying them.
    pub fn share(&self, bytes: &[u8]) -> bytes::Bytes {
        self.node.canonical().slice_ref(bytes)
    }
}

/// The items at `level` that lie wholly within `ranks`, in order.
pub fn items(
    nodes: &dyn Nodes,
    root: Option<Link>,
    level: u8,
    ranks: Range<u64>,
) -> impl Iterator<Item = Result<Item>> {
    let Range { start, end } = ranks;
    covering(nodes, root, level, ranks)
        .map_ok(move |(node, first)| {
            spans(node.clone(), first)
                .filter(move |(_, ranks)| start <= ranks.start && ranks.end <= end)
                .map(move |(index, ranks)| Item { node: node.clone(), index, ranks })
        })
        .flatten_ok()
}

/// The given bytes of the large value at `link`.
pub fn value_bytes(nodes: &dyn Nodes, link: Link, range: Range<u64>) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(super::length(&range) as usize);
    for piece in covering(nodes, Some(link), 0, range.clone()) {
        let (piece, first) = piece?;
        let (canonical, count) = (piece.canonical(), piece.link(link.place).count);
        let data = &canonical[canonical.len() - count as usize..];
        bytes
            .extend(&data[range.start.saturating_sub(first) as usize..count.min(range.end - first) as usize]);
    }
    Ok(bytes)
}

/// The index and the ranks of each entry of a node whose first key has rank `first`.
pub fn spans(node: Arc<Node>, first: u64) -> impl Iterator<Item = (usize, Range<u64>)> {
    (0..node.entry_count()).scan(first, move |next, index| {
        let start = *next;
        *next += if node.level() == 0 { 1 } else { node.child(index)?.count };
        Some((index, start..*next))
    })
}

/// The nodes at `level` that overlap `ranks`, in order, each with the rank of its first key.
fn covering(
    nodes: &dyn Nodes,
    root: Option<Link>,
    level: u8,
    ranks: Range<u64>,
) -> impl Iterator<Item = Result<(Arc<Node>, u64)>> {
    let root = root.filter(|root| root.level >= level && !ranks.is_empty());
    let mut above: Vec<(Link, u64)> = root.map(|root| (root, 0)).into_iter().collect();
    let mut next_siblings = move || {
        while let Some((link, first)) = above.pop() {
            let node = nodes.read(&link)?;
            if link.level == level {
                return Ok(Some(vec![(node, first)]));
            }
            let (links, firsts): (Vec<Link>, Vec<u64>) = spans(node.clone(), first)
                .filter(|(_, span)| span.start < ranks.end && ranks.start < span.end)
                .filter_map(|(index, span)| Some((node.child(index)?, span.start)))
                .unzip();
            // Leaves are read once, so they stay out of the cache.
            if link.level == 1 {
                return Ok(Some(nodes.read_many(&links)?.into_iter().zip(firsts).collect()));
            }
            above.extend(links.into_iter().zip(firsts).rev());
        }
        Ok(None)
    };
    std::iter::from_fn(move || next_siblings().transpose()).flatten_ok()
}
