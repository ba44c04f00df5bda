//! prolly-map on its redb store. It has named roots but no commits, so the caller remembers the base.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use larch_workload::Change;
use parking_lot::Mutex;
use prolly::{Config, Diff, Mutation, Prolly, Tree};
use prolly_store_redb::{Durability, RedbStore, RedbStoreConfig, RedbStoreOptions};
use rayon::prelude::*;

use super::{Engine, Versions, VisitChange};
use crate::data::Record;

const MAIN: &[u8] = b"main";
const THEIRS: &[u8] = b"theirs";

pub struct ProllyMap {
    map: Prolly<Arc<RedbStore>>,
    head: Mutex<Tree>,
    /// The base, and the other branch.
    fork: Mutex<[Tree; 2]>,
}

impl ProllyMap {
    pub fn open(dir: &Path, cache_bytes: usize, entries_per_node: u32) -> Result<ProllyMap> {
        let options = RedbStoreOptions {
            database: RedbStoreConfig {
                cache_size_bytes: cache_bytes / 4,
                durability: Durability::Immediate,
            },
            node_read_cache_size_bytes: 0,
            compress_nodes: true,
        };
        let store = RedbStore::open_with_options(dir.join("prolly"), options)?;
        let config = Config::builder().chunking_factor(entries_per_node);
        let map = Prolly::new(Arc::new(store), config.node_cache_max_bytes(cache_bytes / 4 * 3).build());
        let head = map.load_named_root(MAIN)?.unwrap_or_else(|| map.create());
        Ok(ProllyMap { head: Mutex::new(head), fork: Mutex::new([map.create(), map.create()]), map })
    }

    fn apply(&self, name: &[u8], tree: &Tree, changes: &[Change]) -> Result<Tree> {
        let mutation = |Change { key, new, .. }: &Change| match new.clone() {
            Some(val) => Mutation::Upsert { key: key.clone(), val },
            None => Mutation::Delete { key: key.clone() },
        };
        let mutations = changes.iter().map(mutation).collect();
        if changes.len() > 1 {
            // A merge is quick only between trees whose lineage the map remembers.
            return self.publish(name, self.map.batch_with_lineage(tree, Arc::new(mutations))?);
        }
        self.publish(name, self.map.batch(tree, mutations)?)
    }

    fn publish(&self, name: &[u8], tree: Tree) -> Result<Tree> {
        self.map.publish_named_root(name, &tree)?;
        Ok(tree)
    }
}

impl Engine for ProllyMap {
    fn import(&self, records: &[Record]) -> Result<()> {
        let owned: Vec<_> = records.par_iter().map(|(key, value)| (key.to_vec(), value.to_vec())).collect();
        *self.head.lock() = self.publish(MAIN, self.map.build_from_sorted_entries(owned)?)?;
        Ok(())
    }

    fn save(&self, changes: &[Change]) -> Result<()> {
        let mut head = self.head.lock();
        *head = self.apply(MAIN, &head, changes)?;
        Ok(())
    }

    fn read(&self, keys: &[Vec<u8>], visit: &mut dyn FnMut(Option<&[u8]>)) -> Result<()> {
        let head = self.head.lock().clone();
        let mut session = self.map.read(&head)?;
        for key in keys {
            session.get_with(key, |value| visit(Some(value)))?.unwrap_or_else(|| visit(None));
        }
        Ok(())
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<()> {
        self.map.scan_range(&self.head.lock(), &[], None, |entry| visit(entry.key(), entry.value()))?;
        Ok(())
    }

    fn versions(&self) -> Option<&dyn Versions> {
        Some(self)
    }
}

impl Versions for ProllyMap {
    fn fork(&self, theirs: &[Change]) -> Result<()> {
        let base = self.head.lock().clone();
        *self.fork.lock() = [base.clone(), self.apply(THEIRS, &base, theirs)?];
        Ok(())
    }

    fn commit(&self) -> Result<()> {
        Ok(())
    }

    fn diff(&self, visit: &mut VisitChange) -> Result<()> {
        for diff in self.map.diff(&self.fork.lock()[0], &self.head.lock())? {
            match diff {
                Diff::Added { key, val } => visit(&key, None, Some(&val)),
                Diff::Removed { key, val } => visit(&key, Some(&val), None),
                Diff::Changed { key, old, new } => visit(&key, Some(&old), Some(&new)),
            }
        }
        Ok(())
    }

    fn merge(&self) -> Result<()> {
        let (mut head, [base, theirs]) = (self.head.lock(), &*self.fork.lock());
        *head = self.publish(MAIN, self.map.merge(base, &head, theirs, None)?)?;
        Ok(())
    }

    fn drop_fork(&self) -> Result<()> {
        Ok(self.map.delete_named_root(THEIRS)?)
    }

    fn collect(&self) -> Result<()> {
        Ok(self.map.sweep_store_gc(&[self.head.lock().clone()]).map(drop)?)
    }
}
