//! Scanning in key order, from either end.

mod values_ahead;

use std::{collections::VecDeque, ops, sync::Arc};

use bytes::Bytes;
use values_ahead::ValuesAhead;

use crate::{
    KeyRange, Kind, Link, Node, Nodes, Result, Tree,
    nodes::{read_all, read_one},
};

/// The most leaves that a scan reads at once. It starts with one, so a short scan reads no more than it needs.
const MAX_READ_AHEAD: usize = 64;
/// A long scan reads all the leaves under this many parents at once, which is enough to share among threads.
const MAX_PARENTS_AHEAD: usize = 16;
/// While one leaf is visited, the processor fetches the one that is this far beyond it.
const PREFETCH_AHEAD: usize = 2;

impl Tree {
    /// The keys of `range` with their values, in order.
    pub fn range(self, nodes: &dyn Nodes, range: KeyRange) -> Range<'_> {
        Range {
            nodes,
            range,
            unopened: self,
            open: VecDeque::new(),
            leaves_read: 0,
            large_value: Bytes::new(),
            values_ahead: ValuesAhead::default(),
        }
    }
}

/// A scan. It ends after an error. Its keys and values share the memory of their leaf.
pub struct Range<'a> {
    nodes: &'a dyn Nodes,
    range: KeyRange,
    unopened: Tree,
    /// Everything not yet visited, in key order: nodes, each with its remaining entries.
    open: VecDeque<(Arc<Node>, ops::Range<usize>)>,
    leaves_read: usize,
    /// Keeps the last large value that was lent.
    large_value: Bytes,
    values_ahead: ValuesAhead,
}

