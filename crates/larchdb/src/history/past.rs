//! What a set of commits makes of a key, for a depot, which holds them all and so need not guess.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;

use super::contest::Contest;
use super::reader::KeyReader;
use super::replay::Replay;
use super::window::Window;
use super::writes::Write;
use super::{CommitId, Ledger, Sight, State, Update, Writers};
use crate::Result;

/// Some commits, ready to be searched.
pub struct Past {
    commits: BTreeSet<CommitId>,
    writers: Writers,
}

impl Past {
    pub fn of(sight: &Sight, commits: BTreeSet<CommitId>) -> Result<Past> {
        Ok(Past { writers: Writers::indexed(sight, commits.clone())?, commits })
    }

    /// Those that wrote each of `sorted_keys`.
    pub fn writers(&self, sight: &Sight, sorted_keys: &[Bytes]) -> Result<Vec<BTreeSet<CommitId>>> {
        let among = |found: Vec<CommitId>| found.into_iter().filter(|id| self.commits.contains(id)).collect();
        Ok(self.writers.of(sight, sorted_keys)?.into_iter().map(among).collect())
    }
}

/// The state of `key` on a mainline where these are all of its `writers`.
pub fn settled(sight: &Sight, key: &Bytes, writers: &BTreeSet<CommitId>) -> Result<State> {
    if writers.is_empty() {
        return Ok(State::Settled(None));
    }
    let write = |(position, &commit)| Write { position, commit, key: key.clone(), update: None };
    let contest = Contest { writes: (0..).zip(writers).map(write).collect_vec(), earlier: Vec::new() };
    let replay = Replay::new(sight, Ledger::default(), &[], BTreeSet::new())?;
    let reader = KeyReader::of(sight, &contest);
    let mut window = Window::new(&replay, &contest, &reader)?;
    window.learn(Ledger::default(), Vec::new())?;
    reader.restore(window.settle()?)
}

/// What merging `commit` does to `key`, after the `earlier` writers.
pub fn effect(
    sight: &Sight,
    key: Bytes,
    mut earlier: BTreeSet<CommitId>,
    commit: CommitId,
) -> Result<Update> {
    let old = settled(sight, &key, &earlier)?;
    earlier.insert(commit);
    Ok(Update { new: settled(sight, &key, &earlier)?, old, key })
}
