//! DoltLite, through its C API with prepared statements, so that no interpreter slows it.

use std::path::Path;

use anyhow::Result;
use larch_workload::Change;
use parking_lot::Mutex;

use super::sqlite::Connection;
use super::{Engine, Versions, VisitChange};
use crate::data::Record;

/// It has one writer at a time, so threads share one connection and its cache.
pub struct DoltLite(Mutex<Connection>);

impl DoltLite {
    pub fn open(library: &Path, dir: &Path, cache_bytes: usize) -> Result<DoltLite> {
        let connection = Connection::open(library, &dir.join("doltlite.db"))?;
        connection.execute(&[
            &format!("pragma cache_size = -{}", cache_bytes >> 10),
            "pragma synchronous = full",
            "create table if not exists t (k blob primary key, v blob) without rowid",
        ])?;
        Ok(DoltLite(Mutex::new(connection)))
    }

    fn execute(&self, statements: &[&str]) -> Result<()> {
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

impl Engine for DoltLite {
    fn import(&self, records: &[Record]) -> Result<()> {
        self.write(records.iter().map(|&(key, value)| (key, Some(value))))?;
        self.commit()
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

    fn versions(&self) -> Option<&dyn Versions> {
        Some(self)
    }
}

impl Versions for DoltLite {
    fn fork(&self, theirs: &[Change]) -> Result<()> {
        self.execute(&["select dolt_branch('base')", "select dolt_checkout('-b', 'theirs')"])?;
        self.save(theirs)?;
        self.commit()?;
        self.execute(&["select dolt_checkout('main')"])
    }

    fn commit(&self) -> Result<()> {
        self.execute(&["select dolt_commit('-Am', 'a day')"])
    }

    fn diff(&self, visit: &mut VisitChange) -> Result<()> {
        let connection = self.0.lock();
        let sql = "select coalesce(to_k, from_k), from_v, to_v from dolt_diff_t('base', 'main')";
        connection.prepare(sql)?.run(&[], |row| visit(row.get(0).unwrap_or_default(), row.get(1), row.get(2)))
    }

    fn merge(&self) -> Result<()> {
        self.execute(&["select dolt_merge('theirs')"])
    }

    fn drop_fork(&self) -> Result<()> {
        self.execute(&["select dolt_branch('-D', 'theirs')", "select dolt_branch('-D', 'base')"])
    }

    fn collect(&self) -> Result<()> {
        self.execute(&["select dolt_gc()"])
    }
}
