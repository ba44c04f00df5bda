//! DoltLite, which has SQLite's C API, and versions through functions of SQL.

use std::path::Path;

use anyhow::Result;
use larch_workload::Change;

use super::sqlite::Sqlite;
use super::{Engine, Versions, VisitChange};
use crate::data::Record;

pub struct DoltLite(Sqlite);

impl DoltLite {
    pub fn open(library: &Path, dir: &Path, cache_bytes: usize) -> Result<DoltLite> {
        Sqlite::open_with(library, &dir.join("doltlite.db"), cache_bytes, &[]).map(DoltLite)
    }
}

impl Engine for DoltLite {
    fn import(&self, records: &[Record]) -> Result<()> {
        self.0.import(records)?;
        self.commit()
    }

    fn save(&self, changes: &[Change]) -> Result<()> {
        self.0.save(changes)
    }

    fn read(&self, keys: &[Vec<u8>], visit: &mut dyn FnMut(Option<&[u8]>)) -> Result<()> {
        self.0.read(keys, visit)
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<()> {
        self.0.scan(visit)
    }

    fn versions(&self) -> Option<&dyn Versions> {
        Some(self)
    }
}

impl Versions for DoltLite {
    fn fork(&self, theirs: &[Change]) -> Result<()> {
        self.0.execute(&["select dolt_branch('base')", "select dolt_checkout('-b', 'theirs')"])?;
        self.save(theirs)?;
        self.commit()?;
        self.0.execute(&["select dolt_checkout('main')"])
    }

    fn commit(&self) -> Result<()> {
        self.0.execute(&["select dolt_commit('-Am', 'a day')"])
    }

    fn diff(&self, visit: &mut VisitChange) -> Result<()> {
        let connection = self.0.0.lock();
        let sql = "select coalesce(to_k, from_k), from_v, to_v from dolt_diff_t('base', 'main')";
        connection.prepare(sql)?.run(&[], |row| visit(row.get(0).unwrap_or_default(), row.get(1), row.get(2)))
    }

    fn merge(&self) -> Result<()> {
        self.0.execute(&["select dolt_merge('theirs')"])
    }

    fn drop_fork(&self) -> Result<()> {
        self.0.execute(&["select dolt_branch('-D', 'theirs')", "select dolt_branch('-D', 'base')"])
    }

    fn collect(&self) -> Result<()> {
        self.0.execute(&["select dolt_gc()"])
    }
}
