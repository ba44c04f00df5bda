//! Versions that a branch's log of moves has let go of. A cursor may name one, so they stay until a collection.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use crate::history::{Stored, Version};
use crate::replica::{HeadEdit, commit_if_any, undo};
use crate::tables::PASSED;
use crate::{Replica, Result};

/// The log is copied whenever it has gained this many moves, which is half of what it holds. So few records are
/// quick to drop, even on a full disk.
const COPY_EVERY: u64 = 500;

#[derive(Clone, Serialize, Deserialize)]
pub struct Passed {
    count: usize,
    #[serde(skip)]
    versions: Vec<Version>,
}

impl Stored for Passed {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.versions.resize(self.count, Version::default());
        self.versions.iter_mut().flat_map(Version::trees_mut).collect()
    }
}

impl HeadEdit<'_> {
    pub(in crate::replica) fn keep_for_cursors(&mut self, versions: Vec<Version>) {
        let place = (self.name.clone(), self.session.sequence());
        PASSED.set(&mut self.batch, &place, &Passed { count: versions.len(), versions });
    }

    /// For an edit that began when the log had so many moves.
    pub(in crate::replica) fn copy_log_if_due(&mut self, moves_before: u64) -> Result<()> {
        if self.head.moves / COPY_EVERY > moves_before / COPY_EVERY {
            self.copy_log()?;
        }
        Ok(())
    }

    pub(in crate::replica) fn copy_log(&mut self) -> Result<()> {
        let versions = undo::whole_versions(&self.session, &self.name)?;
        self.keep_for_cursors(versions.into_iter().dedup().collect());
        Ok(())
    }
}

pub fn find(session: &Session, is_it: impl Fn(&Version) -> bool) -> Result<Option<Version>> {
    let all = PASSED.all(session).map_ok(|(_, passed)| passed.versions).flatten_ok();
    all.process_results(|mut versions| versions.find(is_it))
}

pub fn forget(replica: &Replica) -> Result<()> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    PASSED.keys(&session)?.iter().for_each(|key| PASSED.remove(&mut batch, key));
    commit_if_any(&session, batch)
}
