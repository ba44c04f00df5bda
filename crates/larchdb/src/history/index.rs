//! A depot's index of which commits wrote which keys.
//!
//! Each step of mainline adds one immutable run. Nothing is ever updated, and
//! a new commit is checked only against the runs that hold commits it had not seen.

use std::collections::BTreeSet;

use bytes::Bytes;
use larch_store::Session;
use larch_tree::{Edit, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::latest_writes::KeyWrites;
use super::sight::Sight;
use super::{Change, CommitId, Stored, tables};
use crate::encoding::{decode, encode};
use crate::{Error, Result};

/// Maps each key that `commits` wrote to the positions of its writers in that list. A lone commit's change
/// says that already, so its run is empty, and only ends the search for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    commits: Vec<CommitId>,
    #[serde(skip)]
    writers: Tree,
}

impl Stored for Run {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.writers]
    }
}

impl Run {
    pub(super) fn new(commits: Vec<CommitId>) -> Run {
        Run { commits, writers: Tree::EMPTY }
    }

    pub(super) fn extend(&mut self, nodes: &dyn Nodes, batch: &[KeyWrites]) -> Result<()> {
        if self.commits.len() == 1 {
            return Ok(());
        }
        let edit = |writes: &KeyWrites| {
            let positions: Vec<usize> = writes.iter().map(|write| write.position).collect();
            Ok(Edit { key: writes[0].update.key.clone(), value: Some(encode(&positions)) })
        };
        self.writers = self.writers.apply(nodes, batch.iter().map(edit))?;
        Ok(())
    }
}

/// Finds the writers of keys among a set of commits, through runs where there are any.
pub struct Writers {
    runs: Vec<Run>,
    unindexed: Vec<(CommitId, Change)>,
}

impl Writers {
    /// The result may also report commits that share a run with one of `commits`.
    pub fn indexed(sight: &mut Sight, mut commits: BTreeSet<CommitId>) -> Result<Writers> {
        let (mut runs, mut lone) = (Vec::new(), Vec::new());
        let mut newest_first = tables::RUNS.all(sight.session);
        while !commits.is_empty()
            && let Some((_, run)) = newest_first.next().transpose()?
        {
            match run.commits.iter().filter(|id| commits.remove(id)).count() {
                0 => {}
                _ if run.commits.len() == 1 => lone.extend(run.commits),
                _ => runs.push(run),
            }
        }
        commits.extend(lone);
        Ok(Writers { runs, ..Writers::direct(sight, commits)? })
    }

    /// Reads the commits' own changes, so the result reports no others.
    pub fn direct(sight: &mut Sight, commits: BTreeSet<CommitId>) -> Result<Writers> {
        let unindexed = commits.into_iter().map(|id| Ok((id, sight.commit(id)?.change)));
        Ok(Writers { runs: Vec::new(), unindexed: unindexed.collect::<Result<_>>()? })
    }

    /// The writers of each of `sorted_keys`.
    pub fn of(&self, session: &Session, sorted_keys: &[Bytes]) -> Result<Vec<Vec<CommitId>>> {
        let mut found = vec![Vec::new(); sorted_keys.len()];
        for run in &self.runs {
            for (writers, entry) in found.iter_mut().zip(run.writers.get_many(session, sorted_keys)?) {
                for position in entry.map_or(Ok(Vec::new()), |entry| decode::<Vec<usize>>(&entry))? {
                    writers.push(*run.commits.get(position).ok_or(Error::Malformed("index entry".into()))?);
                }
            }
        }
        for (id, change) in &self.unindexed {
            for (writers, update) in found.iter_mut().zip(change.updates_of(session, sorted_keys)?) {
                writers.extend(update.map(|_| *id));
            }
        }
        Ok(found)
    }
}
