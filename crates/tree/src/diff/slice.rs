//! A range of keys, with the subtrees of each side that may differ there.

use std::{
    cmp::Ordering,
    ops::{Bound, Range},
    sync::Arc,
};

use bytes::Bytes;

use crate::{KeyRange, Link, MAX_KEY, Node, Nodes, Result, Tree, Value, nodes::read_all};

/// The most subtrees on each side of a slice. Both sides are read as one batch.
const MAX_SUBTREES: usize = 64;
/// Stands for the last key of a root, which no parent records.
static BEYOND_EVERY_KEY: [u8; MAX_KEY + 1] = [u8::MAX; MAX_KEY + 1];

/// A difference whose large values have not been read.
pub(super) struct Found {
    pub key: Bytes,
    pub old: Option<Value>,
    pub new: Option<Value>,
}

#[derive(Clone)]
struct Subtree {
    link: Link,
    last_key: Bytes,
}

/// An entry of a node.
type At<'a> = (&'a Node, usize);

/// A unit of work that needs no other. Each side's subtrees are of one level, and in order.
pub(super) struct Slice {
    range: KeyRange,
    sides: [Vec<Subtree>; 2],
}

impl Slice {
    /// The slice of two whole trees, unless they are equal.
    pub fn between(old: Tree, new: Tree, range: KeyRange) -> Option<Slice> {
        let top = |link| Subtree { link, last_key: Bytes::from_static(&BEYOND_EVERY_KEY) };
        (old != new).then(|| Slice {
            range,
            sides: [old, new].map(|tree| tree.root().map(top).into_iter().collect()),
        })
    }

    /// The level of the taller side.
    pub fn level(&self) -> u8 {
        self.sides.iter().filter_map(|side| side.first()).map(|first| first.link.level).max().unwrap_or(0)
    }

    /// Opens the taller side, or both, and drops the children that the sides share.
    pub fn descend(&self, nodes: &dyn Nodes) -> Result<Vec<Slice>> {
        let opened = self.open(nodes)?;
        let mut sides =
            [0, 1].map(|side| if opened[side].is_empty() { self.sides[side].clone() } else { Vec::new() });
        self.merge(&opened, |pair| {
            let links = pair.map(|at| at.map(|(node, index)| node.branch(index).0));
            // Links to one child differ if the cut after it is firm on only one side.
            if links[0].map(|link| link.hash) == links[1].map(|link| link.hash) {
                return;
            }
            for ((side, at), link) in sides.iter_mut().zip(pair).zip(links) {
                side.extend(
                    at.zip(link)
                        .map(|((node, index), link)| Subtree { link, last_key: node.shared_key(index) }),
                );
            }
        });
        Ok(split(self.range.clone(), &sides))
    }

    /// The differences in a slice of leaves. They are copied out, so that keeping one does not keep two leaves.
    pub fn compare_leaves(&self, nodes: &dyn Nodes) -> Result<Vec<Found>> {
        let opened = self.open(nodes)?;
        let (mut pairs, mut copies) = (Vec::new(), Vec::new());
        self.merge(&opened, |pair| pairs.push(pair));
        for pair in &pairs {
            copies.push(key_of(pair));
            copies.extend(pair.iter().flatten().map(|&(leaf, index)| leaf.payload(index)));
        }
        let mut copies = Bytes::from(copies.concat());
        let found = pairs.iter().map(|pair| {
            let key = copies.split_to(key_of(pair).len());
            let [old, new] = pair.map(|at| {
                let (leaf, index) = at?;
                let payload = copies.split_to(leaf.payload(index).len());
                Some(leaf.child(index).map_or(Value::Small(payload), Value::Large))
            });
            Found { key, old, new }
        });
        Ok(found.collect())
    }

