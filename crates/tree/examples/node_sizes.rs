//! Streams keys through the real writer, keeping only the tree's right edge, and reports each level's node sizes.
//!
//! `cargo run --release -p larch-tree --example node_sizes -- [KEYS]`

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use larch_tree::{Edit, Error, Link, MAX_NODE, Node, Nodes, Place, Result, Tree};
use larch_workload::{Kind, Workload};
use parking_lot::Mutex;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// More nodes than the writer makes in one round, so older ones are final.
const KEPT: usize = 8192;

#[derive(Default)]
struct Level {
    /// The newest nodes, by their last keys.
    recent: BTreeMap<Vec<u8>, Arc<Node>>,
    /// How many final nodes had each size.
    sizes: BTreeMap<usize, u64>,
    keys: u64,
}

impl Level {
    fn add(&mut self, node: &Arc<Node>) {
        let last_key = node.key(node.entry_count() - 1);
        let overlapping =
            self.recent.range(node.key(0).to_vec()..).take_while(|(_, old)| old.key(0) <= last_key);
        for key in overlapping.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.recent.remove(&key);
        }
        self.recent.insert(last_key.to_vec(), node.clone());
        self.forget_all_but(KEPT);
    }

    fn forget_all_but(&mut self, kept: usize) {
        while self.recent.len() > kept
            && let Some((_, node)) = self.recent.pop_first()
        {
            *self.sizes.entry(node.canonical().len()).or_default() += 1;
            self.keys += node.link(Place::default()).count;
        }
    }

    fn report(&self, level: usize) {
        let count: u64 = self.sizes.values().sum();
        let mean = self.sizes.iter().map(|(&size, nodes)| size as u64 * nodes).sum::<u64>() / count;
        let [least, median, high, most] = [0, 50, 99, 100].map(|percent| {
            let mut seen = 0;
            let reached = self.sizes.iter().find(|&(_, nodes)| {
                seen += nodes;
                seen * 100 >= count * percent
            });
            reached.map_or(0, |(&size, _)| size)
        });
        println!("| {level} | {count} | {mean} | {least} | {median} | {high} | {most} |");
        assert!(most <= MAX_NODE);
    }
}

#[derive(Default)]
struct RightEdge(Mutex<BTreeMap<u8, Level>>);

impl Nodes for RightEdge {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        let levels = self.0.lock();
        let node = levels[&link.level].recent.values().rfind(|node| node.hash() == link.hash);
        node.cloned().ok_or(Error::Damaged { hash: link.hash, reason: "it was discarded" })
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        let mut levels = self.0.lock();
        nodes.iter().for_each(|node| levels.entry(node.level()).or_default().add(node));
        Ok(vec![Place::default(); nodes.len()])
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let keys: u64 = std::env::args().nth(1).map_or(Ok(2_000_000_000), |keys| keys.parse())?;
    let workload = Workload::new(Kind::Scattered, keys, 1);
    // Only the lengths of values bear on the cuts, so a sample of them is used over and over.
    let values = &*Vec::from_iter(workload.records(0..keys.min(100_003)).map(|(_, value)| value)).leak();
    let edits = (0..keys)
        .zip(values.iter().cycle())
        .map(|(index, value)| Ok(Edit::put(workload.key(index), &value[..])));

    let (nodes, start) = (RightEdge::default(), Instant::now());
    let tree = Tree::EMPTY.apply(&nodes, edits)?;
    println!("{} keys in {:.0?}, root {}", tree.len(), start.elapsed(), tree.hash());
    println!("| Level | Nodes | Mean | Smallest | Median | 99th percentile | Largest |");
    let height = tree.root().map_or(0, |root| usize::from(root.level) + 1);
    for (number, mut level) in nodes.0.into_inner().into_values().take(height).enumerate() {
        level.forget_all_but(0);
        assert_eq!(level.keys, keys, "each level's final nodes cover every key once");
        level.report(number);
    }
    Ok(())
}
