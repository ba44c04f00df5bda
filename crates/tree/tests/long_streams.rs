//! The writer keeps up with a source that stalls, and does not outrun a store that does.

use crate::common;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use common::*;
use larch_tree::{Edit, Error, Link, MemoryNodes, Node, Nodes, Place, Result, Tree};

/// 100 MB, which is three times what the writer may queue.
const EDITS: u32 = 100_000;

fn stream(pulled: &AtomicU32) -> impl Iterator<Item = Result<Edit>> {
    (0..EDITS).map(|number| {
        pulled.fetch_add(1, Relaxed);
        Ok(Edit::put(key(number), vec![number as u8; 1000]))
    })
}

fn keys_written(nodes: &[Arc<Node>]) -> u32 {
    nodes.iter().filter(|node| node.level() == 0).map(|leaf| leaf.entry_count() as u32).sum()
}

/// Asks before each write.
struct Watched<F>(MemoryNodes, F);

impl<F: Fn(&[Arc<Node>]) -> Result<()> + Send + Sync> Nodes for Watched<F> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        self.0.read(link)
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.1(nodes).and_then(|()| self.0.write(nodes))
    }
}

#[test]
fn a_long_stream_is_read_only_so_far_ahead_even_on_the_pools_only_thread() {
    let (pulled, written) = (AtomicU32::new(0), AtomicU32::new(0));
    let nodes = Watched(MemoryNodes::new(), |nodes: &[Arc<Node>]| {
        assert!(pulled.load(Relaxed) < written.fetch_add(keys_written(nodes), Relaxed) + EDITS / 2);
        Ok(())
    });
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let tree = pool.install(|| Tree::EMPTY.apply(&nodes, stream(&pulled))).unwrap();
    assert_eq!(tree.len(), u64::from(EDITS));
    assert_eq!(tree.hash(), Tree::EMPTY.apply(&MemoryNodes::new(), stream(&pulled)).unwrap().hash());
}

#[test]
fn a_burst_is_written_while_its_source_stalls() {
    let (pulled, written) = (AtomicU32::new(0), AtomicU32::new(0));
    let nodes = Watched(MemoryNodes::new(), |nodes: &[Arc<Node>]| {
        written.fetch_add(keys_written(nodes), Relaxed);
        Ok(())
    });
    let stall = std::iter::from_fn(|| {
        let started = Instant::now();
        // The last batch is still open.
        while written.load(Relaxed) < EDITS - 10_000 {
            assert!(started.elapsed() < Duration::from_secs(60), "the writer has stopped");
            std::thread::sleep(Duration::from_millis(1));
        }
        None
    });
    assert_eq!(Tree::EMPTY.apply(&nodes, stream(&pulled).chain(stall)).unwrap().len(), u64::from(EDITS));
}

#[test]
fn a_failed_write_ends_the_stream() {
    let (pulled, writes) = (AtomicU32::new(0), AtomicU32::new(0));
    let nodes = Watched(MemoryNodes::new(), |_: &[Arc<Node>]| match writes.fetch_add(1, Relaxed) {
        30 => Err(Error::other("the disk failed")),
        _ => Ok(()),
    });
    assert_eq!(Tree::EMPTY.apply(&nodes, stream(&pulled)).unwrap_err().to_string(), "the disk failed");
    assert!(pulled.into_inner() < EDITS);
}
