//! Counts the nodes that single edits read and write, and the nodes that a diff reads.
//!
//! `cargo run --release -p larch-tree --example edit_cost`

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use larch_tree::{Edit, KeyRange, Kind, Link, MemoryNodes, Node, Nodes, Place, Result, Tree};
use larch_workload::Workload;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use xxhash_rust::xxh3::xxh3_128;

const KEYS: u64 = 1_000_000;
const EDITS: u64 = 200_000;
static ZEROS: [u8; 8192] = [0; 8192];

/// Reads a base, counts, and throws away what is written.
struct Meter<'a> {
    base: &'a MemoryNodes,
    leaves_read: AtomicU64,
    written: parking_lot::Mutex<Vec<Arc<Node>>>,
}

fn is_leaf(level: u8, kind: Kind) -> bool {
    level == 0 && kind != Kind::Value
}

impl Nodes for Meter<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        self.leaves_read.fetch_add(is_leaf(link.level, link.kind).into(), Relaxed);
        self.base.read(link)
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.written.lock().extend_from_slice(nodes);
        Ok(vec![Place::default(); nodes.len()])
    }
}

/// The base has the keys of even numbers. A third of the edits insert, a third delete, and a third resize a value.
fn single_edits(name: &str, key: fn(u64) -> Vec<u8>, length: fn(&mut Random) -> usize) -> Result<()> {
    let (base, mut random) = (MemoryNodes::new(), Random::seed_from_u64(1));
    let mut keys: Vec<Vec<u8>> = (0..KEYS).map(|number| key(2 * number)).collect();
    keys.sort();
    let tree = Tree::EMPTY
        .apply(&base, keys.into_iter().map(|key| Ok(Edit::put(key, &ZEROS[..length(&mut random)]))))?;

    let (mut read, mut leaves, mut worst, mut all, mut largest) = (0, 0, 0, 0, 0);
    for round in 0..EDITS {
        let number = 2 * random.random_range(0..KEYS);
        let value = vec![1; length(&mut random)];
        let edit = match round % 3 {
            0 => Edit::put(key(number + 1), value),
            1 => Edit::put(key(number), value),
            _ => Edit::delete(key(number)),
        };
        let meter = Meter { base: &base, leaves_read: 0.into(), written: Vec::new().into() };
        tree.apply(&meter, [Ok(edit)])?;
        let written = meter.written.into_inner();
        let count = written.iter().filter(|node| is_leaf(node.level(), node.kind())).count();
        (read, leaves, worst) = (read + meter.leaves_read.into_inner(), leaves + count, worst.max(count));
        all += written.len();
        largest = written.iter().map(|node| node.canonical().len()).fold(largest, usize::max);
    }
    let [read, leaves, all] = [read as usize, leaves, all].map(|total| total as f64 / EDITS as f64);
    let height = tree.root().map_or(0, |root| root.level + 1);
    println!("| {name} | {read:.3} | {leaves:.3} | {worst} | {all:.2} | {height} | {largest} |");
    Ok(())
}

fn diffs(keys: u64) -> Result<()> {
    let (nodes, workload) = (MemoryNodes::new(), Workload::new(larch_workload::Kind::Scattered, keys, 1));
    let old =
        Tree::EMPTY.apply(&nodes, workload.records(0..keys).map(|(key, value)| Ok(Edit::put(key, value))))?;
    let size = nodes.writes();
    for count in [1, 10, 100, 1000, 10_000, 100_000] {
        let day = workload.day(0, 0, count, |key| workload.base_value(key));
        let (reads, writes) = (nodes.reads(), nodes.writes());
        let new = old.apply(
            &nodes,
            day.into_iter()
                .map(|change| Ok(Edit { key: change.key.into(), value: change.new.map(Into::into) })),
        )?;
        let (applied, written, reads) = (nodes.reads() - reads, nodes.writes() - writes, nodes.reads());
        assert_eq!(old.diff(&nodes, new, KeyRange::ALL).collect::<Result<Vec<_>>>()?.len(), count);
        println!("| {keys} | {size} | {count} | {applied} | {written} | {} |", nodes.reads() - reads);
    }
    Ok(())
}

fn main() -> Result<()> {
    let records: fn(&mut Random) -> usize = |random| random.random_range(120..250);
    let sequential: fn(u64) -> Vec<u8> = |number| number.to_be_bytes().into();
    println!("| Data | Leaves read | Leaves written | Worst | Nodes written | Levels | Largest node |");
    single_edits("random keys", |number| xxh3_128(&number.to_le_bytes()).to_le_bytes().into(), records)?;
    single_edits("sequential keys", sequential, records)?;
    single_edits("shared prefix of 200 bytes", |number| format!("{number:0210}").into(), records)?;
    single_edits("shared prefix of 900 bytes", |number| format!("{number:0910}").into(), records)?;
    single_edits("values of 0 to 16 bytes", sequential, |random| random.random_range(0..=16))?;
    single_edits("values of 1 byte to 8 KiB", sequential, |random| {
        2f64.powf(random.random_range(0.0..13.0)) as usize
    })?;
    println!("\n| Keys | Nodes written by import | Edits | Apply reads | Apply writes | Diff reads |");
    [1_000_000, 10_000_000].into_iter().try_for_each(diffs)
}
