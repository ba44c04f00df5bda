//! Values, and reading those that lie outside their leaf.

use std::sync::Arc;

use bytes::Bytes;

use crate::{
    Link, Node, Nodes, Result,
    node::HEADER,
    nodes::{read_all, read_one},
};

/// A value whose length is known, but which has not been read if it is large.
#[derive(Clone, Debug)]
pub enum Value {
    /// It was in its leaf.
    Small(Bytes),
    /// It is a tree of pieces.
    Large(Link),
}

/// How the search for one key ended.
#[derive(Clone, Copy, Debug)]
pub enum Found {
    /// The key has no value.
    Absent,
    /// Its value was in the leaf, and is now in the caller's buffer.
    Copied,
    /// Its value is a tree of pieces.
    Large(Link),
}

impl Value {
    /// The value of a leaf's entry. It is a copy, so that keeping it does not keep the leaf.
    #[inline]
    pub(crate) fn copied_from(leaf: &Node, index: usize) -> Value {
        leaf.child(index)
            .map_or_else(|| Value::Small(Bytes::copy_from_slice(leaf.payload(index))), Value::Large)
    }

    /// Its length in bytes.
    pub fn len(&self) -> usize {
        match self {
            Value::Small(bytes) => bytes.len(),
            Value::Large(link) => link.count as usize,
        }
    }

    /// Whether it has no bytes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Its bytes.
    #[inline]
    pub fn load(self, nodes: &dyn Nodes) -> Result<Bytes> {
        match self {
            Value::Small(bytes) => Ok(bytes),
            Value::Large(link) => load_large(nodes, &link),
        }
    }
}

pub(crate) fn load_large(nodes: &dyn Nodes, link: &Link) -> Result<Bytes> {
    joined(nodes, &*read_one(nodes, link)?, link.count)
}

/// Reads values for bulk work, as one batch for their tops and one for the nodes just below.
pub(crate) fn load_many_large(nodes: &dyn Nodes, links: &[Link]) -> Result<Vec<Bytes>> {
    let tops = read_all(nodes, links)?;
    let below = read_all(nodes, &Vec::from_iter(tops.iter().flat_map(|top| top.children())))?;
    let mut below = below.iter();
    let load = |(top, link): (&Arc<Node>, &Link)| {
        if top.level() == 0 {
            return joined(nodes, top, link.count);
        }
        let mut bytes = Vec::with_capacity(link.count as usize);
        below.by_ref().take(top.entry_count()).try_for_each(|part| append_pieces(nodes, part, &mut bytes))?;
        Ok(bytes.into())
    };
    tops.iter().zip(links).map(load).collect()
}

fn joined(nodes: &dyn Nodes, top: &Node, length: u64) -> Result<Bytes> {
    if top.level() == 0 {
        return Ok(top.canonical().slice(HEADER..));
    }
    let mut bytes = Vec::with_capacity(length as usize);
    append_pieces(nodes, top, &mut bytes)?;
    Ok(bytes.into())
}

pub(crate) fn append_large(nodes: &dyn Nodes, link: &Link, bytes: &mut Vec<u8>) -> Result<()> {
    let top = read_one(nodes, link)?;
    bytes.reserve_exact(link.count as usize);
    append_pieces(nodes, &top, bytes)
}

fn append_pieces(nodes: &dyn Nodes, part: &Node, bytes: &mut Vec<u8>) -> Result<()> {
    if part.level() == 0 {
        bytes.extend_from_slice(&part.canonical()[HEADER..]);
        return Ok(());
    }
    let children: Vec<Link> = part.children().collect();
    read_all(nodes, &children)?.iter().try_for_each(|child| append_pieces(nodes, child, bytes))
}
