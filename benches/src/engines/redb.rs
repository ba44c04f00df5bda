//! redb, which keeps no versions. Its default commit is durable, with one fsync.

use std::path::Path;

use anyhow::Result;
use larch_workload::Change;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::Engine;
use crate::data::Record;

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("parcels");

pub struct Redb(Database);

impl Redb {
    pub fn open(dir: &Path, cache_bytes: usize) -> Result<Redb> {
        Ok(Redb(Database::builder().set_cache_size(cache_bytes).create(dir.join("redb"))?))
    }

    fn write<'a>(&self, edits: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> Result<()> {
        let transaction = self.0.begin_write()?;
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in edits {
            match value {
                Some(value) => table.insert(key, value)?,
                None => table.remove(key)?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }
}

impl Engine for Redb {
    fn import(&self, records: &[Record]) -> Result<()> {
        self.write(records.iter().map(|&(key, value)| (key, Some(value))))
    }

    fn save(&self, changes: &[Change]) -> Result<()> {
        self.write(changes.iter().map(|change| (&change.key[..], change.new.as_deref())))
    }

    fn read(&self, keys: &[Vec<u8>], visit: &mut dyn FnMut(Option<&[u8]>)) -> Result<()> {
        let table = self.0.begin_read()?.open_table(TABLE)?;
        for key in keys {
            visit(table.get(&key[..])?.as_ref().map(|value| value.value()));
        }
        Ok(())
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<()> {
        for entry in self.0.begin_read()?.open_table(TABLE)?.iter()? {
            let (key, value) = entry?;
            visit(key.value(), value.value());
        }
        Ok(())
    }
}
