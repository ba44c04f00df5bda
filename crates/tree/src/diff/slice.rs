//! A range of keys, with the subtrees of each side that may differ there.

use std::{cmp::Ordering, ops::Bound, sync::Arc};

use bytes::Bytes;

use crate::{Hash, KeyRange, Link, MAX_KEY, Node, Nodes, Result, Tree, Value, nodes::read_all};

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
        let same_hash = |old: &[u8], new: &[u8]| old[..size_of::<Hash>()] == new[..size_of::<Hash>()];
        self.merge(
            &opened,
            |old, new| same_hash(old.0.payload(old.1), new.0.payload(new.1)),
            |pair| {
                for (side, at) in sides.iter_mut().zip(pair) {
                    side.extend(at.map(|(node, index)| Subtree {
                        link: node.branch(index).0,
                        last_key: node.shared_key(index),
                    }));
                }
            },
        );
        Ok(split(self.range.clone(), &sides))
    }

    /// The differences in a slice of leaves. They are copied out, so that keeping one does not keep two leaves.
    pub fn compare_leaves(&self, nodes: &dyn Nodes) -> Result<Vec<Found>> {
        let opened = self.open(nodes)?;
        let same = |(old, i): At, (new, j): At| {
            old.payload(i) == new.payload(j) && old.key(i) == new.key(j) && old.is_link(i) == new.is_link(j)
        };
        let (mut pairs, mut copies) = (Vec::new(), Vec::new());
        self.merge(&opened, same, |pair| pairs.push(pair));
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

    /// Pairs the two sides' entries by key, and reports all but the pairs that are the `same`.
    fn merge<'a>(
        &self,
        opened: &'a [Vec<Arc<Node>>; 2],
        same: impl Fn(At<'a>, At<'a>) -> bool,
        mut differs: impl FnMut([Option<At<'a>>; 2]),
    ) {
        let [mut olds, mut news] = opened.each_ref().map(|side| {
            side.iter().flat_map(|node| node.entries_in(&self.range).map(move |index| (&**node, index)))
        });
        let (mut old, mut new) = (olds.next(), news.next());
        loop {
            let order = match (old, new) {
                (Some(a), Some(b)) if same(a, b) => {
                    (old, new) = (olds.next(), news.next());
                    continue;
                }
                (Some(a), Some(b)) => a.0.key(a.1).cmp(b.0.key(b.1)),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (None, None) => return,
            };
            differs([
                if order.is_le() { std::mem::replace(&mut old, olds.next()) } else { None },
                if order.is_ge() { std::mem::replace(&mut new, news.next()) } else { None },
            ]);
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
