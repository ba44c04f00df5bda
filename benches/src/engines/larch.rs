//! Larch, through its public API and with its defaults.

use std::path::Path;

use anyhow::Result;
use larch_workload::Change;
use larchdb::{Branch, Bytes, Edit, KeyRange, Replica};

use super::{Engine, Versions, VisitChange};
use crate::data::Record;

/// The work is done on a branch, as a crew's is.
const WORK: &str = "work";

pub struct Larch {
    replica: Replica,
    branch: Branch,
}

fn edits(changes: &[Change]) -> impl Iterator<Item = Edit> {
    let copy = Bytes::copy_from_slice;
    changes.iter().map(move |change| Edit { key: copy(&change.key), value: change.new.as_deref().map(copy) })
}

impl Larch {
    pub fn open(dir: &Path, cache_bytes: usize) -> Result<Larch> {
        let dir = dir.join("replica");
        if !dir.exists() {
            Replica::init(&dir, "depot-1")?.create_branch(WORK, "main")?;
        }
        let replica = Replica::open_with_cache(dir, cache_bytes as u64)?;
        Ok(Larch { branch: replica.branch(WORK)?, replica })
    }

    pub fn import_stream(&self, sorted: impl Iterator<Item = Edit>) -> Result<()> {
        self.replica.branch("main")?.import(sorted.map(Ok))?;
        self.replica.integrate()?;
        self.branch.merge("main")?;
        Ok(())
    }
}

impl Engine for Larch {
    fn import(&self, records: &[Record]) -> Result<()> {
        self.import_stream(records.iter().map(|&(key, value)| Edit::put(key, value)))
    }

    fn save(&self, changes: &[Change]) -> Result<()> {
        Ok(self.branch.save(edits(changes)).map(drop)?)
    }

    fn read(&self, keys: &[Vec<u8>], visit: &mut dyn FnMut(Option<&[u8]>)) -> Result<()> {
        let (snapshot, mut buffer) = (self.branch.snapshot()?, Vec::new());
        for key in keys {
            visit(snapshot.get_into(key, &mut buffer)?);
        }
        Ok(())
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<()> {
        Ok(self.branch.snapshot()?.for_each(KeyRange::ALL, visit)?)
    }

    fn versions(&self) -> Option<&dyn Versions> {
        Some(self)
    }
}

impl Versions for Larch {
    fn fork(&self, theirs: &[Change]) -> Result<()> {
        self.replica.tag("base", WORK)?;
        let other = self.replica.create_branch("theirs", WORK)?;
        other.save(edits(theirs))?;
        Ok(other.commit("a day").map(drop)?)
    }

    fn commit(&self) -> Result<()> {
        Ok(self.branch.commit("a day").map(drop)?)
    }

    fn diff(&self, visit: &mut VisitChange) -> Result<()> {
        let (base, now) = (self.replica.snapshot("base")?, self.branch.snapshot()?);
        for update in base.diff(&now, KeyRange::ALL) {
            let update = update?;
            visit(&update.key, update.old.value().map(|it| &**it), update.new.value().map(|it| &**it));
        }
        Ok(())
    }

    fn merge(&self) -> Result<()> {
        Ok(self.branch.merge("theirs").map(drop)?)
    }

    fn drop_fork(&self) -> Result<()> {
        self.replica.delete_branch("theirs")?;
        Ok(self.replica.delete_tag("base")?)
    }

    fn collect(&self) -> Result<()> {
        Ok(self.replica.gc().map(drop)?)
    }
}
