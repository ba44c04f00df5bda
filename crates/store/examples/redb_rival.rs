//! The rival design: nodes in an embedded engine, keyed by hash. It runs the benchmark's import and nights.
#![allow(clippy::unwrap_used)]

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use larch_tree::{Edit, Link, Node, Nodes, Place, Result, Tree};
use larch_workload::{Kind, Random, Workload};
use parking_lot::Mutex;
use rayon::prelude::*;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("nodes");

thread_local! {
    static ZSTD: std::cell::RefCell<(zstd::bulk::Compressor<'static>, zstd::bulk::Decompressor<'static>)> =
        (zstd::bulk::Compressor::new(1).unwrap(), zstd::bulk::Decompressor::new().unwrap()).into();
}

/// Writes wait in memory and go in sorted, in one transaction: the engine's best case.
struct Session {
    table: ReadOnlyTable<[u8; 32], &'static [u8]>,
    written: Mutex<HashMap<[u8; 32], Vec<u8>>>,
}

impl Session {
    fn new(db: &Database) -> Session {
        Session { table: db.begin_read().unwrap().open_table(NODES).unwrap(), written: Mutex::default() }
    }
}

impl Nodes for Session {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        let stored = self.table.get(link.hash.0).unwrap().map(|found| found.value().to_vec());
        let stored = stored.unwrap_or_else(|| self.written.lock()[&link.hash.0].clone());
        let bytes = ZSTD.with_borrow_mut(|zstd| zstd.1.decompress(&stored[1..], 8192)).unwrap();
        Ok(Node::from_stored(link.hash, bytes, vec![Place(0); stored[0].into()])?.into())
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        for node in nodes {
            let mut stored = vec![node.places().len() as u8];
            stored.extend(ZSTD.with_borrow_mut(|zstd| zstd.0.compress(node.canonical())).unwrap());
            self.written.lock().insert(node.hash().0, stored);
        }
        Ok(vec![Place(0); nodes.len()])
    }
}

fn save(db: &Database, tree: Tree, edits: Vec<Edit>) -> Tree {
    let session = Session::new(db);
    let tree = tree.apply(&session, edits.into_iter().map(Ok)).unwrap();
    let mut written: Vec<_> = session.written.into_inner().into_iter().collect();
    drop(session.table);
    written.par_sort_unstable();
    let transaction = db.begin_write().unwrap();
    let mut table = transaction.open_table(NODES).unwrap();
    written.iter().for_each(|(hash, stored)| drop(table.insert(hash, &stored[..]).unwrap()));
    drop(table);
    transaction.commit().unwrap();
    tree
}

fn collect(db: &Database, tree: Tree) {
    let (session, mut live, mut stack) = (Session::new(db), HashSet::new(), vec![tree.root().unwrap()]);
    while let Some(link) = stack.pop() {
        if live.insert(link.hash.0) && link.has_children() {
            stack.extend(session.read(&link).unwrap().children());
        }
    }
    drop(session);
    let transaction = db.begin_write().unwrap();
    transaction.open_table(NODES).unwrap().retain(|hash, _| live.contains(&hash)).unwrap();
    transaction.commit().unwrap();
}

fn main() {
    let (keys, dir) = (5_000_000, tempfile::tempdir().unwrap());
    let (workload, path) = (Workload::new(Kind::Scattered, keys, 1), dir.path().join("rival"));
    let edit = |index, version: u64| {
        Edit::put(workload.key(index), workload.record((index + version * 7919) % keys).1)
    };
    let open = || Database::builder().set_cache_size(256 << 20).create(&path).unwrap();
    let megabytes = || std::os::unix::fs::MetadataExt::blocks(&path.metadata().unwrap()) * 512 / 1_000_000;
    let mut db = open();
    let transaction = db.begin_write().unwrap();
    transaction.open_table(NODES).unwrap();
    transaction.commit().unwrap();

    let edits = (0..keys).into_par_iter().map(|index| edit(index, 0)).collect();
    let start = Instant::now();
    let mut tree = save(&db, Tree::EMPTY, edits);
    println!("import: {:.0} keys/s, {} MB", keys as f64 / start.elapsed().as_secs_f64(), megabytes());
    for night in 1..=5 {
        let mut random = Random::new(night);
        let indexes: BTreeSet<u64> = (0..keys / 250).map(|_| random.below(keys)).collect();
        let edits: Vec<Edit> = indexes.into_iter().map(|index| edit(index, night)).collect();
        drop(db);
        rustix::fs::fadvise(std::fs::File::open(&path).unwrap(), 0, None, rustix::fs::Advice::DontNeed)
            .unwrap();
        db = open();
        let (count, start) = (edits.len(), Instant::now());
        tree = save(&db, tree, edits);
        let applied = start.elapsed();
        collect(&db, tree);
        let (rate, collecting) = (count as f64 / applied.as_secs_f64(), start.elapsed() - applied);
        println!("night {night}: {rate:.0} edits/s cold, collected in {collecting:.2?}, {} MB", megabytes());
    }
    let start = Instant::now();
    db.compact(redb::CompactionMode::Maximum).unwrap();
    println!("compacted offline in {:.2?} to {} MB", start.elapsed(), megabytes());
}
