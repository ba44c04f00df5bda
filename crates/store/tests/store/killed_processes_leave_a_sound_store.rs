//! Real processes compare and swap one head on a real disk, collect, and are killed at random.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::{Arc, mpsc};

use larch_store::{Batch, Error, OsDisk, Record, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const WRITER_DIR: &str = "LARCH_TEST_WRITER_DIR";

fn open_real(dir: &Path) -> Store {
    Store::open_with(Arc::new(OsDisk), dir, TINY).unwrap()
}

/// Commit number `count` adds key `count`, and some rewrite the first keys too.
fn edits(count: u64) -> Contents {
    let rewritten = if count.is_multiple_of(10) { 0..300 } else { 0..0 };
    entries(rewritten.chain([1000 + count as u32]), count)
}

fn count_in(record: Option<&Record>) -> u64 {
    record.map_or(0, |record| str::from_utf8(&record.data).unwrap().parse().unwrap())
}

/// The body of a child process. It ends when its parent kills it or stops listening.
#[test]
#[ignore = "run by the tests below"]
fn writer() {
    let Some(dir) = std::env::var_os(WRITER_DIR) else { return };
    let store = open_real(dir.as_ref());
    let _held = store.try_lock("first").unwrap();
    loop {
        let session = store.session().unwrap();
        let head = session.get(b"head").unwrap();
        let count = count_in(head.as_ref()) + 1;
        let tree = write(&session, tree_of(&session, "head").unwrap(), &edits(count)).unwrap();
        let mut batch = Batch::default();
        batch.expect("head", head);
        batch.set("head", Record { trees: vec![tree], data: count.to_string().into() });
        batch.set(format!("commit/{count}"), data(count));
        match session.commit(batch) {
            Err(Error::Changed { .. }) => continue,
            outcome => outcome.unwrap(),
        }
        println!("\nsaved {count}");
        if count.is_multiple_of(17) {
            store.collect().unwrap();
        }
    }
}

/// Killed when dropped.
struct Writer(Child);

impl Writer {
    fn start(dir: &Path, saved: &mpsc::Sender<u64>) -> Writer {
        let mut child = these_tests()
            .args(["--ignored", "--nocapture", "sound_store::writer"])
            .env(WRITER_DIR, dir)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let (lines, saved) = (BufReader::new(child.stdout.take().unwrap()).lines(), saved.clone());
        let mut counts = lines.filter_map(|line| line.unwrap().strip_prefix("saved ")?.parse().ok());
        std::thread::spawn(move || counts.try_for_each(|count| saved.send(count)));
        Writer(child)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
        let complaints = std::io::read_to_string(self.0.stderr.take().unwrap()).unwrap();
        assert!(complaints.is_empty() || std::thread::panicking(), "a writer failed: {complaints}");
    }
}

#[test]
fn every_swap_happens_once_and_stays() {
    let dir = tempfile::tempdir().unwrap();
    drop(Store::create_with(Arc::new(OsDisk), dir.path(), TINY).unwrap());
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let (sender, saved) = mpsc::channel();
    let mut acknowledged = BTreeSet::new();
    let mut writers: Vec<Writer> = (0..4).map(|_| Writer::start(dir.path(), &sender)).collect();
    for _ in 0..60 {
        for count in saved.iter().take(rng.random_range(1..12)) {
            assert!(acknowledged.insert(count), "two writers both made commit {count}");
        }
        let head = open_real(dir.path()).session().unwrap().get(b"head").unwrap();
        assert!(count_in(head.as_ref()) >= *acknowledged.last().unwrap());
        writers.truncate(if rng.random_bool(0.2) { 0 } else { 3 });
        writers.reverse();
        writers.resize_with(4, || Writer::start(dir.path(), &sender));
    }
    writers.clear();

    let store = open_real(dir.path());
    let count = count_in(store.session().unwrap().get(b"head").unwrap().as_ref());
    assert_eq!(store.sequence().unwrap(), count);
    assert!(load(&store, "head").unwrap() == (1..=count).flat_map(edits).collect());
    assert_sound(&store);
}

#[test]
fn a_lock_excludes_threads_and_processes_until_its_holder_dies() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::create(Arc::new(OsDisk), dir.path()).unwrap();
    let (sender, saved) = mpsc::channel();
    let writer = Writer::start(dir.path(), &sender);
    saved.recv().unwrap();
    assert!(store.try_lock("first").unwrap().is_none());
    drop(writer);
    let guard = store.lock("first").unwrap();
    assert!(store.try_lock("first").unwrap().is_none());
    assert!(store.try_lock("../second").unwrap().is_some());
    std::thread::spawn(move || drop(guard)).join().unwrap();
    assert!(store.try_lock("first").unwrap().is_some());
}

#[test]
fn files_are_private() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::create_with(Arc::new(OsDisk), &dir.path().join("store"), TINY).unwrap();
    save(&store, "head", &entries(0..500, 0)).unwrap();
    store.collect().unwrap();
    let mut paths = vec![dir.path().join("store")];
    while let Some(path) = paths.pop() {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        paths.extend(path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path()));
    }
}
