//! Small stores on a simulated disk, and trees whose contents can be checked.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use larch_store::{Batch, MemoryDisk, Options, Record, Result, Session, Store};
use larch_tree::{Edit, KeyRange, Tree};
use larch_workload::{Kind, Workload};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// One of the log, and one of `acknowledged`.
pub const SYNCS_OF_A_COMMIT: u64 = 2;
pub const DIR: &str = "/store";
/// So small that a few commits rotate the log, fold the catalog and fill segments.
pub const TINY: Options = Options { cache_bytes: 0, segment_bytes: 32 << 10, log_bytes: 64 << 10 };

pub type Contents = BTreeMap<Bytes, Bytes>;

/// This program, to be run again. An emulator does not follow it there by itself, so `.ci/platforms` names one.
pub fn these_tests() -> Command {
    let program = std::env::current_exe().unwrap();
    let Some(emulator) = std::env::var_os("LARCH_TEST_EMULATOR") else { return Command::new(program) };
    let mut command = Command::new(emulator);
    command.arg(program);
    command
}

pub fn create(disk: &MemoryDisk) -> Store {
    Store::create_with(Arc::new(disk.clone()), Path::new(DIR), TINY).unwrap()
}

pub fn open(disk: &MemoryDisk) -> Result<Store> {
    Store::open_with(Arc::new(disk.clone()), Path::new(DIR), TINY)
}

pub fn new_store() -> (MemoryDisk, Store) {
    let disk = MemoryDisk::new();
    let store = create(&disk);
    (disk, store)
}

pub fn segments(disk: &MemoryDisk) -> Vec<PathBuf> {
    disk.files().into_iter().filter(|path| path.starts_with("/store/segments")).collect()
}

/// A value of 200 bytes for each key, half random, and different for each `version`.
pub fn entries(keys: impl IntoIterator<Item = u32>, version: u64) -> Contents {
    let entry = |key: u32| {
        let mut value = vec![b'.'; 200];
        ChaCha8Rng::seed_from_u64(version << 32 | u64::from(key)).fill_bytes(&mut value[..100]);
        (format!("key/{key:08}").into(), value.into())
    };
    keys.into_iter().map(entry).collect()
}

/// Prose, whose leaves are packed as coded templates. Its keys come before those of [`entries`], so that it decides its batch's packing.
pub fn notes(count: u64, version: u64) -> Contents {
    let records = Workload::new(Kind::Text, count, version).records(0..count).enumerate();
    records.map(|(key, (_, note))| (format!("inspection/{key:08}").into(), note.into())).collect()
}

pub fn write(session: &Session, base: Tree, contents: &Contents) -> Result<Tree> {
    Ok(base.apply(session, contents.iter().map(|(key, value)| Ok(Edit::put(key.clone(), value.clone()))))?)
}

pub fn read(session: &Session, tree: Tree) -> Result<Contents> {
    Ok(tree.range(session, KeyRange::ALL).collect::<Result<_, _>>()?)
}

pub fn holding(tree: Tree) -> Record {
    Record { trees: vec![tree], data: Bytes::new() }
}

pub fn data(text: impl ToString) -> Record {
    Record { trees: Vec::new(), data: text.to_string().into() }
}

pub fn set(session: &Session, name: &str, record: Record) -> Result<()> {
    let mut batch = Batch::default();
    batch.set(name, record);
    session.commit(batch)
}

pub fn remove(store: &Store, name: &str) -> Result<()> {
    let mut batch = Batch::default();
    batch.remove(name);
    store.session()?.commit(batch)
}

pub fn tree_of(session: &Session, name: &str) -> Result<Tree> {
    Ok(session.get(name.as_bytes())?.map_or(Tree::EMPTY, |record| record.trees[0]))
}

/// Puts `contents` into the tree of record `name`.
pub fn save(store: &Store, name: &str, contents: &Contents) -> Result<Tree> {
    let session = store.session()?;
    let tree = write(&session, tree_of(&session, name)?, contents)?;
    set(&session, name, holding(tree))?;
    Ok(tree)
}

pub fn load(store: &Store, name: &str) -> Result<Contents> {
    let session = store.session()?;
    read(&session, tree_of(&session, name)?)
}

#[track_caller]
pub fn assert_sound(store: &Store) {
    assert_eq!(store.verify().unwrap().damaged, []);
}