impl Range<'_> {
    /// Like `next`, but lends the key and the value, which is quicker.
    #[inline]
    pub fn next_borrowed(&mut self) -> Option<Result<(&[u8], &[u8])>> {
        self.lend::<true>()
    }

    /// Like `next_back`, but lends the key and the value.
    #[inline]
    pub fn next_back_borrowed(&mut self) -> Option<Result<(&[u8], &[u8])>> {
        self.lend::<false>()
    }

    #[inline]
    fn lend<const FORWARD: bool>(&mut self) -> Option<Result<(&[u8], &[u8])>> {
        self.step::<FORWARD>().transpose().map(|index| Ok(self.lent::<FORWARD>(index?)))
    }

    /// The entry that [`step`](Self::step) just moved to.
    #[inline]
    fn lent<const FORWARD: bool>(&self, index: usize) -> (&[u8], &[u8]) {
        let leaf = &self.open[if FORWARD { 0 } else { self.open.len() - 1 }].0;
        (leaf.key(index), if leaf.is_link(index) { &self.large_value } else { leaf.payload(index) })
    }

    /// Lends each key and value that is left to `visit`, which is quicker than taking them.
    #[inline]
    pub fn lend_each(mut self, mut visit: impl FnMut(&[u8], &[u8])) -> Result<()> {
        while let Some(index) = self.step::<true>()? {
            if self.open[0].0.kind() != Kind::Keys {
                let (key, value) = self.lent::<true>(index);
                visit(key, value);
                continue;
            }
            self.open[0].1.start = index;
            let is_plain = |(node, _): &mut (Arc<Node>, _)| node.level() == 0 && node.kind() == Kind::Keys;
            while let Some((leaf, entries)) = self.open.pop_front_if(is_plain) {
                let ahead = self.open.get(PREFETCH_AHEAD - 1).map_or(&leaf, |(node, _)| node);
                let mut fetch_some = ahead.prefetch_in_steps(entries.len());
                leaf.pairs(entries).for_each(|(key, value)| {
                    fetch_some();
                    visit(key, value);
                });
            }
        }
        Ok(())
    }

    #[inline]
    fn next_shared<const FORWARD: bool>(&mut self) -> Option<Result<(Bytes, Bytes)>> {
        self.step::<FORWARD>().transpose().map(|index| {
            let index = index?;
            let leaf = &self.open[if FORWARD { 0 } else { self.open.len() - 1 }].0;
            let value = if leaf.is_link(index) {
                std::mem::take(&mut self.large_value)
            } else {
                leaf.shared_payload(index)
            };
            Ok((leaf.shared_key(index), value))
        })
    }

    /// Moves to the next entry, which is in the leaf at that end of `open`, and loads its value if it is large.
    #[inline]
    fn step<const FORWARD: bool>(&mut self) -> Result<Option<usize>> {
        if let Some((node, entries)) = if FORWARD { self.open.front_mut() } else { self.open.back_mut() }
            && !node.link(Default::default()).has_children()
            && let Some(index) = if FORWARD { entries.next() } else { entries.next_back() }
        {
            return Ok(Some(index));
        }
        self.step_slowly(FORWARD).inspect_err(|_| self.open.clear())
    }

    fn step_slowly(&mut self, forward: bool) -> Result<Option<usize>> {
        if let Some(root) = std::mem::take(&mut self.unopened).top()? {
            self.push(read_one(self.nodes, &root)?, forward);
        }
        while let Some((node, entries)) = if forward { self.open.front_mut() } else { self.open.back_mut() } {
            let mut entries =
                std::iter::from_fn(|| if forward { entries.next() } else { entries.next_back() });
            let Some(index) = entries.next() else {
                if forward {
                    self.open.pop_front()
                } else {
                    self.open.pop_back()
                };
                let ahead =
                    if forward { PREFETCH_AHEAD } else { self.open.len().wrapping_sub(PREFETCH_AHEAD + 1) };
                if let Some((node, _)) = self.open.get(ahead) {
                    node.prefetch();
                }
                continue;
            };
            if node.level() == 0 {
                if let Some(link) = node.child(index) {
                    self.large_value =
                        self.values_ahead.take(self.nodes, link, large_values(&self.open, forward))?;
                }
                return Ok(Some(index));
            }
            let (level, affordable) = (node.level(), self.leaves_read / 2);
            let more = match level {
                1 => affordable.min(MAX_READ_AHEAD - 1),
                2 => (affordable / MAX_READ_AHEAD).min(MAX_PARENTS_AHEAD).saturating_sub(1),
                _ => 0,
            };
            if more == 0 {
                let child = read_one(self.nodes, &node.branch(index).0)?;
                self.leaves_read += usize::from(level == 1);
                self.push(child, forward);
                continue;
            }
            let mut links: Vec<Link> =
                [index].into_iter().chain(entries.take(more)).map(|i| node.branch(i).0).collect();
            if level == 2 {
                links = self.children_in_range(&links, forward)?;
            }
            self.leaves_read += links.len();
            let leaves = read_all(self.nodes, &links)?;
            leaves.iter().for_each(|leaf| leaf.prefetch_ends());
            self.open.reserve(leaves.len());
            leaves.into_iter().rev().for_each(|leaf| self.push(leaf, forward));
        }
        Ok(None)
    }

    /// Both `parents` and the result are in the order that they will be visited.
    fn children_in_range(&self, parents: &[Link], forward: bool) -> Result<Vec<Link>> {
        let mut links = Vec::new();
        for node in read_all(self.nodes, parents)? {
            let children = node.entries_in(&self.range).map(|index| node.branch(index).0);
            if forward { links.extend(children) } else { links.extend(children.rev()) }
        }
        Ok(links)
    }

    /// Makes `node` the next to be visited.
    #[inline(always)]
    fn push(&mut self, node: Arc<Node>, forward: bool) {
        let entries = node.entries_in(&self.range);
        if forward { self.open.push_front((node, entries)) } else { self.open.push_back((node, entries)) }
    }
}

/// The large values that are left in the leaves at one end of `open`, from that end.
fn large_values(
    open: &VecDeque<(Arc<Node>, ops::Range<usize>)>,
    forward: bool,
) -> impl Iterator<Item = Link> {
    let nodes = from_one_end(0..open.len(), forward).map(|index| &open[index]);
    nodes.take_while(|(node, _)| node.level() == 0).flat_map(move |(leaf, entries)| {
        let entries = if leaf.kind() == Kind::Keys { 0..0 } else { entries.clone() };
        from_one_end(entries, forward).filter_map(|index| leaf.child(index))
    })
}

fn from_one_end(mut indexes: ops::Range<usize>, forward: bool) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || if forward { indexes.next() } else { indexes.next_back() })
}

impl Iterator for Range<'_> {
    type Item = Result<(Bytes, Bytes)>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.next_shared::<true>()
    }
}

impl DoubleEndedIterator for Range<'_> {
    #[inline]
    fn next_back(&mut self) -> Option<Self::Item> {
        self.next_shared::<false>()
    }
}
