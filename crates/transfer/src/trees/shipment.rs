//! Entries on the wire: as many as fit a budget, compressed, with large values left for later.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use larch_delta::Effort;
use larch_tree::{Difference, Edit, MAX_KEY, MAX_VALUE, Nodes, Tree};

use super::{
    walk,
    wire::{LargeValue, OVERHEAD, Shipment, require},
};
use crate::{Error, Result};

/// What a large value counts against a budget, so that few wait for their parts at once.
const LARGE_WEIGHT: u64 = 4096;

/// One entry of a shipment.
pub enum Shipped {
    Whole(Edit),
    Large(LargeValue),
}

impl Shipped {
    /// What it counts against a budget.
    pub fn weight(&self) -> u64 {
        match self {
            Shipped::Whole(edit) => {
                (edit.key.len() + edit.value.as_ref().map_or(0, Bytes::len)) as u64 + OVERHEAD
            }
            Shipped::Large(_) => LARGE_WEIGHT,
        }
    }
}

/// Ships the first entries of `ranks`. Also gives their weight, or one over the budget if some were left out.
pub fn load(
    nodes: &dyn Nodes,
    tree: Tree,
    ranks: &[Range<u64>],
    budget: u64,
    effort: Effort,
) -> Result<(Shipment, u64)> {
    let (mut whole, mut large, mut weight) = (Vec::new(), Vec::new(), 0);
    let items = ranks.iter().flat_map(|ranks| walk::items(nodes, tree.root(), 0, ranks.clone()));
    for (index, item) in (0..).zip(items) {
        let item = item?;
        let key = item.share(item.key());
        let entry = match item.link() {
            None => Shipped::Whole(Edit { key, value: Some(item.share(item.value())) }),
            Some(link) if link.count > budget / 2 => {
                Shipped::Large(LargeValue { key, hash: link.hash, length: link.count })
            }
            Some(link) => Shipped::Whole(Edit {
                key,
                value: Some(walk::value_bytes(nodes, link, 0..link.count)?.into()),
            }),
        };
        weight += entry.weight();
        match entry {
            _ if weight > budget => break,
            Shipped::Whole(edit) => whole.push(edit),
            Shipped::Large(value) => large.push((index, value)),
        }
    }
    Ok((Shipment { blocks: pack(nodes, whole, effort)?, large }, weight))
}

/// The entries of a shipment, in order.
pub fn unload(nodes: &dyn Nodes, shipment: Shipment, budget: u64) -> Result<Vec<Shipped>> {
    let (mut entries, mut weight) = (Vec::new(), 0);
    let mut whole = unpack(nodes, shipment.blocks);
    let mut large = shipment.large.into_iter().peekable();
    loop {
        let entry = if let Some((_, value)) = large.next_if(|(index, _)| *index as usize == entries.len()) {
            let is_possible = value.key.len() <= MAX_KEY && (1..=MAX_VALUE as u64).contains(&value.length);
            require(is_possible, "a large value has an impossible size")?;
            Shipped::Large(value)
        } else if let Some(edit) = whole.next() {
            Shipped::Whole(edit?)
        } else {
            return require(large.peek().is_none(), "a large value is out of place").map(|()| entries);
        };
        weight += entry.weight();
        require(weight <= budget, "a reply holds more than was asked for")?;
        entries.push(entry);
    }
}

/// Compresses whole entries.
pub fn pack(nodes: &dyn Nodes, entries: Vec<Edit>, effort: Effort) -> Result<Vec<Bytes>> {
    let inserts =
        entries.into_iter().map(|Edit { key, value }| Ok(Difference { key, old: None, new: value }));
    Ok(larch_delta::encode(nodes, Tree::EMPTY, inserts, effort).try_collect()?)
}

/// The entries that [`pack`] took. One block is expanded at a time, so the caller can stop an excess early.
pub fn unpack(nodes: &dyn Nodes, blocks: Vec<Bytes>) -> impl Iterator<Item = Result<Edit>> {
    let decode = |block| larch_delta::decode(nodes, Tree::EMPTY, std::iter::once(Ok(block)));
    blocks.into_iter().flat_map(decode).map(|change| match change {
        Ok(Difference { key, new: value @ Some(_), .. }) => Ok(Edit { key, value }),
        _ => Err(Error::Protocol("entries cannot be decoded")),
    })
}
