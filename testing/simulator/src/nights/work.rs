//! A day's edits: every crew's, and now and then one to most of the data.

use larchdb::{Edit, KeyRange, Result};

use super::fleet::Fleet;
use super::schedule::{Night, Upheaval, variant};
use crate::trace;

const EDITS: usize = 250;

impl Fleet {
    pub fn work(&mut self, night: &Night, day: u64) -> Result<()> {
        self.stranded = night.stranded;
        night.upheaval.map(|upheaval| self.upheave(upheaval)).transpose()?;
        let workload = self.layout.workload;
        for van in self.layout.vans() {
            let replica = self.replica(van);
            let branch = replica.branch(replica.default_branch())?;
            let held = branch.snapshot()?;
            let edit = |key: Vec<u8>| {
                let value = workload.edit(van as u64, day, &key, held.get(&key)?.as_deref());
                Ok(Edit { key: key.into(), value: value.map(Into::into) })
            };
            let edits: Result<Vec<_>> =
                workload.day_keys(van as u64, day, EDITS).into_iter().map(edit).collect();
            branch.resolving().save(edits?)?;
            branch.commit("")?;
        }
        Ok(())
    }

    fn upheave(&mut self, upheaval: Upheaval) -> Result<()> {
        trace::note(&format!("work: {}", variant(upheaval)), "");
        let (Upheaval::Bulk { at } | Upheaval::Wipe { at } | Upheaval::Revert { at }) = upheaval;
        let replica = self.replica(at);
        let branch = replica.branch(replica.default_branch())?;
        let entries: Vec<_> = branch.snapshot()?.range(KeyRange::ALL).collect::<Result<_>>()?;
        let half = entries.len() / 2;
        match (upheaval, self.last_upheaval) {
            (Upheaval::Revert { .. }, Some(wipe)) => branch.revert(&wipe.to_string())?,
            (Upheaval::Bulk { .. }, _) => {
                // One bit near the end, which leaves every shape of value editable.
                let edit = |(key, value): (_, larchdb::Bytes)| {
                    let mut value = value.to_vec();
                    value.iter_mut().rev().skip(2).take(1).for_each(|byte| *byte ^= 1);
                    Edit::put(key, value)
                };
                branch.resolving().save(entries.into_iter().map(edit))?
            }
            _ => branch.resolving().save(entries.into_iter().take(half).map(|(key, _)| Edit::delete(key)))?,
        };
        self.last_upheaval = branch.commit("")?;
        Ok(())
    }
}