    /// Reads the subtrees that are at the slice's level.
    fn open(&self, nodes: &dyn Nodes) -> Result<[Vec<Arc<Node>>; 2]> {
        let level = self.level();
        let [old, new] = self
            .sides
            .each_ref()
            .map(|side| side.iter().map(|subtree| subtree.link).filter(|link| link.level == level));
        let old_count = old.clone().count();
        let links: Vec<Link> = old.chain(new).collect();
        links.iter().try_for_each(|&link| Tree::from_root(link).top().map(drop))?;
        let mut old = read_all(nodes, &links)?;
        let new = old.split_off(old_count);
        Ok([old, new])
    }

    /// Pairs the two sides' entries by key, and reports all but the pairs whose bytes are equal.
    fn merge<'a>(&self, opened: &'a [Vec<Arc<Node>>; 2], mut differs: impl FnMut([Option<At<'a>>; 2])) {
        let [mut olds, mut news] =
            opened.each_ref().map(|side| Entries { nodes: side, range: &self.range, open: None });
        loop {
            let (old, new) = (olds.peek(), news.peek());
            if let (Some((a, ours)), Some((b, theirs))) = (old.clone(), new.clone())
                && let run @ 1.. = a.equal_run(ours, b, theirs)
            {
                olds.skip(run);
                news.skip(run);
                continue;
            }
            let [old, new] = [old, new].map(|rest| rest.map(|(node, entries)| (node, entries.start)));
            let order = match (old, new) {
                (Some(a), Some(b)) => a.0.key(a.1).cmp(b.0.key(b.1)),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (None, None) => return,
            };
            olds.skip(order.is_le().into());
            news.skip(order.is_ge().into());
            differs([old.filter(|_| order.is_le()), new.filter(|_| order.is_ge())]);
        }
    }
}

/// The entries of some nodes that may hold keys of a range.
struct Entries<'a, 'r> {
    nodes: &'a [Arc<Node>],
    range: &'r KeyRange,
    open: Option<(&'a Node, Range<usize>)>,
}

impl<'a> Entries<'a, '_> {
    /// The next node that has entries left, with those.
    #[inline]
    fn peek(&mut self) -> Option<(&'a Node, Range<usize>)> {
        while self.open.as_ref().is_none_or(|(_, entries)| entries.is_empty()) {
            let node = self.nodes.split_off_first()?;
            self.nodes.first().inspect(|next| next.prefetch());
            self.open = Some((node, node.entries_in(self.range)));
        }
        self.open.clone()
    }

    #[inline]
    fn skip(&mut self, count: usize) {
        if let Some((_, entries)) = &mut self.open {
            entries.start += count;
        }
    }
}

fn key_of<'a>(pair: &[Option<At<'a>>; 2]) -> &'a [u8] {
    pair[0].or(pair[1]).map_or(&[], |(node, index)| node.key(index))
}

/// Divides `range` until no slice has too many subtrees. One that straddles a division goes to both slices.
fn split(mut range: KeyRange, sides: &[Vec<Subtree>; 2]) -> Vec<Slice> {
    let mut rest = sides.each_ref().map(Vec::as_slice);
    let mut slices = Vec::new();
    // Only the last subtree of a side can end beyond the range, so every division lies inside it.
    while let Some((key, fullest)) = (0..2)
        .filter(|&side| rest[side].len() > MAX_SUBTREES)
        .map(|side| (rest[side][MAX_SUBTREES - 1].last_key.clone(), side))
        .min()
    {
        let sides = [0, 1].map(|side| {
            let all = rest[side];
            let done = if side == fullest {
                MAX_SUBTREES
            } else {
                all.partition_point(|subtree| subtree.last_key <= key)
            };
            let is_aligned = all[..done].last().is_some_and(|subtree| subtree.last_key == key);
            rest[side] = &all[done..];
            all[..all.len().min(done + usize::from(!is_aligned))].to_vec()
        });
        let start = std::mem::replace(&mut range.start, Bound::Excluded(key.clone()));
        slices.push(Slice { range: KeyRange { start, end: Bound::Included(key) }, sides });
    }
    if rest.iter().any(|side| !side.is_empty()) {
        slices.push(Slice { range, sides: rest.map(<[Subtree]>::to_vec) });
    }
    slices
}
