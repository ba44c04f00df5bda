//! SQLite, which keeps no versions, through its C API with prepared statements.

use std::path::Path;

use anyhow::Result;
use larch_workload::Change;
use parking_lot::Mutex;

use super::Engine;
use super::sqlite_api::Connection;
use crate::data::Record;

/// It has one writer at a time, so threads share one connection and its cache.
pub struct Sqlite(pub Mutex<Connection>);

impl Sqlite {
    /// At its quickest: a save is one sync of the write-ahead log, reads are mapped, and no other process may open it.
    pub fn open(dir: &Path, cache_bytes: usize) -> Result<Sqlite> {
        let settings = [
            "pragma locking_mode = exclusive",
            "pragma journal_mode = wal",
            "pragma mmap_size = 1099511627776",
        ];
        Sqlite::open_with("libsqlite3.so.0".as_ref(), &dir.join("sqlite.db"), cache_bytes, &settings)
    }

    pub fn open_with(library: &Path, file: &Path, cache_bytes: usize, settings: &[&str]) -> Result<Sqlite> {
        let connection = Connection::open(library, file)?;
        connection.execute(settings)?;
        connection.execute(&[
            &format!("pragma cache_size = -{}", cache_bytes >> 10),
            "pragma synchronous = full",
            "create table if not exists t (k blob primary key, v blob) without rowid",
        ])?;
        Ok(Sqlite(Mutex::new(connection)))
    }

    pub fn execute(&self, statements: &[&str]) -> Result<()> {
        self.0.lock().execute(statements)
    }

    fn write<'a>(&self, edits: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> Result<()> {
        let connection = self.0.lock();
        let mut put = connection.prepare("insert or replace into t values (?, ?)")?;
        let mut delete = connection.prepare("delete from t where k = ?")?;
        connection.execute(&["begin"])?;
        for (key, value) in edits {
            match value {
                Some(value) => put.run(&[key, value], |_| {})?,
                None => delete.run(&[key], |_| {})?,
            }
        }
        connection.execute(&["commit"])
    }
}

impl Engine for Sqlite {
    fn import(&self, records: &[Record]) -> Result<()> {
        self.write(records.iter().map(|&(key, value)| (key, Some(value))))
    }

    fn save(&self, changes: &[Change]) -> Result<()> {
        self.write(changes.iter().map(|change| (&change.key[..], change.new.as_deref())))
    }

    fn read(&self, keys: &[Vec<u8>], visit: &mut dyn FnMut(Option<&[u8]>)) -> Result<()> {
        let connection = self.0.lock();
        let mut select = connection.prepare("select v from t where k = ?")?;
        connection.execute(&["begin"])?;
        for key in keys {
            let mut is_found = false;
            select.run(&[key], |row| {
                is_found = true;
                visit(row.get(0));
            })?;
            if !is_found {
                visit(None);
            }
        }
        connection.execute(&["commit"])
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<()> {
        let connection = self.0.lock();
        let mut select = connection.prepare("select k, v from t order by k")?;
        select.run(&[], |row| visit(row.get(0).unwrap_or_default(), row.get(1).unwrap_or_default()))
    }
}
