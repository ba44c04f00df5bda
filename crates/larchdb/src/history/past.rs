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
    /// All that `ledger` has merged.
    pub fn merged(sight: &Sight, ledger: Ledger) -> Result<Past> {
        let commits: BTreeSet<_> = ledger.commits(sight.session, &[]).map_ok(|(id, _)| id).try_collect()?;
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

/// What `commit` does to `key` after all those of its `writers` that had not seen it. Depots merge in different
/// orders, and this is the same on each. The flag is set if those are not just the `earlier` ones, which this depot
/// merged before it, so that its mainline need not have had these states.
pub fn effect(
    sight: &Sight,
    key: Bytes,
    (writers, earlier): (&BTreeSet<CommitId>, &BTreeSet<CommitId>),
    commit: CommitId,
) -> Result<(Update, bool)> {
    let (mut under, mut is_reordered) = (BTreeSet::new(), false);
    for &writer in writers.iter().filter(|&&writer| writer != commit) {
        let is_under = !sight.saw(writer, commit)?;
        under.extend(is_under.then_some(writer));
        is_reordered |= is_under != earlier.contains(&writer);
    }
    let old = settled(sight, &key, &under)?;
    under.insert(commit);
    Ok((Update { new: settled(sight, &key, &under)?, old, key }, is_reordered))
}
