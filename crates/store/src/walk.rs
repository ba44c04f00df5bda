//! Visiting each node that some trees reach, once, with one bit of memory for it.

use std::collections::BTreeMap;

use larch_tree::{Link, Node, Place, Tree};

use crate::segment::{SegmentId, split};
use crate::store::Core;
use crate::{Error, Result};

/// Deeper than any tree, so that forged nodes cannot overflow the stack.
const MAX_DEPTH: usize = 128;

/// A set of ordinals.
#[derive(Default)]
pub(crate) struct Ordinals(Vec<u64>);

impl Ordinals {
    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.0.len() * 64).filter(|ordinal| self.0[ordinal / 64] & (1 << (ordinal % 64)) != 0)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }
}

/// A set of places.
#[derive(Default)]
pub(crate) struct Marks(pub BTreeMap<SegmentId, Ordinals>);

impl Marks {
    /// Returns whether the place is new.
    fn insert(&mut self, place: Place) -> bool {
        let (segment, ordinal) = split(place);
        let (words, bit) = (&mut self.0.entry(segment).or_default().0, 1 << (ordinal % 64));
        words.resize(words.len().max(ordinal / 64 + 1), 0);
        let is_new = words[ordinal / 64] & bit == 0;
        words[ordinal / 64] |= bit;
        is_new
    }
}

/// Hears of a damaged node, and of the index of each child on the way to it. An error ends the walk.
pub(crate) type OnDamage<'a> = &'a mut dyn FnMut(Link, &[u32], Error) -> Result<()>;

pub(crate) struct Walk<'a> {
    core: &'a Core,
    /// Which nodes to read and rehash. Others are read only to find their children.
    inspects: &'a dyn Fn(&Link) -> bool,
    /// Hears how many nodes have been reached so far.
    pub gauge: &'a dyn Fn(u64),
    reached: u64,
    pub marks: Marks,
    pub nodes_read: u64,
    pub bytes_read: u64,
}

impl<'a> Walk<'a> {
    pub fn marking(core: &'a Core) -> Walk<'a> {
        Walk::inspecting(core, &|_| false)
    }

    pub fn inspecting(core: &'a Core, inspects: &'a dyn Fn(&Link) -> bool) -> Walk<'a> {
        Walk {
            core,
            inspects,
            gauge: &|_| (),
            reached: 0,
            marks: Marks::default(),
            nodes_read: 0,
            bytes_read: 0,
        }
    }

    /// Marks what the trees reach. Damage is an error, since it hides what lies below.
    pub fn mark(&mut self, trees: &[Tree]) -> Result<()> {
        trees.iter().try_for_each(|tree| self.visit(*tree, &mut |_, _, error| Err(error)))
    }

    pub fn visit(&mut self, tree: Tree, on_damage: OnDamage) -> Result<()> {
        self.descend(tree.root().into_iter(), &mut Vec::new(), on_damage)
    }

    /// `path` starts with a 0 for the root itself.
    fn descend(
        &mut self,
        siblings: impl Iterator<Item = Link>,
        path: &mut Vec<u32>,
        on_damage: OnDamage,
    ) -> Result<()> {
        let (indexes, links): (Vec<u32>, Vec<Link>) = (0..)
            .zip(siblings)
            .filter(|(_, link)| self.marks.insert(link.place))
            .inspect(|_| self.reached += 1)
            .filter(|(_, link)| link.has_children() || (self.inspects)(link))
            .unzip();
        (self.gauge)(self.reached);
        let rehashes = links.iter().any(self.inspects);
        let loaded = self.core.load_many(&links, |node| match node {
            _ if path.len() > MAX_DEPTH => Err(damaged(&node, "it lies too deep")),
            _ if rehashes => rehash(node),
            _ => Ok(node),
        });
        for ((index, link), node) in indexes.into_iter().zip(links).zip(loaded) {
            path.push(index);
            match node {
                Ok(node) => {
                    self.nodes_read += 1;
                    self.bytes_read += node.canonical().len() as u64;
                    if link.has_children() {
                        self.descend(node.children(), path, on_damage)?;
                    }
                }
                Err(error) if error.is_damage() => on_damage(link, &path[1..], error)?,
                Err(error) => return Err(error),
            }
            path.pop();
        }
        Ok(())
    }
}

fn damaged(node: &Node, reason: &'static str) -> Error {
    larch_tree::Error::Damaged { hash: node.hash(), reason }.into()
}

fn rehash(node: Node) -> Result<Node> {
    if Node::from_canonical(node.canonical().clone())?.hash() != node.hash() {
        return Err(damaged(&node, "its bytes have another hash"));
    }
    Ok(node)
}
