//! Following ranks down a tree. It needs little of each node, which a store may give without unpacking the rest.

use bytes::Bytes;

use crate::{Link, Node, Nodes, Result, Value};

/// What a node holds at one of its ranks.
#[derive(Clone, Debug)]
pub enum Pick {
    /// The child that has it, and its rank there.
    Child(Link, u64),
    /// A key and its value.
    Entry(Bytes, Value),
}

impl Node {
    /// What it holds at ascending `ranks`, which count from its first key and are all below its count.
    pub fn pick(&self, ranks: &[u64]) -> Vec<Pick> {
        let (mut index, mut before) = (0, 0);
        let pick = |&rank: &u64| loop {
            if self.level() == 0 {
                let index = rank as usize;
                break Pick::Entry(Bytes::copy_from_slice(self.key(index)), Value::copied_from(self, index));
            }
            let child = self.branch(index).0;
            if rank - before < child.count {
                break Pick::Child(child, rank - before);
            }
            (index, before) = (index + 1, before + child.count);
        };
        ranks.iter().map(pick).collect()
    }
}

/// The entries at ascending `ranks` below `root`. Each level is read as one batch.
pub(crate) fn entries_at(nodes: &dyn Nodes, root: Link, ranks: &[u64]) -> Result<Vec<(Bytes, Value)>> {
    let mut picks = Vec::from_iter(ranks.iter().map(|&rank| Pick::Child(root, rank)));
    let mut entries = Vec::with_capacity(ranks.len());
    loop {
        let (mut links, mut counts, mut ranks) = (Vec::with_capacity(picks.len()), Vec::new(), Vec::new());
        for pick in picks {
            match pick {
                Pick::Entry(key, value) => entries.push((key, value)),
                Pick::Child(link, rank) => {
                    if links.last() != Some(&link) || ranks.last() > Some(&rank) {
                        links.push(link);
                        counts.push(0);
                    }
                    counts[links.len() - 1] += 1;
                    ranks.push(rank);
                }
            }
        }
        if links.is_empty() {
            return Ok(entries);
        }
        let mut rest = &ranks[..];
        picks = nodes
            .pick(&links, &Vec::from_iter(counts.iter().filter_map(|&count| rest.split_off(..count))))?;
    }
}
